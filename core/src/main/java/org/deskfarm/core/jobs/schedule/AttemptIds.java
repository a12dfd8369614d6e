package org.deskfarm.core.jobs.schedule;

import java.util.stream.Stream;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.LeaseRenewal;
import org.jspecify.annotations.Nullable;

/**
 * The lease under which this leader numbers a job's attempts, and so the objects that they write.
 * It is renewed when it runs out, or to free {@link VoidWork}.
 */
final class AttemptIds {
  final VoidWork voidWork;

  private final LoggedJob job;
  private final SchedulerContext context;
  private long nextAttempt;
  private boolean renewing;

  AttemptIds(LoggedJob job, SchedulerContext context) {
    this.job = job;
    this.context = context;
    voidWork = new VoidWork(context, job.leaseOf(context.mark) == 0);
    logged();
  }

  /** Whether there is one, with room to number another attempt. */
  boolean hasRoom() {
    int lease = job.leaseOf(context.mark);
    return lease != 0
        && !renewing
        && ObjectIds.lease(nextAttempt) == lease
        && ObjectIds.lease(nextAttempt + ObjectIds.PER_ATTEMPT) == lease;
  }

  long takeId() {
    long id = nextAttempt;
    nextAttempt += ObjectIds.PER_ATTEMPT;
    return id;
  }

  /** The record to log now, if any. No attempt is numbered until it has been {@link #logged}. */
  JobRecord.@Nullable Builder dueRecord(Stream<Attempt> attempts) {
    var record = JobRecord.newBuilder();
    if (hasRoom()) {
      LeaseRenewal renewal = voidWork.dueRenewal(attempts);
      if (renewal == null) {
        return null;
      }
      record.setRenewLease(renewal);
    } else {
      record.setOpenLease(context.mark);
    }
    renewing = true;
    return record;
  }

  void logged() {
    renewing = false;
    nextAttempt = ObjectIds.start(job.leaseOf(context.mark), context.mark);
  }
}
