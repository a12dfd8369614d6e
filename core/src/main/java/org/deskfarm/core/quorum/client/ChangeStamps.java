package org.deskfarm.core.quorum.client;

import java.util.NavigableSet;
import java.util.TreeSet;
import org.deskfarm.core.env.Loop;

/** What a {@link Caller}'s changes must carry, and keep to, for each to be made at most once. */
final class ChangeStamps {
  /** An older stamp is as safe, but its change may be taken for one whose answer was dropped. */
  private static final long FRESH_MILLIS = 10_000;

  private final Loop loop;
  private final NavigableSet<Long> unanswered = new TreeSet<>();
  private long stamp;
  private long heardAt = Long.MIN_VALUE / 2;

  ChangeStamps(Loop loop) {
    this.loop = loop;
  }

  /** A leader that has no stamps gives 0. */
  void heard(long leaders) {
    stamp = Math.max(1, leaders);
    heardAt = loop.now();
  }

  boolean stale() {
    return loop.now() - heardAt > FRESH_MILLIS;
  }

  boolean hasRoomFor(long serial) {
    return unanswered.isEmpty() || serial - unanswered.first() < Caller.REMEMBERED_CHANGES;
  }

  long issue(long serial) {
    unanswered.add(serial);
    return stamp;
  }

  void settled(long serial) {
    unanswered.remove(serial);
  }
}
