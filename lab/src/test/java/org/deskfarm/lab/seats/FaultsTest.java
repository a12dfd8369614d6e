package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("slow")
class FaultsTest {
  static LongStream seeds() {
    return LongStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyAcknowledgedChangeSurvivesChaos(long seed) {
    assertThat(Trials.chaos(seed)).isPositive();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theQuorumSurvivesTheStorm(long seed) {
    assertThat(Trials.stormStallMillis(seed, seed % 2 == 0 ? 12 : 24, false)).isLessThan(3_000);
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(Trials.chaos(5)).isEqualTo(Trials.chaos(5));
  }
}
