package org.deskfarm.core.jobs.leader;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.StepGuard;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.jobs.state.WaitingJob;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobStart;
import org.deskfarm.format.wire.Refusal.Reason;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of {@code --after}: starts each waiting job once its turn has come, ahead of
 * any change that could alter its input. One that lacks memory for the moment waits on, and holds
 * up nothing meanwhile.
 */
final class Chains {

  private final JobTable jobs;
  private final Admission admission;
  private final LateStarts lateStarts;
  private final Retries retries;
  private final SchedulerContext context;
  private final Runnable changed;

  /** Why the log refused a job's start. Trying it again would hold up every change for ever. */
  private final Map<Long, String> refusals = new HashMap<>();

  private final Postponements postponed;
  private final StepGuard guard;
  private boolean queued;

  /** {@code changed} is called whenever a record that this logged has been applied. */
  Chains(
      JobTable jobs,
      Admission admission,
      LateStarts lateStarts,
      Retries retries,
      SchedulerContext context,
      StepGuard guard,
      Runnable changed) {
    this.guard = guard;
    postponed = new Postponements(context.loop);
    this.jobs = jobs;
    this.admission = admission;
    this.lateStarts = lateStarts;
    this.retries = retries;
    this.context = context;
    this.changed = changed;
  }

  /** Why a job whose turn has come has yet to start; null if it hasn't been put off. */
  @Nullable String obstacle(long job) {
    return postponed.obstacle(job);
  }

  void startDue() {
    postponed.forget(job -> !jobs.unfinished(job) || jobs.running(job) != null);
    if (!queued && due().isPresent()) {
      queued = true;
      decide(() -> queued = false);
    }
  }

  /** As the log's own {@code decide}, but only once no waiting job is due. */
  void decide(Runnable decision) {
    context.log.decide(
        () ->
            due()
                .ifPresentOrElse(
                    job -> {
                      start(job);
                      decide(decision);
                    },
                    decision));
  }

  /** A job fails together with one that it waits for, so those that have ended have committed. */
  private Optional<WaitingJob> due() {
    return jobs.waiting().stream()
        .filter(job -> job.spec().getAfterList().stream().noneMatch(jobs::unfinished))
        .filter(job -> !postponed.holds(job.history().id()))
        .findFirst();
  }

  private void start(WaitingJob job) {
    long id = job.history().id();
    var record = JobRecord.newBuilder().setJob(id);
    try {
      if (refusals.containsKey(id)) {
        throw new Refused(Reason.INVALID, refusals.remove(id));
      }
      record.setStart(
          JobStart.newBuilder()
              .setAdmitted(
                  guard.get(
                      () -> admission.start(job, lateStarts.check(job), context.slotsToSizeBy())))
              .setLeader(context.mark));
    } catch (Refused refused) {
      if (admission.takeMemoryWanted()) {
        retries.giveWay();
        return;
      } else if (admission.memoryMayComeFree(refused)) {
        postponed.add(id, refused);
        return;
      }
      record.setAbandon(refused.toMessage().getMessage());
    }
    context.records.appendDecided(
        record,
        reply -> {
          if (reply.hasRefusal()) {
            refusals.put(id, reply.getRefusal().getMessage());
          }
          changed.run();
        });
  }
}
