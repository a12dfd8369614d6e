package org.deskfarm.lab.sim.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.lab.sim.trial.Salvaging.CALM_MILLIS;
import static org.deskfarm.lab.sim.trial.Salvaging.PCS;
import static org.deskfarm.lab.sim.trial.Salvaging.chunks;
import static org.deskfarm.lab.sim.trial.Salvaging.put;
import static org.deskfarm.lab.sim.trial.Salvaging.wipeSeats;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.lab.pc.ObjectDisk;
import org.deskfarm.lab.sim.VirtualSeatDisk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A file that the catalogue has lost, and that waits a long time to be brought back. */
@Tag("slow")
class UnnamedRepairTest {
  private static final long BETWEEN_FAULTS_MILLIS = 45_000;

  @EverySeed
  void itOutlivesAllItsHoldersDisksIfTheyFailInTurn(long seed) {
    outlivesItsHolders(seed, 3, UnnamedRepairTest::loseDisk);
  }

  @EverySeed
  void itOutlivesAllItsHoldersIfTheyLeaveInTurn(long seed) {
    outlivesItsHolders(seed, 2, Pc::crash);
  }

  /** Extra copies get their tags only from a sweep, which the loss of the catalogue overtook. */
  @EverySeed
  void itsTagOutlivesTheOnlyHoldersThatHadIt(long seed) {
    var scene = new Scene(seed, PCS);
    Office office = scene.office;
    List<Long> put = put(scene, "/put", 1);
    office.runFor(CALM_MILLIS);
    wipeSeats(office);
    List<Pc> holders = office.contents.holders(put.getFirst());
    holders.stream().skip(3).forEach(pc -> pc.disk.tags.remove(put.getFirst()));
    office.pcs.forEach(Pc::start);
    var admin = new Rescuer(office);
    assertThat(admin.recover()).isPresent();

    for (Pc tagged : holders.subList(0, 3)) {
      office.runFor(BETWEEN_FAULTS_MILLIS);
      loseDisk(tagged);
    }
    office.runFor(BETWEEN_FAULTS_MILLIS);

    admin.salvage(false);
    assertThat(chunks(admin, "/recovered/put")).isEqualTo(put);
  }

  @Test
  void whileNoDiskHasRoomItsLastCopyIsNotReadAgainAndAgain() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    long chunk = put(scene, "/put", 1).getFirst();
    wipeSeats(office);
    office.contents.holders(chunk).stream().skip(1).forEach(pc -> office.contents.rot(pc, chunk));
    office.pcs.forEach(pc -> pc.disk.full = true);
    office.pcs.forEach(Pc::start);
    assertThat(new Rescuer(office).recover()).isPresent();
    office.runFor(BETWEEN_FAULTS_MILLIS);
    long settled = office.now();

    office.runFor(BETWEEN_FAULTS_MILLIS);
    assertThat(office.readings.lastVouchedFor(chunk)).isLessThan(settled);

    office.pcs.forEach(pc -> pc.disk.full = false);
    office.runFor(BETWEEN_FAULTS_MILLIS);
    assertThat(office.contents.copies(chunk)).isEqualTo(3);
  }

  @Test
  void newCopiesGetTagsThoughTheCatalogueHasThePutAsUnfinished() {
    var scene = new Scene(1, PCS);
    Office office = scene.office;
    List<Long> put = new ArrayList<>();
    List<Reply> answer = new ArrayList<>();
    scene.user.station.loop.execute(() -> scene.user.put("/put", 9, put, answer::add));
    office.await("some chunks are logged", 10_000, () -> put.size() == 8);
    Pc restored = office.leader();
    VirtualSeatDisk backup = restored.seatDisk.image();
    office.await("it is acknowledged", 60_000, () -> !answer.isEmpty());
    assertThat(answer.getFirst().hasRefusal()).isFalse();
    wipeSeats(office);
    restored.seatDisk = backup;
    office.pcs.forEach(Pc::start);
    var admin = new Rescuer(office);
    assertThat(admin.recover()).isPresent();
    long chunk = put.getFirst();
    List<Pc> holders = office.contents.holders(chunk);
    assertThat(holders).filteredOn(pc -> Receipts.tagged(pc, chunk)).hasSizeGreaterThan(2);

    for (Pc holder : holders) {
      office.runFor(BETWEEN_FAULTS_MILLIS);
      loseDisk(holder);
    }
    office.runFor(BETWEEN_FAULTS_MILLIS);

    assertThat(office.contents.copies(chunk)).isGreaterThanOrEqualTo(3);
    assertThat(office.contents.holders(chunk))
        .filteredOn(pc -> Receipts.tagged(pc, chunk))
        .as("new holders that have the tag")
        .isNotEmpty();
    admin.salvage(false);
    assertThat(chunks(admin, "/recovered/put")).isEqualTo(put);
  }

  private static void loseDisk(Pc pc) {
    pc.crash();
    pc.replaceDisk(new ObjectDisk(pc.disk.id + 1));
    pc.start();
  }

  private static void outlivesItsHolders(long seed, int copies, Consumer<Pc> fault) {
    var scene = new Scene(seed, PCS);
    Office office = scene.office;
    List<Long> put = put(scene, "/put", 1);
    office.runFor(CALM_MILLIS);
    wipeSeats(office);
    office.pcs.forEach(Pc::start);
    var admin = new Rescuer(office);
    assertThat(admin.recover()).isPresent();

    for (Pc holder : office.contents.holders(put.getFirst())) {
      office.runFor(BETWEEN_FAULTS_MILLIS);
      fault.accept(holder);
    }
    office.runFor(BETWEEN_FAULTS_MILLIS);

    assertThat(office.contents.holders(put.getFirst()))
        .filteredOn(Pc::up)
        .hasSizeBetween(copies, copies + 1);
    admin.salvage(false);
    assertThat(chunks(admin, "/recovered/put")).isEqualTo(put);
  }
}
