package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.lab.sim.trial.Salvaging.BEFORE_TAGS;
import static org.deskfarm.lab.sim.trial.Salvaging.CALM_MILLIS;
import static org.deskfarm.lab.sim.trial.Salvaging.PCS;
import static org.deskfarm.lab.sim.trial.Salvaging.change;
import static org.deskfarm.lab.sim.trial.Salvaging.chunks;
import static org.deskfarm.lab.sim.trial.Salvaging.loseCatalogue;
import static org.deskfarm.lab.sim.trial.Salvaging.output;
import static org.deskfarm.lab.sim.trial.Salvaging.put;
import static org.deskfarm.lab.sim.trial.Salvaging.recover;
import static org.deskfarm.lab.sim.trial.Salvaging.remove;
import static org.deskfarm.lab.sim.trial.Salvaging.unnamed;
import static org.deskfarm.lab.sim.trial.Salvaging.upgrade;
import static org.deskfarm.lab.sim.trial.Salvaging.wipeSeats;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.ListFiles;
import org.deskfarm.format.wire.Move;
import org.deskfarm.format.wire.QuarantinedPeer;
import org.deskfarm.format.wire.Reliance;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.StatusRequest;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.lab.pc.ObjectDisk;
import org.deskfarm.lab.sim.VirtualSeatDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that every log and every keeper's copy has lost, while their holders live. */
class SalvageTest {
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

  @Test
  void aDrainWaitsForFilesThatHaveYetToComeBack() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    long chunk = put(scene, "/put", 1).getFirst();
    List<Pc> late = office.contents.holders(chunk);
    Rescuer admin = loseCatalogue(office, late);
    Pc only = late.getFirst();
    // Or repair would soon make a second copy, and the PC could rightly be revoked.
    office.pcs.forEach(pc -> pc.disk.refusesObjects = true);
    only.start();
    office.runFor(CALM_MILLIS);
    assertThat(office.contents.holders(chunk)).filteredOn(Pc::up).containsExactly(only);
    var drain = AccessRequest.newBuilder().setRelianceOn(only.name());
    var revoke = AccessRequest.newBuilder().setRelianceOn("").addToRevoke(only.name());

