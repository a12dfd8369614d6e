package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.AbortPut;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.Fsck;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.Release;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StatusRequest;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.TagBatch;
import org.deskfarm.lab.sim.VirtualSeatDisk;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

/** Files that every log and every keeper's copy has lost, while their holders live. */
class SalvageTest {
  private static final int PCS = 12;
  private static final long CALM_MILLIS = 15_000;
  private static final Release LEVEL_ONE =
      Upgrade.OLD.toBuilder().setHighestFeatureLevel(1).build();

  @EverySeed
  void aPutAndAnOutputOutliveACatalogueThatIsLostAsTheyAreAcknowledged(long seed) {
    var scene = new Scene(seed, PCS);
    Office office = scene.office;
    scene.awaitEnd(scene.submit(scene.job(Code.Kind.STEADY, 100, 3)));
    List<Long> output = office.ledger.names.chunks("/output0");
    List<Long> put = put(scene, "/put", 5);

    Rescuer admin = loseCatalogue(office, List.of());

    assertThat(chunks(admin, "/recovered/put")).isEqualTo(put);
    assertThat(chunks(admin, "/recovered/output0")).isEqualTo(output);
  }

  @EverySeed
  void movesAndRemovalsAreFollowedAndAnUnfinishedPutStaysHidden(long seed) {
    var scene = new Scene(seed, PCS);
    List<Long> moved = put(scene, "/from", 2);
    List<Long> trashed = put(scene, "/trashed", 2);
    put(scene, "/purged", 2);
    change(
        scene.user,
        StoreRequest.newBuilder().setMove(Move.newBuilder().setFrom("/from").setTo("/to")));
    remove(scene.user, "/trashed", false);
    remove(scene.user, "/purged", true);
    scene.office.runFor(CALM_MILLIS);
    List<Long> unfinished = new ArrayList<>();
    scene.user.station.loop.execute(() -> scene.user.put("/unfinished", 9, unfinished, _ -> {}));
    scene.office.await("some chunks are written", 10_000, () -> unfinished.size() == 9);
    scene.user.station.kill(true);

    Rescuer admin = loseCatalogue(scene.office, List.of());

    assertThat(scene.office.history.books().files)
        .containsOnlyKeys("/recovered", "/recovered-trash");
    assertThat(scene.office.history.books().files.get("/recovered")).hasSize(2).contains(moved);
    assertThat(chunks(admin, "/recovered/to")).isEqualTo(moved);
    assertThat(chunks(admin, "/recovered-trash/trashed")).isEqualTo(trashed);
  }

  @EverySeed
  void anOutputWaitsWholeForHoldersThatReturnLater(long seed) {
    var scene = new Scene(seed, PCS);
    Office office = scene.office;
    scene.awaitEnd(scene.submit(scene.job(Code.Kind.STEADY, 100, 3)));
    List<Long> output = office.ledger.names.chunks("/output0");
    office.runFor(CALM_MILLIS);
    List<Pc> late = office.contents.holders(output.getLast());

    Rescuer admin = loseCatalogue(office, late);

    assertThat(chunks(admin, "/recovered/output0")).isEmpty();
    late.forEach(Pc::start);
    office.runFor(CALM_MILLIS);
    admin.salvage(false);
    assertThat(chunks(admin, "/recovered/output0")).isEqualTo(output);
  }

  @EverySeed
  void aSalvagedFileThatIsPurgedLeavesAnAbsentHolderOnItsReturn(long seed) {
    var scene = new Scene(seed, PCS);
    Office office = scene.office;
    long chunk = put(scene, "/put", 1).getFirst();
    Rescuer admin = loseCatalogue(office, List.of());
    Pc absent = office.contents.holders(chunk).getLast();
    absent.crash();

    remove(admin.user, "/recovered/put", true);
    absent.start();
    office.runFor(CALM_MILLIS);

    assertThat(office.contents.holders(chunk)).isEmpty();
    assertThat(office.pcs).noneMatch(pc -> Receipts.tagged(pc, chunk));
  }

