package org.deskfarm.core.jobs.leader;

import java.util.List;
import java.util.function.Function;
import org.deskfarm.core.jobs.state.JobHistory;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.LoggedQuery;
import org.deskfarm.core.jobs.state.StageFigures;
import org.deskfarm.format.wire.JobStatus;

/** A running query's status: what the log says of its ended stages, with those that run. */
final class QueryStatusView {
  private QueryStatusView() {}

  static JobStatus.Builder of(
      LoggedQuery query, List<LoggedJob> stages, Function<JobHistory, JobStatus> current) {
    JobStatus.Builder status = query.history.status().toBuilder();
    double done = status.getQuery().getStagesDone();
    double running = 0;
    // Only the answer's stage is known to be the last.
    boolean last =
        stages.stream().anyMatch(each -> each.spec.getProgram().getStage().getSql().getAnswer());
    for (LoggedJob each : stages) {
      JobStatus stage = current.apply(each.history);
      StageFigures.add(status, stage);
      running += stage.getProgress();
      if (stage.hasStall()) {
        status.setStall(stage.getStall());
      }
      if (!stage.getWarning().isEmpty()) {
        status.setWarning(stage.getWarning());
      }
    }
    // One more stage is always taken to be ahead, so no stage's start sets the progress back.
    return status.setProgress(
        last ? (done + running) / (done + 1) : (done + running) / (done + running + 1));
  }
}
