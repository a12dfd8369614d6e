package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.SubmitJob;

/** What becomes of kept state when its holders are away, and when a job is retried. */
class KeptRunsTest {
  private static final String STATE = "/state0";
  private static final String DAY = "/day";

  @EverySeed
  void aKeptRunWithNoHolderPresentIsRebuiltAndNotMappedAgain(long seed) {
    var scene = new Scene(seed, 24);
    scene.user.<Reply>await("a day is put", done -> scene.user.put(DAY, 8, done));
    scene.awaitCommit(scene.submit(night(scene, Code.Kind.NAMED).addInputs(DAY)));
    scene.office.runFor(20_000);
    Books books = scene.office.history.books();
    List<String> seats =
        scene.office.history.seating().getSeatsList().stream().map(Contact::getName).toList();
    List<String> holders =
        requireNonNull(books.states.get(STATE)).getMapsList().stream()
            .map(map -> requireNonNull(books.holders.get(Books.objects(map).getFirst())))
            .min(Comparator.comparingLong(names -> names.stream().filter(seats::contains).count()))
            .orElseThrow();
    holders.forEach(name -> scene.office.named(name).crash());
    scene.office.runFor(5_000);

    long job = scene.submit(night(scene, Code.Kind.NAMED).addInputs(DAY));

    JobFigures figures = scene.awaitCommit(job);
    assertThat(figures.getFinishedMapsRerun()).isZero();
    assertThat(figures.getReusedInputBytes()).isEqualTo(scene.status(job).getInputBytes());
  }

  @EverySeed
  void aRetryLeavesAStateThatTheNextNightReuses(long seed) {
    var scene = new Scene(seed, 6);
    long job = failed(scene);
    assertThat(scene.office.history.books().states).isEmpty();

    assertThat(scene.retry(job).hasRefusal()).isFalse();
    scene.awaitCommit(job);

    SubmitJob.Builder again = night(scene, Code.Kind.HUNGRY);
    again.getProgramBuilder().setMemoryBytes(Code.AMPLE_MEMORY);
    long next = scene.submit(again);
    assertThat(scene.awaitCommit(next).getReusedInputBytes())
        .isEqualTo(scene.status(next).getInputBytes());
  }

  @EverySeed
  void aRetryIsRefusedOnceAnotherJobHasWrittenTheState(long seed) {
    var scene = new Scene(seed, 6);
    scene.awaitCommit(scene.submit(night(scene, Code.Kind.NAMED)));
    long job = failed(scene);
    long other = scene.submit(night(scene, Code.Kind.NAMED));
    assertThat(scene.retry(job).getRefusal().getMessage()).contains("in use by job " + other);
    scene.awaitCommit(other);

    assertThat(scene.retry(job).getRefusal().getMessage()).contains(STATE + " has changed");
    assertThat(requireNonNull(scene.office.history.books().states.get(STATE)).getJob())
        .isEqualTo(other);
  }

  @EverySeed
  void aRetryIsRefusedOnceAPurgeHasTakenRunsFromTheState(long seed) {
    var scene = new Scene(seed, 6);
    scene.user.<Reply>await("a day is put", done -> scene.user.put(DAY, 2, done));
    scene.awaitCommit(scene.submit(night(scene, Code.Kind.NAMED).addInputs(DAY)));
    long job = failed(scene);

    scene.user.<Reply>await(
        "the day is purged", done -> NightlyTraffic.remove(scene.user, DAY, true, done));

    assertThat(scene.retry(job).getRefusal().getMessage()).contains(STATE + " has changed");
  }

  private static long failed(Scene scene) {
    long job = scene.submit(night(scene, Code.Kind.HUNGRY));
    assertThat(scene.awaitEnd(job).getState()).isEqualTo(JobState.FAILED);
    return job;
  }

  private static SubmitJob.Builder night(Scene scene, Code.Kind kind) {
    SubmitJob.Builder job = scene.job(kind, 500, 4).setPureMap(true);
    job.getIncrementalBuilder().setState(STATE).setKey(User.KEY).setFolds(true);
    return job;
  }
}
