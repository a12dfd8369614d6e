package org.deskfarm.core.jobs.schedule;

/**
 * One PC's output has more records than another's, and further doubts. Either the other stopped
 * short, or the task draws at random. So the two run it in turn, until the one with fewer doubts
 * draws as many records as the first has. See journal/bugs/one_pcs_doubt_fails_random_map.md.
 */
final class Rematch {
  /** Two sound PCs need more for fewer than one task in a million. */
  private static final int MOST_RUNS = 30;

  enum Outcome {
    SETTLED,
    OPEN,
    LOST
  }

  final Opinion longer;
  final Opinion shorter;

  /** The shortest that the longer's PC has given with those doubts, or its word without them. */
  private Opinion least;

  private boolean random;
  private int runs;

  Rematch(Opinion longer, Opinion shorter) {
    this.longer = longer;
    this.shorter = shorter;
    least = longer;
  }

  Opinion least() {
    return least;
  }

  Outcome add(Opinion latest) {
    boolean own = latest.peer().equals(longer.peer());
    if (latest.hasOnlySomeDoubtsOf(longer)) {
      least = own ? latest : least;
      // A sample may be empty by chance, but a PC that always gives nothing draws none.
      if (own || (latest.records() >= least.records() && latest.differs(shorter))) {
        return Outcome.SETTLED;
      }
    } else if (own && latest.hasTheDoubtsOf(longer)) {
      random |= latest.differs(longer);
      if (!random) {
        return Outcome.LOST;
      }
      least = latest.records() < least.records() ? latest : least;
    }
    return ++runs < MOST_RUNS ? Outcome.OPEN : Outcome.LOST;
  }

  /** The PC whose turn it is after this one's. */
  String after(String peer) {
    return peer.equals(longer.peer()) ? shorter.peer() : longer.peer();
  }
}
