package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.lab.sim.trial.Salvaging.BEFORE_TAGS;
import static org.deskfarm.lab.sim.trial.Salvaging.CALM_MILLIS;
import static org.deskfarm.lab.sim.trial.Salvaging.PCS;
import static org.deskfarm.lab.sim.trial.Salvaging.backUp;
import static org.deskfarm.lab.sim.trial.Salvaging.change;
import static org.deskfarm.lab.sim.trial.Salvaging.chunks;
import static org.deskfarm.lab.sim.trial.Salvaging.loseCatalogue;
import static org.deskfarm.lab.sim.trial.Salvaging.move;
import static org.deskfarm.lab.sim.trial.Salvaging.output;
import static org.deskfarm.lab.sim.trial.Salvaging.put;
import static org.deskfarm.lab.sim.trial.Salvaging.putBack;
import static org.deskfarm.lab.sim.trial.Salvaging.recover;
import static org.deskfarm.lab.sim.trial.Salvaging.remove;
import static org.deskfarm.lab.sim.trial.Salvaging.upgrade;
import static org.deskfarm.lab.sim.trial.Salvaging.wipeSeats;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.AbortPut;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.lab.sim.VirtualSeatDisk;
import org.junit.jupiter.api.Test;

/** What a catalogue that has gone back in time deletes, and what it must not. */
class LostHistoriesTest {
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

  @Test
  void aPurgeAfterARecoveryFromBeforeAnUpgradeReachesAnAbsentHolder() {
    var scene = new Scene(1, BEFORE_TAGS, 1);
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
}
