package org.deskfarm.core.jobs.shuffle;

import java.util.stream.IntStream;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.layout.Influx;
import org.deskfarm.core.jobs.layout.LayoutPlanner;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.policy.OfficePolicy;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.ObjectRef;

/**
 * Holds a job's reduces and reruns back while PCs are woken, if rebuilding the part of its kept
 * base that has no holder present would take longer. See journal/night-tails.md.
 */
final class BaseWait {
  /** A slot's share of a disk, where each byte is the sum of up to 32. */
  private static final double REBUILT_BYTES_PER_SLOT_MILLI = 800;

  /** Every reduce needs a piece of each recent run, which would else queue behind the base. */
  private static final long GATHERING_MILLIS = 25_000;

  private final Influx influx;
  private long until;
  private boolean waits;
  private boolean woken;

  BaseWait(LoggedJob job, SchedulerContext context, Influx influx) {
    this.influx = influx;
    until = context.now() + LayoutPlanner.WAKING_MILLIS;
    waits =
        job.kept.hasBase()
            && job.winners.reduces().isEmpty()
            && new OfficePolicy(context.sessionManager.policy()).wakes()
            && !context.wokenAhead
            && context.sessionManager.settled()
            && unheldBytes(job, context)
                    / REBUILT_BYTES_PER_SLOT_MILLI
                    / Math.max(1, context.slots())
                > LayoutPlanner.WAKING_MILLIS;
  }

  boolean waits() {
    return waits;
  }

  /** Homes are chosen among the holders, so only once those have come. */
  boolean mayGather() {
    return !waits || woken;
  }

  void review(long now) {
    if (waits && !woken && (now >= until || influx.waveHasPassed())) {
      woken = true;
      until = now + GATHERING_MILLIS;
    }
    waits = waits && now < until;
  }

  private static long unheldBytes(LoggedJob job, SchedulerContext context) {
    return IntStream.range(0, job.winners.reduceTasks())
        .boxed()
        .flatMap(range -> job.kept.base(range).stream())
        .map(MapOutput::getObject)
        .filter(run -> context.store.presentHolders(run.getId()).isEmpty())
        .mapToLong(ObjectRef::getSize)
        .sum();
  }
}
