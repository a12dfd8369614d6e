package org.deskfarm.core.roster;

import org.deskfarm.core.env.Timing;

/**
 * How late a heartbeat may be before its peer is suspected. Every transfer with a sleeper stands
 * still for that long, so it is only as long as the live peers' own lateness calls for. A false
 * alarm costs little, so one very late beat changes little (journal/storm-waits.md).
 */
final class SilenceLimit {
  private static final int LEAST_BEATS = 3;
  private static final double MARGIN = 1.5;
  private static final double LARGEST_STEP_MILLIS = 100;
  private static final double HALF_LIFE_MILLIS = 5_000;

  /** While peers are falling asleep, silence means sleep far more often than a busy moment. */
  private static final double SEVERAL_SLEEPERS = 2;

  private double sleepers;
  private double lateMillis;
  private long reviewedAt;
  private long millis = 2 * Timing.BUSY_BEAT_MILLIS;

  SilenceLimit(long now) {
    reviewedAt = now;
  }

  long millis() {
    return millis;
  }

  void beatWasLate(long byMillis) {
    lateMillis += Math.clamp((byMillis - lateMillis) / 2, 0, LARGEST_STEP_MILLIS);
  }

  /** A peer has stayed silent until its session ended. */
  void foundAsleep() {
    sleepers++;
  }

  void review(int peers, long now) {
    double kept = StrictMath.pow(2, (reviewedAt - now) / HALF_LIFE_MILLIS);
    lateMillis *= kept;
    sleepers *= kept;
    reviewedAt = now;
    long beat =
        sleepers > SEVERAL_SLEEPERS ? Timing.BUSY_BEAT_MILLIS : Timing.busyBeatMillis(peers);
    double least = (double) (LEAST_BEATS * beat);
    millis =
        (long)
            Math.min(
                Math.max(least, MARGIN * lateMillis),
                Timing.leniency(peers) * 2 * Timing.BUSY_BEAT_MILLIS);
  }
}
