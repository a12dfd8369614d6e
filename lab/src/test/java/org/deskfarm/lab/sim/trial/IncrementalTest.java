package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.deskfarm.core.store.state.StateRuns;
import org.deskfarm.format.wire.CommittedOutput;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.Winner;
import org.deskfarm.lab.pc.ObjectDisk;
import org.junit.jupiter.api.Tag;

/** Rules of reuse whose breach gives a right answer all the same, or needs a rare coincidence. */
@Tag("slow")
class IncrementalTest {
  private static final String STATE = StateChecks.PATHS.getFirst();

  @EverySeed
  void fullReusesNothing(long seed) {
    var scene = new Scene(seed, 5);
    run(scene, job(scene, Code.Kind.NAMED));
    assertThat(reused(run(scene, job(scene, Code.Kind.NAMED)))).isPositive();

    SubmitJob.Builder full = job(scene, Code.Kind.NAMED);
    full.getIncrementalBuilder().setFull(true);
    assertThat(reused(run(scene, full))).isZero();
  }

  @EverySeed
  void anImpureMapIsFoundOutHoweverSoonTheReducesEnd(long seed) {
    var scene = new Scene(seed, new Office.Plan(5, 1, 2, 0), 1);
    run(scene, job(scene, Code.Kind.RANDOM));
    assertThat(scene.office.history.books().states).containsKey(STATE);

    scene.office.pcs.forEach(pc -> pc.slowness = 50);
    long job = scene.submit(job(scene, Code.Kind.RANDOM));
    scene.awaitAttempt(attempt -> attempt.name.getCheck() && attempt.stage == Stage.COMPUTING);
    scene.office.pcs.forEach(pc -> pc.slowness = 1);
    scene.awaitCommit(job);

    JobStatus second = scene.status(job);
    assertThat(reused(second)).isZero();
    assertThat(second.getReuseNote()).contains("not pure");
    assertThat(scene.office.history.books().states).isEmpty();
  }

  @EverySeed
  void aSlowCheckIsWaitedFor(long seed) {
    var scene = new Scene(seed, new Office.Plan(5, 1, 2, 0), 1);
    run(scene, job(scene, Code.Kind.RANDOM));
    long job = scene.submit(job(scene, Code.Kind.RANDOM));

    awaitEnd(scene, job, check -> check.slowness = 1_000);

    assertThat(reused(scene.status(job))).isZero();
  }

  @EverySeed
  void aCheckThatNoPcCanHostIsNoPass(long seed) {
    var scene = new Scene(seed, new Office.Plan(5, 1, 2, 0), 1);
    run(scene, job(scene, Code.Kind.RANDOM));

    long job = scene.submit(job(scene, Code.Kind.RANDOM));
    scene.office.ledger.jobs.mayFail.add(job);
    awaitEnd(scene, job, check -> check.lacksInterpreter = true);

    assertThat(scene.status(job).getFailure()).contains("no interpreter", "check");
    assertThat(scene.retry(job).hasRefusal()).isFalse();
    assertThat(scene.awaitCommit(job).getReusedInputBytes()).isZero();
  }

  @EverySeed
  void aCheckWaitsWhileNoneOfTheOldInputCanBeRead(long seed) {
    var scene = new Scene(seed, new Office.Plan(24, 1, 1, 0), 1);
    run(scene, job(scene, Code.Kind.RANDOM));
    long chunk = scene.office.ledger.names.chunks(Scene.INPUT).getFirst();
    List<Pc> holders = scene.office.contents.holders(chunk);
    List<ObjectDisk.Held> copies = holders.stream().map(pc -> pc.disk.remove(chunk)).toList();
    scene.office.runFor(10_000);

    long job = scene.submit(job(scene, Code.Kind.RANDOM));
    scene.office.runFor(60_000);

    assertThat(scene.status(job).getStall().getFilesList()).containsExactly(Scene.INPUT);
    holders.forEach(pc -> pc.disk.add(copies.getFirst()));
    assertThat(scene.awaitCommit(job).getReusedInputBytes()).isZero();
  }

  @EverySeed
  void everySplitOfASmallInputIsChecked(long seed) {
    // A chunk is drawn, at up to 4 MB, and small is up to 32.
    var scene = new Scene(seed, new Office.Plan(5, 1, 1, 0), 8);
    run(scene, job(scene, Code.Kind.NAMED).setMaps(100));

    long job = scene.submit(job(scene, Code.Kind.NAMED).setMaps(100));
    Set<TaskName> checked = new HashSet<>();
    awaitEnd(scene, job, check -> checked.add(check.name));

    assertThat(checked)
        .hasSizeGreaterThan(80)
        .hasSize(state(scene).getSplitHashes().size() / Integer.BYTES);
  }

