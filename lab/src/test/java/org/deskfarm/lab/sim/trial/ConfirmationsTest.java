package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.lab.sim.trial.Salvaging.CALM_MILLIS;
import static org.deskfarm.lab.sim.trial.Salvaging.PCS;
import static org.deskfarm.lab.sim.trial.Salvaging.change;
import static org.deskfarm.lab.sim.trial.Salvaging.chunks;
import static org.deskfarm.lab.sim.trial.Salvaging.loseCatalogue;
import static org.deskfarm.lab.sim.trial.Salvaging.move;
import static org.deskfarm.lab.sim.trial.Salvaging.put;
import static org.deskfarm.lab.sim.trial.Salvaging.putFolder;
import static org.deskfarm.lab.sim.trial.Salvaging.recover;
import static org.deskfarm.lab.sim.trial.Salvaging.wipeSeats;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.ListJobs;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.lab.pc.ObjectDisk;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

/** No client is told that something is stored until three holders have each tag. */
class ConfirmationsTest {
  @EverySeed
  void aHolderThatLeftBeforeTheCommitIsEnough(long seed) {
    var scene = new Scene(seed, PCS);
    Office office = scene.office;
    List<Long> put = new ArrayList<>();
    List<Reply> answer = new ArrayList<>();
    scene.user.station.loop.execute(() -> scene.user.put("/put", 9, put, answer::add));
    office.await("the first chunk is stored", 10_000, () -> put.size() == 2);
    List<Pc> holders = office.contents.holders(put.getFirst());
    holders.getFirst().crash();
    office.await("it is acknowledged", 60_000, () -> !answer.isEmpty());
    wipeSeats(office);
    holders.stream().skip(1).forEach(pc -> pc.replaceDisk(new ObjectDisk(pc.disk.id + 1)));

    Rescuer admin = recover(office, List.of());

    assertThat(chunks(admin, "/recovered/put")).isNotEmpty();
  }

  @Test
  void aPutIsAnsweredOnlyOnceThreeHoldersHaveWrittenItsTag() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    office.pcs.stream().skip(2).forEach(pc -> pc.disk.failsTags = true);
    List<Long> put = new ArrayList<>();
    List<Reply> answer = new ArrayList<>();
    scene.user.station.loop.execute(() -> scene.user.put("/put", 1, put, answer::add));
    office.runFor(CALM_MILLIS);
    assertThat(answer).isEmpty();

    office.pcs.forEach(pc -> pc.disk.failsTags = false);
    office.await("it is acknowledged", 60_000, () -> !answer.isEmpty());

