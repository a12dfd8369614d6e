package org.deskfarm.format.object;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;
import javax.crypto.SecretKey;
import org.deskfarm.format.CorruptionException;
import org.deskfarm.format.wire.ObjectRef;
import org.jspecify.annotations.Nullable;

/**
 * Writes one object, section after section, in bounded memory. For each section, call {@link
 * #write} or {@link #writeFrame} any number of times and then {@link #endSection}; lastly {@link
 * #finish}. The caller owns the channel. Not for several threads at once.
 *
 * <p>Never write different content twice under one key and id: that would reuse nonces.
 */
public final class ObjectWriter {
  /** The size of the frames that {@link #write} makes. */
  public static final int FRAME_BYTES = 256 << 10;

  /** The size of those that {@link #writeSeekable} makes, and that no other first frame has. */
  static final int SEEKABLE_FRAME_BYTES = 64 << 10;

  /** Bytes that zstd has left alone are read several times as quickly. */
  private static final double WORTH_OF_SEEKABLE = 1.5;

  /** The most that {@link #writeFrame} takes. */
  public static final int MAX_FRAME_BYTES = 8 << 20;

  public static final int MAX_SECTIONS = 1_000_000;

  /** Below this size zstd's own header eats what it would save. */
  private static final int SMALLEST_COMPRESSED = 64;

  private final long id;
  private final @Nullable SecretKey key;
  private final WritableByteChannel out;
  private final ObjectIndex.Builder index = new ObjectIndex.Builder();
  private final GroupWriter tables = new GroupWriter(this::addUncompressed);
  private boolean compress = true;
  private boolean finished;

  /** What {@link #write} was given that doesn't yet fill a frame. */
  private byte[] gathered = new byte[0];

  private int gatheredLength;

  /** Whole frames that wait to be written, up to {@code outputLength}. */
  private byte[] output;

  private int outputLength;
  private long flushed;

  /** Its body follows the whole frames, unsealed until we know whether it ends its section. */
  private @Nullable Frame pending;

  private int frameNumber;

  // Parity can't be read back against a text. Instead these must agree: the checksums of the bytes
  // as they were given, and as they lay in frames that had their own checksums already.
  private final CRC32C given = new CRC32C();
  private final CRC32C framed = new CRC32C();

  /** {@code key} is a file's or a job's. */
  public ObjectWriter(long id, byte[] key, WritableByteChannel out) {
    this(id, objectKey(key, id), out);
  }

  ObjectWriter(long id, @Nullable SecretKey key, WritableByteChannel out) {
    this.id = id;
    this.key = key;
    this.out = out;
    output = ObjectHeader.encode(id, key == null);
    outputLength = output.length;
  }

  /** Goes on with the finished object in a buffer, to add sections before it is stored. */
  public static ObjectWriter extending(ObjectRef object, byte[] key, ObjectBuffer sealed)
      throws IOException {
    var old = ObjectIndex.read(object.getId(), ByteSource.of(sealed.bytes()), object.getSize());
    var writer = new ObjectWriter(object.getId(), key, sealed);
    for (int section = 1; section <= old.sections(); section++) {
      var _ = writer.index.add(old.position(section));
    }
    writer.outputLength = 0;
    writer.flushed = old.position(old.sections());
    sealed.truncate((int) writer.flushed);
    return writer;
  }

  /** For a parity object: a sum of ciphertexts, which needs no key and doesn't compress. */
  public static ObjectWriter parity(long id, WritableByteChannel out) {
    return new ObjectWriter(id, (SecretKey) null, out).compress(false);
  }

  /** The size of the parity object whose one section is this long, if {@link #write} writes it. */
  public static long paritySize(long payload) {
    long frames = Math.max(1, Math.ceilDiv(payload, FRAME_BYTES));
    long framing = frames * (Frame.HEADER_BYTES + Frame.CHECKSUM_BYTES);
    return ObjectHeader.BYTES + payload + framing + ObjectIndex.header(1).totalLength();
  }

  static SecretKey objectKey(byte[] key, long id) {
    try (Workspace workspace = Workspace.borrow()) {
      return workspace.cipher.objectKey(key, id);
    }
  }

  /** Whether to try compressing the frames that follow. At first it is on. */
  public ObjectWriter compress(boolean compress) {
    this.compress = compress;
    return this;
  }

  /** Appends to the current section, cutting frames wherever they fill. */
  public void write(byte[] bytes, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    requireUnfinished();
    if (key == null) {
      given.update(bytes, offset, length);
    }
    while (length > 0) {
      int count = Math.min(length, FRAME_BYTES - gatheredLength);
      if (count == FRAME_BYTES) {
        addFrame(bytes, offset, count);
      } else {
        gathered = grown(gathered, gatheredLength + count);
        System.arraycopy(bytes, offset, gathered, gatheredLength, count);
        gatheredLength += count;
        if (gatheredLength == FRAME_BYTES) {
          addGathered();
        }
      }
      offset += count;
      length -= count;
    }
  }

  /** Appends bytes that one {@link SectionReader#read} will give back, unless there are none. */
  public void writeFrame(byte[] bytes, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    requireUnfinished();
    if (length > MAX_FRAME_BYTES) {
      throw new IllegalArgumentException("a frame of " + length + " bytes is too large");
    }
    if (key == null) {
      given.update(bytes, offset, length);
    }
    addGathered();
    if (length > 0) {
      addFrame(bytes, offset, length);
    }
  }

