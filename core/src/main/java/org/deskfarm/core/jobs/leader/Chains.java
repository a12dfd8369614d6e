package org.deskfarm.core.jobs.leader;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.deskfarm.core.access.state.PrincipalRegistry;
import org.deskfarm.core.env.Refused;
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
  private static final long RETRY_MILLIS = 10_000;

  private record Postponement(String why, long until) {}

  private final JobTable jobs;
  private final Admission admission;
  private final PrincipalRegistry principals;
  private final Retries retries;
  private final SchedulerContext context;
  private final Runnable changed;

  /** Why the log refused a job's start. Trying it again would hold up every change for ever. */
  private final Map<Long, String> refusals = new HashMap<>();

  private final Map<Long, Postponement> postponed = new HashMap<>();
  private boolean queued;

  /** {@code changed} is called whenever a record that this logged has been applied. */
  Chains(
      JobTable jobs,
      Admission admission,
      PrincipalRegistry principals,
      Retries retries,
      SchedulerContext context,
      Runnable changed) {
    this.jobs = jobs;
    this.admission = admission;
    this.principals = principals;
    this.retries = retries;
    this.context = context;
    this.changed = changed;
  }

  /** Why a job whose turn has come has yet to start; null if it hasn't been put off. */
  @Nullable String obstacle(long job) {
    Postponement last = postponed.get(job);
    return last == null ? null : last.why;
  }

  void startDue() {
    postponed.keySet().removeIf(job -> !jobs.unfinished(job) || jobs.running(job) != null);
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
        .filter(job -> !putOff(job.history().id()))
        .findFirst();
  }

  private boolean putOff(long job) {
    Postponement last = postponed.get(job);
    return last != null && context.now() < last.until;
  }

  private void start(WaitingJob job) {
    long id = job.history().id();
    var record = JobRecord.newBuilder().setJob(id);
    try {
      if (refusals.containsKey(id)) {
        throw new Refused(Reason.INVALID, refusals.remove(id));
      } else if (principals.isRevoked(job.history().submitter())) {
        throw new Refused(Reason.FORBIDDEN, job.history().user() + " has been revoked");
      }
      record.setStart(
          JobStart.newBuilder()
              .setAdmitted(admission.start(job, context.slotsToSizeBy()))
              .setLeader(context.mark));
    } catch (Refused refused) {
      if (admission.takeMemoryWanted()) {
        retries.giveWay();
        return;
      } else if (admission.memoryMayComeFree(refused)) {
        String why = refused.toMessage().getMessage();
        postponed.put(id, new Postponement(why, context.now() + RETRY_MILLIS));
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
