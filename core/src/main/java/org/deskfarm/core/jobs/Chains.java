package org.deskfarm.core.jobs;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.deskfarm.core.access.PrincipalRegistry;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobStart;
import org.deskfarm.format.wire.Refusal.Reason;

/**
 * The leader's side of {@code --after}: starts each waiting job once its turn has come, ahead of
 * any change that could alter its input.
 */
final class Chains {
  private final JobTable jobs;
  private final Admission admission;
  private final PrincipalRegistry principals;
  private final Retries retries;
  private final SchedulerContext context;
  private final Runnable changed;

  /** Why the log refused a job's start. Trying it again would hold up every change for ever. */
  private final Map<Long, String> refusals = new HashMap<>();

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

  void startDue() {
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
        .findFirst();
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
      }
      record.setAbandon(refused.toMessage().getMessage());
    }
    context.records.appendDecided(
        record,
        jobs.storage().rules(),
        reply -> {
          if (reply.hasRefusal()) {
            refusals.put(id, reply.getRefusal().getMessage());
          }
          changed.run();
        });
  }
}
