package org.deskfarm.core.store.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.DeferredWork;
import org.deskfarm.core.store.state.Footprint;
import org.deskfarm.core.store.state.ObjectPurpose;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.EmptyTrash;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.OpenFiles;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.StoreRecord;
import org.deskfarm.format.wire.StoreReply;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.TimePassed;
import org.junit.jupiter.api.Test;

/** What only the leader can know: the seats' memory, who is present, and answers in pages. */
class DecisionsTest {
  private final FakeOffice office = new FakeOffice(6, 1);

  @Test
  void whatWouldNotFitTheSmallestSeatIsRefusedAtOnceUntilItsMemoryIsRaised() {
    office.put("/small", 3);
    FakePeer seat = office.peers.getFirst();
    office.seats.add(seat.info.getContact());
    setMemory(seat, 200_000_000);
    var large = BeginPut.newBuilder().setPath("/large").setFiles(1_000_000).setChunks(1_000_000);
    assertThatThrownBy(() -> office.begin(large))
        .hasMessageContainingAll("limit of 200 MB", "PC " + seat.name, "DESKFARM_PEER_MEMORY");

    long job =
        Footprint.ofJob(
            office.catalogue.selection(FakeOffice.ANN).input(List.of("/small")).files());
    office.leader().jobMemoryLimit().checkJob(job, 0);
    setMemory(seat, office.catalogue.footprint() + 1);
    assertThatThrownBy(() -> office.leader().jobMemoryLimit().checkJob(job, 0))
        .hasMessageContaining("this job");
    assertThatThrownBy(() -> office.put("/undeclared", 1)).hasMessageContaining("this put");

    setMemory(seat, 2_000_000_000);
    office.begin(large);
  }

  @Test
  void theFootprintFollowsFilesThroughTheTrashAndASnapshot() {
    office.put("/a/kept", 1);
    long before = office.catalogue.names.footprint();
    office.put("/a/b/c", 5);
    office.ask(
        StoreRequest.newBuilder()
            .setRemove(Remove.newBuilder().setPath("/a/b").setRecursive(true)));
    assertThat(Catalogue.restore(office.catalogue.snapshot()).footprint())
        .isEqualTo(office.catalogue.footprint());
    assertThat(office.catalogue.names.footprint()).isGreaterThan(before);
    office.ask(StoreRequest.newBuilder().setEmptyTrash(EmptyTrash.getDefaultInstance()));
    assertThat(office.catalogue.names.footprint()).isEqualTo(before);
  }

  @Test
  void aPutIsNotAcknowledgedWhileAChunkHasNoHolderPresent() {
    int lease = office.begin(BeginPut.newBuilder().setPath("/a")).getLease();
    List<FakePeer> holders = office.holders(office.send(lease, 0, 1).getFirst());
    holders.forEach(FakePeer::leave);
    office.run(20_000);
    assertThatThrownBy(() -> office.commit(lease, 1)).hasMessageContaining("--resume");
    holders.getFirst().join();
    office.run(1_000);
    office.commit(lease, 1);
  }

  @Test
  void thePagesOfAnAnswerAreOfOneMomentAndMayBeAskedForTwice() {
    int chunks = 25_000;
    List<Long> ids = putLarge("/a", chunks);
    StoreReply page =
        office.ask(StoreRequest.newBuilder().setOpen(OpenFiles.newBuilder().setPath("/a")));
    office.purge("/a");
    var next = StoreRequest.newBuilder().setNextPage(page.getMore());
    List<StoreReply> pages = List.of(page, office.ask(next));
    assertThat(office.ask(next)).isEqualTo(pages.getLast());
    StoreReply last = office.ask(next.setNextPage(pages.getLast().getMore()));

    assertThat(last.hasMore()).isFalse();
    assertThat(last.getOpened().getContinued()).isTrue();
    assertThat(
            Stream.concat(pages.stream(), Stream.of(last))
                .flatMap(
                    each -> each.getOpened().getFiles(0).getManifest().getChunksList().stream())
                .map(chunk -> chunk.getObject().getId())
                .toList())
        .isEqualTo(ids);
  }

  @Test
  void aLargeInputIsPinnedInStepsAndAllOfItBeforeAnyIsPurged() {
    var catalogue = office.catalogue;
    putLarge("/in/a", 100_000);
    long last = office.put("/in/b", 1).getFirst();
    catalogue.reserve(
        catalogue.planOutput("/out", FakeOffice.ANN, false).toBuilder().setJob(1).build(),
        FakeOffice.ANN);
    catalogue.freezeInput(1, catalogue.selection(FakeOffice.ANN).input(List.of("/in")).files());
    assertThat(catalogue.objects.pinned(last)).isFalse();

    Catalogue restored = Catalogue.restore(catalogue.snapshot());
    var purge = Remove.newBuilder().setPath("/in").setRecursive(true).setPurge(true);
    restored.apply(StoreRecord.newBuilder().setRemove(purge).build(), FakeOffice.ANN, 1);
    assertThat(restored.copies(last)).isGreaterThanOrEqualTo(3);
    restored.releaseInput(1);
    restored = Catalogue.restore(restored.snapshot());
    restored.apply(
        StoreRecord.newBuilder().setTimePassed(TimePassed.getDefaultInstance()).build(),
        FakeOffice.ANN,
        1);
    assertThat(restored.objects.count()).isZero();
  }

  @Test
  void aLargePutGetsItsParityInStepsThatSurviveASnapshotAndAPurge() {
    List<Long> ids = putLarge("/a", 3 * DeferredWork.BATCH);
    Catalogue purged = Catalogue.restore(office.catalogue.snapshot());
    assertThat(purged.holdings.deferred.becomes(ids.getLast(), ObjectPurpose.PUT)).isTrue();

    office.run(1_000);
    assertThat(ids).allMatch(id -> office.catalogue.objects.kind(id) == ObjectPurpose.PUT);
    assertThat(office.catalogue.holdings.deferred.pending()).isFalse();

    var purge = Remove.newBuilder().setPath("/a").setPurge(true);
    purged.apply(StoreRecord.newBuilder().setRemove(purge).build(), FakeOffice.ANN, 1);
    var time = StoreRecord.newBuilder().setTimePassed(TimePassed.getDefaultInstance()).build();
    while (purged.holdings.deferred.pending()) {
      purged.apply(time, FakeOffice.ANN, 1);
    }
    assertThat(purged.objects.count()).isZero();
  }

  /** Straight into the catalogue, with no bytes on any disk. */
  private List<Long> putLarge(String path, int chunks) {
    int lease = office.begin(BeginPut.newBuilder().setPath(path)).getLease();
    var add = AddChunks.newBuilder().setLease(lease);
    List<Long> ids = new ArrayList<>();
    for (int i = 0; i < chunks; i++) {
      ids.add(ObjectIds.first(lease) + i);
      add.addChunksBuilder()
          .addAllCopies(office.peers.stream().limit(3).map(FakePeer::copy).toList())
          .getChunkBuilder()
          .setObject(ObjectRef.newBuilder().setId(ids.getLast()).setSize(1))
          .setOffset(i)
          .setLength(1);
    }
    office.ask(StoreRequest.newBuilder().setAddChunks(add));
    office.commit(lease, chunks);
    return ids;
  }

  private void setMemory(FakePeer peer, long bytes) {
    peer.info = peer.info.toBuilder().setMemoryBytes(bytes).build();
    peer.join();
    office.run(1_000);
  }
}
