package org.deskfarm.core.store.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.reflect.Field;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.env.DamagedState;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.CopiesChanged;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.TrimCopy;
import org.junit.jupiter.api.Test;

class ReconcilingTest {
  private final FakeOffice office = new FakeOffice(6, 1);
  private final List<FakePeer> three = office.peers.subList(0, 3);

  @Test
  void anUnchangedDiskCountsWithoutAnInventory() {
    long id = office.store(Purpose.FILE, three);
    office.peer("0").leave();
    office.run(100);
    assertThat(office.leader().awayHolders(id)).containsExactly("0");
    office.peer("0").join();
    office.run(1);
    assertThat(office.leader().presentHolders(id)).hasSize(3);
    assertThat(office.orders).isEmpty();
  }

  @Test
  void aLeaderWithAFlippedIdStopsRatherThanCallItsCopiesGarbage() throws Exception {
    long id = office.store(Purpose.FILE, three);
    office.catalogue.closeLease(ObjectIds.lease(id));
    flipFirstId();
    // Anything that leads to their inventories.
    office.write(id + 1, three);

    Throwable stop = catchThrowable(() -> office.run(60_000));

    assertThat(office.holders(id)).isEqualTo(three);
    assertThat(stop).isInstanceOf(DamagedState.class);
  }

  @Test
  void aSnapshotWithAFlippedIdGetsNoSeatToAgreeToADeletion() throws Exception {
    office.store(Purpose.FILE, three);
    assertThat(restoredSummary()).isEqualTo(office.catalogue.summary());

    flipFirstId();

    assertThat(restoredSummary()).isNotEqualTo(office.catalogue.summary());
  }

  private long restoredSummary() {
    Catalogue restored = Catalogue.restore(office.catalogue.snapshot());
    return restored.summary();
  }

  private void flipFirstId() throws ReflectiveOperationException {
    var ids = (LongList) field(field(office.catalogue.objects, "index"), "ids");
    ids.set(0, ids.getLong(0) ^ 1 << 20);
  }

  private static Object field(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }

  @Test
  void afterAFailoverUnloggedOutputsCostOneRoundTripAndAreKept() {
    long logged = office.store(Purpose.MAP_OUTPUT, three);
    office.write(logged + 1, three);
    office.commitMillis = 1_000;
    office.failOver();
    office.run(3);
    assertThat(office.leader().presentHolders(logged)).hasSize(3);
    office.run(60_000);
    assertThat(office.holders(logged + 1)).hasSize(3);
    assertThat(office.orders).as("one inventory each").hasSize(3);

    office.catalogue.closeLease(ObjectIds.lease(logged));
    office.run(1_000);
    assertThat(office.holders(logged + 1)).isEmpty();
    assertThat(office.holders(logged)).hasSize(3);
  }

  @Test
  void anObjectLoggedWhileAnInventoryIsOnItsWayIsNotTakenAsMissing() {
    office.write(ObjectIds.first(office.catalogue.openLease()), three);
    office.peer("0").leave();
    office.run(10);
    office.peer("0").delayMillis = 200;
    office.peer("0").join();
    office.run(500);
    long late = office.store(Purpose.FILE, three);
    office.run(200);
    assertThat(office.leader().presentHolders(late)).hasSize(3);
  }

  @Test
  void aDiskRestoredFromAnOldImageCountsOnlyForWhatItHas() {
    long id = office.store(Purpose.FILE, three);
    office.peer("0").leave();
    office.peer("0").disk.clear();
    office.peer("0").join();
    for (int millis = 0; millis < 20; millis++) {
      office.run(1);
      assertThat(office.leader().presentHolders(id)).hasSize(2);
    }
    office.run(2_000);
    assertThat(office.holders(id)).hasSize(3);
  }

  @Test
  void aFileThatVanishesFromARunningPeerIsNoticed() {
    long id = office.store(Purpose.FILE, three);
    office.peer("1").disk.remove(id);
    office.run(5_000);
    assertThat(office.holders(id)).hasSize(3);
  }

