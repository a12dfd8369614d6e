package org.deskfarm.core.jobs.layout;

/**
 * How many shares of a function's items the next map takes. Their size says nothing of their cost,
 * so this goes by the time that the last maps took. See journal/simulations.md.
 */
final class ShareSizer {
  /** A map costs some tens of milliseconds to deal and to store, and is lost whole with its PC. */
  private static final double USUAL_MILLIS = 10_000;

  private static final double SHORTEST_MILLIS = 500;

  /** Items differ, and the first maps paid for the imports, so each map outweighs those before. */
  private static final double WEIGHT_OF_EARLIER = 0.5;

  private double shares;
  private double millis;

  void finished(long mapsShares, long runMillis) {
    shares = WEIGHT_OF_EARLIER * shares + mapsShares;
    millis = WEIGHT_OF_EARLIER * millis + Math.max(1, runMillis);
  }

  /** Maps shrink as the backlog does, so that every slot has work until the end. */
  long next(int pending, int slots) {
    double perMilli = millis == 0 ? 0 : shares / millis;
    double fair = (double) pending / Math.max(1, slots);
    double tapered = Math.max(fair / 2, Math.min(fair, SHORTEST_MILLIS * perMilli));
    return (long) Math.max(1, Math.min(USUAL_MILLIS * perMilli, tapered));
  }
}
