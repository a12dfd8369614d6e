package org.deskfarm.core.jobs.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.SnapshotCopies;
import org.deskfarm.format.wire.EmptyTrash;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.SnapshotChange;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.TaskFailed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PurgedInputTest extends OnAJobLog {
  private static final String RECORD = "P1234567";

  @Test
  void aFailedJobGivesUpItsWorkAndMessagesThoughTheFileWasRenamed() {
    put(ANN, "/in/a", 1);
    long job = fail(submit(ANN, job("/in", "/out")));
    store(ANN, StoreRecord.newBuilder().setMove(Move.newBuilder().setFrom("/in/a").setTo("/b")));
    restart();

    remove("/b");

    assertErased(job);
  }

  @Test
  void aBackupHasNoMessagesSinceNoPurgeWouldReachThem() {
    put(ANN, "/in/a", 1);
    long job = fail(submit(ANN, job("/in", "/out")));

    assertThat(jobs.history(job).status().getFailure()).contains(RECORD);
    assertThat(new JobReports(jobs).images())
        .hasSize(1)
        .noneMatch(image -> image.toStringUtf8().contains(RECORD));
  }

  @Test
  void aPurgeOfAnotherFileChangesNothing() {
    put(ANN, "/in/a", 1);
    long job = fail(submit(ANN, job("/in", "/out")));
    put(ANN, "/in/later", 1);

    remove("/in/later");

    assertThat(jobs.suspended(job)).isNotNull();
    assertThat(jobs.history(job).status().getFailure()).contains(RECORD);
    assertThat(jobs.erasures()).isZero();
  }

  @Test
  void aRunningJobCarriesOnButKeepsNothingOnceItFails() {
    put(ANN, "/in/a", 1);
    long job = submit(ANN, job("/in", "/out"));

    remove("/in");
    restart();

    assertThat(jobs.history(job).state()).isEqualTo(JobState.RUNNING);
    assertErased(fail(job));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobThatARecoveryEndsIsErasedAsAnyOther(boolean purgedFirst) {
    put(ANN, "/in/a", 1);
    long job = submit(ANN, job("/in", "/out"));
    failOnce(job, 0);
    List<Runnable> steps = List.of(() -> remove("/in"), () -> jobs.recovered(1, new Random(1)));

    (purgedFirst ? steps : steps.reversed()).forEach(Runnable::run);

    assertThat(image().toString()).doesNotContain(RECORD);
  }

  @Test
  void oneFileOfThousandsIsEnough() {
    for (int file = 0; file < 5_000; file++) {
      put(ANN, "/in/" + file, 1);
    }
    long job = fail(submit(ANN, job("/in", "/out")));

    remove("/in/4321");

    assertErased(job);
  }

  @Test
  void aJobOfAnEarlierReleaseMayHaveReadAnyFile() {
    long job = failUnderAnEarlierRelease();

    remove("/in");

    assertErased(job);
  }

  @Test
  void aJobOnASnapshotKeepsItsRetryUntilThatIsRemoved() {
    put(ANN, "/in/a", 1);
    var snapshot = SnapshotChange.newBuilder().setPath("/in").setName("q");
    store(ANN, StoreRecord.newBuilder().setChangeSnapshot(snapshot));
    long onSnapshot = fail(submit(ANN, job("/in@q", "/out")));
    long onFolder = fail(submit(ANN, job("/in", "/other")));

    remove("/in");
    assertThat(jobs.suspended(onFolder)).isNull();
    assertThat(jobs.suspended(onSnapshot)).isNotNull();

    store(ANN, StoreRecord.newBuilder().setChangeSnapshot(snapshot.setRemove(true)));
    assertThat(jobs.suspended(onSnapshot)).isNull();
    assertThat(image().toString()).doesNotContain(RECORD);
  }

  @Test
  void aJobOnARestoredFolderKeepsItsRetryUntilTheLiveFilesGo() {
    put(ANN, "/in/a", 1);
    var snapshot = SnapshotChange.newBuilder().setPath("/in").setName("q");
    store(ANN, StoreRecord.newBuilder().setChangeSnapshot(snapshot));
    put(ANN, "/in/mistake", 1);
    var restore = new SnapshotCopies(catalogue).decide("/in", "q", ANN);
    store(ANN, StoreRecord.newBuilder().setSnapshotCopied(restore));
    long job = fail(submit(ANN, job("/in", "/out")));

    store(ANN, StoreRecord.newBuilder().setEmptyTrash(EmptyTrash.newBuilder().setPath("/in")));
    store(ANN, StoreRecord.newBuilder().setChangeSnapshot(snapshot.setRemove(true)));
    assertThat(jobs.suspended(job)).isNotNull();

    remove("/in");
    assertErased(job);
  }

  @Test
  void butNotOneThatWasMadeAfterItEnded() {
    long job = failUnderAnEarlierRelease();
    date += 1_000;
    put(ANN, "/later", 1);

    remove("/later");

    assertThat(jobs.suspended(job)).isNotNull();
    assertThat(jobs.history(job).status().getFailure()).contains(RECORD);
  }

  @Test
  void evenIfTheClockSteppedBackBetweenThePutAndTheJob() {
    date = 5_000;
    long job = failUnderAnEarlierRelease();
    // Without its work, it no longer knows its files.
    cancel(job);
    assertThat(image().toString()).contains(RECORD);

    remove("/in");

    assertThat(image().toString()).doesNotContain(RECORD);
  }

  private long failUnderAnEarlierRelease() {
    put(ANN, "/in/a", 1);
    long job = fail(submit(ANN, job("/in", "/out")));
    var earlier = image().toBuilder();
    earlier.getJobsBuilder(0).clearFilesRead();
    catalogue = Catalogue.restore(catalogue.snapshot());
    jobs = new JobTable(catalogue, earlier.build());
    return job;
  }

  private long fail(long job) {
    for (int peer = 0; jobs.running(job) != null; peer++) {
      failOnce(job, peer);
    }
    return job;
  }

  private void failOnce(long job, int peer) {
    var failed = TaskFailed.newBuilder().setPeer("" + peer).setKeepMillis(1_000_000);
    failed.getTaskBuilder().addSplits(0);
    failed.getResultBuilder().setLog(RECORD).getFailureBuilder().setMessage(RECORD);
    jobs.apply(JobRecord.newBuilder().setJob(job).setFailed(failed).build(), ANN, 1);
  }

  private void assertErased(long job) {
    assertThat(jobs.suspended(job)).isNull();
    assertThat(jobs.history(job).status().getNotRetryable()).contains("purged");
    assertThat(image().toString()).doesNotContain(RECORD);
    assertThat(jobs.erasures()).isOne();
  }
}
