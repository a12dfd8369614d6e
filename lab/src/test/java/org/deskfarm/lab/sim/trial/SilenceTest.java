package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * A model in which every departure is noticed at once would hide the stalls that silence causes.
 */
class SilenceTest {
  @Test
  void aStreamToAPcThatCrashedFailsAtOnce() {
    assertThat(millisUntilFailure(Pc::crash)).isLessThan(10);
  }

  @Test
  void aStreamToAPcThatSleepsOrIsOffFailsOnlyWhenPatienceRunsOut() {
    assertThat(millisUntilFailure(pc -> pc.sleep(false))).isBetween(4_000L, 4_010L);
    assertThat(millisUntilFailure(Pc::cutPower)).isBetween(4_000L, 4_010L);
  }

  private static long millisUntilFailure(Consumer<Pc> departure) {
    var scene = new Scene(1, new Office.Plan(5, 1, 1, 0), 1);
    Pc holder = scene.office.pcs.getLast();
    long start = scene.office.now();

    Optional<String> answer =
        scene.user.await(
            "the stream ends",
            done -> {
              scene.user.station.stream(
                  holder.info.getContact(), 1_000_000, _ -> Optional.of("bytes"), done);
              departure.accept(holder);
            });

    assertThat(answer).isEmpty();
    return scene.office.now() - start;
  }
}
