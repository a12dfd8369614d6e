package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.core.store.StateRuns;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.QuarantineChange;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.Winner;

/** Rules of reuse whose breach gives a right answer all the same, or needs a rare coincidence. */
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

    scene.office.await(
        "the job ends",
        300_000,
        () -> {
          scene
              .running()
              .filter(attempt -> attempt.name.getCheck())
              .forEach(check -> check.slowness = 1_000);
          return scene.office.ledger.outcome(job) != null;
        });

    assertThat(reused(scene.status(job))).isZero();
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
    quarantine(scene, maker);
    assertThat(scene.awaitCommit(job).getReusedInputBytes()).isZero();
  }

  @EverySeed
  void aQuarantinedPcsMapsLeaveTheState(long seed) {
    var scene = new Scene(seed, 5);
    SubmitJob.Builder unfolded = job(scene, Code.Kind.NAMED);
    unfolded.getIncrementalBuilder().setFolds(false);
    run(scene, unfolded);
    String peer = state(scene).getMaps(0).getPeer();

    quarantine(scene, peer);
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

  private static void purgeInput(Scene scene) {
    scene.user.<Reply>await(
        "the input is purged", done -> NightlyTraffic.remove(scene.user, Scene.INPUT, true, done));
  }

  private static void quarantine(Scene scene, String peer) {
    var request =
        AccessRequest.newBuilder().setQuarantine(QuarantineChange.newBuilder().setPeer(peer));
    Reply reply = scene.user.await("the PC is set aside", done -> scene.user.change(request, done));
    assertThat(reply.getRefusal().getMessage()).isEmpty();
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
