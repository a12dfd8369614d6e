package org.deskfarm.core.jobs.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BandListingTest {
  @Test
  void aCrowdGetsFewRoundsAndTheLastAreSmall() {
    List<Integer> rounds = roundsOf(9_000, 1_000);

    assertThat(rounds).hasSizeBetween(8, 24);
    assertThat(rounds.getFirst()).isGreaterThan(1_000);
    assertThat(rounds.getLast()).isLessThan(10);
  }

  /** The number of maps in each, if every map writes 3 MB. */
  private static List<Integer> roundsOf(int maps, int peers) {
    List<Integer> rounds = new ArrayList<>();
    for (int won = 1, told = 0; won <= maps; won++) {
      if (BandListing.worthARound(
          (won - told) * 3_000_000L, won * 3_000_000L, 1.0 * won / maps, peers * 4_000_000L)) {
        rounds.add(won - told);
        told = won;
      }
    }
    return rounds;
  }
}
