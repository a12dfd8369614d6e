package org.deskfarm.core.jobs;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.deskfarm.core.access.PrincipalRegistry;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobStart;
import org.deskfarm.format.wire.Refusal.Reason;

/** The leader's side of {@code --after}: starts each waiting job once its turn has come. */
final class Chains {
  private final JobTable jobs;
  private final Admission admission;
  private final PrincipalRegistry principals;
  private final SchedulerContext context;
  private final Runnable changed;
  private final Set<Long> awaitingLog = new HashSet<>();

  /** {@code changed} is called whenever a record that this logged has been applied. */
  Chains(
      JobTable jobs,
      Admission admission,
      PrincipalRegistry principals,
      SchedulerContext context,
      Runnable changed) {
    this.jobs = jobs;
    this.admission = admission;
    this.principals = principals;
    this.context = context;
    this.changed = changed;
  }

  /** A new leader first waits for the peers, since a job is sized by their slots. */
  void startDue() {
    if (jobs.waiting().isEmpty() || !context.sessionManager.settled()) {
      return;
    }
    for (WaitingJob job : List.copyOf(jobs.waiting())) {
      // A job fails together with one that it waits for, so those that have ended have committed.
      if (job.spec().getAfterList().stream().noneMatch(jobs::unfinished)
          && !awaitingLog.contains(job.history().id())) {
        start(job);
      }
    }
  }

  private void start(WaitingJob job) {
    long id = job.history().id();
    var record = JobRecord.newBuilder().setJob(id);
    try {
      if (principals.isRevoked(job.history().submitter())) {
        throw new Refused(Reason.FORBIDDEN, job.history().user() + " has been revoked");
      }
      record.setStart(
          JobStart.newBuilder()
              .setAdmitted(admission.start(job.spec(), job.history().submitter(), context.slots()))
              .setLeader(context.mark));
    } catch (Refused refused) {
      if (refused.reason() == Reason.CHANGED) {
        return;
      }
      record.setAbandon(refused.toMessage().getMessage());
    }
    awaitingLog.add(id);
    context.records.append(
        record,
        false,
        _ -> {
          awaitingLog.remove(id);
          changed.run();
        });
  }
}
