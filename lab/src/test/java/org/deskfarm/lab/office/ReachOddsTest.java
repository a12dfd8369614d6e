package org.deskfarm.lab.office;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class ReachOddsTest {
  @Test
  void aGroupIsStrandedIfTooFewOfItsBlocksArePresent() {
    assertThat(ReachOdds.chanceOfFewer(2, 0.5, 0.5, 0.5, 0.5)).isEqualTo(5 / 16.0);
    assertThat(ReachOdds.chanceOfFewer(2, 0.1, 0.2, 1)).isCloseTo(1 - 0.9 * 0.8, within(1e-12));
  }
}
