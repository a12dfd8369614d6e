package org.deskfarm.core.store.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.RandomAccess;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;
import org.deskfarm.core.env.DamagedState;
import org.deskfarm.core.store.state.ChunkTable.Field;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.text.ReadBack;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TableFile;
import org.deskfarm.format.wire.TableRead;
import org.jspecify.annotations.Nullable;

/**
 * A file's manifest, kept serialised because that takes a quarter of the memory. Any one chunk can
 * be read without parsing the others, so every job shares this one copy.
 *
 * <p>Each part is checked whenever it is read, and fails with {@link DamagedState}.
 */
public final class PackedManifest {
  private static final int FEWEST_IN_A_TABLE = 16;

  private final byte[] bytes;

  /** The chunks of a long file, which {@link #bytes} then leaves out. */
  private final @Nullable ChunkTable table;

  /** Where each chunk's field starts in {@link #bytes}, and then where the last one ends. */
  private final int[] starts;

  /** CRC32C of each chunk, and then of all the rest. */
  private final int[] checksums;

  private final long size;
  private final long packedBytes;
  private final long start;
  private final int longestChunk;
  private final boolean indivisible;
  private final boolean hasTail;
  private final boolean lineInEveryChunk;
  private final boolean rowInEveryChunk;
  private final boolean selfContainedChunks;
  private final TableFile.KindCase inTable;

  /** {@code Manifest.unpacked}, which {@link #bytes} leaves out. */
  private final @Nullable PackedManifest unpacked;

  /**
   * {@code Manifest.columns} likewise, a byte to a character. As an interned string it is shared by
   * all the files that have it, and is freed with the last.
   */
  private final String columns;

  private final int columnsChecksum;

  /** {@code Manifest.sources}, which {@link #bytes} has too. It is shared as the columns are. */
  private final @Nullable String sources;

  /** Of the sizes and flags above. No snapshot has those, so the seats never compare them. */
  private final int factsHash;

  PackedManifest(Manifest manifest) {
    this(manifest, null, PackedManifest::tabulate);
  }

  /** An unpacked copy goes by the {@link #start} of its file. */
  private PackedManifest(
      Manifest manifest,
      @Nullable Long fileStart,
      Function<Manifest, @Nullable ChunkTable> tables) {
    table = tables.apply(manifest);
    columns = manifest.getColumns().toString(ISO_8859_1).intern();
    columnsChecksum = ReadBack.checksum(manifest.getColumns().toByteArray(), 0, columns.length());
    sources =
        manifest.hasSources()
            ? manifest.getSources().toByteString().toString(ISO_8859_1).intern()
            : null;
    Manifest.Builder rest = manifest.toBuilder().clearUnpacked().clearColumns().clearChunkTable();
    bytes = (table == null ? rest : rest.clearChunks()).build().toByteArray();
    starts = chunkStarts(bytes);
    checksums = new int[starts.length];
    Arrays.setAll(checksums, this::checksum);
    size = manifest.getSize();
    start =
        fileStart != null ? fileStart : table == null ? startOf(manifest) : startOf(table.chunk(0));
    unpacked =
        manifest.hasUnpacked() ? new PackedManifest(manifest.getUnpacked(), start, tables) : null;
    packedBytes =
        (table == null ? Usage.of(manifest.getChunksList()).packed() : table.sum(Field.SIZE))
            + (unpacked == null ? 0 : unpacked.packedBytes);
    indivisible = manifest.getIndivisible();
    hasTail = manifest.getTailOffset() > 0;
    longestChunk = (int) range(manifest, Field.LENGTH).getMax();
    LongSummaryStatistics lines = range(manifest, Field.LINE_START);
    LongSummaryStatistics rows = range(manifest, Field.ROW_START);
    lineInEveryChunk = lines.getMin() == 0;
    rowInEveryChunk = rows.getMin() == 0;
    selfContainedChunks =
        !indivisible
            && !hasTail
            && !manifest.getJoined()
            && lineInEveryChunk
            && rowInEveryChunk
            && lines.getMax() == 0
            && rows.getMax() == 0;
    inTable = manifest.getTable().getKindCase();
    factsHash = hashOfFacts();
  }

  private int hashOfFacts() {
    int flags =
        (indivisible ? 1 : 0)
            | (hasTail ? 2 : 0)
            | (lineInEveryChunk ? 4 : 0)
            | (rowInEveryChunk ? 8 : 0)
            | (selfContainedChunks ? 16 : 0)
            | inTable.getNumber() << 5;
    return Long.hashCode(size ^ packedBytes ^ start) ^ longestChunk ^ flags;
  }

  private PackedManifest checked() {
    if (hashOfFacts() != factsHash) {
      throw new DamagedState("a file's manifest");
    }
    return this;
  }

