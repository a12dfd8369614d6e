package org.deskfarm.core.store.repair;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.core.transfer.ReedSolomon;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.parity.Galois;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.FsckReport;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Preparation;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.StoreRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParityTest {
  @ParameterizedTest
  @CsvSource({"2, 3", "8, 12", "32, 32"})
  void anyWidthBlocksGiveEveryOther(int width, int parity) {
    var random = new Random(width);
    int[] blocks = random.ints(width + parity, 0, 256).toArray();
    for (int block = width; block < blocks.length; block++) {
      blocks[block] = 0;
      for (int chunk = 0; chunk < width; chunk++) {
        blocks[block] ^= Galois.multiply(blocks[chunk], Galois.inverse(block ^ chunk));
      }
    }
    for (int round = 0; round < 200; round++) {
      int[] chosen = random.ints(0, blocks.length).distinct().limit(width + 1).toArray();
      int[] coefficients = ReedSolomon.coefficients(Arrays.copyOf(chosen, width), chosen[width]);
      int sum =
          IntStream.range(0, width)
              .map(i -> Galois.multiply(coefficients[i], blocks[chosen[i]]))
              .reduce(0, (a, b) -> a ^ b);
      assertThat(sum).isEqualTo(blocks[chosen[width]]);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "3, 5, 15",
    "4, 5, 20",
    "6, 5, 25",
    "7, 8, 44",
    "12, 1, 5",
    "12, 2, 11",
    "12, 10, 54",
    "24, 96, 528",
    "80, 64, 320"
  })
  void protectionFollowsTheSizesOfClusterAndFile(int peers, int chunks, int objectsOnDisk) {
    var office = new FakeOffice(peers, 1);
    office.putProtected("/claims", chunks);
    assertThat(office.copiesOnDisks()).isEqualTo(objectsOnDisk);
    office.purge("/claims");
    office.run(200);
    assertThat(office.copiesOnDisks()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"12, 360, 7", "24, 720, 13"})
  void everyChunkCanBeReadWithMoreThanHalfThePeersAway(int peers, int chunks, int away) {
    var office = new FakeOffice(peers, 2);
    List<Long> ids = office.putProtected("/claims", chunks);
    assertThat(office.acquires())
        .as("protection is built without the trunk")
        .allSatisfy(
            given ->
                assertThat(given.order().getAcquire().getRecipe().getTermsList())
                    .allMatch(term -> term.getHolders(0).getFloor().equals(given.to().floor())));
    assertThat(office.peers)
        .allSatisfy(
            peer ->
                assertThat(ids.stream().filter(peer.disk::containsKey).count())
                    .isBetween(117L, 123L));
    long rebuilt = 0;
    for (int round = 0; round < 20; round++) {
      var leavers = new ArrayList<>(office.peers);
      Collections.shuffle(leavers, office.loop.random());
      leavers.subList(0, away).forEach(FakePeer::leave);
      office.run(10);
      for (long id : ids) {
        assertThat(office.fetch(id, "low")).isEqualTo(office.truth.get(id));
        rebuilt += office.leader().presentHolders(id).isEmpty() ? 1 : 0;
      }
      leavers.subList(0, away).forEach(FakePeer::join);
      office.run(10);
    }
    assertThat(rebuilt).isGreaterThan(chunks / 2);
  }

  @ParameterizedTest
  @CsvSource({"12, 1, 5", "12, 16, 88", "80, 32, 160"})
  void whatWasWrittenToOneFloorReachesTheOther(int peers, int chunks, int objectsOnDisk) {
    var office = new FakeOffice(peers, 6);
    List<FakePeer> high = office.peers.subList(peers / 2, peers);
    high.forEach(FakePeer::leave);
    office.run(10);
    List<Long> ids = office.put("/claims", chunks);
    high.forEach(FakePeer::join);
    office.run(50);
    assertThat(office.fsck().getUnprotected()).isEqualTo(chunks);
    office.run(120_000);
    assertThat(office.fsck().getUnprotected()).isZero();
    assertThat(ids).allSatisfy(id -> assertThat(office.holders(id)).containsAnyElementsOf(high));
    assertThat(office.copiesOnDisks()).isEqualTo(objectsOnDisk);
  }

  @ParameterizedTest
  @CsvSource({"12, 96, 8", "24, 96, 12", "80, 96, 32"})
  void eachFloorReadsAGroupOnceForAllItsParity(int peers, int chunks, int width) {
    var office = new FakeOffice(peers, 7);
    office.putProtected("/claims", chunks);

    assertThat(office.acquires())
        .filteredOn(given -> given.order().getAcquire().getParity())
        .hasSize(2 * chunks / width);
  }

  @Test
  void aBuilderWithLittleCpuIsWaitedFor() {
    var office = new FakeOffice(64, 9);
    office.peers.forEach(peer -> peer.computingMillis = 150_000);
    office.putProtected("/claims", 32);

    assertThat(office.acquires())
        .filteredOn(given -> given.order().getAcquire().getParity())
        .hasSize(2);
  }

  @Test
  void aBuilderThatLeavesHasItsDeliveriesBuiltByAnother() {
    var office = new FakeOffice(12, 8);
    office.put("/claims", 8);
    while (office.acquires().stream().noneMatch(given -> given.order().getAcquire().getParity())) {
      office.run(1);
    }
    office.acquires().getLast().to().leave();
    office.run(10_000);

    assertThat(office.fsck().getUnprotected()).isZero();
  }

  @Test
  void aChunkWhoseEveryCopyWasDestroyedIsRebuilt() {
    var office = new FakeOffice(12, 3);
    long id = office.putProtected("/claims", 16).getFirst();
    List<FakePeer> holders = office.holders(id);
    holders.forEach(FakePeer::wipe);
    holders.forEach(FakePeer::join);
    office.run(120_000);
    assertThat(office.holders(id)).hasSize(4);
    assertThat(office.fsck()).isEqualTo(FsckReport.newBuilder().setObjects(16).build());
  }

  @Test
  void parityLivesWhileAJobPinsRemovedData() {
    var office = new FakeOffice(12, 4);
    List<Long> ids = office.putProtected("/claims", 8);
    ids.forEach(office.catalogue::pin);
    office.purge("/claims");
    office.run(30_000);
    office.holders(ids.getFirst()).forEach(FakePeer::leave);
    office.run(10);
    assertThat(office.fetch(ids.getFirst(), "low")).isEqualTo(office.truth.get(ids.getFirst()));
    ids.forEach(office.catalogue::unpin);
    assertThat(office.status().getObjects()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"96, false, true", "96, true, false", "8, false, false"})
  void aLargePutsProtectionYieldsToAJobForAWhileUnlessAPeerIsAway(
      int chunks, boolean away, boolean yields) {
    var office = new FakeOffice(12, 5);
    office.leader().shuffling(true);
    office.put("/claims", chunks);
    if (away) {
      office.peer("0").leave();
    }
    office.run(10_000);
    assertThat(office.acquires().isEmpty()).isEqualTo(yields);

    office.run(Repairer.YIELD_MILLIS);
    assertThat(office.acquires()).isNotEmpty();
  }

  @Test
  void outputIsProtectedWhileJobsRunAndRegroupedWhenPartOfItGoes() {
    var office = new FakeOffice(12, 5);
    office.leader().shuffling(true);
    List<Long> ids = protectedParts(office, 8);
    assertThat(office.copiesOnDisks()).isEqualTo(8 * 4 + 12);

    office.purge("/out/part-0");
    office.purge("/out/part-1");
    office.run(30_000);
    assertThat(office.holders(ids.getFirst())).isEmpty();
    assertThat(office.copiesOnDisks()).isEqualTo(6 * 4 + 9);
    assertThat(office.fsck().getUnprotected()).isZero();
  }

  @Test
  void aPurgeDoesNotDissolveTheParityThatARottenNeighbourNeeds() {
    var office = new FakeOffice(12, 5);
    List<Long> ids = protectedParts(office, 8);
    long rotten = ids.getLast();
    office.holders(rotten).forEach(peer -> peer.rotten.add(rotten));

    office.purge("/out/part-0");
    office.run(120_000);

    assertThat(office.fetch(rotten, "low")).isEqualTo(office.truth.get(rotten));
    assertThat(office.holders(ids.getFirst())).isEmpty();
  }

  @Test
  void aGrowingClusterDoesNotDissolveItEither() {
    var office = new FakeOffice(7, 5);
    long rotten = office.putProtected("/claims", 16).getFirst();
    office.holders(rotten).forEach(peer -> peer.rotten.add(rotten));

    office.add(5);
    office.run(120_000);

    assertThat(office.fetch(rotten, "low")).isEqualTo(office.truth.get(rotten));
  }

  private static List<Long> protectedParts(FakeOffice office, int parts) {
    var files = new ArrayList<NamedFile>();
    var ids = new ArrayList<Long>();
    for (List<FakePeer> targets : office.place(Place.newBuilder().setCount(parts))) {
      long id = office.store(Purpose.FILE, targets);
      var manifest =
          Manifest.newBuilder()
              .addChunks(Chunk.newBuilder().setObject(office.catalogue.objects.ref(id)));
      files.add(NamedFile.newBuilder().setPath("part-" + ids.size()).setManifest(manifest).build());
      ids.add(id);
      office.catalogue.closeLease(ObjectIds.lease(id));
    }
    office.catalogue.publish(
        FakeOffice.reserve(office.catalogue, "/out", FakeOffice.ANN, false),
        "ann",
        files,
        Preparation.getDefaultInstance());
    ids.forEach(office.catalogue::release);
    office.run(20_000);
    return ids;
  }

  @Test
  void theSameChunksInAnotherOrderGetOtherParityIds() {
    List<ParityGroup> groups = new ArrayList<>();
    for (int apart : new int[] {1, 2}) {
      var office = new FakeOffice(12, 5);
      List<Long> chunks =
          office.publish(
              "/out", 4, i -> office.peers.subList(i == apart ? 3 : 0, i == apart ? 6 : 3));
      office.run(100);
      groups.add(requireNonNull(office.catalogue.objects.group(chunks.getFirst())));
    }
    long[] order = groups.getFirst().data().toArray();
    assertThat(groups.getLast().data().toArray()).containsOnly(order).isNotEqualTo(order);
    assertThat(groups).map(ParityGroup::key).doesNotHaveDuplicates();
  }

  @Test
  void theNextLeaderPlansWhatTheLastHadOnlyCommitted() {
    var office = new FakeOffice(12, 5);
    long chunk = office.publish("/out", 4).getFirst();
    assertThat(
            requireNonNull(
                    Catalogue.restore(office.catalogue.snapshot()).holdings.groups.nextUnplanned())
                .size())
        .isEqualTo(4);

    office.failOver();
    office.run(60_000);

    assertThat(office.catalogue.objects.group(chunk)).isNotNull();
    assertThat(office.fsck().getUnprotected()).isZero();
  }

  @Test
  void aPlanThatAPurgeOvertakesHasNoEffect() {
    var office = new FakeOffice(12, 5);
    office.publish("/out", 4);
    Catalogue catalogue = Catalogue.restore(office.catalogue.snapshot());
    StoreRecord plan = ParityPlanner.nextPlan(catalogue).build();
    var purge = Remove.newBuilder().setPath("/out").setRecursive(true).setPurge(true);
    catalogue.apply(StoreRecord.newBuilder().setRemove(purge).build(), FakeOffice.ANN, 1);

    catalogue.apply(plan, FakeOffice.ANN, 1);

    assertThat(catalogue.objects.count()).isZero();
  }

  @Test
  void aGroupHasTheCopiesAndParityThatItsPlanSays() {
    var office = new FakeOffice(12, 5);
    long chunk = office.publish("/out", 4).getFirst();
    Catalogue catalogue = Catalogue.restore(office.catalogue.snapshot());
    StoreRecord.Builder plan = ParityPlanner.nextPlan(catalogue);
    plan.getParityPlanBuilder()
        .getGroupsBuilder(0)
        .setParityCount(2)
        .setWantedCopies(6)
        .setFewestCopies(5);

    catalogue.apply(plan.build(), FakeOffice.ANN, 1);

    Catalogue restored = Catalogue.restore(catalogue.snapshot());
    assertThat(restored.objects.count()).isEqualTo(4 + 2);
    assertThat(restored.holdings.wantedCopies(chunk)).isEqualTo(6);
    assertThat(restored.holdings.fewestCopies(chunk)).isEqualTo(5);
  }

  @Test
  void otherChunksUnderTheSameLeasesGetOtherParityIds() {
    List<Long> keys = new ArrayList<>();
    for (int chunks : new int[] {4, 5}) {
      var office = new FakeOffice(12, 5);
      long chunk = office.put("/claims", chunks).getFirst();
      office.run(100);
      keys.add(requireNonNull(office.catalogue.objects.group(chunk)).key());
    }
    assertThat(ObjectIds.lease(keys.getFirst())).isEqualTo(ObjectIds.lease(keys.getLast()));
    assertThat(keys).doesNotHaveDuplicates();
  }
}