  /**
   * Writes all of a section that has been compressed already, and of which a {@link
   * SeekableSection} will want only some parts.
   */
  public void writeSeekable(byte[] bytes, int length) throws IOException {
    requireUnfinished();
    for (int at = 0; at < length; at += SEEKABLE_FRAME_BYTES) {
      addFrame(bytes, at, Math.min(SEEKABLE_FRAME_BYTES, length - at), WORTH_OF_SEEKABLE);
    }
  }

  /** Appends {@code textLength} bytes, given as the table that a {@code TableWriter} made. */
  public void writeTable(byte[] table, int size, int textLength) throws IOException {
    requireUnfinished();
    addGathered();
    tables.add(table, size, textLength);
  }

  /** What a frame of these bytes would shrink to. */
  public static int compressedSize(byte[] bytes, int offset, int length) {
    int room = (int) Zstd.compressBound(length);
    try (Workspace workspace = Workspace.borrow()) {
      return workspace
          .compressor()
          .compressByteArray(workspace.buffer(room), 0, room, bytes, offset, length);
    }
  }

  /** Ends the current section, which may be empty, and returns its size as stored. */
  public long endSection() throws IOException {
    requireUnfinished();
    if (index.sections() == MAX_SECTIONS) {
      throw new IllegalStateException("an object has at most " + MAX_SECTIONS + " sections");
    }
    addGathered();
    tables.flush();
    // A reader may skip a frame of parts, so that can't be the one that ends the section.
    if (pending == null || pending.has(Frame.PARTS)) {
      addFrame(gathered, 0, 0);
    }
    sealPending(Frame.LAST);
    frameNumber = 0;
    return index.add(flushed + outputLength);
  }

  /** Writes the index. Every section must have been ended. */
  public ObjectRef finish() throws IOException {
    requireUnfinished();
    if (pending != null || gatheredLength > 0 || !tables.isEmpty()) {
      throw new IllegalStateException("the last section was not ended");
    }
    if (given.getValue() != framed.getValue()) {
      throw new CorruptionException("a parity object");
    }
    finished = true;
    byte[] encoded = index.encode(id);
    output = grown(output, outputLength + encoded.length);
    System.arraycopy(encoded, 0, output, outputLength, encoded.length);
    outputLength += encoded.length;
    flush();
    return ObjectRef.newBuilder().setId(id).setSize(flushed).build();
  }

  private void requireUnfinished() {
    if (finished) {
      throw new IllegalStateException("the object is finished");
    }
  }

  private void addGathered() throws IOException {
    if (gatheredLength > 0) {
      addFrame(gathered, 0, gatheredLength);
      gatheredLength = 0;
    }
  }

  private ByteBuffer addUncompressed(int flags, int length, int plainLength) throws IOException {
    int body = startFrame(length);
    hold(flags, length, plainLength);
    return ByteBuffer.wrap(output, body, length);
  }

  private void addFrame(byte[] bytes, int offset, int length) throws IOException {
    addFrame(bytes, offset, length, 1);
  }

  /** It is compressed if that makes it more than {@code worth} times as small. */
  private void addFrame(byte[] bytes, int offset, int length, double worth) throws IOException {
    tables.flush();
    boolean tryCompressing = compress && length >= SMALLEST_COMPRESSED;
    int room = tryCompressing ? (int) Zstd.compressBound(length) : length;
    int body = startFrame(room);
    int packed = length;
    if (tryCompressing) {
      try (Workspace workspace = Workspace.borrow()) {
        packed =
            workspace.compressor().compressByteArray(output, body, room, bytes, offset, length);
      }
    }
    if (worth * packed >= length) {
      packed = length;
      System.arraycopy(bytes, offset, output, body, length);
    }
    hold(packed < length ? Frame.COMPRESSED : 0, packed, length);
  }

  /** Makes room for a body, and returns where it goes. */
  private int startFrame(int room) throws IOException {
    sealPending(0);
    int body = outputLength + Frame.HEADER_BYTES;
    int end = body + room + FrameCipher.TAG_BYTES + Frame.CHECKSUM_BYTES;
    // An object with several large frames will go on to fill the buffer.
    output =
        grown(
            output,
            end > output.length && body > FRAME_BYTES / 16
                ? Math.max(end, FRAME_BYTES + 2 * room)
                : end);
    return body;
  }

  private void hold(int flags, int packed, int plainLength) {
    int stored = key == null ? packed : packed + FrameCipher.TAG_BYTES;
    pending = new Frame(flags, stored, plainLength, index.sections());
  }

  private void sealPending(int flags) throws IOException {
    if (pending == null) {
      return;
    }
    Frame frame =
        new Frame(
            pending.flags() | flags,
            pending.storedLength(),
            pending.plainLength(),
            pending.section());
    pending = null;
    frame.write(output, outputLength);
    if (key != null) {
      try (Workspace workspace = Workspace.borrow()) {
        workspace.cipher.seal(key, frame, frameNumber, output, outputLength);
      }
    }
    int checksum = frame.checksum(id, frameNumber++, output, outputLength);
    if (key == null) {
      framed.update(output, outputLength + Frame.HEADER_BYTES, frame.storedLength());
    }
    outputLength += frame.totalLength();
    ByteBuffer.wrap(output).putInt(outputLength - Frame.CHECKSUM_BYTES, checksum);
    if (outputLength >= FRAME_BYTES) {
      flush();
    }
  }

  private void flush() throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(output, 0, outputLength);
    while (bytes.hasRemaining()) {
      out.write(bytes);
    }
    flushed += outputLength;
    outputLength = 0;
  }

  private static byte[] grown(byte[] bytes, int atLeast) {
    return bytes.length >= atLeast
        ? bytes
        : Arrays.copyOf(bytes, Math.max(atLeast, 2 * bytes.length));
  }
}