  @EverySeed
  void whatStaysUnnamedIsCountedAndFreedOnlyOnRequest(long seed) {
    var scene = new Scene(seed, PCS);
    Office office = scene.office;
    List<Long> put = put(scene, "/put", 2);
    office.runFor(CALM_MILLIS);
    office.contents.destroyEverywhere(put.getLast());
    Rescuer admin = loseCatalogue(office, List.of());
    office.runFor(CALM_MILLIS);

    assertThat(unnamed(admin)).isPositive();
    assertThat(office.contents.holders(put.getFirst())).isNotEmpty();

    admin.salvage(true);
    office.runFor(CALM_MILLIS);

    assertThat(unnamed(admin)).isZero();
    assertThat(office.contents.holders(put.getFirst())).isEmpty();
    assertThat(office.pcs).noneMatch(pc -> Receipts.tagged(pc, put.getFirst()));
  }

  /** The recovery fails the job, which the catalogue has as running. */
  @EverySeed
  void anOutputOutlivesARecoveryFromBeforeItsCommit(long seed) {
    var scene = new Scene(seed, PCS);
    Office office = scene.office;
    long job = scene.submit(scene.job(Code.Kind.STEADY, 1_000, 3));
    scene.awaitWinners(job, false, 1);
    VirtualSeatDisk backup = office.leader().seatDisk.image();
    Pc restored = office.leader();
    scene.awaitEnd(job);
    List<Long> output = office.ledger.names.chunks("/output0");
    wipeSeats(office);
    // As if an earlier release had stored it, so that only its lease speaks for it.
    office.pcs.forEach(pc -> pc.disk.tags.clear());
    restored.seatDisk = backup;

    recover(office, List.of());
    office.runFor(CALM_MILLIS);

    assertThat(output).allMatch(id -> office.contents.copies(id) >= 3);
  }

  /** Nobody can tell that they are behind, and they go on to use the same leases. */
  @EverySeed
  void seatsThatAreAllPutBackToABackupDeleteNoLaterFile(long seed) {
    var scene = new Scene(seed, PCS);
    Office office = scene.office;
    Map<Pc, VirtualSeatDisk> backups = new HashMap<>();
    office.pcs.forEach(pc -> backups.put(pc, pc.seatDisk.image()));
    List<Long> later = put(scene, "/later", 1);
    List<Pc> late = office.contents.holders(later.getFirst());
    wipeSeats(office);
    office.pcs.forEach(pc -> pc.seatDisk = requireNonNull(backups.get(pc)));
    office.pcs.stream().filter(pc -> !late.contains(pc)).forEach(Pc::start);
    var admin = new Rescuer(office);
    admin.user.<Reply>await("a put", done -> admin.user.put("/other", 1, done));

    late.forEach(Pc::start);
    office.runFor(CALM_MILLIS);
    admin.salvage(false);

    assertThat(chunks(admin, "/recovered/later")).isEqualTo(later);
  }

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
  void partsOfTwoJobsComeBackFromOneFolder() {
    var scene = new Scene(1, PCS);
    scene.awaitEnd(scene.submit(scene.job(Code.Kind.STEADY, 100, 1)));
    scene.awaitEnd(scene.submit(scene.job(Code.Kind.STEADY, 100, 1)));
    scene.office.history.letFork();
    move(scene.user, "/output0/part-00000", "/week/monday");
    move(scene.user, "/output1/part-00000", "/week/tuesday");
    move(scene.user, "/output1/_SUCCESS", "/week/_SUCCESS");
    scene.office.runFor(CALM_MILLIS);

    Rescuer admin = loseCatalogue(scene.office, List.of());

    assertThat(chunks(admin, "/recovered/week/monday")).as("the gathered parts").isNotEmpty();
  }

  @Test
  void anAlteredOutputComesBackWholeOrNotAtAll() {
    var scene = new Scene(1, PCS);
    List<Long> output = output(scene, "/output0");
    put(scene, "/output0/_NOTE", 1);
    scene.office.runFor(CALM_MILLIS);

    Rescuer admin = loseCatalogue(scene.office, scene.office.contents.holders(output.getLast()));

    List<Long> back = chunks(admin, "/recovered/output0");
    assertThat(back.isEmpty() || back.containsAll(output)).as("all of it or none").isTrue();
  }