    assertThat(office.pcs.stream().filter(pc -> Receipts.tagged(pc, put.getFirst())))
        .hasSizeGreaterThanOrEqualTo(3);
  }

  /** Holders that failed to write a tag are tried again after 10 s. */
  @Test
  void aClientWaitsBeyondItsPatienceWhileTagsAreOnTheirWay() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    office.pcs.forEach(pc -> pc.disk.failsTags = true);
    List<Reply> answer = new ArrayList<>();
    scene.user.patienceMillis = 5_000;
    scene.user.station.loop.execute(() -> scene.user.put("/put", 1, answer::add));
    office.runFor(1_000);
    office.pcs.forEach(pc -> pc.disk.failsTags = false);

    office.runFor(7_000);
    assertThat(answer).isEmpty();
    office.runFor(7_000);

    assertThat(answer).singleElement().matches(reply -> !reply.hasRefusal());
  }

  @Test
  void anOutputIsReportedOnlyOnceItsHoldersHaveTags() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    long job = commitWithoutTags(scene);
    office.runFor(120_000);
    office.leader().crash();

    JobStatus stalled = scene.status(job);
    assertThat(stalled.getState()).isEqualTo(JobState.RUNNING);
    assertThat(stalled.getStall().getObstacle()).contains("can't write: ");
    assertThat(listed(scene, "committed")).isEmpty();
    assertThat(listed(scene, "running")).containsExactly(JobState.RUNNING);
    office.pcs.forEach(pc -> pc.disk.failsTags = false);
    assertThat(scene.awaitEnd(job).getState()).isEqualTo(JobState.COMMITTED);

    Rescuer admin = loseCatalogue(office, List.of());
    assertThat(chunks(admin, "/recovered/output0")).as("the output that was reported").isNotEmpty();
  }

  @Test
  void anOutputThatIsMovedWaitsAllTheSame() {
    var scene = new Scene(1, PCS);
    long job = commitWithoutTags(scene);
    scene.office.history.letFork();
    move(scene.user, "/output0", "/moved");

    assertThat(scene.status(job).getState()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void aJobWhosePartIsLostBeforeItHasTagsFailsForGood() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    long job = commitWithoutTags(scene);
    List<Long> parts = office.ledger.names.chunks("/output0");
    office.history.letFork();

    for (Pc pc : office.pcs) {
      if (parts.stream().anyMatch(pc.disk::holdsIntact)) {
        pc.crash();
        pc.replaceDisk(new ObjectDisk(pc.disk.id + 1));
      }
    }
    office.pcs.forEach(Pc::start);

    JobStatus end = scene.awaitEnd(job);
    assertThat(end.getFailure()).as("of %s", end).contains("was lost");

    var remove = Remove.newBuilder().setPath("/output0").setRecursive(true).setPurge(true);
    change(scene.user, StoreRequest.newBuilder().setRemove(remove));
    office.runFor(CALM_MILLIS);
    office.leader().crash();
    assertThat(scene.status(job).getState()).isEqualTo(JobState.FAILED);
    assertThat(listed(scene, "failed")).containsExactly(JobState.FAILED);
  }

  @Test
  @KnownBug(
      slug = "failed_job_leaves_old_output_in_trash",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "If every copy of a part is lost just as its job commits, the job fails, and the output"
              + " that it replaced stays in the trash.",
      failsWith = "the output after a job that failed")
  void aJobThatFailsForALostPartLeavesTheOutputThatItWouldReplace() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    scene.awaitCommit(scene.submit(scene.job(Code.Kind.STEADY, 100, 1)));
    List<Long> old = office.ledger.names.chunks("/output0");
    office.pcs.forEach(pc -> pc.disk.failsTags = true);
    long job =
        scene.submit(scene.job(Code.Kind.STEADY, 100, 1).setOutput("/output0").setReplace(true));
    office.await("it commits", 60_000, () -> office.ledger.outcome(job) != null);
    List<Long> parts = office.ledger.names.chunks("/output0");
    office.history.letFork();

    for (Pc pc : List.copyOf(office.contents.holders(parts.getFirst()))) {
      pc.crash();
      pc.replaceDisk(new ObjectDisk(pc.disk.id + 1));
    }
    office.pcs.forEach(pc -> pc.disk.failsTags = false);
    office.pcs.forEach(Pc::start);

    JobState end = scene.awaitEnd(job).getState();
    List<Long> named = chunks(new Rescuer(office), "/output0");
    if (end == JobState.FAILED) {
      assertThat(named).as("the output after a job that failed").isEqualTo(old);
    } else {
      assertThat(end).isEqualTo(JobState.COMMITTED);
      assertThat(named).isNotEmpty().noneMatch(id -> office.contents.holders(id).isEmpty());
    }
  }

  @Test
  void aJobThatWasReportedStaysSoUnderALeaderThatLacksItsHolders() {
    var scene = new Scene(1, PCS);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 100, 1));
    scene.awaitEnd(job);
    scene.office.pcs.forEach(pc -> pc.disk.failsTags = true);
    scene.office.leader().crash();

    assertThat(scene.status(job).getState()).isEqualTo(JobState.COMMITTED);
  }

  /** Until the commit, a part whose last holder goes too can be made again. */
  @EverySeed
  void aJobCommitsOnlyOnceEachPartHasThreePresentHolders(long seed) {
    var scene = new Scene(seed, PCS);
    Office office = scene.office;
    long job = scene.submit(scene.generator(2_000, PCS + 1));
    scene.awaitWinners(job, false, 1);
    long part = Books.objects(scene.winners(job, false).getFirst()).getFirst();
    office.contents.holders(part).getFirst().leave();

    office.await("it commits", 60_000, () -> office.ledger.outcome(job) != null);

    assertThat(office.ledger.names.chunks("/output0"))
        .allMatch(id -> office.contents.holders(id).stream().filter(Pc::up).count() >= 3);
  }

  @Test
  void aPutThatIsMovedWhileItWaitsIsNotAnsweredByTheNextLeader() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    office.history.letFork();
    office.pcs.forEach(pc -> pc.disk.failsTags = true);
    List<Long> put = new ArrayList<>();
    List<Reply> answer = new ArrayList<>();
    scene.user.station.loop.execute(
        () -> scene.user.putFolder("/put", List.of("a", "b", "c"), put, answer::add));
    office.runFor(5_000);
    move(scene.user, "/put/b", "/b");
    move(scene.user, "/put", "/moved");
    office.leader().crash();
    office.runFor(CALM_MILLIS);
    assertThat(answer).isEmpty();

    office.pcs.forEach(pc -> pc.disk.failsTags = false);
    office.await("it is acknowledged", 60_000, () -> !answer.isEmpty());

    assertThat(put).hasSize(3).allMatch(id -> office.contents.tags(id) >= 3);
  }

  @Test
  void aPutThatFindsItsFileUnchangedWaitsForTagsAndBreaksNoRing() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    List<Long> put = putFolder(scene, "/tree", List.of("a", "b"));
    long first = put.getFirst();
    office.pcs.forEach(pc -> pc.disk.failsTags = true);
    office.pcs.forEach(pc -> pc.disk.tags.remove(first));
    var open = OpenFiles.newBuilder().setPath("/tree/a").setForPut(true);
    List<Reply> answer = new ArrayList<>();
    scene.user.station.loop.execute(
        () -> scene.user.ask(StoreRequest.newBuilder().setOpen(open), answer::add));
    office.runFor(CALM_MILLIS);
    assertThat(answer).isEmpty();

    office.pcs.forEach(pc -> pc.disk.failsTags = false);
    office.await("it is answered", 60_000, () -> !answer.isEmpty());
    Rescuer admin = loseCatalogue(office, List.of());

    assertThat(chunks(admin, "/recovered/tree")).isEqualTo(put);
  }

  private static long commitWithoutTags(Scene scene) {
    scene.office.pcs.forEach(pc -> pc.disk.failsTags = true);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 100, 1));
    scene.office.await("it commits", 60_000, () -> scene.office.ledger.outcome(job) != null);
    return job;
  }

  private static List<JobState> listed(Scene scene, String state) {
    var list = JobRequest.newBuilder().setList(ListJobs.newBuilder().addStates(state));
    Reply reply =
        scene.user.await(
            "it is listed", done -> scene.user.ask(Request.newBuilder().setJob(list), done));
    return reply.getJob().getList().getJobsList().stream().map(JobStatus::getState).toList();
  }
}
