package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.jobs.state.StageIds;
import org.deskfarm.format.wire.JobImage;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.SnapshotChange;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.WatchJob;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What the seeds of queries seldom reach. */
@Tag("slow")
class QueriesTest {
  private Scene scene;
  private QueryUser asker;

  @EverySeed
  void aLostIntermediateIsMadeAgainWithAllThatWasReadFromIt(long seed) {
    long query = submit(seed, 24, "/answer", seed % 2 == 0 ? 0 : 1_000);
    long chunk = awaitFirstIntermediate(query).getFirst();
    scene.office.contents.destroyEverywhere(chunk);

    JobStatus status = finish(query);

    assertThat(status.getState()).isEqualTo(JobState.COMMITTED);
    assertThat(status.getQuery().getStagesRedone()).isEqualTo(1);
    new Convergence(scene.office).require();
  }

  @EverySeed
  void aCommittedReaderOfALostIntermediateRunsAgainToo(long seed) {
    long query = submit(seed, 24, "", 0);
    List<Long> chunks = awaitFirstIntermediate(query);
    long secondReader = StageIds.of(query, 6);
    scene.office.await(
        "the first reader commits",
        60_000,
        () -> {
          scene
              .running()
              .filter(each -> each.task.getJob() == secondReader)
              .forEach(each -> each.slowness = 100);
          return stagesDone(query) == 2;
        });
    chunks.forEach(scene.office.contents::destroyEverywhere);
    scene.office.pcs.forEach(Pc::crash);
    scene.office.pcs.forEach(Pc::start);

    assertThat(finish(query).getQuery().getStagesRedone()).isEqualTo(1);
  }

  @EverySeed
  void aJoinAloneOnlyMovesForwardAndLosesNoTimeToOtherJobs(long seed) {
    scene = new Scene(seed, 3);
    asker = new QueryUser(scene.office, scene.user);
    scene.office.pcs.forEach(pc -> pc.slowness = 8);
    long query = submit("", 0);

    List<Double> progress = new ArrayList<>();
    while (scene.office.history.books().jobs.get(query).getStatus().getState()
        == JobState.RUNNING) {
      var watch = JobRequest.newBuilder().setWatch(WatchJob.newBuilder().setJob(query));
      Reply reply = new Rescuer(scene.office).ask(Request.newBuilder().setJob(watch));
      progress.add(reply.getJob().getStatus().getProgress());
      scene.office.runFor(200);
    }

    assertThat(progress).isSorted();
    assertThat(progress.stream().distinct()).hasSizeGreaterThan(8);
    assertThat(finish(query).getFigures().getQueuedMillis()).isZero();
  }

  @EverySeed
  void aNewLeaderStartsTheStagesThatTheOldOneDidNot(long seed) {
    long query = submit(seed, 8, "", 0);
    awaitFirstIntermediate(query);
    scene.office.leader().crash();

    JobStatus status = finish(query);

    assertThat(status.getState()).isEqualTo(JobState.COMMITTED);
    assertThat(status.getQuery().getStagesDone()).isEqualTo(4);
    assertThat(status.getQuery().getStagesRedone()).isZero();
  }

  @EverySeed
  void aQueryStartsAgainStepwiseThoughItsLeaderFallsAsThatIsDecided(long seed) {
    scene = new Scene(seed, 8);
    asker = new QueryUser(scene.office, scene.user);
    SubmitJob.Builder tight = ModelQuery.of(Scene.INPUT, Scene.INPUT, "/answer", 0).setReducers(40);
    tight.getProgramBuilder().setMemoryBytes(ModelQuery.TIGHT_MEMORY);
    long query =
        scene
            .user
            .<Reply>await("it is submitted", done -> asker.submit(tight, done))
            .getJob()
            .getStatus()
            .getJob();
    scene.office.await(
        "a task overflows",
        60_000,
        () -> scene.office.attempts.stream().anyMatch(ModelAttempt::failed));
    scene.office.runFor(seed % 4 * 3);
    scene.office.leader().crash();

    JobStatus status = finish(query);

    assertThat(status.getState()).isEqualTo(JobState.COMMITTED);
    assertThat(status.getQuery().getStepwise()).isTrue();
    scene.office.pcs.forEach(Pc::start);
    new Convergence(scene.office).require();
  }

  @EverySeed
  void aChangeOfLeaderCountsOnceThoughTwoStagesRun(long seed) {
    long query = submit(seed, 8, "", 0);
    awaitFirstIntermediate(query);
    scene.office.await(
        "two stages run",
        60_000,
        () ->
            scene
                    .running()
                    .map(each -> each.task.getJob())
                    .filter(stage -> stage <= StageIds.of(query, 4))
                    .distinct()
                    .count()
                == 2);
    scene.office.leader().crash();

    assertThat(finish(query).getFigures().getLeaderChanges()).isOne();
  }

  @EverySeed
  void aLaterStageReadsATableThatHasSinceBeenPurged(long seed) {
    long query = submit(seed, 8, "/answer", 0);
    var purge = Remove.newBuilder().setPath(Scene.INPUT).setPurge(true);
    scene.user.<Reply>await(
        "it is purged",
        done -> scene.user.change(StoreRequest.newBuilder().setRemove(purge), done));
    assertThat(stagesDone(query)).isZero();

    assertThat(finish(query).getState()).isEqualTo(JobState.COMMITTED);
    new Convergence(scene.office).require();
  }

