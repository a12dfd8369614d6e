package org.deskfarm.core.roster;

import org.deskfarm.core.env.Timing;

/**
 * Slows the heartbeats down for a leader that has fallen far behind. Peers send their other reports
 * only as fast as they get orders, but these would pile up without end.
 */
final class BeatSpacing {
  /** A storm puts a leader up to 2 s behind, and it then needs to hear of sleepers quickly. */
  private static final long FAR_BEHIND_MILLIS = 5_000;

  private static final long MOST_MILLIS = 40_000;
  private static final long HALF_LIFE_MILLIS = 30_000;

  private long millis;
  private long changedAt;

  /** While nothing is in a hurry. */
  long unhurriedMillis;

  /** The least time between two heartbeats. It is mostly 0 for a leader that keeps up. */
  long millis() {
    return Math.max(millis, unhurriedMillis);
  }

  /** A tick has waited so long behind reports. Returns whether that is far too long. */
  boolean review(long waitedMillis, long now) {
    boolean behind = waitedMillis >= FAR_BEHIND_MILLIS;
    if (behind) {
      millis = Math.min(Math.max(2 * millis, waitedMillis), MOST_MILLIS);
      changedAt = now;
    } else if (now - changedAt >= HALF_LIFE_MILLIS + millis) {
      millis = millis > Timing.IDLE_BEAT_MILLIS ? millis / 2 : 0;
      changedAt = now;
    }
    return behind;
  }
}
