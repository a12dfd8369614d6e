package org.deskfarm.core.jobs.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PacesTest {
  private static final int PEERS = 100;
  private static final int BUSY = 0;
  private static final int SLOW = 1;

  private final Paces<Integer> paces = new Paces<>();

  @BeforeEach
  void map() {
    for (int wave = 0; wave < 30; wave++) {
      for (int peer = PEERS - 1; peer >= 0; peer--) {
        paces.finished(peer, false, 1_000, peer == BUSY ? 400 : peer == SLOW ? 1_200 : 200, PEERS);
      }
    }
  }

  @Test
  void onlyAGreatSlownessInTheMapsIsExpectedToLast() {
    assertThat(paces.slowness(BUSY)).isBetween(1.1, 1.5);
    assertThat(paces.slowness(SLOW)).isGreaterThan(3);
  }

  @Test
  void aFewReducesOutweighManyMaps() {
    for (int wave = 0; wave < 4; wave++) {
      for (int peer = PEERS - 1; peer >= 0; peer--) {
        paces.finished(peer, true, 1_000, peer == BUSY ? 4_000 : 1_000, PEERS);
      }
    }

    assertThat(paces.slowness(BUSY)).isGreaterThan(2 * paces.slowness(2));
    assertThat(paces.slowness(SLOW)).isLessThan(2 * paces.slowness(2));
  }
}