  @EverySeed
  void aMapThatNeedsSomethingOutsideReusesNothingThoughItsSampleIsAlike(long seed) {
    var scene = new Scene(seed, 5);
    run(scene, job(scene, Code.Kind.NAMED));

    long job = scene.submit(job(scene, Code.Kind.NAMED));
    awaitEnd(scene, job, check -> check.hermeticFailure = "/srv/rates: Permission denied");

    assertThat(reused(scene.status(job))).isZero();
    assertThat(scene.status(job).getReuseNote()).contains("--files", "/srv/rates");
  }

  @EverySeed
  void aQuarantineNamesTheOutputsThatReusedThePcsRuns(long seed) {
    var scene = new Scene(seed, 12);
    SubmitJob.Builder first = job(scene, Code.Kind.NAMED);
    SubmitJob.Builder second = job(scene, Code.Kind.NAMED);
    List.of(first, second).forEach(job -> job.getIncrementalBuilder().setFolds(seed % 2 == 0));
    run(scene, first);
    KeptState state = state(scene);
    Set<String> makers = new TreeSet<>(state.getBase().getPeersList());
    state.getMapsList().forEach(map -> makers.add(map.getPeer()));
    assertThat(reused(run(scene, second))).isPositive();

    makers.forEach(peer -> scene.quarantine(peer));

    assertThat(scene.office.history.books().quarantined)
        .hasSizeGreaterThan(1)
        .allSatisfy(
            peer ->
                assertThat(peer.getOutputsList())
                    .extracting(CommittedOutput::getPath)
                    .containsExactly(first.getOutput(), second.getOutput()));
  }

  @EverySeed
  void theBaseNamesEveryPcThatMappedForIt(long seed) {
    var scene = new Scene(seed, 8);
    long job = scene.submit(job(scene, Code.Kind.NAMED));
    scene.awaitAttempt(attempt -> attempt.task.hasReduce() && attempt.stage == Stage.COMPUTING);
    List<String> mappers = scene.winners(job, false).stream().map(Winner::getPeer).toList();
    scene.awaitCommit(job);

    assertThat(mappers.stream().distinct()).hasSizeGreaterThan(1);
    assertThat(state(scene).getBase().getPeersList()).containsAll(mappers);
  }

  @EverySeed
  void aRunningJobGivesUpTheBaseWhenOneOfItsMakersIsQuarantined(long seed) {
    var scene = new Scene(seed, 5);
    run(scene, job(scene, Code.Kind.NAMED));
    String maker = state(scene).getBase().getPeers(0);

    long job = scene.submit(job(scene, Code.Kind.NAMED));
    scene.quarantine(maker);
    assertThat(scene.awaitCommit(job).getReusedInputBytes()).isZero();
  }

  @EverySeed
  void aQuarantinedPcsMapsLeaveTheState(long seed) {
    var scene = new Scene(seed, 5);
    SubmitJob.Builder unfolded = job(scene, Code.Kind.NAMED);
    unfolded.getIncrementalBuilder().setFolds(false);
    run(scene, unfolded);
    String peer = state(scene).getMaps(0).getPeer();

    scene.quarantine(peer);
    assertThat(state(scene).getMapsList())
        .isNotEmpty()
        .noneMatch(map -> map.getPeer().equals(peer));
  }

  @EverySeed
  void aPurgedFilesRunsGoAtOnce(long seed) {
    var scene = new Scene(seed, 5);
    run(scene, job(scene, Code.Kind.NAMED));
    assertThat(StateRuns.isEmpty(state(scene))).isFalse();

    purgeInput(scene);
    assertThat(StateRuns.isEmpty(state(scene))).isTrue();
  }

  @EverySeed
  void aFileThatIsPurgedWhileItsJobRunsIsNotKept(long seed) {
    var scene = new Scene(seed, 5);
    long job = scene.submit(job(scene, Code.Kind.NAMED));
    purgeInput(scene);

    scene.awaitCommit(job);
    assertThat(StateRuns.isEmpty(state(scene))).isTrue();
  }

  /** Hands over each check that is under way, again and again. */
  private static void awaitEnd(Scene scene, long job, Consumer<ModelAttempt> meddler) {
    scene.office.await(
        "the job ends",
        300_000,
        () -> {
          scene.running().filter(attempt -> attempt.name.getCheck()).forEach(meddler);
          return scene.office.ledger.outcome(job) != null;
        });
  }

  private static void purgeInput(Scene scene) {
    scene.user.<Reply>await(
        "the input is purged", done -> NightlyTraffic.remove(scene.user, Scene.INPUT, true, done));
  }

  private static SubmitJob.Builder job(Scene scene, Code.Kind kind) {
    SubmitJob.Builder job = scene.job(kind, 1_000, 1).setPureMap(true);
    job.getIncrementalBuilder().setState(STATE).setKey(User.KEY).setFolds(true);
    return job;
  }

  private static JobStatus run(Scene scene, SubmitJob.Builder job) {
    long id = scene.submit(job);
    scene.awaitCommit(id);
    return scene.status(id);
  }

  private static long reused(JobStatus status) {
    return status.getFigures().getReusedInputBytes();
  }

  private static KeptState state(Scene scene) {
    return requireNonNull(scene.office.history.books().states.get(STATE));
  }
}
