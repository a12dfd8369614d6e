package org.deskfarm.core.jobs.shuffle;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/**
 * Books the links between a site's floors for the ranges that leave their homes. Each is fetched
 * from all floors again, so thousands at once would arrive long after their homes had reduced them.
 * See journal/company-in-twenty.md.
 */
final class Regathering {
  /**
   * What fetching one range takes.
   *
   * @param bytesPerSecond of all the links of its band's floors; infinite if it has one floor
   */
  record Fetch(int band, long bytes, double bytesPerSecond) {}

  private final LongSupplier clock;
  private final IntFunction<Fetch> fetchOfRange;
  private final Map<Integer, Double> bookedUntilByBand = new HashMap<>();

  Regathering(LongSupplier clock, IntFunction<Fetch> fetchOfRange) {
    this.clock = clock;
    this.fetchOfRange = fetchOfRange;
  }

  /** For how long the links of the range's band are booked already. */
  double waitMillis(int range) {
    Double until = bookedUntilByBand.get(fetchOfRange.apply(range).band);
    return until == null ? 0 : Math.max(0, until - clock.getAsLong());
  }

  /** Whether another peer would have the range before its home, which needs so long, begins it. */
  boolean beats(int range, double homeMillis) {
    Fetch fetch = fetchOfRange.apply(range);
    return Double.isInfinite(fetch.bytesPerSecond)
        || waitMillis(range) + fetch.bytes / HomeTable.GATHERED_BYTES_PER_MILLI <= homeMillis;
  }

  void book(int range) {
    Fetch fetch = fetchOfRange.apply(range);
    double millis = 1000.0 * fetch.bytes / fetch.bytesPerSecond;
    bookedUntilByBand.put(fetch.band, clock.getAsLong() + waitMillis(range) + millis);
  }
}
