package org.deskfarm.core.jobs.schedule;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.format.wire.LeaseRenewal;
import org.jspecify.annotations.Nullable;

/**
 * When to free what a running job has stored in vain. That can't simply be deleted: its PC may be
 * asleep, and would report it again on waking. So the job takes a new lease, and the log leaves the
 * old ones only to the attempts that are under way. All else that they wrote is then garbage.
 */
final class VoidWork {
  private static final long PRESSED_MILLIS = 1_000;
  private static final long LEAST_CALM_MILLIS = 5_000;

  /** A renewal names every attempt, and has peers list their disks. */
  private static final long CALM_MILLIS_PER_PEER = 30;

  private final SchedulerContext context;

  /** The attempts whose PCs have left and may bring them back, and until when they may. */
  private final Map<Long, Long> departed = new LinkedHashMap<>();

  /** A new leader doesn't know whose attempts its predecessor was hoping for. */
  private final long patientUntil;

  private boolean any;
  private long reviewedAt;
  private long since;

  /** {@code inherited}: the job ran under an earlier leader. */
  VoidWork(SchedulerContext context, boolean inherited) {
    this.context = context;
    reviewedAt = context.now();
    since = reviewedAt;
    any = inherited;
    patientUntil = reviewedAt + (inherited ? Timing.NAP_MILLIS : 0);
  }

  /** An attempt has come to nothing, or a winner has been put out. */
  void arose() {
    since = any ? since : context.now();
    any = true;
  }

  void departed(Attempt attempt) {
    departed.put(attempt.id, context.now() + Timing.NAP_MILLIS);
  }

  void adopted(long attempt) {
    departed.remove(attempt);
  }

  /** The record to log now, if any. Room that is lacking goes before a sleeper's attempts. */
  @Nullable LeaseRenewal dueRenewal(Stream<Attempt> attempts) {
    long now = context.now();
    if ((!any && departed.isEmpty())
        || now - reviewedAt < PRESSED_MILLIS
        || !context.sessionManager.settled()) {
      return null;
    }
    reviewedAt = now;
    boolean pressed = context.store.outOfRoom();
    if (departed.values().removeIf(until -> pressed || now >= until)) {
      arose();
    }
    long calm = Math.max(LEAST_CALM_MILLIS, CALM_MILLIS_PER_PEER * context.workers().size());
    if (!any || !(pressed || now >= Math.max(since + calm, patientUntil))) {
      return null;
    }
    any = false;
    var renewal = LeaseRenewal.newBuilder().setLeader(context.mark);
    attempts.forEach(attempt -> renewal.addAttempts(attempt.id));
    return renewal.addAllAttempts(departed.keySet()).build();
  }
}
