package org.deskfarm.engine.stage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.output.PartWriter;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.declared.ChangeColumns;
import org.deskfarm.format.declared.DeadLines;
import org.deskfarm.format.schema.ChunkRuns;
import org.deskfarm.format.text.ReadBack;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.FileSummary;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.TableChange;
import org.deskfarm.format.wire.TableFile;
import org.deskfarm.format.wire.TablePart;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.Workload;
import org.deskfarm.sql.block.BlockColumn;
import org.deskfarm.sql.block.RowBlock;
import org.jspecify.annotations.Nullable;

/** A task's share of a change to a declared table: parts of the rows that are born, and vectors. */
final class ChangeSink implements BlockSink {
  private static final long PART_BYTES = 256_000_000;
  private static final List<ChangeColumns.Fate> FATES = List.of(ChangeColumns.Fate.values());

  private final Workload workload;
  private final TableChange change;
  private final ChangeColumns places;
  private final BitSet retired;
  private final RowBlock born;
  private final TaskOutput.Builder output = TaskOutput.newBuilder();
  private final StringBuilder erasedKeys = new StringBuilder();
  private final CRC32C erasedKeysChecksum = new CRC32C();
  private @Nullable RangedPart part;
  private VectorChunk vectors = new VectorChunk();

  /**
   * Takes the blocks of {@link RangedPart#feeding}, with the table's columns and source as text.
   */
  ChangeSink(Workload workload, List<SqlColumn> fed) {
    this.workload = workload;
    change = workload.getTask().getProgram().getStage().getChange();
    places = ChangeColumns.of(change);
    retired = ChunkRuns.unpack(change.getRetiredList());
    born = RowBlock.of(fed);
  }

  @Override
  public void add(int map, RowBlock block) throws IOException {
    List<BlockColumn> columns = block.columns();
    int[] kept = new int[block.rows()];
    int count = 0;
    for (int row = 0; row < block.rows(); row++) {
      if (change.getKills() && columns.get(places.part()).nulls[row] == 0) {
        addVector(columns, row);
      } else if (isBorn(columns, row)) {
        kept[count++] = row;
      }
    }
    if (count == block.rows()) {
      addBorn(block);
    } else if (count > 0) {
      born.clear();
      born.append(block, Arrays.copyOf(kept, count));
      addBorn(born);
    }
  }

  @Override
  public TaskOutput.Builder finish() throws IOException {
    endPart();
    endVectors();
    endErasedKeys();
    return output;
  }

  /** Counts the row, or notes the key that it stands for. */
  private boolean isBorn(List<BlockColumn> columns, int row) {
    ChangeColumns.Fate fate = FATES.get((int) columns.get(places.fate()).low[row]);
    switch (fate) {
      case REPLACES -> {}
      case INSERTED -> output.setChangedRows(output.getChangedRows() + 1);
      case BARRED -> output.setBarredRows(output.getBarredRows() + 1);
      case REFUSED ->
          throw new TaskException(
              TaskFailure.Blame.INPUT, "The statement would give a row a key that was erased.");
      case ERASED_KEY -> {
        String key =
            columns.get(places.hash()).low[row]
                + ","
                + columns.get(places.source()).text(row)
                + "\n";
        erasedKeysChecksum.update(key.getBytes(US_ASCII));
        erasedKeys.append(key);
      }
    }
    return fate == ChangeColumns.Fate.REPLACES || fate == ChangeColumns.Fate.INSERTED;
  }

  private void addBorn(RowBlock rows) throws IOException {
    for (int place : change.getDefinition().getNotNullList()) {
      if (rows.columns().get(place).hasNull()) {
        throw new TaskException(
            TaskFailure.Blame.INPUT,
            "The column %s is NOT NULL, and a row would have no value in it."
                .formatted(change.getDefinition().getColumns(place).getName()));
      }
    }
    if (part == null) {
      part = new RangedPart(forNextFile(), change.getDefinition().getColumnsList(), places.hash());
      if (change.getDefinition().hasClusterKey()) {
        part.clusterBy(change.getDefinition().getClusterKey());
      }
    }
    part.add(0, rows);
    if (part.bytes() >= PART_BYTES) {
      endPart();
    }
  }

  private void addVector(List<BlockColumn> columns, int row) throws IOException {
    int number = (int) columns.get(places.part()).low[row];
    BlockColumn lists = columns.get(places.lines());
    int from = (int) lists.high[row];
    LongStream dying =
        lists.low[row] == 0
            ? LongStream.empty()
            : Arrays.stream(lists.members.getFirst().low, from, from + (int) lists.low[row]);
    String earlier = columns.get(places.vector()).text(row);
    long[] lines =
        LongStream.concat(
                dying,
                earlier.isEmpty()
                    ? LongStream.empty()
                    : new DeadLines(Base64.getDecoder().decode(earlier)).stream())
            .toArray();
    long digest = DeadLines.digest(Arrays.stream(lines).map(ObjectIds::hash).sum());
    Arrays.sort(lines);
    if (IntStream.range(1, lines.length).anyMatch(at -> lines[at] == lines[at - 1])) {
      throw new TaskException(
          TaskFailure.Blame.INPUT,
          "The statement would change a row of the table twice, since several rows of its source"
              + " match it. Leave one for each, as with DISTINCT ON or GROUP BY.");
    }
    output
        .setChangedRows(output.getChangedRows() + lists.low[row])
        .setKilledRows(output.getKilledRows() + lists.low[row]);
    if (!retired.get(number)) {
      vectors.add(number, lines, digest);
    }
    if (vectors.isFull()) {
      // Objects are numbered in turn.
      endPart();
      endVectors();
    }
  }

  private void endPart() throws IOException {
    if (part != null) {
      TaskOutput.Builder written = part.finish();
      written.getWrittenBuilder(0).getTableBuilder().mergePart(TablePart.getDefaultInstance());
      output
          .addAllChunks(written.getChunksList())
          .addAllWritten(written.getWrittenList())
          .setLinesDigest(output.getLinesDigest() + written.getLinesDigest());
      part = null;
    }
  }

  private void endVectors() throws IOException {
    if (!vectors.isEmpty()) {
      vectors.seal(workload, nextId(), output);
      vectors = new VectorChunk();
    }
  }

  private void endErasedKeys() throws IOException {
    if (!erasedKeys.isEmpty()) {
      var file = new PartWriter(forNextFile());
      byte[] keys = erasedKeys.toString().getBytes(US_ASCII);
      file.write(keys);
      List<Chunk> chunks = file.finish();
      if (ReadBack.checksum(keys, 0, keys.length) != (int) erasedKeysChecksum.getValue()) {
        throw TaskException.rowsChanged("the table's erased keys");
      }
      output
          .addAllChunks(chunks)
          .addWrittenBuilder()
          .setChunks(chunks.size())
          .setSummary(FileSummary.newBuilder().setRows(erasedKeys.toString().lines().count()))
          .setTable(TableFile.newBuilder().setErasedKeys(true));
    }
  }

  private Workload forNextFile() {
    Workload.Builder numbered = workload.toBuilder();
    numbered.getTaskBuilder().setAttempt(nextId());
    return numbered.build();
  }

  private long nextId() {
    if (output.getChunksCount() >= ObjectIds.PER_ATTEMPT / 16) {
      throw new TaskException(
          TaskFailure.Blame.INPUT,
          "One task of the statement gives too many rows. Is a join's condition missing?");
    }
    return workload.getTask().getAttempt() + output.getChunksCount();
  }
}
