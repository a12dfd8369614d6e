package org.deskfarm.core.jobs.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MapOutputFeedTest {
  @Test
  void aCrowdGetsFewEditionsAndTheLastAreSmall() {
    List<Integer> editions = editionsOf(9_000, 1_000);

    assertThat(editions).hasSizeBetween(8, 24);
    assertThat(editions.getFirst()).isGreaterThan(1_000);
    assertThat(editions.getLast()).isLessThan(10);
  }

  /** The number of maps in each, if every map writes 3 MB. */
  private static List<Integer> editionsOf(int maps, int peers) {
    List<Integer> editions = new ArrayList<>();
    for (int won = 1, told = 0; won <= maps; won++) {
      if (MapOutputFeed.worthAnEdition(
          (won - told) * 3_000_000L, won * 3_000_000L, 1.0 * won / maps, peers)) {
        editions.add(won - told);
        told = won;
      }
    }
    return editions;
  }
}