    for (AccessRequest.Builder question : List.of(drain, revoke)) {
      assertThatThrownBy(() -> admin.ask(Request.newBuilder().setAccess(question)))
          .hasMessageContaining("admin recover");
    }
    office.pcs.forEach(pc -> pc.disk.refusesObjects = false);
    admin.salvage(true);
    office.runFor(CALM_MILLIS);
    assertThat(admin.ask(Request.newBuilder().setAccess(drain)).hasAccess()).isTrue();
  }

  @Test
  void noPcIsGivenUpOnTheStrengthOfUnnamedCopiesThatHaveRotted() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    long chunk = put(scene, "/put", 1).getFirst();
    office.runFor(CALM_MILLIS);
    List<Pc> late = office.contents.holders(chunk);
    assertThat(late).hasSizeGreaterThan(3);
    Rescuer admin = loseCatalogue(office, late);
    office.pcs.forEach(pc -> pc.disk.refusesObjects = true);
    late.forEach(Pc::start);
    office.runFor(CALM_MILLIS);
    String only = late.getFirst().name();
    var drain = Request.newBuilder().setAccess(AccessRequest.newBuilder().setRelianceOn(only));
    var revoke =
        Request.newBuilder()
            .setAccess(AccessRequest.newBuilder().setRelianceOn("").addToRevoke(only));
    assertThat(mayGo(office, admin, drain) && mayGo(office, admin, revoke)).isTrue();
    office.runFor(CALM_MILLIS);

    late.stream().skip(1).forEach(pc -> pc.disk.rot(chunk));

    for (Request.Builder question : List.of(revoke, drain)) {
      assertThatThrownBy(() -> mayGo(office, admin, question))
          .hasMessageContaining("admin recover");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noPcIsGivenUpThatHasTheOnlyTagOfAnUnnamedObject(boolean newLeader) {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    long chunk = put(scene, "/put", 1).getFirst();
    office.runFor(CALM_MILLIS);
    List<Pc> late = office.contents.holders(chunk);
    Rescuer admin = loseCatalogue(office, late);
    List<Pc> others = office.pcs.stream().filter(pc -> !pc.equals(late.getFirst())).toList();
    others.forEach(pc -> pc.disk.tags.remove(chunk));
    others.forEach(pc -> pc.disk.failsTags = true);
    late.forEach(Pc::start);
    office.runFor(CALM_MILLIS);
    var drain =
        Request.newBuilder()
            .setAccess(AccessRequest.newBuilder().setRelianceOn(late.getFirst().name()));

    if (newLeader) {
      Pc leader = office.leader();
      leader.crash();
      leader.start();
      for (int tries = 0; tries < 400; tries++) {
        Reply reply = admin.user.await("it is answered", done -> admin.user.ask(drain, done));
        assertThat(reply.hasRefusal() || reply.getAccess().getReliance().getShortOfCopies() > 0)
            .as("the PC is still needed")
            .isTrue();
        office.runFor(50);
      }
    }
    assertThatThrownBy(() -> mayGo(office, admin, drain)).hasMessageContaining("admin recover");

    others.forEach(pc -> pc.disk.failsTags = false);
    office.runFor(4 * CALM_MILLIS);
    assertThat(mayGo(office, admin, drain)).isTrue();
  }

  private static boolean mayGo(Office office, Rescuer admin, Request.Builder question) {
    for (int second = 0; second < 30; second++) {
      Reliance reliance = admin.ask(question).getAccess().getReliance();
      if (reliance.getShortOfCopies() + reliance.getUnread() == 0) {
        return true;
      }
      office.runFor(1_000);
    }
    return false;
  }

  @Test
  void aPcThatHasBeenOffSinceTheRecoveryIsNotSafeToWipe() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    office.runFor(CALM_MILLIS);
    Pc restored = office.leader();
    VirtualSeatDisk backup = restored.seatDisk.image();
    long chunk = put(scene, "/later", 1).getFirst();
    List<Pc> late = office.contents.holders(chunk);
    wipeSeats(office);
    restored.seatDisk = backup;
    restored.disk.rot(chunk);
    late = late.stream().filter(pc -> !pc.equals(restored)).toList();
    Rescuer admin = recover(office, late);
    assertThat(unnamed(admin)).isZero();
    var drain = AccessRequest.newBuilder().setRelianceOn(late.getFirst().name());

    assertThatThrownBy(() -> admin.ask(Request.newBuilder().setAccess(drain)))
        .hasMessageContaining("admin recover");
    admin.salvage(true);
    assertThat(admin.ask(Request.newBuilder().setAccess(drain)).hasAccess()).isTrue();
  }

  @Test
  void nothingIsDiscardedWhoseTagsWerePassedOver() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    List<Long> put = put(scene, "/put", 1);
    List<Pc> late = office.contents.holders(put.getFirst());
    Rescuer admin = loseCatalogue(office, late);
    late.forEach(Pc::start);
    office.runFor(CALM_MILLIS);

    admin.distrustsTags = true;
    assertThatThrownBy(() -> admin.salvage(true)).hasMessageContaining("--trust-revoked");
    office.runFor(CALM_MILLIS);
    admin.distrustsTags = false;
    admin.salvage(true);

    assertThat(chunks(admin, "/recovered/put")).isEqualTo(put);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingIsDiscardedIfTheSearchMissedHoldersThatRun(boolean backInTime) {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    List<Long> put = put(scene, "/put", 1);
    List<Pc> late = office.contents.holders(put.getFirst());
    Rescuer admin = loseCatalogue(office, late);
    late.forEach(Pc::start);
    office.runFor(CALM_MILLIS);
    late.forEach(Pc::leave);
    office.runFor(500);
    Requests slowly =
        request -> {
          if (backInTime && request.getStore().hasDiscardUnnamed()) {
            late.forEach(Pc::start);
            office.runFor(CALM_MILLIS);
          }
          return admin.ask(request);
        };

    assertThatThrownBy(() -> admin.salvage(true, slowly)).hasMessageContaining("search missed");
    late.forEach(Pc::start);
    office.runFor(CALM_MILLIS);
    admin.salvage(true);

    assertThat(chunks(admin, "/recovered/put")).isEqualTo(put);
  }

  @Test
  void aQuarantineOutlivesTheCatalogueUntilItIsCleared() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    List<Pc> doubted = office.pcs.subList(PCS - 3, PCS);
    doubted.forEach(pc -> scene.quarantine(pc.name()));
    office.runFor(CALM_MILLIS);
    doubted.getLast().crash();
    scene.clear(doubted.getLast().name());
    doubted.getLast().start();
    office.runFor(CALM_MILLIS);

    Rescuer admin = loseCatalogue(office, List.of());

    var status = Request.newBuilder().setStatus(StatusRequest.getDefaultInstance());
    assertThat(admin.ask(status).getStatus().getQuarantinedList())
        .extracting(QuarantinedPeer::getPeer)
        .containsExactlyInAnyOrder(doubted.get(0).name(), doubted.get(1).name());
  }

  @Test
  void aPcThatHasBeenOffSinceBeforeARecoveryStaysCleared() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    Pc doubted = office.pcs.getLast();
    scene.quarantine(doubted.name());
    office.runFor(CALM_MILLIS);
    office.history.letFork();
    office.pcs.forEach(Pc::cutPower);
    for (Contact seat : office.history.seating().getSeatsList()) {
      office.named(seat.getName()).seatDisk = new VirtualSeatDisk(office.timeline, false);
    }
    Rescuer admin = recover(office, List.of(doubted));

    scene.clear(doubted.name());
    var status = Request.newBuilder().setStatus(StatusRequest.getDefaultInstance());
    assertThat(admin.ask(status).getStatus().getQuarantinedCount()).isZero();
    doubted.start();
    office.runFor(CALM_MILLIS);

    assertThat(admin.ask(status).getStatus().getQuarantinedList()).isEmpty();
  }

  @Test
  void anEmptyPutAndAnOutputWithNoRecordsOutliveTheCatalogue() {
    var scene = new Scene(1, PCS);
    put(scene, "/empty/file", 0);
    var job = scene.job(Code.Kind.STEADY, 100, 1).setInputs(0, "/empty/file");
    scene.awaitCommit(scene.submit(job));
    scene.office.runFor(CALM_MILLIS);

    Rescuer admin = loseCatalogue(scene.office, List.of());

    assertThat(listed(admin, "/recovered"))
        .as("what came back")
        .contains("/recovered/input", "/recovered/empty", "/recovered/output0");
  }

  @EverySeed
  void anEmptyFileOutlivesThePcsThatHadItsTagAndComesBackOnce(long seed) {
    var scene = new Scene(seed, PCS);
    Office office = scene.office;
    put(scene, "/purged", 0);
    remove(scene.user, "/purged", true);
    put(scene, "/empty", 0);
    office.runFor(CALM_MILLIS);
    office.history.letFork();
    for (Pc pc : office.pcs) {
      if (pc.disk.tags.objects().anyMatch(ObjectIds::isObjectless)) {
        pc.crash();
        pc.replaceDisk(new ObjectDisk(pc.disk.id + 1));
        pc.start();
        office.runFor(CALM_MILLIS);
      }
    }

    Rescuer admin = loseCatalogue(office, List.of());
    assertThat(admin.salvage(false).files()).isZero();
    office.runFor(CALM_MILLIS);
    assertThat(admin.salvage(false).files()).isZero();

    assertThat(listed(admin, "/recovered")).containsExactly("/recovered/empty", "/recovered/input");
    assertThat(listed(loseCatalogue(office, List.of()), "/recovered/recovered"))
        .contains("/recovered/recovered/empty");
    assertThat(office.history.books().files.get("/recovered")).hasSize(2);
  }

  @Test
  void anEmptyFileOutlivesSeatsThatArePutBackToABackup() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    var backups = Salvaging.backUp(office);
    put(scene, "/empty", 0);
    Salvaging.putBack(office, backups, List.of());
    var admin = new Rescuer(office);
    office.runFor(CALM_MILLIS);
    var _ = admin.recover();
    office.runFor(CALM_MILLIS);

    admin.salvage(false);

    assertThat(listed(admin, "/recovered")).containsExactly("/recovered/empty");
  }

  private static List<String> listed(Rescuer admin, String folder) {
    var list = StoreRequest.newBuilder().setList(ListFiles.newBuilder().setPath(folder));
    return admin
        .ask(Request.newBuilder().setStore(list))
        .getStore()
        .getListing()
        .getEntriesList()
        .stream()
        .map(Entry::getPath)
        .toList();
  }

  @Test
  void aCatalogueFromBeforeAnUpgradeDoesNotHideLaterFiles() {
    var scene = new Scene(1, BEFORE_TAGS, 1);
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
}
