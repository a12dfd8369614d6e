package org.deskfarm.core.store.repair;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.function.LongPredicate;
import org.deskfarm.core.store.placement.Locator;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.state.Catalogue;

/**
 * Just before the nightly job is due, has those runs of kept states rebuilt that no present PC
 * holds. The job would rebuild them anyway, on its own clock, and that is most of a next night's
 * work for the disks. See journal/next-night.md.
 */
final class StateRescue {
  /** The PCs that are woken ahead have come by then. */
  private static final long LEAD_MILLIS = 110_000;

  /** A state that no job has written for so long is not the nightly job's. */
  private static final long RECENT_MILLIS = Duration.ofDays(5).toMillis();

  private static final long ROUND_MILLIS = 15_000;
  private static final int LOOKS_PER_TICK = 2_000;
  private static final int ORDERS_PER_TICK = 40;

  /** Each reads from up to 32 peers. */
  private static final int PEERS_PER_REBUILD = 3;

  private final Catalogue catalogue;
  private final Members members;
  private final Locator locator;
  private final PendingRepairs underway;
  private final LongPredicate order;
  private final LongList ordered = new LongArrayList();
  private LongList runs = LongList.of();
  private int next;
  private long roundAt = Long.MIN_VALUE;

  /** {@code order} has an object rebuilt at full speed, and returns whether that is under way. */
  StateRescue(
      Catalogue catalogue,
      Members members,
      Locator locator,
      PendingRepairs underway,
      LongPredicate order) {
    this.catalogue = catalogue;
    this.members = members;
    this.locator = locator;
    this.underway = underway;
    this.order = order;
  }

  void tick(long now, long date) {
    if (!catalogue.habits.starts.isNear(date, LEAD_MILLIS)) {
      runs = LongList.of();
      return;
    } else if (next >= runs.size() && now >= roundAt) {
      roundAt = now + ROUND_MILLIS;
      runs = catalogue.states().runsOfThoseWrittenSince(date - RECENT_MILLIS);
      next = 0;
    }
    ordered.removeIf(run -> !underway.busy(run));
    int most =
        Math.min(
            ordered.size() + ORDERS_PER_TICK,
            Math.ceilDiv(members.reconciledCount(), PEERS_PER_REBUILD));
    int end = Math.min(runs.size(), next + LOOKS_PER_TICK);
    while (next < end && ordered.size() < most) {
      long run = runs.getLong(next++);
      if (isToBeRebuilt(run) && order.test(run)) {
        ordered.add(run);
      }
    }
  }

  /** A holder may only be slow to find a new leader. */
  private boolean isToBeRebuilt(long run) {
    return catalogue.objects.contains(run)
        && !underway.busy(run)
        && !catalogue.objects.anyHolder(
            run, peer -> members.around(peer) || members.isAwaited(peer))
        && locator.rebuildable(run);
  }
}
