package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.deskfarm.core.store.leader.StoreLeader;
import org.deskfarm.format.wire.AccessRequest;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.Reliance;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeparturesTest {
  @Test
  void peersThatHaveEveryCopyBetweenThemGoOnlyByForce() {
    var office = new FakeOffice(12, 1);
    long id = office.put("/claims", 1).getFirst();
    List<String> holders =
        office.catalogue.objects.holders(id).stream().map(PeerRecord::name).toList();
    Departures departures = office.catalogue.departures();

    assertThatThrownBy(() -> departures.dismiss(holders, false))
        .hasMessageContaining("every copy of 1 objects");
    assertThat(departures.members()).hasSize(12);
    departures.dismiss(holders, true);
    assertThat(departures.members()).hasSize(12 - holders.size());
  }

  @Test
  void aDrainSaysWhenItsCountIsOfTags() {
    var office = new FakeOffice(4, 1);
    office.putProtected("/claims", 1);
    drain(office, office.peer("0"));
    var question = AccessRequest.newBuilder().setRelianceOn("0").build();

    assertThat(office.store().reliance(question))
        .matches(first -> first.getShortOfCopies() == 1 && !first.getOfTags());
    assertThat(office.awaitHandover(question.toBuilder(), 120_000).getOfTags()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void aDrainEndsOnlyWithThreeSoundCopiesElsewhere(int rotten) {
    var office = new FakeOffice(4, 1);
    long id = office.putProtected("/claims", 1).getFirst();
    office.peers.subList(1, 1 + rotten).forEach(peer -> peer.rotten.add(id));

    drain(office, office.peer("0"));

    assertThat(stillNeeded(office, office.peer("0"))).isZero();
    assertThat(office.peers.subList(1, 4)).allMatch(peer -> peer.canRead(id));
  }

  @Test
  void aDrainIsRefusedIfThoseThatStayCannotHoldThreeCopies() {
    var office = new FakeOffice(6, 1);
    office.peers.forEach(peer -> peer.diskBytes = 20 * FakeOffice.CHUNK_BYTES);
    office.run(1_000);
    office.put("/claims", 26);
    office.run(60_000);

    drain(office, office.peer("0"));
    assertThatThrownBy(() -> stillNeeded(office, office.peer("1")))
        .hasMessageContaining("lack about 42 MB");
    assertThat(stillNeeded(office, office.peer("0"))).isZero();
  }

  @Test
  void aDrainDoesNotWaitForAbsentHoldersNorCountOnThem() {
    var office = new FakeOffice(12, 1);
    long id = office.putProtected("/claims", 1).getFirst();
    List<FakePeer> holders = office.holders(id);
    holders.subList(2, 5).forEach(FakePeer::wipe);

    drain(office, holders.getFirst());

    assertThat(stillNeeded(office, holders.getFirst())).isZero();
    assertThat(office.holders(id)).hasSize(1 + 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void aDrainEndsUnderALowerLimitWithHalfThePcsOff(int seed) {
    var office = new FakeOffice(8, seed);
    office.catalogue.holdings.limitDisks(4.25);
    office.put("/claims", 40);
    office.run(120_000);
    List<FakePeer> peers = new ArrayList<>(office.peers);
    Collections.shuffle(peers, new Random(seed));
    peers.subList(4, 8).forEach(FakePeer::leave);
    office.run(30_000);

    drain(office, peers.getFirst());

    assertThat(stillNeeded(office, peers.getFirst())).isZero();
  }

  @Test
  void aDrainWaitsForAHolderThatDoesNotAnswer() {
    var office = new FakeOffice(4, 1);
    office.putProtected("/claims", 1);
    office.peer("3").answersVerify = false;
    drain(office, office.peer("0"));
    assertThat(stillNeeded(office, office.peer("0"))).isOne();

    office.peer("3").answersVerify = true;
    assertThat(stillNeeded(office, office.peer("0"))).isZero();
  }

  @Test
  void allSixHoldersOfAJobsCodeCanBeDrainedAtOnce() {
    var office = new FakeOffice(14, 1);
    List<FakePeer> six = office.peers.subList(0, 6);
    long id = office.store(Purpose.CODE, six);

    six.forEach(peer -> drain(office, peer));

    assertThat(six).allMatch(peer -> stillNeeded(office, peer) == 0);
    assertThat(office.holders(id)).filteredOn(peer -> !six.contains(peer)).hasSizeBetween(3, 6);
  }

  @Test
  void aRevocationIsRefusedIfTheOtherCopiesHaveRotted() {
    var office = new FakeOffice(4, 1);
    long id = office.putProtected("/claims", 1).getFirst();
    office.peers.forEach(peer -> peer.failsAcquires = true);
    office.peers.subList(2, 4).forEach(peer -> peer.rotten.add(id));
    List<String> leaving = List.of("0", "1");

    var question = AccessRequest.newBuilder().addAllToRevoke(leaving);
    assertThat(office.awaitHandover(question, 60_000).getUnread()).isZero();

    assertThatThrownBy(() -> office.catalogue.departures().dismiss(leaving, false))
        .hasMessageContaining("every copy of 1 objects");
  }

  @Test
  void aRevocationDoesNotCountOnAbsentHolders() {
    var office = new FakeOffice(5, 1);
    office.putProtected("/claims", 1);
    office.peers.subList(1, 5).forEach(FakePeer::leave);
    office.run(5_000);
    var revocation = AccessRequest.newBuilder().addToRevoke("0");
    assertThat(office.awaitHandover(revocation, 5_000).getShortOfCopies()).isOne();
    office.peer("1").join();
    assertThat(office.awaitHandover(revocation, 5_000)).isEqualTo(Reliance.getDefaultInstance());
  }

  @Test
  void aRevocationWaitsForAPeerThatHasYetToFindANewLeader() {
    var office = new FakeOffice(5, 1);
    office.putProtected("/claims", 1);
    office.peers.forEach(FakePeer::leave);
    office.failOver();
    office.loop.after(1_500, office.peer("0")::join);
    var revocation = AccessRequest.newBuilder().addToRevoke("0");

    assertThat(office.awaitHandover(revocation, 5_000).getShortOfCopies()).isOne();
  }

  @Test
  void aLostPeerIsNeededWhileItMayHaveWhatOthersLack() {
    var office = new FakeOffice(12, 1);
    long id = office.putProtected("/claims", 1).getFirst();
    List<FakePeer> holders = office.holders(id);
    holders.forEach(FakePeer::leave);
    office.run(StoreLeader.CLOCK_STEP_MILLIS);
    office.skip(Peers.LOST_AFTER_MILLIS);
    FakePeer lost = holders.getFirst();

    var revocation = AccessRequest.newBuilder().addToRevoke(lost.name);
    assertThat(office.awaitHandover(revocation, 0).getShortOfCopies()).isOne();
    drain(office, lost);
    assertThat(stillNeeded(office, lost)).isOne();

    holders.getLast().join();
    assertThat(stillNeeded(office, lost)).isZero();
    assertThat(office.holders(id)).filteredOn(peer -> peer.up).hasSizeGreaterThan(2);
  }

  @Test
  void aPeerIsNeededWhileWhatItHasSetAsideMayBeTheLastCopy() {
    var office = new FakeOffice(4, 1);
    long id = office.putProtected("/claims", 1).getFirst();
    office.peers.forEach(peer -> peer.failsAcquires = true);
    office.holders(id).forEach(peer -> peer.damage(id));
    office.run(5_000);
    FakePeer ill = office.peer("0");

    assertThat(
            office
                .awaitHandover(AccessRequest.newBuilder().addToRevoke(ill.name), 0)
                .getShortOfCopies())
        .isOne();
    drain(office, ill);
    assertThat(stillNeeded(office, ill)).isOne();
  }

  @Test
  void anAbsentPeerIsNeededWhileWhatItHasSetAsideMayBeTheLastCopy() {
    var office = new FakeOffice(4, 1);
    long id = office.putProtected("/claims", 1).getFirst();
    office.putProtected("/rates", 1);
    office.peers.forEach(peer -> peer.failsAcquires = true);
    office.holders(id).forEach(peer -> peer.damage(id));
    office.run(5_000);
    FakePeer ill = office.peer("0");
    ill.leave();
    office.run(5_000);
    var revocation = AccessRequest.newBuilder().addToRevoke(ill.name);
    assertThat(office.awaitHandover(revocation, 0).getShortOfCopies()).isOne();
    drain(office, ill);
    assertThat(stillNeeded(office, ill)).isOne();
    office.purge("/claims");
    assertThat(stillNeeded(office, ill)).isZero();
  }

  @Test
  void aPeerThatJoinsAsItsDrainBeginsStaysDraining() {
    var office = new FakeOffice(5, 1);
    long id = office.put("/claims", 1).getFirst();
    FakePeer leaving = office.holders(id).getFirst();
    leaving.leave();
    office.run(2 * StoreLeader.CLOCK_STEP_MILLIS);
    office.commitMillis = 100;
    leaving.join();
    office.run(10);
    drain(office, leaving);
    office.run(5_000);
    assertThat(office.catalogue.departures().isDraining(leaving.name)).isTrue();
    assertThat(office.term.sessionManager.session(leaving.name))
        .matches(session -> session.info().getDraining());
    assertThat(stillNeeded(office, leaving)).isZero();
    assertThat(office.holders(id)).filteredOn(peer -> !peer.equals(leaving)).hasSizeGreaterThan(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void parityThatAChunkRestsOnGoesOnlyOnceTheChunkIsRebuilt(int seed) {
    var office = new FakeOffice(40, seed);
    long id = office.putProtected("/claims", 2).getFirst();
    office.putProtected("/newer", 150);
    office.holders(id).forEach(FakePeer::leave);
    office.run(60_000);
    List<FakePeer> parity =
        office
            .catalogue
            .objects
            .group(id)
            .parity()
            .boxed()
            .flatMap(block -> office.holders(block).stream())
            .toList();
    var revocation = AccessRequest.newBuilder();
    parity.forEach(peer -> revocation.addToRevoke(peer.name));
    assertThat(office.holders(id)).noneMatch(peer -> peer.up);
    assertThat(office.awaitHandover(revocation, 60_000).getShortOfCopies()).isPositive();

    parity.forEach(peer -> drain(office, peer));

    assertThat(parity).allMatch(peer -> stillNeeded(office, peer) == 0);
    assertThat(office.holders(id)).anyMatch(peer -> peer.up && !parity.contains(peer));
  }

  @Test
  void aPeerWhoseCopiesAreUnlistedIsNeededWhileAnythingIsOutOfReach() {
    var office = new FakeOffice(12, 1);
    long id = office.putProtected("/claims", 1).getFirst();
    FakePeer laptop = office.holders(id).getFirst();
    laptop.leave();
    office.run(StoreLeader.CLOCK_STEP_MILLIS);
    office.skip(Peers.LOST_AFTER_MILLIS);
    office.run(60_000);
    List<FakePeer> others = office.holders(id);
    others.forEach(FakePeer::leave);
    office.run(5_000);

    drain(office, laptop);

    assertThat(stillNeeded(office, laptop)).isOne();
    others.getFirst().join();
    assertThat(stillNeeded(office, laptop)).isZero();
  }

  @Test
  void anAbsentHolderIsNeededWhileAllTheOthersAreAbsentToo() {
    var office = new FakeOffice(12, 1);
    List<FakePeer> holders = office.holders(office.putProtected("/claims", 1).getFirst());
    holders.forEach(FakePeer::leave);
    office.run(5_000);
    var revocation = AccessRequest.newBuilder().addToRevoke(holders.getFirst().name);
    assertThat(office.awaitHandover(revocation, 5_000).getShortOfCopies()).isOne();

    holders.getLast().join();
    office.run(5_000);

    assertThat(office.awaitHandover(revocation, 5_000).getShortOfCopies()).isZero();
  }

  @Test
  void aWitnessThatIsAwayLendsADrainNoRoom() {
    var office = new FakeOffice(6, 1);
    office.peers.forEach(peer -> peer.diskBytes = 20 * FakeOffice.CHUNK_BYTES);
    FakePeer witness = office.peer("5");
    witness.diskBytes = 0;
    witness.info = witness.info.toBuilder().setStoresNothing(true).build();
    witness.join();
    office.run(1_000);
    office.put("/claims", 26);
    witness.leave();
    office.run(60_000);

    assertThatThrownBy(() -> stillNeeded(office, office.peer("1")))
        .hasMessageContaining("lack about 42 MB");
  }

  private static void drain(FakeOffice office, FakePeer peer) {
    office.catalogue.departures().drain(peer.name);
    peer.info = peer.info.toBuilder().setDraining(true).build();
  }

  @Test
  void aWitnessIsNotOneOfTheThreePeersThatMustStay() {
    var four = new FakeOffice(4, 1);
    FakePeer witness = four.peer("3");
    witness.info = witness.info.toBuilder().setStoresNothing(true).build();
    witness.join();
    four.run(1_000);

    assertThatThrownBy(() -> four.catalogue.departures().drain("0"))
        .hasMessageContaining("three other peers");
  }

  private static long stillNeeded(FakeOffice office, FakePeer peer) {
    var question = AccessRequest.newBuilder().setRelianceOn(peer.name);
    return office.awaitHandover(question, 120_000).getShortOfCopies();
  }

  @Test
  void aRevocationDoesNotWaitForWhatIsStoredMeanwhile() {
    var office = new FakeOffice(3, 1);
    office.putProtected("/claims", 1);
    var revocation = AccessRequest.newBuilder().addToRevoke("0");
    List<Reliance> answers = new ArrayList<>();

    for (int poll = 0; poll < 10; poll++) {
      office.put("/more" + poll, 1);
      answers.add(office.awaitHandover(revocation, 0));
      office.run(500);
    }

    assertThat(answers.getFirst().getUnread()).isPositive();
    assertThat(answers.getLast()).isEqualTo(Reliance.getDefaultInstance());
  }

  @Test
  void butIsRefusedIfTheOtherHoldersOfThatHaveLeft() {
    var office = new FakeOffice(5, 1);
    office.peers.forEach(peer -> peer.failsAcquires = true);
    var revocation = AccessRequest.newBuilder().addToRevoke("0");
    office.awaitHandover(revocation, 0);

    office.store(Purpose.FILE, office.peers.subList(0, 3));
    office.peers.subList(1, 3).forEach(FakePeer::leave);
    office.run(5_000);

    assertThat(office.awaitHandover(revocation, 0).getShortOfCopies()).isOne();
  }
}
