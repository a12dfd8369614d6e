package org.deskfarm.core.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.format.wire.AttemptProgress;
import org.deskfarm.format.wire.Stage;
import org.junit.jupiter.api.Test;

class HeadwayTest {
  private final Headway headway = new Headway(0);

  @Test
  void attemptsThatKeepDyingAreAStallUntilATaskIsWon() {
    for (long now = 0; now <= 200_000; now += 10_000) {
      headway.lostAttempt();
      headway.review(0, List.of(attempt(now - 20_000, Stage.COMPUTING)), now);
      assertThat(headway.obstacle(now).isEmpty()).isEqualTo(now < 120_000);
    }
    assertThat(headway.obstacle(200_000)).contains("3 minutes", "21 attempts");

    headway.review(1, List.of(), 201_000);
    assertThat(headway.obstacle(201_000)).isEmpty();
  }

  @Test
  void aLongTaskIsNoStallButATransferThatStandsStillIs() {
    headway.review(0, List.of(attempt(0, Stage.COMPUTING)), 900_000);
    assertThat(headway.obstacle(900_000)).isEmpty();

    headway.review(0, List.of(attempt(900_000, Stage.STORING)), 1_100_000);
    assertThat(headway.obstacle(1_100_000)).contains("stand still");
  }

  @Test
  void aJobThatStartsNothingForNoKnownReasonSaysSo() {
    for (long now = 0; now <= 200_000; now += 10_000) {
      headway.review(0, List.of(), now);
      headway.idle(now >= 60_000, now);
      assertThat(headway.obstacle(now).contains("no PC has taken")).isEqualTo(now >= 180_000);
    }

    headway.idle(false, 201_000);
    assertThat(headway.obstacle(201_000)).isEmpty();
  }

  private static Attempt attempt(long startedAt, Stage stage) {
    var attempt = new Attempt(1, 1, 0, Tasks.reduce(0), null, 0, startedAt);
    attempt.update(AttemptProgress.newBuilder().setStage(stage).build(), startedAt);
    return attempt;
  }
}
