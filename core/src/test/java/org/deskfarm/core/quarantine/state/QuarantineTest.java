package org.deskfarm.core.quarantine.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.format.wire.CommittedOutput;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.QuarantineChange;
import org.deskfarm.format.wire.QuarantineImage;
import org.deskfarm.format.wire.TaskWon;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

class QuarantineTest {
  private static final QuarantineChange ADD = QuarantineChange.newBuilder().setPeer("bad").build();

  private Quarantine quarantine = new Quarantine(QuarantineImage.getDefaultInstance());

  @Test
  void namesTheCommittedOutputsThatThePeerWorkedOnAndNoOthers() {
    won(1, "bad", JobState.RUNNING);
    won(1, "good", JobState.COMMITTED);
    won(2, "good", JobState.COMMITTED);
    won(3, "bad", JobState.FAILED);
    won(4, "bad", JobState.RUNNING);
    restore();

    assertThat(quarantine.apply(ADD, 5)).isTrue();
    won(4, "good", JobState.COMMITTED);
    assertThat(quarantine.apply(ADD, 6)).isFalse();
    restore();
    assertThat(quarantine.all().iterator().next().getOutputsList())
        .extracting(CommittedOutput::getPath)
        .containsExactly("/out1");

    quarantine.apply(ADD.toBuilder().setClear(true).build(), 7);
    assertThat(quarantine.contains("bad")).isFalse();
    quarantine.apply(ADD, 8);
    assertThat(quarantine.all().iterator().next().getOutputsList()).isEmpty();
  }

  @Test
  void aJobThatIsTooOldToBeRememberedMayBeThePeersWork() {
    won(1, "bad", JobState.COMMITTED);
    for (long job = 2; job <= 501; job++) {
      won(job, job == 300 ? "bad" : "good", JobState.COMMITTED);
    }

    quarantine.apply(ADD, 5);

    assertThat(quarantine.mayHaveWorkedOn("bad")).accepts(1, 300).rejects(2, 501);
  }

  @Test
  void anOutputIsNamedForAsLongAsItIsStoredAndATableForAllItsStatements() {
    for (long job = 1; job <= 2_000; job++) {
      String path =
          job == 2 || job == 700 || job == 1_100
              ? "/table"
              : job % 2 == 1 && job > 1 ? "/nightly" : "/out" + job;
      quarantine.follow(
          JobRecord.newBuilder()
              .setJob(job)
              .setWon(TaskWon.newBuilder().setPeer(job <= 4 ? "bad" : "good"))
              .build(),
          JobStatus.newBuilder().setJob(job).setOutput(path).setState(JobState.COMMITTED).build());
      long tablesLast = job < 700 ? 2 : job < 1_100 ? 700 : 1_100;
      quarantine.prune(job, () -> each -> each == 1 || each == tablesLast, "/table"::equals);
      if (job % 300 == 0) {
        restore();
      }
    }

    quarantine.apply(ADD, 5);

    assertThat(quarantine.all().iterator().next().getOutputsList())
        .extracting(CommittedOutput::getPath)
        .containsExactly("/out1", "/table");
    assertThat(quarantine.all().iterator().next().getOutputsIncomplete()).isFalse();
  }

  @Test
  @KnownBug(
      slug = "second_quarantine_lists_only_newer_work",
      rank = Rank.FALSE_REPORT,
      summary =
          "If a PC is cleared and then put in quarantine again, `status` lists only the outputs"
              + " that it has worked on since. Keep the first list.",
      failsWith = "could not find the following.*/out1")
  void aSecondQuarantineAlsoNamesTheWorkFromBeforeTheFirst() {
    won(1, "bad", JobState.COMMITTED);
    quarantine.apply(ADD, 5);
    quarantine.apply(ADD.toBuilder().setClear(true).build(), 6);
    won(2, "bad", JobState.COMMITTED);

    quarantine.apply(ADD, 7);

    assertThat(quarantine.all().iterator().next().getOutputsList())
        .extracting(CommittedOutput::getPath)
        .containsExactly("/out1", "/out2");
  }

  @Test
  void afterARecoveryNoOutputIsVouchedFor() {
    quarantine.recovered();
    restore();
    quarantine.apply(ADD, 5);
    assertThat(quarantine.all().iterator().next().getOutputsIncomplete()).isTrue();
  }

  private void won(long job, String peer, JobState state) {
    quarantine.follow(
        JobRecord.newBuilder().setJob(job).setWon(TaskWon.newBuilder().setPeer(peer)).build(),
        JobStatus.newBuilder().setJob(job).setOutput("/out" + job).setState(state).build());
  }

  private void restore() {
    var image = QuarantineImage.newBuilder();
    quarantine.save(image);
    quarantine = new Quarantine(image.build());
  }
}
