package org.deskfarm.core.store.repair;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.format.wire.DoubtCopies;
import org.deskfarm.format.wire.Remove;
import org.deskfarm.format.wire.StoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies that have good checksums and other bytes. */
class CopyAuditTest {
  private static final long PASS_MILLIS = CopyAudit.FIRST_REST_MILLIS + CopyAudit.SMALL_PASS_MILLIS;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatNobodyReadsIsReplaced(boolean inTheTrash) {
    var office = new FakeOffice(4, 1);
    office.putProtected("/other", 2);
    long id = office.putProtected("/in/file", 2).getLast();
    if (inTheTrash) {
      var remove = Remove.newBuilder().setPath("/in").setRecursive(true);
      office.ask(StoreRequest.newBuilder().setRemove(remove));
    }
    office.holders(id).getFirst().forge(id);

    office.run(PASS_MILLIS);

    assertThat(office.holders(id))
        .hasSize(inTheTrash ? 3 : 4)
        .allSatisfy(peer -> assertThat(peer.disk.get(id)).isEqualTo(office.truth.get(id)));
    assertThat(office.orders)
        .filteredOn(given -> given.order().hasCheckSeal())
        .as("no other key is given out")
        .allMatch(given -> given.order().getCheckSeal().getObject().getId() == id);
  }

  @Test
  void noSoundCopyIsGivenUpOnItsWord() {
    var office = new FakeOffice(4, 1);
    long id = office.putProtected("/file", 1).getFirst();
    office.peers.getFirst().forge(id);

    office.peers.getLast().diskBytes = FakeOffice.CHUNK_BYTES + 1;
    office.peers.getFirst().failsAcquires = true;
    office.run(10_000);

    assertThat(office.holders(id)).containsExactlyElementsOf(office.peers.subList(1, 4));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void parityThatWasBuiltFromOneIsBuiltAgain(boolean leaderChanges) {
    var office = new FakeOffice(12, 1);
    List<Long> chunks = office.putProtected("/file", 4);
    long id = chunks.getFirst();
    office.holders(id).getFirst().forge(id);
    requireNonNull(office.catalogue.objects.group(id))
        .parity()
        .forEach(parity -> office.holders(parity).getFirst().forge(parity));

    office.ask(
        StoreRequest.newBuilder()
            .setDoubt(DoubtCopies.newBuilder().setPath("/file").addObjects(id)));
    office.run(100);
    if (leaderChanges) {
      office.follower = Catalogue.restore(office.follower.snapshot());
      office.failOver();
    }
    office.run(60_000);

    assertThat(office.follower.snapshot()).isEqualTo(office.catalogue.snapshot());
    office.holders(id).forEach(FakePeer::leave);
    office.run(100);
    assertThat(office.fetch(id, "low")).isEqualTo(office.truth.get(id));
  }

  @Test
  void parityIsBuiltAgainThoughTheBadCopyIsLostBeforeItIsCompared() {
    var office = new FakeOffice(12, 1);
    long id = office.putProtected("/file", 4).getFirst();
    FakePeer source = office.holders(id).getFirst();
    source.forge(id);
    requireNonNull(office.catalogue.objects.group(id))
        .parity()
        .forEach(parity -> office.holders(parity).getFirst().forge(parity));

    source.damage(id);
    office.run(2 * PASS_MILLIS);

    office.peers.forEach(peer -> peer.failsAcquires = true);
    office.holders(id).forEach(FakePeer::leave);
    office.run(100);
    assertThat(office.fetch(id, "low"))
        .as("the chunk as its parity rebuilds it")
        .isEqualTo(office.truth.get(id));
  }

  @Test
  void soundParityIsLeftAlone() {
    var office = new FakeOffice(12, 1);
    long id = office.putProtected("/file", 4).getFirst();
    ParityGroup group = requireNonNull(office.catalogue.objects.group(id));

    office.run(2 * PASS_MILLIS);

    assertThat(office.orders).anyMatch(given -> given.order().getVerify() == group.key());
    assertThat(office.catalogue.objects.group(id)).isSameAs(group);
  }

  @Test
  void copiesThatAreAllWrongAlikeAreRebuiltFromTheirParity() {
    var office = new FakeOffice(12, 1);
    long id = office.putProtected("/file", 4).getFirst();
    office.holders(id).forEach(holder -> holder.forge(id));

    office.run(2 * PASS_MILLIS);

    assertThat(office.fetch(id, "low")).isEqualTo(office.truth.get(id));
  }
}
