package org.deskfarm.core.store.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.core.store.leader.FakeOffice.CHUNK_BYTES;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.StoreRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Eight disks, each with room for 100 chunks. */
class FullDisksTest {
  private final FakeOffice office = new FakeOffice(8, 1);

  @BeforeEach
  void smallDisks() {
    office.peers.forEach(peer -> peer.diskBytes = 100 * CHUNK_BYTES);
    office.run(1_000);
  }

  @Test
  void protectionLeavesRoomOnEveryDiskAndThenRests() {
    office.put("/claims", 150);
    office.run(120_000);
    assertThat(office.peers).allSatisfy(peer -> assertThat(peer.disk.size()).isBetween(80, 90));
    assertThat(office.fsck().getUnprotected()).isPositive();

    office.orders.clear();
    office.run(120_000);
    assertThat(office.orders).isEmpty();
  }

  @Test
  void extraCopiesAndThenParityGiveWayToAJobAndComeBackAfterIt() {
    List<Long> claims = office.putProtected("/claims", 100);
    int whole = office.copiesOnDisks();
    int parity = whole - 4 * 100;

    List<Long> shuffle = shuffle(70);
    assertThat(copies(claims)).isLessThan(4 * 100);
    assertThat(office.copiesOnDisks() - copies(claims) - copies(shuffle)).isEqualTo(parity);

    shuffle.addAll(shuffle(85));
    assertThat(office.copiesOnDisks()).isEqualTo(3 * (100 + 155));
    assertThat(claims).allMatch(id -> office.holders(id).size() == 3);

    shuffle.forEach(office.catalogue::release);
    office.run(120_000);
    assertThat(office.copiesOnDisks()).isEqualTo(whole);
    assertThat(office.fsck().getUnprotected()).isZero();
  }

  @Test
  void roomIsMadeForAnObjectLargerThanTheUsualHeadroom() {
    office.putProtected("/claims", 120);
    Place.Builder large = Place.newBuilder().setCount(1).setSize(35 * CHUNK_BYTES);
    assertThatThrownBy(() -> office.place(large))
        .isInstanceOfSatisfying(
            Refused.class, refused -> assertThat(refused.reason()).isEqualTo(Refusal.Reason.FULL));
    assertThat(office.leader().writeRefusal()).contains("8 of those have no room");
    office.run(3_000);
    assertThat(office.place(large)).hasSize(1);
    assertThat(office.leader().writeRefusal()).isEmpty();
  }

  @Test
  void parityStaysWhileAChunkCanOnlyBeReadThroughIt() {
    List<Long> claims = office.putProtected("/claims", 100);
    List<FakePeer> gone = office.holders(claims.getFirst());
    gone.forEach(FakePeer::leave);
    office.peers.forEach(peer -> peer.diskBytes = peer.disk.size() * CHUNK_BYTES);
    office.run(30_000);

    assertThat(claims)
        .allSatisfy(id -> assertThat(office.fetch(id, "low")).isEqualTo(office.truth.get(id)));
    assertThat(office.orders).anyMatch(given -> given.order().hasDelete());
  }

  @Test
  void parityStaysUntilAChunkWhoseCopiesHaveRottedIsRebuilt() {
    List<Long> claims = office.putProtected("/claims", 100);
    long id = claims.getFirst();
    office.peers.forEach(peer -> peer.diskBytes = peer.disk.size() * CHUNK_BYTES * 8 / 7);
    office.holders(id).getFirst().diskBytes = CHUNK_BYTES;
    office.run(60_000);
    assertThat(office.holders(id)).hasSize(3).allMatch(peer -> peer.rotten.add(id));

    office.peers.forEach(peer -> peer.diskBytes = (peer.disk.size() + 1) * CHUNK_BYTES);
    var large = Place.newBuilder().setCount(1).setSize(50 * CHUNK_BYTES);
    assertThatThrownBy(() -> office.place(large)).isInstanceOf(Refused.class);
    office.run(120_000);

    assertThat(office.fetch(id, "low")).isEqualTo(office.truth.get(id));
  }

  @ParameterizedTest
  @CsvSource({"100, 300", "250, 0"})
  void aPutWhoseClientHasDiedIsKeptOnlyWhileThereIsRoom(int chunks, int kept) {
    int lease = office.begin(BeginPut.newBuilder().setPath("/big")).getLease();
    office.send(lease, 0, chunks);
    var renewal = StoreRequest.newBuilder().setAddChunks(AddChunks.newBuilder().setLease(lease));
    for (int i = 0; i < 10; i++) {
      office.run(10_000);
      office.ask(renewal);
    }
    assertThat(office.copiesOnDisks()).isEqualTo(3 * chunks);

    office.run(60_000);
    assertThat(office.copiesOnDisks()).isEqualTo(kept);
  }

  private List<Long> shuffle(int outputs) {
    var ids = new ArrayList<Long>();
    var place = Place.newBuilder().setPurpose(Purpose.MAP_OUTPUT).setCount(1).setSize(CHUNK_BYTES);
    while (ids.size() < outputs) {
      ids.add(office.store(Purpose.MAP_OUTPUT, office.place(place).getFirst()));
      office.catalogue.closeLease(ObjectIds.lease(ids.getLast()));
      office.run(1_000);
    }
    return ids;
  }

  private int copies(List<Long> ids) {
    return ids.stream().mapToInt(id -> office.holders(id).size()).sum();
  }
}