  public static PackedManifest parse(ByteString serialised, ByteString columns) {
    try {
      return new PackedManifest(
          Manifest.newBuilder().mergeFrom(serialised).setColumns(columns).build(),
          null,
          saved ->
              saved.getChunkTable().isEmpty()
                  ? tabulate(saved)
                  : new ChunkTable(saved.getChunkTable()));
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  private static @Nullable ChunkTable tabulate(Manifest manifest) {
    // A table has no column for what only small files have.
    return manifest.getChunksCount() < FEWEST_IN_A_TABLE
            || manifest.getChunksList().stream().anyMatch(Chunk::getEnclosed)
        ? null
        : new ChunkTable(manifest.getChunksList());
  }

  /** Of a field's values, and zero. */
  private LongSummaryStatistics range(Manifest manifest, Field field) {
    var range = new LongSummaryStatistics();
    range.accept(0);
    if (table == null) {
      manifest.getChunksList().forEach(chunk -> range.accept(field.of(chunk)));
    } else {
      table.values(field, range);
    }
    return range;
  }

  public long size() {
    return checked().size;
  }

  public Usage usage() {
    return new Usage(checked().size, packedBytes);
  }

  /** A hash of where the file starts: its first object, and its place among small files there. */
  public static long startOf(Manifest manifest) {
    return startOf(
        manifest.getChunksCount() == 0 ? Chunk.getDefaultInstance() : manifest.getChunks(0));
  }

  private static long startOf(Chunk first) {
    return ObjectIds.hash(first.getObject().getId()) + first.getBodyStart();
  }

  public long start() {
    return checked().start;
  }

  /** The stored copy of a compressed file's text, or null. */
  public @Nullable PackedManifest unpacked() {
    return unpacked;
  }

  public int chunkCount() {
    return table == null ? spelledChunks() : table.count();
  }

  /** How many are in {@link #bytes}. */
  private int spelledChunks() {
    return starts.length - 1;
  }

  /** About how many bytes it takes, in memory or in a snapshot. */
  int weight() {
    return bytes.length
        + (table == null ? 0 : table.bytes())
        + (unpacked == null ? 0 : unpacked.weight());
  }

  public int longestChunk() {
    return checked().longestChunk;
  }

  /** Whether it is Parquet, whose records may each be many chunks long. */
  public boolean hasTail() {
    return checked().hasTail;
  }

  public boolean indivisible() {
    return checked().indivisible;
  }

  public boolean recordStartsInEveryChunk(RecordKind kind) {
    return kind == RecordKind.CSV_ROWS ? checked().rowInEveryChunk : checked().lineInEveryChunk;
  }

  /** Whether each chunk's records can be read without any other chunk. */
  public boolean selfContainedChunks() {
    return checked().selfContainedChunks;
  }

  /** What it is to a declared table. */
  public TableFile.KindCase inTable() {
    return checked().inTable;
  }

  public boolean isOfTable() {
    return inTable() != TableFile.KindCase.KIND_NOT_SET;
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
    return head.getSummary().hasVerdict() || isOfTable()
        ? head.setColumns(columns())
        : head.clearSummary();
  }

  /** Equal just where the {@link #columns} are, and as long. */
  public String columnsKey() {
    return columns;
  }

  /** Equal just where the {@link #sources} are. Null if the file doesn't name them. */
  @Nullable String sourcesKey() {
    return sources;
  }

  List<TableRead> sources() {
    return head().getSources().getTablesList();
  }

  /** The manifest without its chunks and its columns. */
  public Manifest.Builder head() {
    verify(spelledChunks());
    int end = starts[spelledChunks()];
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
    return columns.length() + bytes.length - (starts[spelledChunks()] - starts[0]);
  }

  public Chunk chunk(int index) {
    try {
      return table == null ? Chunk.parseFrom(inside(index)) : table.chunk(index);
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  /** A view that parses only the chunks that it is asked for. */
  public List<Chunk> chunks() {
    return new Chunks();
  }

  /** The id of a chunk's object, several times as quickly as {@link #chunk} gives it. */
  public long object(int index) {
    if (table != null) {
      return table.get(index, Field.OBJECT);
    }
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
    if (table != null) {
      return (int) table.get(index, Field.LENGTH);
    }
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

  /** As {@link #object}, but maybe unchecked, which is ten times as quick. For hints alone. */
  public long likelyObject(int index) {
    return table == null ? object(index) : table.unchecked(index, Field.OBJECT);
  }

  /** The same for {@link #length}. */
  public int likelyLength(int index) {
    return table == null ? length(index) : (int) table.unchecked(index, Field.LENGTH);
  }

  public void forEachObject(LongConsumer action) {
    if (table != null) {
      table.forEach(Field.OBJECT, action);
    }
    for (int index = 0; index < spelledChunks(); index++) {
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

  /** For a backup: with a message for every chunk, and without the columns. */
  ByteString spelledOut() {
    return unpack().toBuilder().clearColumns().build().toByteString();
  }

  /** For a snapshot. Protobuf takes a message's fields in any order. */
  ByteString serialised() {
    for (int part = 0; part < checksums.length; part++) {
      verify(part);
    }
    var apart = Manifest.newBuilder();
    if (table != null) {
      apart.setChunkTable(table.serialised());
    }
    try {
      if (unpacked != null) {
        apart.getUnpackedBuilder().mergeFrom(unpacked.serialised());
      }
    } catch (IOException e) {
      throw damaged(e);
    }
    return UnsafeByteOperations.unsafeWrap(bytes).concat(apart.build().toByteString());
  }

  private int checksum(int part) {
    var crc = new CRC32C();
    if (part < spelledChunks()) {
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
    // Whoever makes a split looks at its chunk and the next several times.
    private final @Nullable Chunk[] latest = new Chunk[2];
    private final int[] places = {-1, -1};

    @Override
    public Chunk get(int index) {
      if (places[index & 1] != index) {
        latest[index & 1] = chunk(index);
        places[index & 1] = index;
      }
      return requireNonNull(latest[index & 1]);
    }

    @Override
    public int size() {
      return chunkCount();
    }
  }
}
