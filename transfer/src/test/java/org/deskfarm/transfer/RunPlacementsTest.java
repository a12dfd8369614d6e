package org.deskfarm.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Placement;
import org.junit.jupiter.api.Test;

class RunPlacementsTest {
  private static final Place QUESTION = Place.newBuilder().setFloor("a").build();
  private static final Placement ANSWER = Placement.getDefaultInstance();

  private final RunPlacements placements = new RunPlacements();

  @Test
  void theLeaderIsAskedForAsMuchRoomAsTheRunsTake() {
    List<Integer> asked = new ArrayList<>();
    for (int run = 0; run < 15; run++) {
      if (placements.take(QUESTION, 0) == null) {
        asked.add(placements.runsExpected(QUESTION));
        placements.keep(QUESTION, ANSWER, asked.getLast(), 0);
      }
    }

    assertThat(asked).containsExactly(1, 2, 4, 4, 4);
  }

  @Test
  void anAnswerIsNotUsedOnceAPeerIsSuspectedOrItIsOld() {
    placements.keep(QUESTION, ANSWER, 4, 0);

    assertThat(placements.take(QUESTION.toBuilder().addSuspects("7").build(), 0)).isNull();
    assertThat(placements.take(QUESTION, 1_000_000_000)).isEqualTo(ANSWER);
    assertThat(placements.take(QUESTION, 3_000_000_000L)).isNull();
    assertThat(placements.runsExpected(QUESTION)).isOne();
  }
}