  @Test
  void aFolderComesBackToItsOwner() {
    var scene = new Scene(1, PCS);
    var ann = new User(scene.office, new Identity(Identity.Role.USER, "ann"));
    ann.<Reply>await("it is put", done -> ann.put("/claims/may", 1, done));
    put(scene, "/june", 1);
    move(scene.user, "/june", "/claims/june");
    scene.office.runFor(CALM_MILLIS);

    loseCatalogue(scene.office, List.of());

    var again = new User(scene.office, new Identity(Identity.Role.USER, "ann"));
    Reply reply = again.await("it is put", done -> again.put("/recovered/claims/july", 1, done));
    assertThat(reply.getRefusal().getMessage()).as("a put by the folder's owner").isEmpty();
  }

  @Test
  void aPurgeAfterARecoveryReachesAnAbsentHolder() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    long chunk = put(scene, "/secret", 1).getFirst();
    office.runFor(CALM_MILLIS);
    Pc restored = office.leader();
    VirtualSeatDisk backup = restored.seatDisk.image();
    put(scene, "/other", 1);
    move(scene.user, "/secret", "/renamed");
    office.runFor(CALM_MILLIS);
    List<Pc> absent =
        office.contents.holders(chunk).stream()
            .filter(pc -> !pc.equals(restored))
            .limit(1)
            .toList();
    wipeSeats(office);
    restored.seatDisk = backup;
    Rescuer admin = recover(office, absent);

    remove(admin.user, "/secret", true);
    absent.forEach(Pc::start);
    office.runFor(2 * CALM_MILLIS);

