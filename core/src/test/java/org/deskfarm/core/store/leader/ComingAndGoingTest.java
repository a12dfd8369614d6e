package org.deskfarm.core.store.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.AddChunks;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.CommitPut;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.StoreRequest;
import org.deskfarm.format.wire.StoredObject;
import org.junit.jupiter.api.Test;

/** The store after drains, revocations, absences and recoveries. */
class ComingAndGoingTest {
  @Test
  void aRevokedPcThatJoinsAgainAtOnceIsAMember() {
    var office = new FakeOffice(4, 1);
    FakePeer pc = office.peer("3");
    office.catalogue.departures().dismiss(List.of(pc.name), false);
    pc.leave();
    office.run(100);

    pc.join();
    office.run(45_000);

    assertThat(office.catalogue.departures().members().count()).as("the members").isEqualTo(4);
  }

  @Test
  void aPurgedFileLeavesThePresentPcsWhileItsNeighboursHoldersAreAway() {
    var office = new FakeOffice(12, 1);
    int lease = office.begin(BeginPut.newBuilder().setPath("/day")).getLease();
    var add = AddChunks.newBuilder().setLease(lease);
    var commit = CommitPut.newBuilder().setLease(lease);
    for (int file = 0; file < 2; file++) {
      StoredObject stored =
          office.write(
              ObjectIds.first(lease) + file,
              office.place(Place.newBuilder().setCount(1)).getFirst());
      add.addChunksBuilder()
          .setFile(file)
          .setChunk(Chunk.newBuilder().setObject(stored.getObject()).setLength(1))
          .addAllCopies(stored.getCopiesList());
      commit.addFilesBuilder().setName("file" + file).setSize(1);
    }
    office.ask(StoreRequest.newBuilder().setAddChunks(add));
    office.ask(StoreRequest.newBuilder().setCommitPut(commit));
    office.run(120_000);
    long purged = ObjectIds.first(lease);
    office.holders(purged + 1).forEach(FakePeer::leave);
    office.run(3_000);

    office.purge("/day/file0");
    office.run(120_000);

    assertThat(office.holders(purged).stream().filter(peer -> peer.up).map(peer -> peer.name))
        .as("present PCs that still have the purged file")
        .isEmpty();
  }

  @Test
  void aPutWorksAfterManyRecoveries() {
    var office = new FakeOffice(4, 1);
    for (int recovery = 0; recovery < 100; recovery++) {
      office.catalogue.recovered(office.loop.random());
    }
    office.failOver();
    office.run(5_000);

    assertThat(office.put("/claims", 1)).hasSize(1);
  }
}
