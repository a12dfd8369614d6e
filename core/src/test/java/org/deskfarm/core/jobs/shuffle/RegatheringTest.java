package org.deskfarm.core.jobs.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RegatheringTest {
  private static final long RANGE_BYTES = 1_000_000_000;
  private static final int RANGES = 5_000;
  private static final long HOME_MILLIS = 60_000;

  private long now;

  @Test
  void noMoreRangesLeaveThanTheLinksCarryWhileTheyWouldHaveWaitedAtHome() {
    double linkRate = 10e9;
    var links = links(linkRate);
    double carried = linkRate * HOME_MILLIS / 1000 / RANGE_BYTES;

    assertThat((double) leaving(links, 0)).isBetween(carried / 2, carried);
    assertThat(leaving(links, 0)).isZero();
    assertThat(leaving(links, 1)).as("in another site").isPositive();

    now += HOME_MILLIS;
    assertThat((double) leaving(links, 0)).isBetween(carried / 2, carried);
  }

  @Test
  void oneFloorHasNoSuchLimit() {
    assertThat(leaving(links(Double.POSITIVE_INFINITY), 0)).isEqualTo(RANGES);
  }

  private Regathering links(double bytesPerSecond) {
    return new Regathering(
        () -> now, range -> new Regathering.Fetch(range / RANGES, RANGE_BYTES, bytesPerSecond));
  }

  private static int leaving(Regathering links, int band) {
    int left = 0;
    for (int range = band * RANGES; range < (band + 1) * RANGES; range++) {
      if (links.beats(range, HOME_MILLIS)) {
        links.book(range);
        left++;
      }
    }
    return left;
  }
}
