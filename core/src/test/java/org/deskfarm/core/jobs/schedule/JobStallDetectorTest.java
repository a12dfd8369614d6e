package org.deskfarm.core.jobs.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.AttemptProgress;
import org.deskfarm.format.wire.Stage;
import org.junit.jupiter.api.Test;

class JobStallDetectorTest {
  private final JobStallDetector stallDetector = new JobStallDetector(0);

  @Test
  void attemptsThatKeepDyingAreAStallUntilATaskIsWon() {
    for (long now = 0; now <= 200_000; now += 10_000) {
      stallDetector.lostAttempt();
      stallDetector.review(0, List.of(attempt(now - 20_000, Stage.COMPUTING)), now);
      assertThat(stallDetector.obstacle(now).isEmpty()).isEqualTo(now < 120_000);
    }
    assertThat(stallDetector.obstacle(200_000)).contains("3 minutes", "21 attempts");

    stallDetector.review(1, List.of(), 201_000);
    assertThat(stallDetector.obstacle(201_000)).isEmpty();
  }

  @Test
  void aLongTaskIsNoStallButATransferThatStandsStillIs() {
    stallDetector.review(0, List.of(attempt(0, Stage.COMPUTING)), 900_000);
    assertThat(stallDetector.obstacle(900_000)).isEmpty();

    stallDetector.review(0, List.of(attempt(900_000, Stage.STORING)), 1_100_000);
    assertThat(stallDetector.obstacle(1_100_000)).contains("stand still");
  }

  @Test
  void aJobThatStartsNothingForNoKnownReasonSaysSo() {
    for (long now = 0; now <= 200_000; now += 10_000) {
      stallDetector.review(0, List.of(), now);
      stallDetector.idle(now >= 60_000, now);
      assertThat(stallDetector.obstacle(now).contains("no PC has taken")).isEqualTo(now >= 180_000);
    }

    stallDetector.idle(false, 201_000);
    assertThat(stallDetector.obstacle(201_000)).isEmpty();
  }

  private static Attempt attempt(long startedAt, Stage stage) {
    var attempt = new Attempt(1, 1, 0, Tasks.reduce(0), null, 0, startedAt);
    attempt.update(AttemptProgress.newBuilder().setStage(stage).build(), startedAt);
    return attempt;
  }
}
