package org.deskfarm.format.object;

import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import javax.crypto.SecretKey;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.wire.Chunk;
import org.jspecify.annotations.Nullable;

/**
 * Reads one section, frame by frame. It reports the end only after the frame that the writer sealed
 * as the last; anything else is a {@link DamagedObjectException}. It holds no buffer and no file,
 * so thousands may be open, and it needs no closing. See {@link ExtentFiles} to read from files.
 */
public final class SectionReader {
  /** Stands for a section's frames that are in no group, where a part of a group's tables could. */
  public static final int TEXT = -1;

  /** Takes stretches of a source's bytes. */
  public interface Stretches {
    void add(long position, long length);
  }

  /** After so many frames that lead to no group, the system may read ahead as it likes. */
  private static final int EXACTLY_READ_FRAMES = 4;

  private final long id;
  private final @Nullable SecretKey key;
  private final int section;
  private final ByteSource source;
  private final long end;

  /** Of the next frame. */
  private long position;

  private int frameNumber;

  /** The next frame's header, if it has been read. */
  private @Nullable Frame next;

  private boolean ended;

  /** Its tables come before the next frame. */
  private @Nullable GroupReader group;

  /** Since the start, or since the last group. */
  private int framesPassed;

  private IntConsumer readsOn = _ -> {};
  private Consumer<Table> spelled = _ -> {};

  /**
   * Reads {@code section} out of consecutive sections that lie in {@code source}.
   *
   * @param key the file's or the job's; null for a parity object
   */
  public SectionReader(
      long id, byte @Nullable [] key, int section, ByteSource source, long position, long length) {
    this(
        key == null ? null : ObjectWriter.objectKey(key, id),
        id,
        section,
        source,
        position,
        length);
  }

  /** With the object's own key. */
  SectionReader(
      @Nullable SecretKey key,
      long id,
      int section,
      ByteSource source,
      long position,
      long length) {
    this.id = id;
    this.key = key;
    this.section = section;
    this.source = source;
    this.position = position;
    this.end = position + length;
  }

  /** One that goes on from where another is, between two frames. */
  SectionReader(SectionReader other) {
    id = other.id;
    key = other.key;
    section = other.section;
    source = other.source;
    end = other.end;
    position = other.position;
    frameNumber = other.frameNumber;
    next = other.next;
  }

  /** Reads {@code section} out of consecutive sections that were fetched into memory. */
  public static SectionReader ofSections(long id, byte[] key, int section, ByteBuffer sections) {
    return new SectionReader(id, key, section, ByteSource.of(sections), 0, sections.remaining());
  }

  /** The same for a chunk of a file with this key: see {@link ChunkKeys#of}. */
  public static SectionReader ofChunk(
      Chunk chunk, ByteString fileKey, int section, ByteBuffer sections) {
    return new SectionReader(
        ChunkKeys.of(chunk, fileKey),
        chunk.getObject().getId(),
        section,
        ByteSource.of(sections),
        0,
        sections.remaining());
  }

  /** Reads {@code section} out of a whole object of {@code size} bytes. */
  public static SectionReader ofObject(
      long id, byte @Nullable [] key, int section, ByteSource object, long size)
      throws IOException {
    ObjectIndex index = ObjectIndex.read(id, object, size);
    return new SectionReader(
        id, key, section, object, index.position(section), index.length(section, 1));
  }

  /** How much room the next {@link #read} needs: at least 1, or -1 at the end of the section. */
  public int nextLength() throws IOException {
    while (!ended) {
      if (group != null) {
        return textLength(group);
      }
      Frame frame = nextFrame();
      if (frame.has(Frame.DIRECTORY)) {
        startGroup(frame);
      } else if (frame.plainLength() > 0) {
        return frame.plainLength();
      } else {
        decode(frame, new byte[0], 0);
      }
    }
    return -1;
  }

  /** Reads the next frame, and returns its length: at least 1, or -1 at the end of the section. */
  public int read(byte[] into, int offset) throws IOException {
    int length = nextLength();
    if (group != null) {
      Objects.checkFromIndexSize(offset, length, into.length);
      try (Workspace workspace = Workspace.borrow()) {
        readFromGroup(
            group,
            workspace.table,
            table -> {
              table.spell(into, offset);
              spelled.accept(table);
              return true;
            });
      }
    } else if (length > 0) {
      decode(nextFrame(), into, offset);
    }
    return length;
  }

  /** The listener hears of each part that is read beyond its start, or of {@link #TEXT}. */
  public SectionReader tellingOfParts(IntConsumer listener) {
    readsOn = listener;
    return this;
  }

  /** The listener sees each of a group's tables that {@link #read} spells, while it is decoded. */
  public SectionReader tellingOfTables(Consumer<Table> listener) {
    spelled = listener;
    return this;
  }

