package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.deskfarm.core.store.leader.StoreLeader;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.StoredObject;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AvailabilityHistoryTest {
  private static final long HOUR = Duration.ofHours(1).toMillis();

  /** Long enough for the leader to survey the peers, and to move what it must. */
  private static final long SETTLING = Duration.ofMinutes(4).toMillis();

  @Test
  void copiesLeaveAPeerThatMissesAWeekOfJobsButNotOneThatMissesTwo() {
    var office = new FakeOffice(12, 1);
    List<Long> ids = office.putProtected("/claims", 24);
    FakePeer laptop = office.peer("2");
    FakePeer unlucky = office.peer("8");
    for (int day = 0; day < 7; day++) {
      night(office, ids, day < 5 ? List.of(laptop) : List.of(laptop, unlucky));
    }
    office.run(SETTLING);
    assertThat(laptop.disk).isEmpty();
    assertThat(unlucky.disk).isNotEmpty();
    assertThat(office.copiesOnDisks()).isEqualTo(24 * 11 / 2);
    assertThat(office.fsck().getUnprotected()).isZero();
    assertThat(office.place(Place.newBuilder().setCount(50)))
        .noneMatch(set -> set.contains(laptop));
    assertThat(Catalogue.restore(office.catalogue.snapshot()).snapshot())
        .isEqualTo(office.catalogue.snapshot());
  }

  @Test
  void aSiteThatMissesEveryJobKeepsItsCopies() {
    var office = new FakeOffice(0, 1);
    office.floors = List.of("/a/1", "/b/1", "/late/1");
    office.add(24);
    office.run(4_000);
    List<Long> ids = office.putProtected("/claims", 24);
    List<FakePeer> late = office.peers.subList(16, 24);

    for (int day = 0; day < 7; day++) {
      night(office, ids, late);
    }
    office.run(SETTLING);

    assertThat(ids).allSatisfy(id -> assertThat(office.holders(id)).containsAnyElementsOf(late));
  }

  @ParameterizedTest
  @CsvSource({"13, false", "16, true"})
  void aNightWithManyPcsOffIsNoWorkingDay(int awayOfTwenty, boolean workingDay) {
    var office = new FakeOffice(20, 1);
    office.peers.subList(0, awayOfTwenty).forEach(FakePeer::leave);
    office.run(30_000);

    office.skip(13 * HOUR);

    assertThat(AvailabilityHistory.staysByDay(office.catalogue.peers.named("19")))
        .isEqualTo(workingDay);
  }

  @Test
  void ifMostPeersMissTheJobsTheStoreIsNotHeapedOnTheRest() {
    var office = new FakeOffice(16, 2);
    List<Long> ids = office.putProtected("/claims", 16);
    for (int day = 0; day < 7; day++) {
      night(office, ids, office.peers.subList(3, 12));
    }
    office.run(SETTLING);
    assertThat(office.peers.subList(3, 12)).noneMatch(peer -> peer.disk.isEmpty());
  }

  @Test
  void aCoveredLastCopyIsRescuedOnlyAsTheUsualJobComesNear() {
    var office = new FakeOffice(64, 3);
    List<Long> ids = office.putProtected("/claims", 32);
    night(office, ids, List.of());
    office.loop.wallClockError = -6 * HOUR;
    office.run(2 * StoreLeader.CLOCK_STEP_MILLIS);
    office.holders(ids.getFirst()).subList(0, 3).forEach(FakePeer::leave);
    office.run(30_000);
    assertThat(office.status().getRepairBytes()).isZero();

    office.loop.wallClockError = -HOUR;
    office.run(30_000);
    assertThat(office.leader().presentHolders(ids.getFirst())).hasSize(2);
  }

  @Test
  void crowdedDisksAreEvenedOutOntoNewPeersWithNoCopyLost() {
    var office = new FakeOffice(8, 4);
    office.peers.forEach(peer -> peer.diskBytes = 40 * FakeOffice.CHUNK_BYTES);
    List<Long> ids = office.putProtected("/claims", 40);
    int copies = office.copiesOnDisks();
    office.add(8);
    office.peers.forEach(peer -> peer.diskBytes = 40 * FakeOffice.CHUNK_BYTES);
    office.run(SETTLING);
    assertThat(office.peers).allMatch(peer -> peer.disk.size() <= copies / 16 + 7);
    assertThat(ids).allMatch(id -> office.holders(id).size() == 4);
    assertThat(office.fsck().getUnprotected()).isZero();
    assertThat(office.status().getRepairBytes()).isZero();
    office.orders.clear();
    office.run(SETTLING);
    assertThat(office.acquires()).isEmpty();
  }

  @Test
  void oneNewPeerGetsItsShareThoughNoDiskIsCrowded() {
    var office = new FakeOffice(16, 4);
    office.peers.forEach(peer -> peer.diskBytes = 100 * FakeOffice.CHUNK_BYTES);
    List<Long> ids = office.putProtected("/claims", 96);
    int copies = office.copiesOnDisks();
    office.add(1);
    FakePeer newcomer = office.peers.getLast();
    newcomer.diskBytes = 100 * FakeOffice.CHUNK_BYTES;

    office.run(HOUR / 2);

    assertThat(newcomer.disk).hasSizeBetween(copies / 17 * 2 / 3, copies / 17 + 3);
    assertThat(office.copiesOnDisks()).isEqualTo(copies);
    assertThat(ids)
        .allMatch(
            id ->
                office.holders(id).stream().filter(peer -> peer.floor().equals("low")).count()
                    == 2);
    office.orders.clear();
    office.run(HOUR / 2);
    assertThat(office.acquires()).isEmpty();
  }

  /**
   * As after a put by day: half of the few that took it are off at night, and most of the others.
   */
  @Test
  void aCrowdedDiskIsRelievedWhileMostAreAwayAndNoObjectEverHasFewerCopiesPresent() {
    var office = new FakeOffice(32, 4);
    office.catalogue.holdings.limitDisks(4.25);
    office.peers.forEach(peer -> peer.diskBytes = 100 * FakeOffice.CHUNK_BYTES);
    Predicate<FakePeer> byDay = peer -> office.peers.indexOf(peer) % 16 < 4;
    office.peers.stream().filter(byDay.negate()).forEach(FakePeer::leave);
    office.run(2_000);
    List<Long> ids = office.put("/claims", 96);
    office.run(SETTLING);
    office.peers.forEach(
        peer -> {
          if (office.peers.indexOf(peer) % 16 >= 12) {
            peer.join();
          }
        });
    List<FakePeer> crowded = office.peers.stream().filter(byDay).toList();
    crowded.getFirst().leave();
    crowded.getLast().leave();
    Map<Long, Long> present = new HashMap<>();

    for (int second = 0; second < 1_800; second++) {
      office.run(1_000);
      for (long id : ids) {
        long now = office.holders(id).stream().filter(peer -> peer.up).count();
        assertThat(now).isGreaterThanOrEqualTo(present.computeIfAbsent(id, _ -> now));
        assertThat(office.holders(id)).hasSizeGreaterThanOrEqualTo(3);
      }
    }

    double mean =
        office.peers.stream()
            .filter(peer -> peer.up)
            .mapToInt(peer -> peer.disk.size())
            .average()
            .orElseThrow();
    assertThat(crowded)
        .filteredOn(peer -> peer.up)
        .allMatch(peer -> peer.disk.size() <= 1.5 * mean + 1);
  }

  @Test
  void whatWasPutOnAFewPeersGetsParityOnceThereAreEnough() {
    var office = new FakeOffice(6, 5);
    office.putProtected("/claims", 16);
    assertThat(office.copiesOnDisks()).isEqualTo(16 * 5);
    office.add(2);
    office.run(60_000);
    assertThat(office.status().getObjects()).isEqualTo(16 + 24);
    assertThat(office.copiesOnDisks()).isEqualTo(16 * 4 + 24);
  }

  @Test
  void whatWasPutWhileFewWerePresentCanBeReadWhenTheyAllHaveGoneHome() {
    var office = new FakeOffice(24, 6);
    List<FakePeer> atWork =
        office.peers.stream().filter(peer -> Integer.parseInt(peer.name) % 5 != 0).toList();
    atWork.forEach(FakePeer::leave);
    office.run(2_000);
    List<Long> ids = office.putProtected("/claims", 48);
    atWork.forEach(FakePeer::join);
    office.run(60_000);
    assertThat(office.copiesOnDisks()).isEqualTo(48 * 11 / 2);

    office.peers.stream().filter(peer -> !atWork.contains(peer)).forEach(FakePeer::leave);
    office.run(10);
    assertThat(ids)
        .allSatisfy(id -> assertThat(office.fetch(id, "low")).isEqualTo(office.truth.get(id)));
  }

  @Test
  void objectsThatFilesShareAreWidenedLikeAnyOthers() {
    var office = new FakeOffice(12, 7);
    int lease = office.begin(BeginPut.newBuilder().setPath("/small")).getLease();
    var add = AddChunks.newBuilder().setLease(lease);
    var commit = CommitPut.newBuilder().setLease(lease);
    long id = ObjectIds.first(lease);
    for (List<FakePeer> targets : office.place(Place.newBuilder().setCount(64))) {
      StoredObject shared = office.write(id++, targets);
      for (int start = 0; start < 2; start++) {
        int file = commit.getFilesCount();
        var chunk = add.addChunksBuilder().setFile(file).addAllCopies(shared.getCopiesList());
        chunk.getChunkBuilder().setObject(shared.getObject()).setLength(1).setBodyStart(start);
        commit.addFilesBuilder().setName("f" + file).setSize(1);
      }
    }
    office.ask(StoreRequest.newBuilder().setAddChunks(add));
    office.ask(StoreRequest.newBuilder().setCommitPut(commit));
    office.run(120_000);
    assertThat(office.status().getObjects()).isEqualTo(64 + 96);

    office.add(52);
    office.run(90_000);
    assertThat(office.status().getObjects()).isEqualTo(64 + 64);
  }

  @Test
  void groupsAreWidenedOnceWhenTheClusterHasGrownButNotWhileAJobReadsThem() {
    var office = new FakeOffice(12, 7);
    List<Long> ids = office.putProtected("/claims", 64);
    ids.forEach(office.catalogue::pin);
    office.add(52);
    office.run(30_000);
    assertThat(office.status().getObjects()).isEqualTo(64 + 96);
    assertThat(Catalogue.restore(office.catalogue.snapshot()).snapshot())
        .isEqualTo(office.catalogue.snapshot());

    ids.forEach(office.catalogue::unpin);
    office.run(60_000);
    assertThat(office.status().getObjects()).isEqualTo(64 + 64);
    assertThat(office.fsck().getUnprotected()).isZero();
    office.orders.clear();
    office.run(30_000);
    assertThat(office.acquires()).isEmpty();
  }

  /** A job that the absent peers miss, and then the rest of a day. */
  private static void night(FakeOffice office, List<Long> input, List<FakePeer> absent) {
    absent.forEach(FakePeer::leave);
    office.run(StoreLeader.CLOCK_STEP_MILLIS);
    input.forEach(office.catalogue::pin);
    office.skip(HOUR);
    input.forEach(office.catalogue::unpin);
    absent.forEach(FakePeer::join);
    office.skip(23 * HOUR);
  }
}
