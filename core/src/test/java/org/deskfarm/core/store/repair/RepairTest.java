package org.deskfarm.core.store.repair;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.state.Peers;
import org.deskfarm.core.store.state.RedundancyPolicy;
import org.deskfarm.format.topology.Tier;
import org.deskfarm.format.wire.Fsck;
import org.deskfarm.format.wire.FsckReport;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.Recipe;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.Restore;
import org.deskfarm.format.wire.StoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RepairTest {
  private final FakeOffice office = new FakeOffice(12, 1);
  private final List<FakePeer> three =
      List.of(office.peer("0"), office.peer("1"), office.peer("6"));

  @Test
  void oneAbsenceCopiesNothing() {
    office.putProtected("/claims", 40);
    office.orders.clear();
    office.peer("3").leave();
    office.run(120_000);
    office.peer("3").join();
    office.run(10_000);
    assertThat(office.orders).isEmpty();
    assertThat(office.status().getRepairBytes()).isZero();
  }

  @Test
  void aLastCopyIsRescuedOnItsOwnFloorAndOnlyOnce() {
    long id = office.store(Purpose.FILE, three);
    for (int night = 0; night < 3; night++) {
      three.subList(0, 2).forEach(FakePeer::leave);
      office.run(3_000);
      assertThat(office.leader().presentHolders(id))
          .extracting(Session::floor)
          .containsExactly("high", "high");
      three.subList(0, 2).forEach(FakePeer::join);
      office.run(3_000);
    }
    assertThat(office.status().getRepairBytes()).isEqualTo(FakeOffice.CHUNK_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {24, 64})
  void inputThatParityCoversIsNotCopiedWhileAJobRuns(int peers) {
    var large = new FakeOffice(peers, 3);
    List<Long> ids = large.putProtected("/claims", 64);
    ids.forEach(large.catalogue::pin);
    large.leader().shuffling(true);
    large.holders(ids.getFirst()).subList(0, 3).forEach(FakePeer::leave);
    large.run(60_000);
    assertThat(large.status().getRepairBytes()).isZero();

    ids.forEach(large.catalogue::unpin);
    large.leader().shuffling(false);
    large.loop.wallClockError = -Duration.ofHours(1).toMillis();
    large.run(10_000);
    assertThat(large.leader().presentHolders(ids.getFirst())).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"24, false", "64, false", "24, true", "64, true"})
  void eachFloorComesToHoldTwoCopies(int peers, boolean writtenToOne) {
    var large = new FakeOffice(peers, 4);
    List<FakePeer> high = large.peers.subList(peers / 2, writtenToOne ? peers : peers / 2);
    high.forEach(FakePeer::leave);
    large.run(10);
    List<Long> ids = large.put("/claims", 96);
    high.forEach(FakePeer::join);
    large.run(400_000);

    assertThat(large.fsck().getUnprotected()).isZero();
    assertThat(ids)
        .allSatisfy(
            id ->
                assertThat(large.holders(id))
                    .extracting(FakePeer::floor)
                    .containsExactly("low", "low", "high", "high"));
  }

  @Test
  void roomOverTheLimitIsGivenBackThoughAHolderIsAway() {
    long id = office.putProtected("/claims", 1).getFirst();
    List<FakePeer> holders = office.holders(id);
    holders.subList(0, 2).forEach(FakePeer::leave);
    // As if two copies had been made to even out the floors, just before those holders left.
    office.peers.stream()
        .filter(peer -> !holders.contains(peer))
        .limit(2)
        .forEach(peer -> office.write(id, List.of(peer)));
    office.run(30_000);
    assertThat(office.holders(id)).hasSize(RedundancyPolicy.DISK_LIMIT);
    assertThat(office.leader().presentHolders(id)).hasSize(4);
  }

  @Test
  void chunksThatHaveAllBorrowedRoomGiveItBackAndThenEvenOut() {
    List<FakePeer> high = office.peers.subList(6, 12);
    high.forEach(FakePeer::leave);
    office.run(10);
    List<Long> ids = office.putProtected("/claims", 24);
    for (int i = 0; i < ids.size(); i++) {
      high.get(i % 6).disk.put(ids.get(i), requireNonNull(office.truth.get(ids.get(i))));
    }
    high.forEach(FakePeer::join);
    office.run(120_000);
    assertThat(office.fsck().getUnprotected()).isZero();
  }

  @Test
  void noRoomIsBorrowedToEvenOutTheFloorsWhileAHolderIsAway() {
    office.peers.subList(6, 12).forEach(FakePeer::leave);
    office.run(10);
    long id = office.putProtected("/claims", 1).getFirst();
    office.holders(id).getFirst().leave();
    office.peers.subList(6, 12).forEach(FakePeer::join);
    office.run(30_000);
    assertThat(office.acquires()).hasSize(3);
    assertThat(office.holders(id)).hasSize(RedundancyPolicy.DISK_LIMIT);
  }

  @Test
  void anOutputIsProtectedWithinSecondsWhileOtherJobsRun() {
    var large = new FakeOffice(24, 1);
    large.leader().shuffling(true);
    large.put("/claims", 400);
    large.publish("/risk", 4);
    large.run(10_000);
    var output = StoreRequest.newBuilder().setFsck(Fsck.newBuilder().setPath("/risk"));
    assertThat(large.ask(output).getFsck())
        .isEqualTo(FsckReport.newBuilder().setObjects(4).build());
  }

  @Test
  void parityThatWaitsForCopiesDoesNotKeepThemFromTheTrunk() {
    List<Long> ids = office.publish("/risk", 600);
    office.run(120_000);
    double bothShares = 0.8 * FakeOffice.TRUNK_BITS_PER_SECOND / 8 * 120;
    long crossed = ids.stream().filter(id -> office.holders(id).size() > 3).count();
    assertThat(crossed * FakeOffice.CHUNK_BYTES / 2.0)
        .isBetween(0.9 * bothShares, 1.02 * bothShares);
  }

  @Test
  void whatIsInTheTrashKeepsThreeCopiesAndGetsNoMoreUntilItIsRestored() {
    long id = office.put("/claims", 16).getFirst();
    office.ask(StoreRequest.newBuilder().setRemove(Remove.newBuilder().setPath("/claims")));
    office.run(5_000);
    office.orders.clear();
    while (office.holders(id).size() > 2) {
      office.holders(id).getFirst().damage(id);
    }
    office.run(60_000);
    assertThat(office.acquires()).hasSize(1);
    assertThat(office.copiesOnDisks()).isEqualTo(16 * 3);

    office.ask(StoreRequest.newBuilder().setRestore(Restore.newBuilder().setPath("/claims")));
    office.run(60_000);
    assertThat(office.copiesOnDisks()).isEqualTo(16 * 11 / 2);
  }

  @Test
  void theTrashGetsItsThirdCopiesWithoutTheTrunk() {
    List<FakePeer> low = office.peers.subList(0, 3);
    List<Long> ids = office.publish("/risk", 100, _ -> low);
    office.ask(
        StoreRequest.newBuilder()
            .setRemove(Remove.newBuilder().setPath("/risk").setRecursive(true)));
    low.getFirst().wipe();
    low.getFirst().join();
    office.run(20_000);
    assertThat(ids)
        .allSatisfy(
            id ->
                assertThat(office.holders(id))
                    .extracting(FakePeer::floor)
                    .containsExactly("low", "low", "low"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aFloorWithCrowdedDisksIsNotGivenBackWhatWasMovedOffIt(int seed) {
    var office = new FakeOffice(12, seed);
    for (FakePeer peer : office.peers) {
      peer.diskBytes = (peer.floor().equals("low") ? 200 : 40) * FakeOffice.CHUNK_BYTES;
    }
    office.put("/claims", 48);
    office.run(3_900_000);
    // Disks even out in rounds. A later one may undo a move, but no copy goes to and fro.
    var arrivals =
        office.acquires().stream()
            .collect(
                groupingBy(
                    given -> List.of(given.to(), given.order().getAcquire().getObject()),
                    counting()));
    assertThat(arrivals.values()).isNotEmpty().allMatch(count -> count <= 2);
    office.orders.clear();
    office.run(1_260_000);
    assertThat(office.acquires()).isEmpty();
  }

  @Test
  void aNewDiskUnderAnOldNameHasLostItsCopies() {
    long id = office.store(Purpose.FILE, three);
    office.peer("6").wipe();
    office.peer("6").join();
    // Long enough to log the join, and too short for an inventory.
    office.run(1 + office.commitMillis);
    assertThat(office.catalogue.copies(id)).isEqualTo(2);
    office.run(3_000);
    assertThat(office.holders(id))
        .extracting(FakePeer::floor)
        .containsExactly("low", "low", "high");
  }

  @Test
  void awayBecomesLostAfterTheStatedTimeThroughFailovers() {
    long id = office.store(Purpose.FILE, three);
    office.peer("0").leave();
    office.skip(Peers.LOST_AFTER_MILLIS - 60_000);
    office.failOver();
    office.run(30_000);
    assertThat(office.status().getPeers(0).getPresence()).isEqualTo(Presence.AWAY);
    assertThat(office.acquires()).isEmpty();
    office.run(60_000);
    assertThat(office.status().getPeers(0).getPresence()).isEqualTo(Presence.LOST);
    assertThat(office.leader().presentHolders(id)).hasSize(3);

    office.peer("0").join();
    office.run(1_000);
    assertThat(office.leader().presentHolders(id)).hasSize(4);
  }

  @Test
  void aWallClockThatJumpsExpiresNothing() {
    office.put("/claims", 1);
    office.ask(StoreRequest.newBuilder().setRemove(Remove.newBuilder().setPath("/claims")));
    office.peer("0").leave();
    office.run(20_000);
    office.loop.wallClockError = Duration.ofDays(31).toMillis();
    office.run(20_000);
    assertThat(office.status().getPeers(0).getPresence()).isEqualTo(Presence.AWAY);
    assertThat(office.status().getObjects()).isEqualTo(1);
  }

  @Test
  void aLeaderThatWasPausedBlamesNobody() {
    office.putProtected("/claims", 16);
    office.orders.clear();
    long before = office.catalogue.clock.elapsed;
    office.term.freeze(600_000);
    office.run(10_000);
    assertThat(office.orders).isEmpty();
    assertThat(office.status().getPeersList())
        .allMatch(peer -> peer.getPresence() == Presence.PRESENT);
    assertThat(office.catalogue.clock.elapsed - before).isLessThan(30_000);
  }

  @Test
  void aNewLeaderRepairsNothingWhilePeersAreStillFindingIt() {
    office.store(Purpose.FILE, three);
    three.subList(0, 2).forEach(peer -> peer.delayMillis = 1_500);
    office.failOver();
    office.run(10_000);
    assertThat(office.acquires()).isEmpty();
  }

  @Test
  void aDestinationThatDiesCostsNoCopy() {
    long id = office.store(Purpose.FILE, three);
    office.peer("0").damage(id);
    while (office.acquires().isEmpty()) {
      office.run(1);
    }
    office.acquires().getFirst().to().leave();
    office.run(5_000);
    assertThat(office.leader().presentHolders(id)).hasSize(3);
    assertThat(office.orders).noneMatch(given -> given.order().hasDelete());
  }

  @Test
  void aPeerThatCannotAcquireIsPassedOver() {
    long id = office.store(Purpose.FILE, three);
    office.peers.stream()
        .filter(peer -> !peer.name.equals("4"))
        .forEach(peer -> peer.failsAcquires = true);
    office.peer("6").damage(id);
    office.run(60_000);
    assertThat(office.holders(id)).hasSize(3);
  }

  @Test
  void aPeerThatTakesNoDataIsSeldomTriedAndIsUsedAgainOnceItDoes() {
    FakePeer mute = office.peer("3");
    mute.failsAcquires = true;
    office.put("/claims", 360);
    office.run(3_000);
    office.orders.clear();
    office.run(60_000);
    assertThat(office.fsck().getUnprotected()).isZero();
    assertThat(office.acquires()).filteredOn(given -> given.to().equals(mute)).hasSizeLessThan(8);

    mute.failsAcquires = false;
    office.run(30_000);
    office.putProtected("/more", 8);
    int before = office.orders.size();
    office.putProtected("/still-more", 80);
    assertThat(office.orders.subList(before, office.orders.size()))
        .anyMatch(given -> given.to().equals(mute));
  }

  @Test
  void fsckAwaitsASuspectsCopyOnlyBrieflyAndTheCopyIsMadeAfterTheSuspicion() {
    var five = new FakeOffice(5, 1);
    FakePeer suspect = five.peers.getLast();
    // Each suspicion is twice as long as the one before, so the last is of 80 s.
    for (long millis : List.of(11_000L, 21_000L, 41_000L, 1_000L)) {
      five.peers.subList(0, 2).forEach(peer -> peer.complainOf(suspect));
      five.run(millis);
    }
    long id = five.put("/small", 1).getFirst();

    five.run(20_000);
    assertThat(five.fsck().getUnprotected()).isOne();
    five.run(15_000);
    assertThat(five.fsck().getUnprotected()).isZero();
    assertThat(five.holders(id)).hasSize(4);
    five.run(60_000);
    assertThat(five.holders(id)).hasSize(5);
  }

  @Test
  void repairKeepsToHalfOfASwitchsUplink() {
    var wide = new FakeOffice(3, 1);
    wide.switches = 1;
    wide.add(60);
    List<FakePeer> behindOneSwitch = List.copyOf(wide.peers.subList(3, 33));
    wide.switches = 1_000;
    wide.add(60);
    wide.peers.subList(33, 63).forEach(FakePeer::leave);
    wide.peers.subList(93, 123).forEach(FakePeer::leave);
    wide.peer("2").leave();
    wide.run(2_000);
    for (int i = 0; i < 2_000; i++) {
      wide.store(Purpose.MAP_OUTPUT, behindOneSwitch.subList(i % 29, i % 29 + 2));
    }
    wide.run(10_000);

    // A second of bookings may be ahead.
    double half = 0.5 * 10e9 / 8;
    assertThat((double) wide.status().getRepairBytes()).isBetween(9 * half, 11.2 * half);
  }

  @Test
  void aDamagedLastCopyIsReportedAndHealsWhenAGoodHolderReturns() {
    var small = new FakeOffice(3, 2);
    long id = small.put("/claims", 1).getFirst();
    small.peer("0").leave();
    small.peer("1").leave();
    small.peer("2").damage(id);
    small.run(2_000);
    FsckReport report = small.fsck();
    assertThat(List.of(report.getCorrupt(), report.getUnreachable(), report.getUnderReplicated()))
        .containsOnly(1L);
    assertThat(report.getProblems(0)).contains("/claims", "damaged", "waits for one of the peers");

    small.peer("0").join();
    small.run(3_000);
    assertThat(small.holders(id)).hasSize(3);
    assertThat(small.fsck()).isEqualTo(FsckReport.newBuilder().setObjects(1).build());
  }

  @Test
  void whileAShuffleRunsRepairKeepsToAFifthOfTheTrunk() {
    office.leader().shuffling(true);
    List<FakePeer> low = office.peers.subList(0, 2);
    LongStream.range(0, 100).forEach(_ -> office.store(Purpose.FILE, low));
    office.run(60_000);
    double fifth = 0.2 * FakeOffice.TRUNK_BITS_PER_SECOND / 8 * 60;
    assertThat((double) office.status().getRepairBytes()).isBetween(0.9 * fifth, fifth);
  }

  @Test
  void theShareIsOfWhatTheTrunkWasFoundToCarry() {
    double bytesPerSecond = FakeOffice.TRUNK_BITS_PER_SECOND / 8.0 / 3;
    office.leader().shuffling(true);
    office
        .leader()
        .linksCarry((tier, _) -> tier == Tier.FLOOR ? bytesPerSecond : Double.POSITIVE_INFINITY);
    LongStream.range(0, 100).forEach(_ -> office.store(Purpose.FILE, office.peers.subList(0, 2)));
    office.run(180_000);
    double fifth = 0.2 * bytesPerSecond * 180;
    assertThat((double) office.status().getRepairBytes()).isBetween(0.9 * fifth, fifth);
  }

  /** A copy keeps the pace at which it was ordered. */
  @ParameterizedTest
  @CsvSource({"true, 0.2", "false, 0.5"})
  void whenAJobBeginsOrEndsTheShareChangesWithinOneCopy(boolean jobBegins, double share) {
    double bytesPerSecond = FakeOffice.TRUNK_BITS_PER_SECOND / 8.0;
    office.leader().shuffling(!jobBegins);
    LongStream.range(0, 100).forEach(_ -> office.store(Purpose.FILE, office.peers.subList(0, 2)));
    office.run(10_000);
    long before = office.status().getRepairBytes();

    office.leader().shuffling(jobBegins);
    office.run(60_000);

    // The copy that was under way, and the one that now is.
    assertThat((double) office.status().getRepairBytes() - before)
        .isCloseTo(share * bytesPerSecond * 60, within(2.5 * FakeOffice.CHUNK_BYTES));
  }

  @Test
  void lastCopiesOvertakeABacklog() {
    office.leader().shuffling(true);
    LongStream.range(0, 100).forEach(_ -> office.store(Purpose.FILE, office.peers.subList(0, 2)));
    office.run(5_000);
    long id =
        office.store(
            Purpose.MAP_OUTPUT, List.of(office.peer("0"), office.peer("2"), office.peer("3")));
    office.peer("2").leave();
    office.peer("3").leave();
    office.run(Members.GRACE_MILLIS * 3 / 4);
    assertThat(office.leader().presentHolders(id)).hasSize(2);
  }

  @Test
  void theMorningDoesNotCopyTheStoreOntoThoseWhoRemain() {
    List<Long> ids =
        LongStream.range(0, 2_000).mapToObj(_ -> office.store(Purpose.FILE, three)).toList();
    office.peers.stream()
        .filter(peer -> !Set.of("6", "7", "8").contains(peer.name))
        .forEach(FakePeer::leave);
    office.run(400_000);
    assertThat(office.status().getRepairBytes())
        .isPositive()
        .isLessThan(3 * Repairer.MOSTLY_AWAY_BYTES_PER_PEER + FakeOffice.CHUNK_BYTES);

    long wanted =
        ids.stream().filter(id -> office.holders(id).size() == 3).findFirst().orElseThrow();
    office.catalogue.pin(wanted);
    office.run(5_000);
    assertThat(office.leader().presentHolders(wanted)).hasSize(2);
  }

  @Test
  void anObjectThatAMapReadsManyFilesOfIsRebuiltOnce() {
    var large = new FakeOffice(24, 6);
    long id = large.putProtected("/claims", 48).getFirst();
    large.holders(id).forEach(FakePeer::leave);
    large.run(10);

    assertThat(large.leader().recipesOn(List.of(id, id), "low").getLocationsList()).hasSize(1);
  }

  @Test
  void aRecipeHasSparesOnlyWhilePeersAreGoing() {
    var large = new FakeOffice(24, 6);
    long id = large.putProtected("/claims", 48).getFirst();
    large.holders(id).forEach(FakePeer::leave);
    Supplier<Recipe> recipe =
        () -> large.leader().recipesOn(List.of(id), "low").getLocations(0).getRecipe();

    large.run(500);
    assertThat(recipe.get().getSparesList()).isNotEmpty();

    large.run(12_000);
    assertThat(recipe.get().getSparesList()).isEmpty();
  }

  @Test
  void disksNeverHoldMoreThanSixCopiesWorth() {
    office.putProtected("/claims", 48);
    // Three copies of map output leave room that is gone when the job ends.
    List<Long> shuffle =
        LongStream.range(0, 48).mapToObj(_ -> office.store(Purpose.MAP_OUTPUT, three)).toList();
    for (int round = 0; round < 15; round++) {
      var leavers = new ArrayList<>(office.peers);
      Collections.shuffle(leavers, office.loop.random());
      leavers.subList(0, 7).forEach(FakePeer::leave);
      leavers.subList(7, 12).stream().filter(peer -> !peer.up).forEach(FakePeer::join);
      office.run(10_000);
      int ofShuffle = shuffle.stream().mapToInt(id -> office.holders(id).size()).sum();
      assertThat(office.copiesOnDisks() - ofShuffle).isLessThanOrEqualTo(6 * 48);
    }
    assertThat(office.status().getRepairBytes()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"FILE, 13", "FILE, 24", "MAP_OUTPUT, 24"})
  void aLastCopyIsRescuedHoweverManyDeadPeersAreListed(Purpose purpose, int peers) {
    var office = new FakeOffice(peers, 1);
    long id =
        purpose == Purpose.FILE
            ? office.putProtected("/claims", 1).getFirst()
            : office.store(purpose, office.peers.subList(0, 3));
    for (int deaths = 0; deaths < peers - 2; deaths++) {
      office.holders(id).getFirst().wipe();
      office.run(15_000);
      assertThat(office.holders(id)).hasSizeGreaterThan(1);
    }
  }
}
