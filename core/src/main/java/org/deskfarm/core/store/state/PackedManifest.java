package org.deskfarm.core.store.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;
import org.deskfarm.core.env.DamagedState;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.text.ReadBack;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.RecordKind;
import org.jspecify.annotations.Nullable;

/**
 * A file's manifest, kept serialised because that takes a quarter of the memory. Any one chunk can
 * be read without parsing the others, so every job shares this one copy.
 *
 * <p>Each part is checked whenever it is read, and fails with {@link DamagedState}.
 */
public final class PackedManifest {
  private final byte[] bytes;

  /** Where each chunk's field starts in {@link #bytes}, and then where the last one ends. */
  private final int[] starts;

  /** CRC32C of each chunk, and then of all the rest. */
  private final int[] checksums;

  private final long size;
  private final long start;
  private final int longestChunk;
  private final boolean indivisible;
  private final boolean hasTail;
  private final boolean lineInEveryChunk;
  private final boolean rowInEveryChunk;
  private final boolean selfContainedChunks;

  /** {@code Manifest.unpacked}, which {@link #bytes} leaves out. */
  private final @Nullable PackedManifest unpacked;

  /**
   * {@code Manifest.columns} likewise, a byte to a character. As an interned string it is shared by
   * all the files that have it, and is freed with the last.
   */
  private final String columns;

  private final int columnsChecksum;

  PackedManifest(Manifest manifest) {
    this(manifest, manifest);
  }

  /** An unpacked copy goes by the {@link #start} of its file. */
  private PackedManifest(Manifest manifest, Manifest file) {
    unpacked = manifest.hasUnpacked() ? new PackedManifest(manifest.getUnpacked(), file) : null;
    columns = manifest.getColumns().toString(ISO_8859_1).intern();
    columnsChecksum = ReadBack.checksum(manifest.getColumns().toByteArray(), 0, columns.length());
    bytes = manifest.toBuilder().clearUnpacked().clearColumns().build().toByteArray();
    starts = chunkStarts(bytes);
    checksums = new int[starts.length];
    Arrays.setAll(checksums, this::checksum);
    size = manifest.getSize();
    start = startOf(file);
    indivisible = manifest.getIndivisible();
    hasTail = manifest.getTailOffset() > 0;
    int longest = 0;
    boolean lines = true;
    boolean rows = true;
    boolean apart = !indivisible && !hasTail && !manifest.getJoined();
    for (Chunk chunk : manifest.getChunksList()) {
      longest = Math.max(longest, chunk.getLength());
      lines &= chunk.getLineStart() >= 0;
      rows &= chunk.getRowStart() >= 0;
      apart &= chunk.getLineStart() == 0 && chunk.getRowStart() == 0;
    }
    longestChunk = longest;
    lineInEveryChunk = lines;
    rowInEveryChunk = rows;
    selfContainedChunks = apart;
  }

