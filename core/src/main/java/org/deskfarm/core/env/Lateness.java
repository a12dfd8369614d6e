package org.deskfarm.core.env;

/**
 * How late the heartbeats of live peers have been lately. Under load some always are, so a peer
 * must be several times later than that before it counts as gone.
 */
public final class Lateness {

  private static final double HALF_LIFE_MILLIS = 30_000;

  private final int margin;
  private final long longestPatienceMillis;
  private double worstMillis;
  private long worstAt;

  public Lateness(int margin, long longestPatienceMillis) {
    this.margin = margin;
    this.longestPatienceMillis = longestPatienceMillis;
  }

  public void note(long lateMillis, long now) {
    if (lateMillis > 0 && lateMillis > recent(now)) {
      worstMillis = (double) Math.min(lateMillis, 2 * longestPatienceMillis / margin);
      worstAt = now;
    }
  }

  public long patienceMillis(long now) {
    return Math.min((long) (margin * recent(now)), longestPatienceMillis);
  }

  private double recent(long now) {
    return worstMillis == 0
        ? 0
        : worstMillis * StrictMath.pow(2, (worstAt - now) / HALF_LIFE_MILLIS);
  }
}
