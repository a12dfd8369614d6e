package org.deskfarm.core.store.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.StoredObject;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The output of a running job's tasks, whose holders stop answering. */
class RenewalTest {
  private final FakeOffice office = new FakeOffice(24, 1);
  private final List<FakePeer> holders = List.copyOf(office.peers.subList(0, 3));

  @ParameterizedTest
  @EnumSource(
      value = Purpose.class,
      names = {"MAP_OUTPUT", "FILE"})
  void aHolderThatLeavesIsReplacedOnceAndOnItsFloor(Purpose purpose) {
    long id = written(purpose, 3);
    holders.getFirst().leave();
    office.run(20_000);

    assertThat(office.holders(id)).hasSize(4).allMatch(peer -> peer.floor().equals("low"));
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "2, 0", "3, 1", "4, 2"})
  void theJobSaysHowManyMustAnswer(int wanted, int copied) {
    written(Purpose.MAP_OUTPUT, wanted);
    holders.getFirst().leave();
    office.run(20_000);

    assertThat(office.acquires()).hasSize(copied);
  }

  @Test
  void aSleeperIsNoHolderSourceOrTargetThoughItIsStillPresent() {
    office.publishedSize = 100;
    long id = written(Purpose.MAP_OUTPUT, 3);
    List<FakePeer> sleepers = office.peers.subList(2, 11);
    sleepers.forEach(peer -> peer.asleep = true);
    office.run(4_500);

    assertThat(office.term.sessionManager.present()).hasSize(24);
    assertThat(office.acquires())
        .singleElement()
        .satisfies(
            given -> {
              assertThat(given.to()).isEqualTo(office.peer("11"));
              assertThat(given.order().getAcquire().getSourcesList())
                  .extracting(Contact::getName)
                  .containsOnly("0", "1");
            });
    assertThat(office.holders(id)).contains(office.peer("11"));
  }

  @Test
  void aCopyWhoseTargetFallsAsleepIsOrderedAgainBeforeThatIsGivenUp() {
    office.publishedSize = 100;
    written(Purpose.MAP_OUTPUT, 3);
    holders.getFirst().leave();
    office.run(200);
    office.acquires().getFirst().to().asleep = true;
    office.run(4_500);

    assertThat(office.term.sessionManager.present()).hasSize(23);
    assertThat(office.acquires())
        .extracting(FakeOffice.Given::to)
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  /** A job can't commit a part while the log counts only two copies of it. */
  @Test
  void aCopyThatACommitAwaitsGoesAheadOfABacklog() {
    var small = new FakeOffice(6, 1);
    for (int file = 0; file < 10; file++) {
      small.put("/old" + file, 200);
    }
    long part = small.store(Purpose.FILE, small.peers.subList(0, 3));
    small.leader().keepLive(part, 3);
    small.peers.getFirst().wipe();
    small.peers.getFirst().join();

    small.run(5_000);

    assertThat(small.holders(part)).hasSize(3);
    assertThat(small.fsck().getUnderReplicated()).as("the backlog").isGreaterThan(100);
  }

  @Test
  void aLastCopyGoesAheadOfManyRenewals() {
    office.leader().shuffling(true);
    for (int i = 0; i < 200; i++) {
      written(Purpose.MAP_OUTPUT, 3);
    }
    long last = office.store(Purpose.MAP_OUTPUT, office.peers.subList(2, 5));
    office.leader().keepLive(last, 3);

    office.peers.subList(2, 4).forEach(FakePeer::leave);
    office.run(2_000);

    assertThat(office.acquires())
        .filteredOn(given -> given.at() == office.acquires().getFirst().at())
        .anyMatch(given -> given.order().getAcquire().getObject().getId() == last);
    // Two sources send a fifth of 1 Gb/s each, and may be booked one second and one copy ahead.
    long allowed = 2 * (3 * 25_000_000 / FakeOffice.CHUNK_BYTES + 1);
    assertThat(office.acquires())
        .filteredOn(given -> given.order().getAcquire().getObject().getId() != last)
        .hasSizeBetween(10, (int) allowed);
  }

  @Test
  void oneDepartureFromACrowdRenewsPartsButNoRunUntilOthersFollow() {
    office.add(96);
    office.run(4_000);
    long run = written(Purpose.MAP_OUTPUT, 3);
    long part = written(Purpose.FILE, 3);
    holders.getFirst().leave();
    office.run(5_000);
    assertThat(office.holders(run)).hasSize(3);
    assertThat(office.holders(part)).hasSize(4);

    office.peers.subList(100, 102).forEach(FakePeer::leave);
    office.run(500);
    assertThat(office.holders(run)).hasSize(4);
  }

  @Test
  void inputWhoseHoldersAllSleepIsRebuiltWithoutThem() {
    long chunk = office.putProtected("/claims", 16).getFirst();
    office.publishedSize = 100;
    office.holders(chunk).forEach(peer -> peer.asleep = true);
    office.run(3_500);

    assertThat(office.term.sessionManager.present()).hasSize(24);
    assertThat(office.leader().locate(List.of(chunk), "low").getLocations(0).getPresentList())
        .isEmpty();
    assertThat(office.fetch(chunk, "low")).isEqualTo(office.truth.get(chunk));
  }

  @Test
  void aLargeRunIsRenewedWithoutCrossingAnUplink() {
    StoredObject.Builder run =
        office.write(ObjectIds.first(office.catalogue.openLease()), holders).toBuilder();
    run.getObjectBuilder().setSize(100_000_000);
    office.catalogue.add(run.build(), Purpose.MAP_OUTPUT);
    office.leader().keepLive(run.getObject().getId(), 3);

    holders.getFirst().leave();
    office.run(200);

    FakeOffice.Given given = office.acquires().getFirst();
    FakePeer source = office.peer(given.order().getAcquire().getSources(0).getName());
    assertThat(given.to().info.getSwitchName()).isEqualTo(source.info.getSwitchName());
  }

  /** Each holder in turn is the one that is left. The office has two switches. */
  @ParameterizedTest
  @CsvSource({"1000000, 0", "1000000, 1", "100000000, 0", "100000000, 1"})
  void theCopiesOfARenewedRunThatAnswerAreNeverAllOnOneSwitch(long size, int last) {
    var small = new FakeOffice(0, 1);
    small.switches = 2;
    small.add(24);
    small.run(4_000);
    List<FakePeer> first = List.copyOf(small.peers.subList(0, 3));
    StoredObject.Builder run =
        small.write(ObjectIds.first(small.catalogue.openLease()), first).toBuilder();
    run.getObjectBuilder().setSize(size);
    small.catalogue.add(run.build(), Purpose.MAP_OUTPUT);
    small.leader().keepLive(run.getObject().getId(), 3);

    first.stream().filter(peer -> !peer.equals(first.get(last))).forEach(FakePeer::leave);
    small.run(200);

    assertThat(small.acquires().getFirst().to().info.getSwitchName())
        .isNotEqualTo(first.get(last).info.getSwitchName());
  }

  @Test
  void aNewLeaderRenewsWithoutWaitingForAWholeOfficesTurns() {
    office.publishedSize = 1_000;
    long id = written(Purpose.MAP_OUTPUT, 3);
    holders.getFirst().leave();
    office.failOver();
    office.leader().keepLive(id, 3);
    office.run(3_400);
    assertThat(office.holders(id)).hasSize(4);
  }

  @Test
  void aNewLeaderRenewsWhatIsKnownToBeShortWhileItStillAwaitsOthers() {
    office.publishedSize = 1_000;
    long id = written(Purpose.MAP_OUTPUT, 0);
    long awaited = office.store(Purpose.MAP_OUTPUT, office.peers.subList(3, 6));
    holders.getFirst().leave();
    office.run(500);
    office.peer("5").leave();
    office.failOver();
    office.leader().keepLive(id, 3);
    office.leader().keepLive(awaited, 3);
    office.run(1_500);

    assertThat(office.term.sessionManager.settled()).isFalse();
    assertThat(office.holders(id)).hasSize(4);
    assertThat(office.holders(awaited)).hasSize(3);
  }

  @Test
  void aRunThatIsTwoCopiesShortOfFourGoesAheadOfManyRenewals() {
    office.leader().shuffling(true);
    for (int i = 0; i < 200; i++) {
      written(Purpose.MAP_OUTPUT, 3);
    }
    long precious = written(Purpose.MAP_OUTPUT, 3);
    holders.getFirst().leave();
    office.run(200);
    office.leader().keepLive(precious, 4);
    office.run(300);

    assertThat(office.holders(precious)).hasSizeGreaterThan(3);
  }

  @Test
  void oneHolderThatMissesSomeBeatsIsNoExodusUntilItsSessionEnds() {
    long id = written(Purpose.MAP_OUTPUT, 3);
    holders.getFirst().asleep = true;
    office.run(2_200);
    assertThat(office.term.sessionManager.present())
        .hasSize(24)
        .anyMatch(session -> session.silent(office.loop.now()));
    assertThat(office.acquires()).isEmpty();

    office.run(3_000);
    assertThat(office.holders(id)).hasSize(4);
  }

  @Test
  void holdersThatOthersFindSlowAreNoExodus() {
    office.add(96);
    office.run(4_000);
    written(Purpose.MAP_OUTPUT, 3);
    List<FakePeer> slow = List.of(holders.getFirst(), office.peers.get(100), office.peers.get(101));

    for (int i = 0; i < 2 * slow.size(); i++) {
      office.peers.get(110 + i).complainOf(slow.get(i / 2));
    }
    office.run(5_000);

    assertThat(office.term.sessionManager.present())
        .filteredOn(session -> session.quiet(office.loop.now()))
        .hasSameSizeAs(slow);
    assertThat(office.acquires()).isEmpty();
  }

  @Test
  void inAStormRenewalHasHalfOfEachLink() {
    office.leader().shuffling(true);
    for (int i = 0; i < 200; i++) {
      written(Purpose.MAP_OUTPUT, 3);
    }

    office.peers.subList(12, 24).forEach(FakePeer::leave);
    holders.getFirst().leave();
    office.run(2_000);

    long atAFifth = 2 * (3 * 25_000_000 / FakeOffice.CHUNK_BYTES + 1);
    long atAHalf = 2 * (3 * 62_500_000 / FakeOffice.CHUNK_BYTES + 1);
    assertThat(office.acquires()).hasSizeBetween((int) atAFifth + 1, (int) atAHalf);
  }

  @Test
  void aRebuildDoesWithoutHoldersThatAreLateThoughNotYetSuspected() {
    List<Long> chunks = office.putProtected("/claims", 16);
    office.publishedSize = 1_000;
    office.holders(chunks.getFirst()).forEach(FakePeer::leave);
    office.run(100);
    long source = termsOf(chunks.getFirst()).getFirst();

    office.holders(source).forEach(peer -> peer.asleep = true);
    office.run(2_000);

    assertThat(office.term.sessionManager.present())
        .noneMatch(session -> session.silent(office.loop.now()));
    assertThat(termsOf(chunks.getFirst())).isNotEmpty().doesNotContain(source);
  }

  private List<Long> termsOf(long chunk) {
    return office
        .leader()
        .locate(List.of(chunk), "low")
        .getLocations(0)
        .getRecipe()
        .getTermsList()
        .stream()
        .map(term -> term.getObject().getId())
        .toList();
  }

  private long written(Purpose purpose, int liveCopies) {
    long id = office.store(purpose, holders);
    office.leader().keepLive(id, liveCopies);
    return id;
  }
}