  static PackedManifest parse(ByteString serialised, ByteString columns) {
    try {
      return new PackedManifest(
          Manifest.newBuilder().mergeFrom(serialised).setColumns(columns).build());
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  public long size() {
    return size;
  }

  /** A hash of where the file starts: its first object, and its place among small files there. */
  public static long startOf(Manifest manifest) {
    Chunk first =
        manifest.getChunksCount() == 0 ? Chunk.getDefaultInstance() : manifest.getChunks(0);
    return ObjectIds.hash(first.getObject().getId()) + first.getBodyStart();
  }

  public long start() {
    return start;
  }

  /** The stored copy of a compressed file's text, or null. */
  public @Nullable PackedManifest unpacked() {
    return unpacked;
  }

  public int chunkCount() {
    return starts.length - 1;
  }

  public int longestChunk() {
    return longestChunk;
  }

  /** Whether it is Parquet, whose records may each be many chunks long. */
  public boolean hasTail() {
    return hasTail;
  }

  public boolean indivisible() {
    return indivisible;
  }

  public boolean recordStartsInEveryChunk(RecordKind kind) {
    return kind == RecordKind.CSV_ROWS ? rowInEveryChunk : lineInEveryChunk;
  }

  /** Whether each chunk's records can be read without any other chunk. */
  public boolean selfContainedChunks() {
    return selfContainedChunks;
  }

  public ByteString columns() {
    byte[] serialised = columns.getBytes(ISO_8859_1);
    if (ReadBack.checksum(serialised, 0, serialised.length) != columnsChecksum) {
      throw new DamagedState("a file's columns");
    }
    return UnsafeByteOperations.unsafeWrap(serialised);
  }

  /**
   * The {@link #head} with the schema that the file was committed with. One that was found later
   * can be found again, and changes no tag.
   */
  public Manifest.Builder headAsCommitted() {
    Manifest.Builder head = head();
    return head.getSummary().hasVerdict() ? head.setColumns(columns()) : head.clearSummary();
  }

  /** Equal just where the {@link #columns} are, and as long. */
  public String columnsKey() {
    return columns;
  }

  /** The manifest without its chunks and its columns. */
  public Manifest.Builder head() {
    verify(chunkCount());
    int end = starts[chunkCount()];
    try {
      return Manifest.newBuilder()
          .mergeFrom(bytes, 0, starts[0])
          .mergeFrom(bytes, end, bytes.length - end);
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  /** The serialised size of the {@link #head} and the columns, which can be large. */
  public int headBytes() {
    return columns.length() + bytes.length - (starts[chunkCount()] - starts[0]);
  }

  public Chunk chunk(int index) {
    try {
      return Chunk.parseFrom(inside(index));
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  /** A view that parses a chunk each time that it is asked for one. */
  public List<Chunk> chunks() {
    return new Chunks();
  }

  /** The id of a chunk's object, several times as quickly as {@link #chunk} gives it. */
  public long object(int index) {
    try {
      // The object is a chunk's first field, and the id is an object's.
      CodedInputStream in = inside(index);
      in.readTag();
      in.readRawVarint32();
      in.readTag();
      return in.readFixed64();
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  /** A chunk's length, several times as quickly as {@link #chunk} gives it. */
  public int length(int index) {
    try {
      CodedInputStream in = inside(index);
      for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
        if (WireFormat.getTagFieldNumber(tag) == Chunk.LENGTH_FIELD_NUMBER) {
          return in.readInt32();
        }
        in.skipField(tag);
      }
      return 0;
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  public void forEachObject(LongConsumer action) {
    for (int index = 0; index < chunkCount(); index++) {
      action.accept(object(index));
    }
    if (unpacked != null) {
      unpacked.forEachObject(action);
    }
  }

  Manifest unpack() {
    Manifest.Builder whole = head().addAllChunks(chunks()).setColumns(columns());
    return (unpacked == null ? whole : whole.setUnpacked(unpacked.unpack())).build();
  }

  ByteString serialised() {
    if (unpacked != null) {
      return unpack().toBuilder().clearColumns().build().toByteString();
    }
    for (int part = 0; part < checksums.length; part++) {
      verify(part);
    }
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  private int checksum(int part) {
    var crc = new CRC32C();
    if (part < chunkCount()) {
      crc.update(bytes, starts[part], starts[part + 1] - starts[part]);
    } else {
      crc.update(bytes, 0, starts[0]);
      crc.update(bytes, starts[part], bytes.length - starts[part]);
    }
    return (int) crc.getValue();
  }

  private void verify(int part) {
    if (checksum(part) != checksums[part]) {
      throw new DamagedState("a file's manifest");
    }
  }

  private CodedInputStream inside(int index) throws IOException {
    verify(index);
    var in = CodedInputStream.newInstance(bytes, starts[index], starts[index + 1] - starts[index]);
    in.readTag();
    in.readRawVarint32();
    return in;
  }

  /** Protobuf writes the elements of a repeated field one after another. */
  private static int[] chunkStarts(byte[] bytes) {
    var starts = new IntArrayList();
    int end = 0;
    var in = CodedInputStream.newInstance(bytes);
    try {
      while (!in.isAtEnd()) {
        int start = in.getTotalBytesRead();
        int tag = in.readTag();
        in.skipField(tag);
        if (WireFormat.getTagFieldNumber(tag) == Manifest.CHUNKS_FIELD_NUMBER) {
          starts.add(start);
          end = in.getTotalBytesRead();
        }
      }
    } catch (IOException e) {
      throw damaged(e);
    }
    starts.add(end);
    return starts.toIntArray();
  }

  private static IllegalStateException damaged(IOException cause) {
    return new IllegalStateException("a manifest was damaged in memory", cause);
  }

  private final class Chunks extends AbstractList<Chunk> implements RandomAccess {
    @Override
    public Chunk get(int index) {
      return chunk(index);
    }

    @Override
    public int size() {
      return chunkCount();
    }
  }
}
