package org.deskfarm.core.jobs.leader;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.deskfarm.core.jobs.state.JobHistory;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.LoggedQuery;
import org.deskfarm.core.jobs.state.StageFigures;
import org.deskfarm.format.wire.JobStatus;

/** A running query's status: what the log says of its ended stages, with those that run. */
final class QueryStatusView {
  /** By query. While lost work is done again, its progress stays where it was last shown. */
  private final Map<Run, Double> shown = new HashMap<>();

  /** A query that starts again stepwise keeps nothing of its first run. */
  private record Run(long query, boolean stepwise) {}

  void retain(LongPredicate running) {
    shown.keySet().removeIf(run -> !running.test(run.query));
  }

  JobStatus.Builder of(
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
    double progress = (done + running) / (done + (last ? 0 : running) + 1);
    var run = new Run(query.id(), status.getQuery().getStepwise());
    if (run.stepwise && !last) {
      // It has many small stages, whose number goes with that of its plan's steps.
      progress = (done + running) / Math.hypot(done + running + 1, query.plan().getNodesCount());
    }
    return status.setProgress(
        query.plan().hasUnplanned() ? 0 : shown.merge(run, progress, Math::max));
  }
}
