package org.deskfarm.core.store.repair;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.core.store.leader.FakeOffice.CHUNK_BYTES;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.deskfarm.core.store.leader.StoreLeader;
import org.deskfarm.core.store.placement.Demand;
import org.deskfarm.core.store.placement.Demands;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.format.wire.BeginPut;
import org.deskfarm.format.wire.Locate;
import org.deskfarm.format.wire.StoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three quarters of the PCs go within a minute, as their owners sit down. */
class MorningTest {

  @ParameterizedTest
  @CsvSource({"64, 40, 1", "64, 40, 2", "64, 3, 3", "64, 1, 4", "24, 12, 5"})
  void lastNightsOutputStaysInReachWithinSixCopies(int peers, int chunks, long seed) {
    var office = new FakeOffice(peers, seed);
    office.putProtected("/claims", 200);
    List<Long> output = office.publishProtected("/risk", chunks);
    office.failOver();
    morning(office);
    assertThat(output)
        .allSatisfy(id -> assertThat(office.fetch(id, "low")).isEqualTo(office.truth.get(id)));
    assertThat(office.copiesOnDisks()).isLessThanOrEqualTo(6 * (200 + chunks));
  }

  /** A rebuild reads a whole group, so those of many chunks would end after parity had gone. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void fewChunksOfAnOutputLoseTheirLastHolderIfThereIsTimeToCopyThem(long seed) {
    var office = new FakeOffice(64, seed);
    office.putProtected("/claims", 200);
    List<Long> output = office.publishProtected("/risk", 64);

    for (FakePeer peer : leavers(office)) {
      peer.leave();
      office.run(10_000);
      assertThat(output)
          .filteredOn(id -> office.leader().presentHolders(id).isEmpty())
          .hasSizeLessThanOrEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void rescuesAreNotHeapedOnTheFewEmptyDisks(long seed) {
    var office = new FakeOffice(64, seed);
    office.putProtected("/claims", 200);
    List<Long> output = office.publishProtected("/risk", 64);
    List<FakePeer> leavers = leavers(office);
    List<FakePeer> roomy = office.peers.stream().filter(not(leavers::contains)).limit(3).toList();
    // No copy is moved to them beside a job.
    office.leader().shuffling(true);
    office.peers.forEach(
        peer -> peer.diskBytes = (roomy.contains(peer) ? 10_000 : 100) * CHUNK_BYTES);

    for (FakePeer peer : leavers) {
      peer.leave();
      office.run(10_000);
    }

    assertThat(roomy)
        .allSatisfy(
            peer ->
                assertThat(output)
                    .filteredOn(peer.disk::containsKey)
                    .hasSizeLessThanOrEqualTo(output.size() / 4));
  }

  @Test
  void theNewestPutsAndWhatWasReadAreInDemandUnderANewLeaderToo() {
    var office = new FakeOffice(8, 1);
    long read = office.put("/read", 2).getFirst();
    long unread = office.put("/unread", 2).getFirst();
    office.ask(StoreRequest.newBuilder().setLocate(Locate.newBuilder().addObjects(read)));
    long fill = 8 * Demands.PUT_BYTES_PER_PEER / CHUNK_BYTES + 1;
    long newest = office.put("/newest", (int) fill).getFirst();
    office.run(2 * StoreLeader.CLOCK_STEP_MILLIS);

    var demands = new Demands(Catalogue.restore(office.catalogue.snapshot()));
    demands.tick(0);
    assertThat(List.of(demands.of(read), demands.of(unread), demands.of(newest)))
        .containsExactly(Demand.RESULT, Demand.STORED, Demand.RECENT_PUT);
  }

  @Test
  void onceHabitsAreKnownParityAndACopyLieOnPeersThatStay() {
    var office = new FakeOffice(256, 1);
    List<FakePeer> atWork =
        office.peers.stream().filter(peer -> Integer.parseInt(peer.name) % 4 != 0).toList();
    atWork.forEach(FakePeer::leave);
    office.run(2 * StoreLeader.CLOCK_STEP_MILLIS);
    office.skip(Duration.ofHours(12).toMillis());
    atWork.forEach(FakePeer::join);
    office.run(5_000);
    List<Long> ids = office.putProtected("/claims", 96);

    atWork.forEach(FakePeer::leave);
    office.run(10);
    assertThat(ids).allMatch(office.leader()::readable);
    assertThat(ids)
        .filteredOn(id -> office.leader().presentHolders(id).isEmpty())
        .hasSizeLessThan(96 / 10);
  }

  @Test
  void codeWhoseHoldersAreAwayIsTakenFromItsSubmitterAgain() {
    var office = new FakeOffice(24, 1);
    var code = BeginPut.newBuilder().setPath("/.code/ann/digest").setCode(true);
    int lease = office.begin(code).getLease();
    long first = office.send(lease, 0, 1).getFirst();
    office.commit(lease, 1);
    office.run(5_000);
    assertThatThrownBy(() -> office.begin(code)).hasMessageContaining("exists already");

    office.holders(first).forEach(FakePeer::leave);
    office.run(5_000);
    lease = office.begin(code).getLease();
    long second = office.send(lease, 0, 1).getFirst();
    office.commit(lease, 1);
    assertThat(office.catalogue.code(code.getPath()).getChunks(0).getObject().getId())
        .isEqualTo(second);
    assertThat(office.leader().presentHolders(second)).hasSizeGreaterThanOrEqualTo(3);
  }

  private static void morning(FakeOffice office) {
    for (FakePeer peer : leavers(office)) {
      office.loop.after(office.loop.random().nextLong(60_000), peer::leave);
    }
    office.run(65_000);
  }

  private static List<FakePeer> leavers(FakeOffice office) {
    var peers = new ArrayList<>(office.peers);
    Collections.shuffle(peers, office.loop.random());
    return peers.subList(0, peers.size() * 3 / 4);
  }
}
