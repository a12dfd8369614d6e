package org.deskfarm.core.jobs;

import org.deskfarm.core.jobs.PhaseForecast.Running;

/**
 * How fast an attempt computes, by the steps of its progress that this leader has seen. It counts
 * from the first such step: a task is slow to start, a script's pipe takes some input at once, and
 * the attempt may have begun under another leader.
 */
final class ProgressRate {
  private final long beganAt;
  private final boolean wasUnderWay;
  private double firstFraction;
  private long firstAt;
  private double fraction;
  private long steppedAt;

  /** As the attempt is first seen to compute. */
  ProgressRate(double fraction, long now) {
    this.fraction = fraction;
    beganAt = now;
    wasUnderWay = fraction > 0;
  }

  void update(double reached, long now) {
    if (reached == fraction) {
      return;
    } else if (firstFraction == 0) {
      firstFraction = reached;
      firstAt = now;
    }
    fraction = reached;
    steppedAt = now;
  }

  /** Progress counts only while it keeps rising. */
  Running running(double share, long now) {
    double rising = (double) (steppedAt - firstAt);
    double still = (double) (now - steppedAt);
    if (fraction <= firstFraction || fraction >= 1 || still >= 2 * rising) {
      return new Running(share, (double) (now - beganAt), 0, false);
    }
    double whole = rising / (fraction - firstFraction);
    double spent = wasUnderWay ? fraction * whole : (double) (steppedAt - beganAt);
    return new Running(share, spent + still, spent + (1 - fraction) * whole, false);
  }
}
