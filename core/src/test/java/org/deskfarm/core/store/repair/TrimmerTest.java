package org.deskfarm.core.store.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.store.leader.FakeOffice.CHUNK_BYTES;

import java.util.List;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.deskfarm.format.wire.Fsck;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.StoreRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No new copy can be made here, so a wrong delete stays plain to see. */
class TrimmerTest {
  private final FakeOffice office = new FakeOffice(8, 1);

  @BeforeEach
  void noRepair() {
    office.peers.forEach(peer -> peer.failsAcquires = true);
    office.run(1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aFullDiskKeepsItsCopyIfOthersHaveRotted(int rotten) {
    long id = office.store(Purpose.FILE, office.peers.subList(0, 4));
    office.peers.subList(4 - rotten, 4).forEach(peer -> peer.rotten.add(id));
    office.peer("0").diskBytes = CHUNK_BYTES;
    office.run(60_000);
    assertThat(office.holders(id)).isEqualTo(office.peers.subList(0, 4 - rotten));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void theOnlySoundCopyOfFiveIsNoSurplus(int sound) {
    List<FakePeer> five = office.peers.subList(0, 5);
    long id = office.store(Purpose.FILE, five);
    five.forEach(peer -> peer.rotten.add(id));
    five.get(sound).rotten.clear();
    office.run(60_000);
    assertThat(office.holders(id)).contains(five.get(sound));
  }

  @Test
  void fewTrimsAreUnderWayDuringALargeJob() {
    office.leader().shuffling(true);
    office.peers.forEach(peer -> peer.answersVerify = false);
    for (int chunk = 0; chunk < 100; chunk++) {
      office.store(Purpose.FILE, office.peers);
    }
    office.run(20_000);
    assertThat(verifiedObjects()).isEqualTo(16);

    office.leader().shuffling(false);
    office.run(5_000);
    assertThat(verifiedObjects()).isGreaterThan(32);
  }

  private long verifiedObjects() {
    return office.orders.stream()
        .filter(given -> given.order().hasVerify())
        .map(given -> given.order().getVerify())
        .distinct()
        .count();
  }

  @Test
  void aCopyStaysUntilTheOthersHaveAnswered() {
    long id = office.store(Purpose.FILE, office.peers.subList(0, 4));
    office.peer("3").answersVerify = false;
    office.peer("0").diskBytes = CHUNK_BYTES;
    office.run(60_000);
    assertThat(office.holders(id)).hasSize(4);

    office.peer("3").answersVerify = true;
    office.run(60_000);
    assertThat(office.holders(id)).isEqualTo(office.peers.subList(1, 4));
  }

  @ParameterizedTest
  @CsvSource({"3, 0, false", "3, 1, true", "3, 3, true", "2, 0, true", "0, 0, true"})
  void aCopyThatWasSetAsideGoesOnlyForThreeSoundOnes(int others, int rotten, boolean kept) {
    long id = office.store(Purpose.FILE, office.peers.subList(0, 1 + others));
    office.peers.subList(1, 1 + rotten).forEach(peer -> peer.rotten.add(id));
    office.peer("0").damage(id);
    office.run(1_000);
    office.peer("0").offerToDeleteSetAside();
    office.run(60_000);
    assertThat(office.peer("0").setAside.contains(id)).isEqualTo(kept);
  }

  @Test
  void aCopyThatWasSetAsideGoesWithItsFile() {
    long id = office.put("/claims", 1).getFirst();
    FakePeer holder = office.holders(id).getFirst();
    holder.damage(id);
    office.purge("/claims");
    holder.offerToDeleteSetAside();
    office.run(1_000);
    assertThat(holder.setAside).isEmpty();
  }

  @Test
  void aPurgeDoesNotWaitUntilADamagedCopyIsOffered() {
    long id = office.put("/claims", 1).getFirst();
    FakePeer holder = office.holders(id).getFirst();
    holder.damage(id);
    office.run(1_000);
    assertThat(holder.setAside).contains(id);

    office.purge("/claims");
    office.run(1_000);

    assertThat(holder.setAside).isEmpty();
  }

  @Test
  void aChunkWhoseHoldersDidNotAnswerACheckIsUnreachable() {
    List<String> holders =
        office.holders(office.put("/claims", 1).getFirst()).stream()
            .map(peer -> peer.name)
            .toList();
    assertThat(unreachableWithout(holders.subList(1, 3))).isZero();
    assertThat(unreachableWithout(holders)).isOne();
  }

  private long unreachableWithout(List<String> silent) {
    var check = StoreRequest.newBuilder().setFsck(Fsck.newBuilder().addAllAvoid(silent));
    return office.ask(check).getFsck().getUnreachable();
  }
}