  /**
   * For a reader that has yet to read: where these parts of the section's tables lie, or all of it
   * if it doesn't begin with a group.
   */
  public void locate(BitSet parts, Stretches found) throws IOException {
    long first = position;
    // A file's first rows are a frame of their own.
    if (nextFrame().has(Frame.DIRECTORY) || (skipFrame() && nextFrame().has(Frame.DIRECTORY))) {
      startGroup(nextFrame());
    }
    if (group == null) {
      found.add(first, end - first);
    } else {
      long start = position - group.layout.bytes();
      found.add(first, start - first);
      for (int part : parts.get(0, group.layout.stripes.size()).stream().toArray()) {
        List<GroupLayout.Stripe> stripes = group.layout.stripes.get(part);
        long offset = stripes.getFirst().offset();
        found.add(start + offset, stripes.getLast().end() - offset);
      }
    }
  }

  /** The rest of the section. */
  public byte[] readAll() throws IOException {
    byte[] all = new byte[0];
    int total = 0;
    for (int length = nextLength(); length > 0; length = nextLength()) {
      if (all.length - total < length) {
        all = Arrays.copyOf(all, Math.max(Math.addExact(total, length), 2 * all.length));
      }
      total += read(all, total);
    }
    return total == all.length ? all : Arrays.copyOf(all, total);
  }

  /** The rest of the section. A read with room for a whole frame is spared a copy. */
  public SectionStream asStream() {
    return new SectionStream(this);
  }

  /** After {@link #nextLength}: whether those bytes are a frame of their own, and no table. */
  boolean isAtText() throws IOException {
    return group == null && !nextFrame().has(Frame.TABLE);
  }

  /** Moves past such a frame on its header's word, unless it is the last. */
  boolean skipFrame() throws IOException {
    Frame frame = nextFrame();
    if (frame.has(Frame.LAST)) {
      return false;
    }
    position += frame.totalLength();
    frameNumber++;
    next = null;
    return true;
  }

  boolean readTable(Table into, Predicate<Table> wanted) throws IOException {
    if (nextLength() < 0) {
      return false;
    } else if (group != null) {
      return readFromGroup(group, into, wanted);
    } else if (!nextFrame().has(Frame.TABLE)) {
      return false;
    }
    Frame frame = nextFrame();
    try (Workspace workspace = Workspace.borrow()) {
      byte[] bytes = fetch(workspace, frame);
      load(workspace, frame, bytes, into);
      if (!wanted.test(into)) {
        return false;
      }
      pass(frame, bytes);
      return true;
    } catch (MalformedException e) {
      throw malformed(e);
    }
  }

  /** Passes the directory and the frames of parts, which are then read as they are needed. */
  private void startGroup(Frame frame) throws IOException {
    byte[] directory = new byte[frame.plainLength()];
    decode(frame, directory, 0);
    GroupLayout layout;
    try {
      MalformedException.unless(!ended && key != null, "a group of tables is out of place");
      layout = GroupLayout.read(directory);
    } catch (MalformedException e) {
      throw malformed(e);
    }
    group = new GroupReader(layout, new Stripes(position, frameNumber), readsOn);
    position += layout.bytes();
    frameNumber += layout.frames();
    next = null;
    framesPassed = 0;
    requireWithin(0);
  }

  private int textLength(GroupReader tables) throws IOException {
    try {
      return Table.textLength(tables.table());
    } catch (MalformedException e) {
      throw malformed(e);
    }
  }