    assertThat(office.contents.holders(chunk)).as("holders of the purged file").isEmpty();
  }

  @EverySeed
  void theLatePartsOfAnAlteredOutputComeBackWithTheRest(long seed) {
    var scene = new Scene(seed, PCS);
    Office office = scene.office;
    List<Long> all = new ArrayList<>(output(scene, "/output0"));
    List<Pc> late = office.contents.holders(all.getLast());
    late.forEach(Pc::crash);
    office.runFor(2_000);
    all.addAll(put(scene, "/output0/_NOTE", 1));
    office.runFor(CALM_MILLIS);
    Rescuer admin = loseCatalogue(office, late);

    late.forEach(Pc::start);
    office.runFor(CALM_MILLIS);
    admin.salvage(false);

    assertThat(chunks(admin, "/recovered/output0")).containsExactlyInAnyOrderElementsOf(all);
  }

  @EverySeed
  void aFolderThatWasPutWaitsWholeForHoldersThatReturnLater(long seed) {
    var scene = new Scene(seed, PCS);
    Office office = scene.office;
    List<Long> put = putFolder(scene, "/tree");
    List<Pc> late = office.contents.holders(put.get(3));

    Rescuer admin = loseCatalogue(office, late);

    assertThat(chunks(admin, "/recovered/tree")).isEmpty();
    assertThat(admin.salvage(false).incomplete()).contains("/tree");
    late.forEach(Pc::start);
    office.runFor(CALM_MILLIS);
    admin.salvage(false);
    assertThat(chunks(admin, "/recovered/tree")).isEqualTo(put);
  }

  @Test
  void discardingKeepsTheWholeFilesOfAFolderThatLostOne() {
    var scene = new Scene(1, PCS);
    List<Long> put = putFolder(scene, "/tree");
    scene.office.contents.destroyEverywhere(put.remove(3));
    Rescuer admin = loseCatalogue(scene.office, List.of());

    admin.salvage(true);
    scene.office.runFor(CALM_MILLIS);

    assertThat(chunks(admin, "/recovered/tree")).isEmpty();
    assertThat(chunks(admin, "/recovered-incomplete/tree")).isEqualTo(put);
    assertThat(put).allMatch(id -> scene.office.contents.copies(id) >= 3);
  }

  @Test
  void aFolderComesBackInOnePlaceThoughSomeTagsMissedItsMoveAndAPurge() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    List<Long> put = putFolder(scene, "/tree");
    long stale = put.get(6);
    Map<Pc, TagBatch> old = new HashMap<>();
    office.contents.holders(stale).forEach(pc -> old.put(pc, pc.disk.tags.get(stale)));
    move(scene.user, "/tree", "/moved/tree");
    remove(scene.user, "/moved/tree/b", true);
    put.remove(1);
    office.runFor(CALM_MILLIS);
    wipeSeats(office);
    office.pcs.forEach(pc -> pc.disk.tags.remove(stale));
    old.forEach((pc, tag) -> pc.disk.tags.put(stale, tag));

    Rescuer admin = recover(office, List.of());

    assertThat(chunks(admin, "/recovered/moved/tree")).isEqualTo(put);
  }

  @Test
  void aFolderIsNotMixedWithTheOneThatItReplaced() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    List<Long> old = putFolder(scene, "/tree");
    Map<Pc, ObjectDisk> before = new HashMap<>();
    office.pcs.forEach(pc -> before.put(pc, pc.disk.image()));
    var remove = Remove.newBuilder().setPath("/tree").setRecursive(true);
    change(scene.user, StoreRequest.newBuilder().setRemove(remove));
    List<Long> latest = put(scene, "/tree/new", 1);
    wipeSeats(office);
    before.forEach((pc, disk) -> pc.disk.tags.putAll(disk.tags));

    Rescuer admin = recover(office, List.of());

    assertThat(chunks(admin, "/recovered/tree")).isEqualTo(latest);
    assertThat(chunks(admin, "/recovered-2/tree")).isEqualTo(old);
  }

  @Test
  void aRunThatIsCutShortShowsNoPartOfAFolderAndTheNextGoesOn() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    List<Long> put = putFolder(scene, "/tree");
    wipeSeats(office);
    office.pcs.forEach(Pc::start);
    var admin = new Rescuer(office);
    assertThat(admin.recover()).isPresent();
    office.runFor(CALM_MILLIS);
    Requests cutShort =
        request -> {
          Reply reply = admin.ask(request);
          if (request.getStore().hasSalvage()) {
            throw new IllegalStateException("killed");
          }
          return reply;
        };

    int runs = 0;
    for (; chunks(admin, "/recovered/tree").isEmpty() && runs < put.size(); runs++) {
      assertThatThrownBy(() -> admin.salvage(false, cutShort)).hasMessage("killed");
    }

    assertThat(runs).isGreaterThan(1);
    assertThat(chunks(admin, "/recovered/tree")).isEqualTo(put);
    assertThat(chunks(admin, "/")).isEqualTo(put);
  }

  @Test
  void aPurgeReachesAnAbsentHolderAfterAllSeatsWerePutBackToABackup() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    long chunk = put(scene, "/secret", 1).getFirst();
    office.runFor(CALM_MILLIS);
    Map<Pc, VirtualSeatDisk> backups = new HashMap<>();
    office.pcs.forEach(pc -> backups.put(pc, pc.seatDisk.image()));
    put(scene, "/other", 1);
    move(scene.user, "/secret", "/renamed");
    office.runFor(CALM_MILLIS);
    Pc absent = office.contents.holders(chunk).getLast();
    wipeSeats(office);
    office.pcs.forEach(pc -> pc.seatDisk = requireNonNull(backups.get(pc)));
    office.pcs.stream().filter(pc -> !pc.equals(absent)).forEach(Pc::start);

    remove(new Rescuer(office).user, "/secret", true);
    absent.start();
    office.runFor(2 * CALM_MILLIS);

    assertThat(office.contents.holders(chunk)).isEmpty();
  }

  @Test
  void aDrainWaitsForFilesThatHaveYetToComeBack() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    long chunk = put(scene, "/put", 1).getFirst();
    List<Pc> late = office.contents.holders(chunk);
    Rescuer admin = loseCatalogue(office, late);
    Pc only = late.getFirst();
    only.start();
    office.runFor(CALM_MILLIS);
    var drain = AccessRequest.newBuilder().setRelianceOn(only.name());
    var revoke = AccessRequest.newBuilder().setRelianceOn("").addToRevoke(only.name());

    for (AccessRequest.Builder question : List.of(drain, revoke)) {
      assertThatThrownBy(() -> admin.ask(Request.newBuilder().setAccess(question)))
          .hasMessageContaining("admin recover");
    }
    admin.salvage(true);
    office.runFor(CALM_MILLIS);
    assertThat(admin.ask(Request.newBuilder().setAccess(drain)).hasAccess()).isTrue();
  }

  @Test
  void anEmptyCatalogueInTheMiddleOfARolloutShutsNoPcOut() {
    Office office = new Scene(1, new Office.Plan(PCS, 1, 1, 0, LEVEL_ONE), 1).office;
    upgrade(office, office.pcs.subList(0, PCS - 1));
    office.upgrade.rollOut(0);
    wipeSeats(office);
    office.pcs.forEach(Pc::start);
    var admin = new Rescuer(office);

    assertThat(admin.recover()).isPresent();
    office.runFor(CALM_MILLIS);

    ClusterStatus status =
        admin.ask(Request.newBuilder().setStatus(StatusRequest.getDefaultInstance())).getStatus();
    assertThat(status.getFeatureLevel()).isEqualTo(1);
    assertThat(status.getPeersList()).hasSize(PCS);
  }

  @Test
  void aCatalogueFromBeforeAnUpgradeDoesNotHideLaterFiles() {
    var scene = new Scene(1, new Office.Plan(PCS, 1, 1, 0, LEVEL_ONE), 1);
    Office office = scene.office;
    Pc restored = office.leader();
    VirtualSeatDisk backup = restored.seatDisk.image();
    upgrade(office, office.pcs);
    office.runFor(CALM_MILLIS);
    List<Long> later = put(scene, "/later", 1);
    wipeSeats(office);
    restored.seatDisk = backup;
    Pc destroyed = office.pcs.stream().filter(pc -> !pc.equals(restored)).findFirst().orElseThrow();

    Rescuer admin = recover(office, List.of(destroyed));

    assertThat(chunks(admin, "/recovered/later")).isEqualTo(later);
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

  @Test
  void tagsThatCannotBeReadStopEveryDeletion() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    Map<Pc, VirtualSeatDisk> backups = backUp(office);
    List<Long> later = put(scene, "/later", 1);
    List<Pc> late = office.contents.holders(later.getFirst());
    putBack(office, backups, late);
    var admin = new Rescuer(office);
    admin.user.<Reply>await("a put", done -> admin.user.put("/other", 1, done));

    late.forEach(pc -> pc.disk.failsTags = true);
    late.forEach(Pc::start);
    office.runFor(CALM_MILLIS);
    late.forEach(pc -> pc.disk.failsTags = false);
    office.runFor(3 * CALM_MILLIS);
    late.forEach(pc -> pc.disk.failsTags = true);
    assertThatThrownBy(() -> admin.salvage(true)).hasMessageContaining("nothing was discarded");
    late.forEach(pc -> pc.disk.failsTags = false);
    admin.salvage(false);

    assertThat(chunks(admin, "/recovered/later")).isEqualTo(later);
  }

  @Test
  void abortingAPutThatALostHistoryCommittedDeletesNothing() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    List<Long> put = new ArrayList<>();
    List<Reply> answer = new ArrayList<>();
    scene.user.station.loop.execute(() -> scene.user.put("/put", 9, put, answer::add));
    office.await("some chunks are logged", 10_000, () -> put.size() == 8);
    Map<Pc, VirtualSeatDisk> backups = backUp(office);
    office.await("it is acknowledged", 60_000, () -> !answer.isEmpty());
    putBack(office, backups, List.of());
    var admin = new Rescuer(office);
    var abort = AbortPut.newBuilder().setLease(ObjectIds.lease(put.getFirst()));
    chunks(admin, "/");
    office.runFor(1_000);

    change(admin.user, StoreRequest.newBuilder().setAbortPut(abort));
    office.runFor(CALM_MILLIS);
    admin.salvage(false);

    assertThat(chunks(admin, "/recovered/put")).isEqualTo(put);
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
  @KnownBug(
      slug = "output_acknowledged_without_tags",
      rank = Rank.LOST_DATA,
      summary =
          "If for 3 s no PC can take a copy or a tag, a job is reported committed with fewer than"
              + " three tagged copies. Its output is lost if those and every catalogue are"
              + " destroyed before more are made.",
      failsWith = "the output that was reported")
  void anOutputIsReportedOnlyOnceItsHoldersHaveTags() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    office.pcs.forEach(pc -> pc.disk.failsTags = true);
    scene.awaitEnd(scene.submit(scene.job(Code.Kind.STEADY, 100, 1)));
    office.pcs.forEach(pc -> pc.disk.failsTags = false);

    Rescuer admin = loseCatalogue(office, List.of());

    assertThat(chunks(admin, "/recovered/output0")).as("the output that was reported").isNotEmpty();
  }

  @Test
  @KnownBug(
      slug = "purge_misses_holder_after_old_recovery",
      rank = Rank.SECURITY,
      summary =
          "After a recovery from a catalogue that is older than the office's upgrade, a file that"
              + " is purged while a holder is off stays there, and `admin recover` brings it back.",
      failsWith = "holders of the purged file")
  void aPurgeAfterARecoveryFromBeforeAnUpgradeReachesAnAbsentHolder() {
    var scene = new Scene(1, new Office.Plan(PCS, 1, 1, 0, LEVEL_ONE), 1);
    Office office = scene.office;
    long chunk = put(scene, "/secret", 1).getFirst();
    office.runFor(CALM_MILLIS);
    Pc restored = office.leader();
    VirtualSeatDisk backup = restored.seatDisk.image();
    upgrade(office, office.pcs);
    office.runFor(CALM_MILLIS);
    List<Pc> absent =
        office.contents.holders(chunk).stream()
            .filter(pc -> !pc.equals(restored))
            .limit(1)
            .toList();
    wipeSeats(office);
    restored.seatDisk = backup;
    Rescuer admin = recover(office, absent);

    remove(admin.user, "/secret", true);
    absent.forEach(Pc::start);
    office.runFor(2 * CALM_MILLIS);

    assertThat(office.contents.holders(chunk)).as("holders of the purged file").isEmpty();
  }

  @Test
  void aGapIsNamedAtTheTopOfItsPutAndInEveryFolderThatWaitsForIt() {
    var scene = new Scene(1, PCS);
    List<Long> data = putFolder(scene, "/all/first", List.of("2025/x", "2026/y"));
    putFolder(scene, "/all/inbox", List.of("a", "b"));
    move(scene.user, "/all/first", "/all/data");
    move(scene.user, "/all/inbox/a", "/all/data/a");
    put(scene, "/all/data/note", 1);
    put(scene, "/all/inbox/note", 1);
    List<Long> other = put(scene, "/all/other", 1);
    scene.office.runFor(CALM_MILLIS);
    scene.office.contents.destroyEverywhere(data.getLast());

    Rescuer admin = loseCatalogue(scene.office, List.of());

    assertThat(chunks(admin, "/recovered/all")).isEqualTo(other);
    assertThat(admin.salvage(false).incomplete()).containsExactly("/all/data", "/all/inbox");
  }

  @Test
  @KnownBug(
      slug = "one_gap_holds_back_upgraded_tree",
      rank = Rank.OUTAGE,
      summary =
          "After the catalogue is lost, a gap in a put that an earlier release stored holds back,"
              + " until `--incomplete`, every other put in the folders that it made on its way.",
      failsWith = "the later put")
  void aGapInAPutFromBeforeAnUpgradeHoldsBackNoOtherPut() {
    var scene = new Scene(1, new Office.Plan(PCS, 1, 1, 0, LEVEL_ONE), 1);
    List<Long> first = putFolder(scene, "/claims/jan", List.of("a", "b"));
    upgrade(scene.office, scene.office.pcs);
    List<Long> later = putFolder(scene, "/claims/feb", List.of("a", "b"));
    scene.office.contents.destroyEverywhere(first.getLast());

    Rescuer admin = loseCatalogue(scene.office, List.of());

    assertThat(chunks(admin, "/recovered/claims/feb")).as("the later put").isEqualTo(later);
  }

  private static Map<Pc, VirtualSeatDisk> backUp(Office office) {
    Map<Pc, VirtualSeatDisk> backups = new HashMap<>();
    office.pcs.forEach(pc -> backups.put(pc, pc.seatDisk.image()));
    return backups;
  }

  private static void putBack(Office office, Map<Pc, VirtualSeatDisk> backups, List<Pc> late) {
    wipeSeats(office);
    office.pcs.forEach(pc -> pc.seatDisk = requireNonNull(backups.get(pc)));
    office.pcs.stream().filter(pc -> !late.contains(pc)).forEach(Pc::start);
  }

  private static void upgrade(Office office, List<Pc> pcs) {
    office.upgrade.rollOut(1);
    for (Pc pc : pcs) {
      pc.crash();
      pc.start();
      office.runFor(5_000);
    }
  }

  private static List<Long> putFolder(Scene scene, String name) {
    return putFolder(scene, name, List.of("a", "b", "c", "d", "e", "f", "g/h", "g/i"));
  }

  private static List<Long> putFolder(Scene scene, String name, List<String> files) {
    scene.office.history.letFork();
    List<Long> objects = new ArrayList<>();
    scene.user.<Reply>await("it is put", done -> scene.user.putFolder(name, files, objects, done));
    scene.office.runFor(CALM_MILLIS);
    return objects;
  }

  private static List<Long> output(Scene scene, String name) {
    scene.awaitEnd(scene.submit(scene.job(Code.Kind.STEADY, 100, 8)));
    scene.office.runFor(CALM_MILLIS);
    List<Long> chunks = scene.office.ledger.names.chunks(name);
    scene.office.history.letFork();
    return chunks;
  }

  private static void move(User user, String from, String to) {
    change(user, StoreRequest.newBuilder().setMove(Move.newBuilder().setFrom(from).setTo(to)));
  }

  private static List<Long> put(Scene scene, String name, int chunks) {
    List<Long> objects = new ArrayList<>();
    scene.user.<Reply>await("it is put", done -> scene.user.put(name, chunks, objects, done));
    return objects;
  }

  private static Rescuer loseCatalogue(Office office, List<Pc> late) {
    wipeSeats(office);
    return recover(office, late);
  }

  private static void wipeSeats(Office office) {
    office.history.letFork();
    for (Pc pc : office.pcs) {
      pc.cutPower();
      pc.seatDisk = new VirtualSeatDisk(office.timeline, false);
    }
  }

  private static Rescuer recover(Office office, List<Pc> late) {
    office.pcs.stream().filter(pc -> !late.contains(pc)).forEach(Pc::start);
    var admin = new Rescuer(office);
    assertThat(admin.recover()).isPresent();
    office.runFor(CALM_MILLIS);
    admin.salvage(false);
    return admin;
  }

  private static void remove(User user, String name, boolean purge) {
    change(
        user,
        StoreRequest.newBuilder().setRemove(Remove.newBuilder().setPath(name).setPurge(purge)));
  }

  private static void change(User user, StoreRequest.Builder request) {
    assertThat(user.<Reply>await("it is done", done -> user.ask(request, done)).hasRefusal())
        .isFalse();
  }

  private static List<Long> chunks(Rescuer admin, String name) {
    var open = StoreRequest.newBuilder().setOpen(OpenFiles.newBuilder().setPath(name));
    return User.chunksIn(admin.user.await("it is opened", done -> admin.user.ask(open, done)));
  }

  private static long unnamed(Rescuer admin) {
    var fsck = StoreRequest.newBuilder().setFsck(Fsck.newBuilder().setPath("/"));
    return admin.ask(Request.newBuilder().setStore(fsck)).getStore().getFsck().getUnnamed();
  }
}
