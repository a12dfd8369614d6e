package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeedsTest {
  /** The tasks of the clusters that are tested meanwhile get only the cores that are left idle. */
  private static final int THREADS = Math.max(2, Runtime.getRuntime().availableProcessors() / 4);

  @Test
  @Tag("slow")
  void thePromisesHoldUnderRandomFaults() {
    List<Trial.Outcome> outcomes = Seeds.run(1, 300, THREADS);

    assertThat(outcomes).hasSize(300).filteredOn(outcome -> outcome.failure() != null).isEmpty();
  }

  @Test
  @Tag("slow")
  void thePromisesHoldWithLessDisk() {
    List<Trial.Outcome> outcomes =
        Seeds.run(Trial.FIRST_WAKING + 1, Trial.FIRST_WAKING + 20, THREADS);

    assertThat(outcomes).hasSize(20).filteredOn(outcome -> outcome.failure() != null).isEmpty();
  }

  @Test
  @Tag("slow")
  void thePromisesHoldInALargeOffice() {
    List<Trial.Outcome> outcomes = Seeds.run(Trial.FIRST_CROWD, Trial.FIRST_CROWD + 19, THREADS);

    assertThat(outcomes).hasSize(20).filteredOn(outcome -> outcome.failure() != null).isEmpty();
  }

  @Test
  @Tag("slow")
  void thePromisesHoldWhenFloorsMapForTheirOwnBands() {
    List<Trial.Outcome> outcomes = Seeds.run(Trial.FIRST_BANDED, Trial.FIRST_BANDED + 59, THREADS);

    assertThat(outcomes).hasSize(60).filteredOn(outcome -> outcome.failure() != null).isEmpty();
  }

  @Test
  @Tag("slow")
  void incrementalJobsGiveWhatFullRunsWould() {
    List<Trial.Outcome> outcomes =
        Seeds.run(Trial.FIRST_NIGHTLY, Trial.FIRST_NIGHTLY + 59, THREADS);

    assertThat(outcomes).hasSize(60).filteredOn(outcome -> outcome.failure() != null).isEmpty();
  }

  @Test
  @Tag("slow")
  void whatWasAcknowledgedOutlivesRecoveriesAndRestores() {
    List<Trial.Outcome> outcomes =
        Seeds.run(Trial.FIRST_DISASTROUS, Trial.FIRST_DISASTROUS + 59, THREADS);

    assertThat(outcomes).hasSize(60).filteredOn(outcome -> outcome.failure() != null).isEmpty();
  }

  @Test
  @Tag("slow")
  void aJobCommitsUnderChurnThatNeverEnds() {
    List<Trial.Outcome> outcomes =
        Seeds.run(Trial.FIRST_RESTLESS, Trial.FIRST_RESTLESS + 59, THREADS);

    assertThat(outcomes).hasSize(60).filteredOn(outcome -> outcome.failure() != null).isEmpty();
  }

  @Test
  @Tag("slow")
  void soDoesOneThatStartsAgainStepwise() {
    List<Trial.Outcome> outcomes =
        Seeds.run(Trial.FIRST_STEPWISE, Trial.FIRST_STEPWISE + 19, THREADS);

    assertThat(outcomes).hasSize(20).filteredOn(outcome -> outcome.failure() != null).isEmpty();
  }

  @Test
  @Tag("slow")
  void aQueryAnswersForItsTablesAsTheyWereAtItsSubmit() {
    List<Trial.Outcome> outcomes =
        Seeds.run(Trial.FIRST_QUERYING, Trial.FIRST_QUERYING + 39, THREADS);

    assertThat(outcomes).hasSize(40).filteredOn(outcome -> outcome.failure() != null).isEmpty();
  }

  @Test
  @Tag("slow")
  void thePromisesHoldInSeveralSitesAndAnyOneMayGoDark() {
    List<Trial.Outcome> outcomes =
        Seeds.run(Trial.FIRST_IN_SITES, Trial.FIRST_IN_SITES + 39, THREADS);

    assertThat(outcomes).hasSize(40).filteredOn(outcome -> outcome.failure() != null).isEmpty();
  }

  @Test
  @Tag("slow")
  void mergesAreWholeAndStayWithinTheQuota() {
    List<Trial.Outcome> outcomes =
        Seeds.run(Trial.FIRST_SYNCING, Trial.FIRST_SYNCING + 19, THREADS);

    assertThat(outcomes).hasSize(20).filteredOn(outcome -> outcome.failure() != null).isEmpty();
  }

  @Test
  @Tag("slow")
  void whateverItsOptionsAJobEndsOrNamesWhatItAwaits() {
    List<Trial.Outcome> outcomes = Seeds.run(Trial.FIRST_VARIED, Trial.FIRST_VARIED + 29, THREADS);

    assertThat(outcomes).hasSize(30).filteredOn(outcome -> outcome.failure() != null).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, Trial.FIRST_BANDED, Trial.FIRST_NIGHTLY, Trial.FIRST_QUERYING})
  @Tag("slow")
  void thePromisesHoldThroughASwitchOfRelease(long story) {
    long first = Trial.FIRST_SWITCHING + story;
    List<Trial.Outcome> outcomes = Seeds.run(first, first + 14, THREADS);

    assertThat(outcomes).hasSize(15).filteredOn(outcome -> outcome.failure() != null).isEmpty();
  }

  @Test
  @Tag("slow")
  void aJobCommitsOrNamesItsInputThoughSomePcsFailForGood() {
    List<Trial.Outcome> outcomes =
        Seeds.run(Trial.FIRST_UNMENDED, Trial.FIRST_UNMENDED + 59, THREADS);

    assertThat(outcomes).hasSize(60).filteredOn(outcome -> outcome.failure() != null).isEmpty();
  }

  @Test
  void aSeedReplaysExactlyAndItsTraceChangesNothing() {
    List<String> first = new ArrayList<>();
    List<String> second = new ArrayList<>();

    Trial.Outcome traced = Trial.run(7, first::add);
    Trial.run(7, second::add);

    assertThat(first).anyMatch(line -> line.contains("is COMMITTED")).isEqualTo(second);
    assertThat(Trial.run(7, null)).isEqualTo(traced);
  }

  /** The other JVM has other identity hashes, and its own salt for the order of immutable sets. */
  @Test
  void seedsReplayInAnotherJvm() throws IOException, InterruptedException {
    Process other =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:hashCode=3",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Seeds.class.getName(),
                "1",
                "12",
                "1")
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    long here = Seeds.fingerprint(Seeds.run(1, 12, 1));

    try (var output = other.inputReader()) {
      assertThat(output.lines()).last().asString().endsWith("fingerprint %016x".formatted(here));
    }
    assertThat(other.waitFor()).isZero();
  }
}