  @EverySeed
  void aQuarantineVoidsTheStagesThatHaveCommitted(long seed) {
    long query = submit(seed, 8, "", 0);
    ModelAttempt wrong = scene.awaitAttempt(attempt -> attempt.stage != Stage.STORING);
    wrong.flip = BitFlip.UNSEEN;
    awaitFirstIntermediate(query);
    scene.quarantine(wrong.pc.name());

    assertThat(finish(query).getState()).isEqualTo(JobState.COMMITTED);
  }

  @Test
  void aRecoveryFailsAQueryAndLetsGoOfItsRows() {
    long query = submit(1, 8, "/answer", 0);
    List<Long> chunks = awaitFirstIntermediate(query);
    scene.awaitAttempt(attempt -> attempt.task.hasMap());

    Books recovered = scene.office.history.recovered();

    assertThat(recovered.jobs).containsOnlyKeys(query);
    assertThat(recovered.jobs.get(query).getStatus().getState()).isEqualTo(JobState.FAILED);
    assertThat(recovered.holders.keySet()).doesNotContainAnyElementsOf(chunks);
  }

  @Test
  void smallQueriesKeepToAFewPcsAndTroubleNoOthers() {
    scene = new Scene(1, new Office.Plan(100, 1, 1, 0), 2);
    asker = new QueryUser(scene.office, scene.user);
    for (int asked = 0; asked < 20; asked++) {
      finish(submit("", 1_000));
    }

    assertThat(scene.office.attempts.stream().map(attempt -> attempt.pc).distinct().count())
        .isLessThan(15);
    assertThat(scene.office.forgetOrders).isBetween(20, 2 * scene.office.attempts.size());
  }

  @Test
  void anAnswerThatNobodyReadsLeavesTheDisks() {
    submit(1, 3, "", 1_000);
    scene.office.runFor(Duration.ofMinutes(61).toMillis());

    new Convergence(scene.office).require();
  }

  @Test
  void manyQueriesPushOutNoJobAndLeaveLittleBehind() {
    finish(submit(1, 3, "", 1_000));
    long job = scene.submit(scene.generator(10, 1));
    scene.awaitCommit(job);
    for (int asked = 0; asked < 600; asked++) {
      long query = submit("", 1_000);
      scene.user.<Reply>await("it is cancelled", done -> scene.user.cancel(query, done));
    }

    Map<Long, JobImage> remembered = scene.office.history.books().jobs;
    assertThat(remembered).hasSizeLessThan(510);
    assertThat(remembered.get(job).getArchived()).isFalse();
  }

  @Test
  void anAnswerOutlivesAPurgeDuringItsQueryButNotTheFilesLastSnapshot() {
    long query = submit(1, 5, "", 0);
    var snapshot = SnapshotChange.newBuilder().setPath(Scene.INPUT).setName("0");
    change(StoreRequest.newBuilder().setChangeSnapshot(snapshot));
    change(
        StoreRequest.newBuilder()
            .setRemove(Remove.newBuilder().setPath(Scene.INPUT).setPurge(true)));
    scene.office.await("it commits", 60_000, () -> !scene.office.ledger.queries.keeps(query));
    long chunk = scene.office.history.answer(query).getChunks(0).getObject().getId();
    scene.office.runFor(5_000);
    assertThat(scene.office.contents.holders(chunk)).isNotEmpty();

    change(StoreRequest.newBuilder().setChangeSnapshot(snapshot.setRemove(true)));
    scene.office.runFor(5_000);

    assertThat(scene.office.contents.holders(chunk)).isEmpty();
  }

  private void change(StoreRequest.Builder request) {
    scene.user.<Reply>await("it is changed", done -> scene.user.change(request, done));
  }

  private long submit(long seed, int pcs, String output, int broadcastRows) {
    scene = new Scene(seed, pcs);
    asker = new QueryUser(scene.office, scene.user);
    return submit(output, broadcastRows);
  }

  private long submit(String output, int broadcastRows) {
    SubmitJob.Builder query =
        ModelQuery.of(Scene.INPUT, Scene.INPUT, output, broadcastRows).setReducers(3);
    return scene
        .user
        .<Reply>await("it is submitted", done -> asker.submit(query, done))
        .getJob()
        .getStatus()
        .getJob();
  }

  private JobStatus finish(long query) {
    return scene.user.await("the query ends", done -> asker.finish(query, done));
  }

  /** Gives its chunks, at the moment of its commit. */
  private List<Long> awaitFirstIntermediate(long query) {
    long stage = StageIds.of(query, 2);
    scene.awaitWinners(stage, true, 3);
    List<Long> chunks =
        scene.winners(stage, true).stream().flatMap(part -> Books.objects(part).stream()).toList();
    scene.office.await("the stage commits", 60_000, () -> stagesDone(query) > 0);
    return chunks;
  }

  private int stagesDone(long query) {
    return scene.office.history.books().jobs.get(query).getStatus().getQuery().getStagesDone();
  }
}
