package org.deskfarm.core.jobs.schedule;

import java.util.List;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskWon;

/** Words the record that proposes a finished attempt as its task's winner. */
final class WinnerRecords {
  private WinnerRecords() {}

  /** A map that has stopped early is a map of its first splits. The rest are dealt again. */
  static AttemptDone asFarAsItGot(Attempt attempt, AttemptDone done) {
    int left = done.getResult().getOutput().getSplitsLeft();
    if (left == 0) {
      return done;
    }
    List<Integer> splits = attempt.task.getSplitsList();
    int mapped = splits.size() - left;
    attempt.weight = attempt.weight * mapped / splits.size();
    AttemptDone.Builder shorter = done.toBuilder();
    shorter.getTaskBuilder().clearSplits().addAllSplits(splits.subList(0, mapped));
    shorter.getResultBuilder().getOutputBuilder().clearSplitsLeft();
    return shorter.build();
  }

  static TaskWon.Builder of(LoggedJob job, Attempt attempt, AttemptDone done) {
    return TaskWon.newBuilder()
        .setAttempt(forLedger(job, done))
        .setPeer(attempt.worker.name())
        .setReplaces(attempt.replaces)
        .setLocalInputBytes(attempt.localBytes);
  }

  /**
   * Leaves out what the log has no use for. A run's digest comes to stand for all that is known of
   * it, so that it differs between any two runs that a reduce couldn't use alike.
   */
  private static AttemptDone.Builder forLedger(LoggedJob job, AttemptDone done) {
    AttemptDone.Builder logged = done.toBuilder();
    TaskOutput.Builder output = logged.getResultBuilder().getOutputBuilder();
    long place = ObjectIds.hash(Tasks.key(done.getTask()));
    for (MapOutput.Builder run : output.getRunsBuilderList()) {
      long content = ObjectIds.hash(run.getRecords() + ObjectIds.hash(run.getRecordsHash()));
      run.setDigest(ObjectIds.hash(++place + ObjectIds.hash(run.getDigest() + content)))
          .clearSectionBytes();
    }
    if (done.getTask().getBands() == 0 && !job.kept.active()) {
      output.clearSplitHashes();
    }
    return logged;
  }
}
