package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.lab.sim.trial.Salvaging.CALM_MILLIS;
import static org.deskfarm.lab.sim.trial.Salvaging.PCS;
import static org.deskfarm.lab.sim.trial.Salvaging.chunks;
import static org.deskfarm.lab.sim.trial.Salvaging.loseCatalogue;
import static org.deskfarm.lab.sim.trial.Salvaging.put;
import static org.deskfarm.lab.sim.trial.Salvaging.putFolder;
import static org.deskfarm.lab.sim.trial.Salvaging.recover;
import static org.deskfarm.lab.sim.trial.Salvaging.wipeSeats;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.AbortPut;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.ListJobs;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.lab.pc.ObjectDisk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing gets its name until three PCs have each of its tags. */
@Tag("slow")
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
    long job = finishWithoutTags(scene);
    office.runFor(120_000);
    office.leader().crash();

    assertThat(scene.status(job).getState()).isEqualTo(JobState.RUNNING);
    office.runFor(CALM_MILLIS);
    JobStatus stalled = scene.status(job);
    assertThat(stalled.getState()).isEqualTo(JobState.RUNNING);
    assertThat(stalled.getStall().getObstacle()).contains("can't write: ");
    assertThat(listed(scene, "committed")).isEmpty();
    assertThat(scene.read("/output0").hasRefusal()).as("it is hidden").isTrue();
    assertThat(listed(scene, "running")).containsExactly(JobState.RUNNING);
    office.pcs.forEach(pc -> pc.disk.failsTags = false);
    assertThat(scene.awaitEnd(job).getState()).isEqualTo(JobState.COMMITTED);

    Rescuer admin = loseCatalogue(office, List.of());
    assertThat(chunks(admin, "/recovered/output0")).as("the output that was reported").isNotEmpty();
  }

  @Test
  void aJobThatIsCancelledWhileItWaitsLeavesTheOldOutputAndNoTag() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    scene.awaitCommit(scene.submit(scene.job(Code.Kind.STEADY, 100, 1)));
    List<Long> old = office.ledger.names.chunks("/output0");
    long job = finishWithoutTags(scene);
    List<Long> parts = partsOf(scene, job);
    office.pcs.stream()
        .filter(pc -> !pc.disk.holdsIntact(parts.getFirst()))
        .limit(2)
        .forEach(pc -> pc.disk.failsTags = false);
    office.await("two have its tag", 60_000, () -> office.contents.tags(parts.getFirst()) == 2);

    scene.user.<Reply>await("it is cancelled", done -> scene.user.cancel(job, done));
    office.pcs.forEach(pc -> pc.disk.failsTags = false);
    office.runFor(CALM_MILLIS);

    assertThat(scene.status(job).getState()).isEqualTo(JobState.CANCELLED);
    assertThat(User.chunksIn(scene.read("/output0"))).isEqualTo(old);
    assertThat(office.pcs).noneMatch(pc -> Receipts.tagged(pc, parts.getFirst()));
  }

  @Test
  void aPartThatIsLostBeforeItHasTagsIsMadeAgainAndTheOldOutputStaysUntilThen() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    scene.awaitCommit(scene.submit(scene.job(Code.Kind.STEADY, 100, 1)));
    List<Long> old = office.ledger.names.chunks("/output0");
    long job = finishWithoutTags(scene);
    long part = partsOf(scene, job).getFirst();

    for (Pc pc : office.contents.holders(part)) {
      pc.crash();
      pc.replaceDisk(new ObjectDisk(pc.disk.id + 1));
      pc.disk.failsTags = true;
    }
    office.pcs.forEach(Pc::start);
    office.runFor(CALM_MILLIS);
    assertThat(chunks(new Rescuer(office), "/output0")).isEqualTo(old);
    office.pcs.forEach(pc -> pc.disk.failsTags = false);

    scene.awaitCommit(job);
    List<Long> named = chunks(new Rescuer(office), "/output0");
    assertThat(named)
        .isNotEmpty()
        .doesNotContainAnyElementsOf(old)
        .noneMatch(id -> office.contents.holders(id).isEmpty());
    assertThat(chunks(loseCatalogue(office, List.of()), "/recovered/output0")).isEqualTo(named);
  }

  @Test
  void anOutputThatWasOnlyPreparedDoesNotDisplaceOneThatWasAcknowledged() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    scene.awaitCommit(scene.submit(scene.job(Code.Kind.STEADY, 100, 1)));
    List<Long> acknowledged = office.ledger.names.chunks("/output0");
    List<Long> prepared = partsOf(scene, finishWithoutTags(scene));
    office.pcs.getFirst().disk.failsTags = false;
    office.await(
        "one PC has its tags",
        60_000,
        () -> prepared.stream().allMatch(id -> office.contents.tags(id) == 1));
    wipeSeats(office);
    office.pcs.forEach(pc -> pc.disk.failsTags = false);
    office.pcs.forEach(Pc::start);
    var admin = new Rescuer(office);
    assertThat(admin.recover()).isPresent();
    office.runFor(CALM_MILLIS);

    assertThat(admin.salvage(false).uncertain()).contains("/output0/part-00000");

    assertThat(chunks(admin, "/recovered/output0")).isEqualTo(acknowledged);
    assertThat(chunks(admin, "/recovered-2/output0")).isEqualTo(prepared);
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

  /** No disk takes another copy, and at no moment are all the holders there. */
  @EverySeed
  void aJobCommitsThoughHoldersNeverStopLeaving(long seed) {
    var scene = new Scene(seed, PCS);
    Office office = scene.office;
    office.pcs.forEach(pc -> pc.disk.failsTags = true);
    long job = scene.submit(scene.generator(100, 5 * PCS));
    scene.awaitWinners(job, false, 5 * PCS);
    office.pcs.forEach(pc -> pc.disk.refusesObjects = true);
    Deque<Runnable> sleepers = new ArrayDeque<>(List.of(office.pcs.getLast().sleep(false)));
    office.pcs.forEach(pc -> pc.disk.failsTags = false);

    for (int left = 0; office.ledger.outcome(job) == null; left++) {
      assertThat(left).as("departures before the commit").isLessThan(PCS);
      sleepers.add(office.pcs.get(left).sleep(false));
      office.runFor(2_000);
      sleepers.remove().run();
    }

    assertThat(office.ledger.names.chunks("/output0"))
        .hasSize(5 * PCS)
        .allMatch(id -> office.contents.copies(id) == 3 && office.contents.tags(id) >= 3);
  }

  @EverySeed
  void aJobCommitsNoPartWhoseHoldersHaveAllLeft(long seed) {
    var scene = new Scene(seed, PCS);
    Office office = scene.office;
    office.pcs.forEach(pc -> pc.disk.failsTags = true);
    long job = scene.submit(scene.generator(2_000, PCS + 1));
    scene.awaitWinners(job, false, PCS + 1);
    office.runFor(1_000);
    long part = Books.objects(scene.winners(job, false).getFirst()).getFirst();
    office.contents.holders(part).forEach(Pc::leave);
    office.pcs.forEach(pc -> pc.disk.failsTags = false);

    office.await("it commits", 60_000, () -> office.ledger.outcome(job) != null);

    assertThat(office.ledger.names.chunks("/output0"))
        .doesNotContain(part)
        .allMatch(id -> office.contents.holders(id).stream().anyMatch(Pc::up));
  }

  @Test
  void aStandInKeepsATagOnlyUntilThreeHoldersHaveIt() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    long job = finishWithoutTags(scene);
    long part = partsOf(scene, job).getFirst();
    office.pcs.forEach(pc -> pc.disk.refusesObjects = true);
    Pc away = office.contents.holders(part).getFirst();
    away.leave();
    office.pcs.forEach(pc -> pc.disk.failsTags = false);
    scene.awaitCommit(job);
    office.runFor(CALM_MILLIS);
    assertThat(office.pcs).filteredOn(pc -> Receipts.tagged(pc, part)).hasSizeGreaterThan(2);

    away.start();
    office.runFor(CALM_MILLIS);

    assertThat(office.pcs)
        .filteredOn(pc -> Receipts.tagged(pc, part))
        .isEqualTo(office.contents.holders(part));
  }

  /** To the restored history, which still runs the job, the part is a late attempt's garbage. */
  @EverySeed
  void aPartWhoseHoldersCannotWriteTagsOutlivesSeatsThatArePutBack(long seed) {
    var scene = new Scene(seed, PCS);
    Office office = scene.office;
    office.pcs.forEach(pc -> pc.disk.failsTags = true);
    long job = scene.submit(scene.job(Code.Kind.STEADY, 300, PCS));
    office.runFor(100);
    var backups = Salvaging.backUp(office);
    scene.awaitWinners(job, true, PCS);
    office.pcs.subList(0, 3).forEach(pc -> pc.disk.failsTags = false);
    assertThat(scene.awaitEnd(job).getState()).isEqualTo(JobState.COMMITTED);
    List<Long> acknowledged = office.ledger.names.chunks("/output0");

    office.pcs.forEach(pc -> pc.disk.failsTags = false);
    Salvaging.putBack(office, backups, List.of());
    office.runFor(4 * CALM_MILLIS);

    assertThat(acknowledged).noneMatch(id -> office.contents.holders(id).isEmpty());
    var admin = new Rescuer(office);
    admin.salvage(false);
    assertThat(chunks(admin, "/recovered/output0")).isEqualTo(acknowledged);
  }

  /** The seats go back to between the put's preparation and its commit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPutWhoseLastTagsAreLateOutlivesSeatsThatArePutBack(boolean leaderFalls) {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    office.pcs.forEach(pc -> pc.disk.failsTags = true);
    List<Long> put = new ArrayList<>();
    List<Reply> answer = new ArrayList<>();
    scene.user.station.loop.execute(() -> scene.user.put("/put", 1, put, answer::add));
    office.runFor(2_000);
    var backups = Salvaging.backUp(office);
    office.pcs.forEach(pc -> pc.disk.failsTags = false);
    office.await("it has its name", 60_000, () -> !office.ledger.names.chunks("/put").isEmpty());
    office.pcs.forEach(pc -> pc.disk.failsTags = true);
    if (leaderFalls) {
      office.leader().crash();
    }
    office.runFor(CALM_MILLIS);
    if (answer.isEmpty()) {
      office.pcs.forEach(pc -> pc.disk.failsTags = false);
      office.await("it is acknowledged", 60_000, () -> !answer.isEmpty());
    }
    assertThat(answer.getFirst().hasRefusal()).isFalse();

    Salvaging.putBack(office, backups, List.of());
    office.pcs.forEach(pc -> pc.disk.failsTags = false);
    var admin = new Rescuer(office);
    office.runFor(CALM_MILLIS);
    var abort = AbortPut.newBuilder().setLease(ObjectIds.lease(put.getFirst()));
    Salvaging.change(admin.user, StoreRequest.newBuilder().setAbortPut(abort));
    office.runFor(CALM_MILLIS);

    assertThat(office.contents.holders(put.getFirst())).as("its holders").isNotEmpty();
    admin.salvage(false);
    assertThat(chunks(admin, "/recovered/put")).isEqualTo(put);
  }

  @Test
  void aPutWhoseTagsCannotBeWrittenIsRefusedAndLeavesNoName() {
    var scene = new Scene(1, PCS);
    scene.office.pcs.stream().skip(2).forEach(pc -> pc.disk.failsTags = true);
    scene.user.patienceMillis = 5_000;

    Reply answer = scene.user.await("it is answered", done -> scene.user.put("/put", 1, done));

    assertThat(answer.getRefusal().getMessage()).contains("can't write: ");
    assertThat(scene.read("/put").hasRefusal()).isTrue();
  }

  @Test
  void aPutThatWaitsIsNeitherShownNorAnsweredByTheNextLeader() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    office.history.letFork();
    office.pcs.forEach(pc -> pc.disk.failsTags = true);
    List<Long> put = new ArrayList<>();
    List<Reply> answer = new ArrayList<>();
    scene.user.station.loop.execute(
        () -> scene.user.putFolder("/put", List.of("a", "b", "c"), put, answer::add));
    office.runFor(5_000);
    office.leader().crash();
    office.runFor(CALM_MILLIS);
    assertThat(chunks(new Rescuer(office), "/put")).isEmpty();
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

  private static long finishWithoutTags(Scene scene) {
    scene.office.pcs.forEach(pc -> pc.disk.failsTags = true);
    long job =
        scene.submit(scene.job(Code.Kind.STEADY, 100, 1).setOutput("/output0").setReplace(true));
    scene.awaitWinners(job, true, 1);
    scene.office.runFor(1_000);
    return job;
  }

  private static List<Long> partsOf(Scene scene, long job) {
    return scene.winners(job, true).stream().flatMap(part -> Books.objects(part).stream()).toList();
  }

  private static List<JobState> listed(Scene scene, String state) {
    var list = JobRequest.newBuilder().setList(ListJobs.newBuilder().addStates(state));
    Reply reply =
        scene.user.await(
            "it is listed", done -> scene.user.ask(Request.newBuilder().setJob(list), done));
    return reply.getJob().getList().getJobsList().stream().map(JobStatus::getState).toList();
  }
}
