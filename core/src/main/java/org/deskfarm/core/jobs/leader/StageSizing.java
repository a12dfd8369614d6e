package org.deskfarm.core.jobs.leader;

import org.deskfarm.core.jobs.schedule.Sizing;
import org.deskfarm.core.jobs.state.LoggedQuery;
import org.deskfarm.core.jobs.state.StageSpecs;
import org.deskfarm.format.wire.QueryStage;
import org.deskfarm.format.wire.SqlProgram;
import org.deskfarm.format.wire.SqlSource;
import org.deskfarm.format.wire.StageStart;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.query.StageSources;
import org.deskfarm.query.StoredColumns;

/** Into how many splits and reduces a query's stage is cut. */
final class StageSizing {
  /** Each task's order lists them. */
  private static final int MOST_BROADCAST_CHUNKS = 20_000;

  private StageSizing() {}

  /** Throws if the seats couldn't make a job of the stage, or publish its output. */
  static StageStart.Builder of(LoggedQuery query, QueryStage stage, int slots) {
    SqlProgram program = stage.getProgram();
    SubmitJob asked = query.spec();
    long broadcast =
        StageSources.of(program)
            .filter(SqlSource::getBroadcast)
            .mapToLong(source -> query.files(source).chunks())
            .sum();
    if (broadcast > MOST_BROADCAST_CHUNKS
        || program.getMapsCount() < 1
        || program.getMapsCount() > Short.MAX_VALUE) {
      throw new IllegalArgumentException(
          "a stage would have %d map fragments, and send each task %d chunks"
              .formatted(program.getMapsCount(), broadcast));
    }
    if (program.getAnswer() && !asked.getOutput().isEmpty()) {
      var _ = StoredColumns.of(query.plan());
    }
    long bytes = StageSpecs.scannedBytes(query, program);
    var sizing = new Sizing(true, bytes, asked.getMaps(), slots);
    int hashed = asked.getReducers() > 0 ? asked.getReducers() : sizing.reducers();
    int reducers = program.getPartitions() > 0 ? program.getPartitions() : hashed;
    return StageStart.newBuilder()
        .setStage(stage)
        .setReducers(program.hasReduce() ? reducers : 0)
        .setSliceBytes(sizing.sliceBytes());
  }
}
