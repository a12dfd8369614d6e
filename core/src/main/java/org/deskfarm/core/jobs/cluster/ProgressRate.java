package org.deskfarm.core.jobs.cluster;

import org.deskfarm.core.jobs.cluster.PhaseForecast.Running;

/**
 * How fast an attempt computes, by the steps of its progress, which its host dates. Once there are
 * two, it counts from the first: a task is slow to start, and a script's pipe takes some input at
 * once.
 */
public final class ProgressRate {
  private record Step(double fraction, long at) {}

  private final Step start;
  private Step origin;
  private Step latest;

  ProgressRate(long beganAt) {
    start = new Step(0, beganAt);
    origin = start;
    latest = start;
  }

  void update(double fraction, long reachedAt) {
    if (fraction != latest.fraction) {
      origin = origin.equals(start) ? latest : origin;
      latest = new Step(fraction, reachedAt);
    }
  }

  /** With the time before the leader first heard of it, which may be a whole heartbeat. */
  public long spentMillis(long now) {
    return now - start.at;
  }

  /** Progress counts only while it keeps rising. */
  public Running running(double share, long now) {
    double millis = (double) spentMillis(now);
    double rising = (double) (latest.at - origin.at);
    double still = (double) (now - latest.at);
    boolean mostlyStart = origin.equals(start) && latest.fraction < PhaseForecast.TELLING_FRACTION;
    if (mostlyStart
        || latest.fraction <= origin.fraction
        || latest.fraction >= 1
        || still >= 2 * rising) {
      return new Running(share, millis, 0, false);
    }
    double whole = rising / (latest.fraction - origin.fraction);
    return new Running(share, millis, millis - still + (1 - latest.fraction) * whole, false);
  }
}
