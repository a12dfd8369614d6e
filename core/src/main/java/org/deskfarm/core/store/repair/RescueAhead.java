package org.deskfarm.core.store.repair;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.deskfarm.core.store.placement.Demand;
import org.deskfarm.core.store.placement.Locator;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.placement.Need;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.core.store.state.ObjectTable;
import org.deskfarm.core.store.state.PeerRecord;

/**
 * Just before the nightly job is due, has that part of its input rebuilt that no present PC holds.
 * The job would rebuild it anyway, on its own clock and at 32 reads for each chunk. A chunk that
 * only one floor has is copied to another meanwhile, since the trunk is idle. The input is taken to
 * be the kept states, or without any the files that were put, if the job last read much of the
 * store. See journal/next-night.md and journal/waking-ahead.md.
 */
final class RescueAhead {
  /** The PCs that are woken ahead have come by then. */
  private static final long LEAD_MILLIS = 110_000;

  /** A state that no job has written for so long is not the nightly job's. */
  private static final long RECENT_MILLIS = Duration.ofDays(5).toMillis();

  /** A job that reads less than one part in so many of the store leaves too much to guess. */
  private static final int LEAST_PART_READ = 4;

  private static final long ROUND_MILLIS = 15_000;
  private static final int LOOKS_PER_TICK = 10_000;
  private static final int ORDERS_PER_TICK = 80;

  private static final int MOST_LOPSIDED = 20_000;

  /** In a tick, so many chunks may find the trunk booked. */
  private static final int WAITS = 8;

  /** Each reads from up to 32 peers. */
  private static final int PEERS_PER_REBUILD = 3;

  private final Catalogue catalogue;
  private final ObjectTable table;
  private final DiskLimit diskLimit;
  private final Members members;
  private final Locator locator;
  private final PendingRepairs underway;
  private final LongPredicate order;
  private final LongPredicate copyAcross;
  private final LongLinkedOpenHashSet lopsided = new LongLinkedOpenHashSet();
  private final LongList ordered = new LongArrayList();
  private LongList runs = LongList.of();

  /** Of the {@code runs}, or without any of the table's rows. */
  private int next;

  private int end;
  private long roundAt = Long.MIN_VALUE;

  /** {@code order} has an object rebuilt at full speed, and returns whether that is under way. */
  RescueAhead(
      Catalogue catalogue,
      Members members,
      Locator locator,
      PendingRepairs underway,
      DiskLimit diskLimit,
      LongPredicate order,
      LongPredicate copyAcross) {
    this.copyAcross = copyAcross;
    table = catalogue.objects;
    this.diskLimit = diskLimit;
    this.catalogue = catalogue;
    this.members = members;
    this.locator = locator;
    this.underway = underway;
    this.order = order;
  }

  void tick(long now, long date) {
    if (!catalogue.habits.starts.isNear(date, LEAD_MILLIS)) {
      runs = LongList.of();
      end = 0;
      lopsided.clear();
      return;
    } else if (next >= end && now >= roundAt) {
      beginRound(now, date);
    }
    ordered.removeIf(id -> !underway.busy(id));
    int most =
        Math.min(
            ordered.size() + ORDERS_PER_TICK,
            Math.ceilDiv(members.reconciledCount(), PEERS_PER_REBUILD));
    int last = Math.min(runs.isEmpty() ? Math.min(end, table.rows()) : end, next + LOOKS_PER_TICK);
    for (; next < last && ordered.size() < most; next++) {
      long id = runs.isEmpty() ? table.idAt(next) : runs.getLong(next);
      if (isInput(id)) {
        inspect(id);
      }
    }
    for (int waits = 0; waits < WAITS && !lopsided.isEmpty(); ) {
      long id = lopsided.removeFirstLong();
      if (isInput(id) && isOnOneFloor(id) && hasRoomFor(id) && !copyAcross.test(id)) {
        waits++;
      }
    }
  }

  private void inspect(long id) {
    if (isToBeRebuilt(id) && order.test(id)) {
      ordered.add(id);
    } else if (runs.isEmpty() && lopsided.size() < MOST_LOPSIDED && isOnOneFloor(id)) {
      lopsided.add(id);
    }
  }

  private void beginRound(long now, long date) {
    roundAt = now + ROUND_MILLIS;
    runs = catalogue.states().runsOfThoseWrittenSince(date - RECENT_MILLIS);
    boolean readsMuch = LEAST_PART_READ * catalogue.habits.starts.lastBytes() >= table.dataBytes();
    next = 0;
    end = runs.isEmpty() && readsMuch ? table.rows() : runs.size();
  }

  /** A chunk that nothing holds stays only for its group's parity. */
  private boolean isInput(long id) {
    return id != 0
        && table.contains(id)
        && (!runs.isEmpty() || (table.kind(id) == ObjectPurpose.PUT && table.holds(id) > 0));
  }

  /** A holder may only be slow to find a new leader. */
  private boolean isToBeRebuilt(long id) {
    return !table.anyHolder(id, peer -> members.around(peer) || members.isAwaited(peer))
        && !underway.busy(id)
        && (!runs.isEmpty() || hasRoomFor(id))
        && locator.rebuildable(id);
  }

  private boolean isOnOneFloor(long id) {
    if (members.zones.areSites() || underway.busy(id)) {
      return false;
    }
    List<PeerRecord> present = new ArrayList<>(table.holders(id));
    present.removeIf(peer -> !members.here(peer));
    return !present.isEmpty() && members.confined(present);
  }

  private boolean hasRoomFor(long id) {
    return diskLimit.allowsCopy(id, Need.THIN_COVER, Demand.RUNNING_JOB, false);
  }
}
