package org.deskfarm.core.jobs.schedule;

import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.shuffle.LostOutputs;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobState;

/** Takes a job from its last winner to the record that publishes its output. */
final class JobCommit {
  private final LoggedJob job;
  private final SchedulerContext context;
  private final LostOutputs losses;
  private final BiConsumer<JobRecord.Builder, Runnable> log;
  private boolean logging;

  JobCommit(
      LoggedJob job,
      SchedulerContext context,
      LostOutputs losses,
      BiConsumer<JobRecord.Builder, Runnable> log) {
    this.job = job;
    this.context = context;
    this.losses = losses;
    this.log = log;
  }

  /** The log counts the copies of absent PCs too, so only the leader knows what can be read. */
  void advance() {
    if (job.winners.complete()
        && losses.partsInReach(context.now())
        && !logging
        && job.history.state() == JobState.RUNNING
        && job.ready()
        && context.store.readyToCommit(job.id(), job.outputObjects())) {
      logging = true;
      log.accept(JobRecord.newBuilder().setCommit(true), () -> logging = false);
    }
  }

  void close() {
    context.store.readyToCommit(job.id(), LongStream.empty());
  }
}