  @Test
  void deletedDataDoesNotReturnWithItsHolder() {
    long old = office.putProtected("/claims", 1).getFirst();
    FakePeer sleeper = office.holders(old).getFirst();
    sleeper.leave();
    office.purge("/claims");
    office.run(200);
    assertThat(office.holders(old)).containsExactly(sleeper);
    long fresh = office.put("/claims", 1).getFirst();
    sleeper.join();
    office.run(200);
    assertThat(office.holders(old)).isEmpty();
    assertThat(office.leader().locate(List.of(old, fresh), "").getLocationsList())
        .extracting(location -> location.getObject().getId())
        .containsExactly(fresh);
  }

  @Test
  void anOldLeadersDeleteCannotAddToANewLeadersTrim() {
    office.peers.forEach(peer -> peer.delayMillis = 300);
    long id = office.store(Purpose.FILE, office.peers.subList(0, 5));
    while (office.catalogue.copies(id) == 5) {
      office.run(1);
    }
    assertThat(office.holders(id)).as("the delete is still on its way").hasSize(5);
    office.failOver();
    for (int step = 0; step < 200; step++) {
      office.run(50);
      assertThat(office.holders(id)).hasSizeGreaterThanOrEqualTo(4);
    }
    assertThat(office.holders(id)).hasSize(4);
    assertThat(office.catalogue.copies(id)).isEqualTo(4);
  }

  @Test
  void aTrimIsVoidIfAKeeperLostItsCopyFirst() {
    long id = office.store(Purpose.FILE, office.peers.subList(0, 4));
    var damaged = CopiesChanged.newBuilder().setHolder(office.peer("1").copy()).addDamaged(id);
    var trim =
        TrimCopy.newBuilder().setObject(id).setPeer("0").addAllKeepers(List.of("1", "2", "3"));
    office.catalogue.apply(StoreRecord.newBuilder().setCopies(damaged).build(), FakeOffice.ANN, 0);
    office.catalogue.apply(StoreRecord.newBuilder().setTrim(trim).build(), FakeOffice.ANN, 0);
    assertThat(office.catalogue.copies(id)).isEqualTo(3);
  }

  @Test
  void afterRecoveryNothingThatTheLostHistoryMayOwnIsDeleted() {
    int closed = office.catalogue.openLease();
    int open = office.catalogue.openLease();
    office.catalogue.closeLease(closed);
    office.catalogue.recovered(office.loop.random());
    int later = office.catalogue.openLease();
    assertThat(later).isGreaterThan(open + 1_000_000);
    IntStream.of(closed, open, open + 50, later + 1)
        .forEach(lease -> office.write(ObjectIds.first(lease), three));
    office.failOver();
    office.run(60_000);
    assertThat(office.peer("0").disk.keySet())
        .extracting(ObjectIds::lease)
        .containsExactly(open, open + 50, later + 1);
  }

  @Test
  void objectsOfALeaseThatTheLogHasNotComeToNeverBecomeGarbage() {
    int forgotten = office.catalogue.openLease() + 2;
    long id = ObjectIds.start(forgotten, 1);
    office.write(id, three);
    office.failOver();
    office.run(5_000);

    for (int lease = 0; lease < 5; lease++) {
      office.catalogue.closeLease(office.catalogue.openLease());
    }
    office.run(60_000);

    assertThat(office.holders(id)).isEqualTo(three);
  }

  @Test
  void twoRecoveriesFromOneCopyGoOnFromDifferentLeases() {
    Catalogue other = Catalogue.restore(office.catalogue.snapshot());
    office.catalogue.recovered(office.loop.random());
    other.recovered(office.loop.random());
    assertThat(other.openLease()).isNotEqualTo(office.catalogue.openLease());
  }

  @Test
  void aPeerThatHoldsPartOfAnUnfinishedPutTakesBackWhatWasTrimmedFromIt() {
    office.write(ObjectIds.first(office.catalogue.openLease()), office.peers);
    office.run(10_000);
    long id = office.store(Purpose.FILE, office.peers);
    office.run(60_000);
    List<FakePeer> kept = office.holders(id);
    assertThat(kept).hasSizeLessThan(office.peers.size());

    kept.subList(1, kept.size()).forEach(FakePeer::leave);
    office.run(60_000);

    assertThat(office.holders(id)).filteredOn(peer -> peer.up).hasSizeGreaterThan(1);
  }
}
