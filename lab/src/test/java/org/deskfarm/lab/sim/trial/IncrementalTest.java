package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
    var scene = new Scene(seed, 5);
    run(scene, job(scene, Code.Kind.RANDOM));
    assertThat(scene.office.history.books().states).containsKey(STATE);

    JobStatus second = run(scene, job(scene, Code.Kind.RANDOM));
    assertThat(reused(second)).isZero();
    assertThat(second.getReuseNote()).contains("not pure");
    assertThat(scene.office.history.books().states).isEmpty();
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
    var quarantine = QuarantineChange.newBuilder().setPeer(state(scene).getBase().getPeers(0));

    long job = scene.submit(job(scene, Code.Kind.NAMED));
    Reply reply =
        scene.user.await(
            "the PC is set aside",
            done -> scene.user.change(AccessRequest.newBuilder().setQuarantine(quarantine), done));
    assertThat(reply.getRefusal().getMessage()).isEmpty();
    assertThat(scene.awaitCommit(job).getReusedInputBytes()).isZero();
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
