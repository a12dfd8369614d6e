package org.deskfarm.core.roster;

/**
 * How late the heartbeats of live peers have been lately. Under load some always are, so a peer
 * must be several times later than that before it counts as gone.
 */
final class Lateness {
  private static final int MARGIN = 6;
  private static final long LONGEST_PATIENCE_MILLIS = 6_000;
  private static final double HALF_LIFE_MILLIS = 30_000;

  private double worstMillis;
  private long worstAt;

  void note(long lateMillis, long now) {
    if (lateMillis > 0 && lateMillis > recent(now)) {
      worstMillis = (double) Math.min(lateMillis, 2 * LONGEST_PATIENCE_MILLIS / MARGIN);
      worstAt = now;
    }
  }

  long patienceMillis(long now) {
    return Math.min((long) (MARGIN * recent(now)), LONGEST_PATIENCE_MILLIS);
  }

  private double recent(long now) {
    return worstMillis == 0
        ? 0
        : worstMillis * StrictMath.pow(2, (worstAt - now) / HALF_LIFE_MILLIS);
  }
}
