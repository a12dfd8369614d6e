package org.deskfarm.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.coordinator.Asks.job;
import static org.deskfarm.core.coordinator.Asks.store;
import static org.deskfarm.core.coordinator.Asks.submit;
import static org.deskfarm.core.coordinator.Asks.won;
import static org.deskfarm.core.coordinator.LoneSeat.ANN;
import static org.deskfarm.core.coordinator.LoneSeat.BOB;

import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.store.state.OpenedVersion;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.PutFile;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.RetryJob;
import org.deskfarm.format.wire.RightsChange;
import org.deskfarm.format.wire.SnapshotChange;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TaskFailed;
import org.deskfarm.format.wire.TaskFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Bob's job reads Ann's folder, ships her table, and writes in the team's folder. */
class LateStartsTest {
  private static final Identity CAT = new Identity(Identity.Role.USER, "cat");

  /** What Ann does between the submit and the start, and what the job is then told. */
  enum Change {
    NOTHING(""),
    TRASHES_THE_FILE(""),
    MOVES_IT_TO_THE_TEAM(""),
    UNSHARES_IT("not shared"),
    MOVES_IT_OUT_OF_REACH("may not read"),
    MOVES_IT_OUT_OF_REACH_AND_TRASHES_IT("may not read"),
    PURGES_IT("purged"),
    CLOSES_THE_TEAMS_FOLDER("belongs to ann");

    final String refusal;

    Change(String refusal) {
      this.refusal = refusal;
    }
  }

  private final LoneSeat seat = new LoneSeat(0);
  private String shipped = "/tables/0";