  private boolean readFromGroup(GroupReader tables, Table into, Predicate<Table> wanted)
      throws IOException {
    try {
      into.load(tables.table());
      if (!wanted.test(into)) {
        return false;
      }
      group = tables.next() ? tables : null;
      return true;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (MalformedException e) {
      throw malformed(e);
    }
  }

  private Frame nextFrame() throws IOException {
    while (next == null) {
      byte[] header = new byte[Frame.HEADER_BYTES];
      requireWithin(header.length);
      readAtPosition(header, header.length);
      Frame frame = Frame.parse(id, header, 0);
      if (frameNumber == 0 && frame.section() < section) {
        position += frame.totalLength();
      } else {
        next = frame;
      }
    }
    return next;
  }

  private void readAtPosition(byte[] into, int length) throws IOException {
    if (framesPassed < EXACTLY_READ_FRAMES) {
      source.willRead(position, length);
    }
    source.readFully(id, position, into, 0, length);
  }

  private void requireWithin(int length) throws DamagedObjectException {
    if (position + length > end) {
      throw damaged("is cut short");
    }
  }

  private void decode(Frame frame, byte[] into, int offset) throws IOException {
    try (Workspace workspace = Workspace.borrow()) {
      byte[] bytes = fetch(workspace, frame);
      Objects.checkFromIndexSize(offset, frame.plainLength(), into.length);
      if (frame.has(Frame.TABLE)) {
        load(workspace, frame, bytes, workspace.table);
        workspace.table.spell(into, offset);
      } else if (frame.has(Frame.COMPRESSED)) {
        open(workspace, frame, bytes, bytes, Frame.HEADER_BYTES);
        decompress(workspace, bytes, packedLength(frame), into, offset, frame.plainLength());
      } else {
        open(workspace, frame, bytes, into, offset);
      }
      pass(frame, bytes);
    } catch (MalformedException e) {
      throw malformed(e);
    }
  }

  /** Reads and checks a frame as it is stored. */
  private byte[] fetch(Workspace workspace, Frame frame) throws IOException {
    int length = frame.totalLength();
    requireWithin(length);
    int wanted = readsAhead(frame) ? length + Frame.HEADER_BYTES : length;
    byte[] bytes = workspace.buffer(wanted);
    readAtPosition(bytes, wanted);
    if (frame.has(Frame.PARTS)) {
      throw damaged("is not where it should be");
    }
    check(frame, frameNumber, bytes);
    return bytes;
  }

  private void check(Frame frame, int number, byte[] bytes) throws DamagedObjectException {
    int checksum = ByteBuffer.wrap(bytes).getInt(frame.totalLength() - Frame.CHECKSUM_BYTES);
    if (checksum != frame.checksum(id, number, bytes, 0)) {
      throw damaged("fails its checksum");
    }
    if (frame.section() != section
        || frame.has(Frame.INDEX)
        || !frame.equals(Frame.parse(id, bytes, 0))) {
      throw damaged("is not where it should be");
    }
    int packed = packedLength(frame);
    if (frame.has(Frame.COMPRESSED | Frame.TABLE) ? packed < 0 : packed != frame.plainLength()) {
      throw damaged("has a frame of the wrong length");
    }
  }

  /** The following header comes along with a frame, which halves the number of reads. */
  private boolean readsAhead(Frame frame) {
    return !frame.has(Frame.LAST) && position + frame.totalLength() + Frame.HEADER_BYTES <= end;
  }

  /** Moves past a frame that has been fetched into {@code bytes}. */
  private void pass(Frame frame, byte[] bytes) throws DamagedObjectException {
    next = readsAhead(frame) ? Frame.parse(id, bytes, frame.totalLength()) : null;
    position += frame.totalLength();
    frameNumber++;
    if (++framesPassed == EXACTLY_READ_FRAMES) {
      readsOn.accept(TEXT);
    }
    ended = frame.has(Frame.LAST);
  }

  private int packedLength(Frame frame) {
    return frame.storedLength() - (key == null ? 0 : FrameCipher.TAG_BYTES);
  }

  private void open(Workspace workspace, Frame frame, byte[] bytes, byte[] into, int offset)
      throws DamagedObjectException {
    open(workspace, frame, frameNumber, bytes, into, offset);
  }

  private void open(
      Workspace workspace, Frame frame, int number, byte[] bytes, byte[] into, int offset)
      throws DamagedObjectException {
    if (key == null) {
      System.arraycopy(bytes, Frame.HEADER_BYTES, into, offset, packedLength(frame));
    } else if (!workspace.cipher.open(key, frame, number, bytes, into, offset)) {
      throw damaged("was altered, or sealed under another key");
    }
  }

  private void load(Workspace workspace, Frame frame, byte[] bytes, Table table)
      throws DamagedObjectException {
    open(workspace, frame, bytes, table.buffer(packedLength(frame)), 0);
    table.load(packedLength(frame), frame.plainLength());
  }

  private void decompress(
      Workspace workspace, byte[] bytes, int packed, byte[] into, int offset, int length)
      throws DamagedObjectException {
    try {
      int unpacked =
          workspace
              .decompressor()
              .decompressByteArray(into, offset, length, bytes, Frame.HEADER_BYTES, packed);
      if (unpacked != length) {
        throw damaged("has a frame of the wrong length");
      }
    } catch (ZstdException e) {
      throw damaged("does not decompress: " + e.getMessage());
    }
  }

  private DamagedObjectException malformed(MalformedException cause) {
    return damaged("can't be decoded: " + cause.getMessage());
  }

  private DamagedObjectException damaged(String problem) {
    return new DamagedObjectException(id, "section " + section + " " + problem);
  }

  /** A group's frames of parts. */
  private final class Stripes implements GroupReader.Frames {
    private final long start;
    private final int firstNumber;

    Stripes(long start, int firstNumber) {
      this.start = start;
      this.firstNumber = firstNumber;
    }

    @Override
    public void willRead(long offset, long length) throws IOException {
      source.willRead(start + offset, length);
    }

    @Override
    public void read(GroupLayout.Stripe stripe, byte[] into) throws IOException {
      var frame = new Frame(Frame.PARTS, stripe.storedLength(), stripe.length(), section);
      try (Workspace workspace = Workspace.borrow()) {
        byte[] bytes = workspace.buffer(frame.totalLength());
        source.readFully(id, start + stripe.offset(), bytes, 0, frame.totalLength());
        check(frame, firstNumber + stripe.number(), bytes);
        open(workspace, frame, firstNumber + stripe.number(), bytes, into, 0);
      }
    }
  }
}
