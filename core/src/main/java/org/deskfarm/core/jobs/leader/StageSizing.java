package org.deskfarm.core.jobs.leader;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.Set;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.jobs.schedule.Sizing;
import org.deskfarm.core.jobs.state.LoggedQuery;
import org.deskfarm.core.jobs.state.StageSpecs;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.QueryStage;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.SqlFragment;
import org.deskfarm.format.wire.SqlProgram;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.StageStart;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.query.PartitionedOutput;
import org.deskfarm.query.StageSources;
import org.deskfarm.query.StoredColumns;

/** Into how many splits and reduces a query's stage is cut. */
final class StageSizing {
  /** Each task's order lists them. */
  private static final int MOST_BROADCAST_CHUNKS = 20_000;

  private static final long LEAST_REDUCE_BYTES = 32_000_000;
  private static final long USUAL_REDUCE_BYTES = 500_000_000;
  private static final int MOST_MAPS_OF_FEW_ROWS = 256;

  /** About one block. */
  private static final int LEAST_MAP_BYTES = 32_000;

  /** Each task's order carries its stage's whole program. */
  private static final int MOST_PROGRAM_BYTES = 12_000_000;

  static final String CURE =
      "Each branch of a UNION ALL gets its own copy of what is applied to it, so read a folder as"
          + " one table, or store a long list as a table";

  private StageSizing() {}

  /** Throws if the seats couldn't make a job of the stage, or publish its output. */
  static StageStart.Builder of(LoggedQuery query, QueryStage stage, int slots) {
    SqlProgram program = stage.getProgram();
    SubmitJob asked = query.spec();
    long broadcast =
        StageSources.of(program)
            .filter(StageSources::isShipped)
            .mapToLong(source -> query.files(source).chunks())
            .sum();
    if (broadcast > MOST_BROADCAST_CHUNKS
        || program.getMapsCount() < 1
        || program.getMapsCount() > Short.MAX_VALUE) {
      throw new IllegalArgumentException(
          "a stage would have %d map fragments, and send each task %d chunks"
              .formatted(program.getMapsCount(), broadcast));
    }
    checkSize(query, program);
    if (!query.plan().hasChange()
        && program.getAnswer()
        && !asked.getOutput().isEmpty()
        && asked.getShippedCount() == 0) {
      var _ = PartitionedOutput.places(StoredColumns.of(query.plan()), query.plan().getParquet());
    }
    long bytes = StageSpecs.scannedBytes(query, program);
    int maps = asked.getMaps() > 0 ? asked.getMaps() : mapsOfFewRows(query, program, bytes, slots);
    long slice = new Sizing(true, bytes, maps, slots).sliceBytes();
    int hashed =
        asked.getReducers() > 0
            ? asked.getReducers()
            : reducers(readBytes(query, program), asked.getProgram().getMemoryBytes(), slots);
    int reducers = program.getPartitions() > 0 ? program.getPartitions() : hashed;
    return StageStart.newBuilder()
        .setStage(stage)
        .setReducers(program.hasReduce() ? reducers : 0)
        .setMaps(maps)
        .setSliceBytes(maps > 0 ? slice : Math.max(slice, ChunkCutter.DEFAULT_CHUNK_SIZE));
  }

  /** A stepwise join may make very much of a few rows. Gives 0 if the input is spread anyway. */
  private static int mapsOfFewRows(LoggedQuery query, SqlProgram program, long bytes, int slots) {
    long maps =
        Math.min(
            Math.min(slots, MOST_MAPS_OF_FEW_ROWS), readBytes(query, program) / LEAST_MAP_BYTES);
    boolean joins =
        program.getStepwise() && StageSources.of(program).anyMatch(SqlSource::getBroadcast);
    return joins && maps > 1 + bytes / ChunkCutter.DEFAULT_CHUNK_SIZE ? (int) maps : 0;
  }

  private static void checkSize(LoggedQuery query, SqlProgram program) {
    long bytes = program.getReduce().getSerializedSize();
    var rescans = new Rescans();
    Set<String> scanned = new HashSet<>();
    for (SqlFragment map : program.getMapsList()) {
      bytes += map.getSerializedSize();
      if (bytes > MOST_PROGRAM_BYTES) {
        throw new Refused(
            Reason.TOO_LARGE,
            "one of its stages would have more than %d MB of SQL. %s"
                .formatted(MOST_PROGRAM_BYTES / 1_000_000, CURE));
      }
      StageSources.shared(map)
          .ifPresent(
              source -> {
                if (scanned.add(StageSources.name(source))) {
                  rescans.allow(query.files(source));
                }
                rescans.add(query.files(source));
              });
    }
  }

  /** One wave, unless that would make them large. Most stages send on far less than they read. */
  private static int reducers(long readBytes, long memoryBytes, int slots) {
    long usual = Math.clamp(memoryBytes / 2, LEAST_REDUCE_BYTES, USUAL_REDUCE_BYTES);
    long wanted = Math.max(Math.min(slots, readBytes / LEAST_REDUCE_BYTES), readBytes / usual);
    return Math.clamp(wanted, 1, new Sizing(true, readBytes, 0, slots).reducers());
  }

  /** About how many bytes of values its maps take from their input. */
  private static long readBytes(LoggedQuery query, SqlProgram program) {
    return program.getMapsList().stream()
        .flatMap(map -> StageSources.shared(map).stream())
        .mapToLong(source -> readBytes(query, source))
        .sum();
  }

  private static long readBytes(LoggedQuery query, SqlSource source) {
    if (source.hasStage()) {
      return requireNonNull(query.committed().get(source.getStage())).getBytes();
    }
    QueryTable table = query.plan().getTables(source.getTable());
    return (table.getBytes() - table.getSkippedBytes())
        / Math.max(1, table.getColumnsCount())
        * source.getColumnsCount();
  }
}