  @BeforeEach
  void share() {
    for (String folder : List.of("/claims", "/tables", "/team", "/private")) {
      Asks.putChunks(seat, folder, 2);
    }
    for (Identity user : List.of(BOB, CAT)) {
      List.of("/claims", "/tables", "/team")
          .forEach(path -> rights(RightsChange.Kind.SHARE, path, user));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aWaitingJobsShippedTableIsCheckedWhereItNowIs(Change change) {
    expect(change, startedAfter(false, () -> make(change, "/tables")));
  }

  @ParameterizedTest
  @EnumSource
  void soIsARetriedJobs(Change change) {
    expect(change, startedAfter(true, () -> make(change, "/tables")));
  }

  @ParameterizedTest
  @EnumSource
  void andItsFrozenInput(Change change) {
    expect(change, startedAfter(true, () -> make(change, "/claims")));
  }

  @ParameterizedTest
  @CsvSource({
    "false, /claims, true",
    "false, /tables, true",
    "true, /claims, true",
    "true, /tables, true",
    "true, /private, false"
  })
  void itsOutputIsClosedToWhoeverWasShutOutMeanwhile(
      boolean retried, String folder, boolean closed) {
    assertThat(startedAfter(retried, () -> rights(RightsChange.Kind.UNSHARE, folder, CAT)))
        .isEmpty();
    long job = seat.coordinator.jobs().running().iterator().next().id();
    IntStream.range(0, 2).forEach(split -> seat.append(won(job, split), _ -> {}));
    seat.loop.run(1_000);

    var open = StoreRequest.newBuilder().setOpen(OpenFiles.newBuilder().setPath("/team/out"));
    seat.have(BOB, store(open));
    assertThat(seat.ask(CAT, store(open)).hasRefusal()).isEqualTo(closed);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void butNotToWhoeverStillReadsItsFilesInASnapshot(boolean retried) {
    var snapshot = SnapshotChange.newBuilder().setPath("/tables").setName("Q4");
    seat.have(ANN, store(StoreRequest.newBuilder().setChangeSnapshot(snapshot)));
    rights(RightsChange.Kind.UNSHARE, "/tables", CAT);
    rights(RightsChange.Kind.SHARE, "/tables@Q4", CAT);
    shipped = "/tables@Q4/0";
    assertThat(startedAfter(retried, () -> {})).isEmpty();
    long job = seat.coordinator.jobs().running().iterator().next().id();
    IntStream.range(0, 2).forEach(split -> seat.append(won(job, split), _ -> {}));
    seat.loop.run(1_000);

    var open = StoreRequest.newBuilder().setOpen(OpenFiles.newBuilder().setPath("/team/out"));
    assertThat(seat.ask(CAT, store(open)).getRefusal().getMessage()).isEmpty();
  }

  @Test
  void aPurgeOfAFileThatItNeverReadLeavesALargeJobItsRetry() {
    Asks.putChunks(seat, "/claims", 4_098);
    seat.have(ANN, Asks.move("/claims/0", "/notes/0"));
    assertThat(startedAfter(true, () -> make(Change.PURGES_IT, "/notes"))).isEmpty();
  }

  private static void expect(Change change, String refusal) {
    assertThat(refusal).contains(change.refusal);
    assertThat(refusal.isEmpty()).as(refusal).isEqualTo(change.refusal.isEmpty());
  }

  private void make(Change change, String folder) {
    String file = folder + "/0";
    switch (change) {
      case NOTHING -> {}
      case TRASHES_THE_FILE -> seat.have(ANN, Asks.remove(file));
      case MOVES_IT_TO_THE_TEAM -> seat.have(ANN, Asks.move(file, "/team/moved"));
      case UNSHARES_IT -> rights(RightsChange.Kind.UNSHARE, folder, BOB);
      case MOVES_IT_OUT_OF_REACH -> seat.have(ANN, Asks.move(file, "/private/moved"));
      case MOVES_IT_OUT_OF_REACH_AND_TRASHES_IT -> {
        make(Change.MOVES_IT_OUT_OF_REACH, folder);
        seat.have(ANN, Asks.remove("/private/moved"));
      }
      case PURGES_IT ->
          seat.have(
              ANN,
              store(
                  StoreRequest.newBuilder()
                      .setRemove(Remove.newBuilder().setPath(file).setPurge(true))));
      case CLOSES_THE_TEAMS_FOLDER -> rights(RightsChange.Kind.UNSHARE, "/team", BOB);
    }
  }

  /** Returns why the job didn't start, or nothing if it did. */
  private String startedAfter(boolean retried, Runnable change) {
    if (!retried) {
      long first = submitted(job("/first"));
      long job = submitted(bobsJob().addAfter(first));
      change.run();
      seat.append(won(first, 0), _ -> {});
      seat.loop.run(1_000);
      return seat.coordinator.jobs().history(job).view().getFailure();
    }
    long job = submitted(bobsJob());
    var failed = TaskFailed.newBuilder().setAlone(true).setKeepMillis(1_000_000);
    failed.getTaskBuilder().addSplits(0);
    failed.getResultBuilder().getFailureBuilder().setBlame(TaskFailure.Blame.INPUT);
    log(LogRecord.newBuilder().setJob(JobRecord.newBuilder().setJob(job).setFailed(failed)));
    change.run();
    var retry = JobRequest.newBuilder().setRetry(RetryJob.newBuilder().setJob(job));
    return seat.ask(BOB, Request.newBuilder().setJob(retry)).getRefusal().getMessage();
  }

  private SubmitJob.Builder bobsJob() {
    var open = StoreRequest.newBuilder().setOpen(OpenFiles.newBuilder().setPath(shipped));
    OpenedFiles table = seat.have(BOB, store(open)).getStore().getOpened();
    var put = BeginPut.newBuilder().setPath("/.code/bob/table").setCode(true);
    int lease = seat.have(BOB, Asks.begin(put)).getStore().getPutBegun().getLease();
    seat.have(
        BOB,
        Asks.commit(CommitPut.newBuilder().setLease(lease).addFiles(PutFile.getDefaultInstance())));
    SubmitJob.Builder job =
        job("/team/out").addInputs("/claims").putRead(shipped, OpenedVersion.of(table));
    job.addShippedBuilder()
        .setPath(put.getPath())
        .addCopiedFrom(PackedManifest.startOf(table.getFiles(0).getManifest()));
    return job;
  }

  private long submitted(SubmitJob.Builder job) {
    return seat.have(BOB, submit(job)).getJob().getStatus().getJob();
  }

  /** These users aren't enrolled, so the record goes straight to the log. */
  private void rights(RightsChange.Kind kind, String path, Identity user) {
    var change =
        RightsChange.newBuilder()
            .setKind(kind)
            .setPath(path)
            .setName(user.name())
            .setWrite(kind == RightsChange.Kind.SHARE && path.equals("/team"));
    log(
        LogRecord.newBuilder()
            .setUser(ANN.name())
            .setStore(StoreRecord.newBuilder().setChangeRights(change)));
  }

  private void log(LogRecord.Builder record) {
    seat.append(record.build(), _ -> {});
    seat.loop.run(100);
  }
}
