package org.deskfarm.core.store.repair;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.core.store.leader.FakeOffice.CHUNK_BYTES;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.core.store.leader.FakePeer;
import org.deskfarm.core.store.state.ParityGroup;
import org.deskfarm.format.wire.PeerInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Seven desktops on one floor, and four peers with large disks that fail together. */
class SpreadTest {
  enum Shared {
    MACHINE,
    SWITCH;

    String placeOf(PeerInfo peer) {
      return this == MACHINE ? peer.getMachine() : peer.getSwitchName();
    }
  }

  private final FakeOffice office = new FakeOffice(0, 1);

  @ParameterizedTest
  @EnumSource
  void eveningOutLeavesEveryChunkInAsManyPlaces(Shared shared) {
    addDesktops();
    List<Long> chunks = office.putProtected("/claims", 120);
    Map<Long, Long> before =
        chunks.stream().collect(Collectors.toMap(id -> id, id -> places(id, shared)));
    List<FakePeer> server = addServer(shared);

    for (int look = 0; look < 150; look++) {
      office.run(10_000);
      assertThat(chunks).allMatch(id -> places(id, shared) >= before.get(id));
    }

    assertThat(server).allMatch(disk -> disk.disk.size() > 20);
    for (long id : chunks) {
      ParityGroup group = requireNonNull(office.catalogue.objects.group(id));
      assertThat(group.parity().filter(each -> server.containsAll(office.holders(each))).count())
          .isLessThanOrEqualTo(Math.ceilDiv(group.parityCount(), 2));
    }
    assertAtRest();
  }

  @ParameterizedTest
  @EnumSource
  void copiesThatWereGatheredSpreadOutThoughTheOtherDisksAreFuller(Shared shared) {
    List<FakePeer> server = addServer(shared);
    List<Long> chunks = office.putProtected("/claims", 60);
    addDesktops();
    office.peers.stream()
        .filter(peer -> !server.contains(peer))
        .forEach(peer -> peer.diskBytes = 60 * CHUNK_BYTES);
    office.run(1_500_000);

    assertThat(chunks).allMatch(id -> places(id, shared) >= (shared == Shared.MACHINE ? 3 : 2));
    assertThat(chunks).allMatch(id -> office.holders(id).size() <= 4);
    assertAtRest();
  }

  @ParameterizedTest
  @EnumSource
  void aFullDiskKeepsTheOnlyCopyThatIsElsewhere(Shared shared) {
    List<FakePeer> server = addServer(shared);
    office.add(1);
    FakePeer desktop = office.peers.getLast();
    office.run(4_000);
    List<FakePeer> holders = List.of(server.get(0), server.get(1), server.get(2), desktop);
    List<Long> chunks = office.publish("/claims", 20, _ -> holders);

    desktop.diskBytes = 20 * CHUNK_BYTES;
    office.run(60_000);

    assertThat(chunks).allMatch(desktop.disk::containsKey);
  }

  @Test
  void smallDisksKeepOneCopyOfEachChunkRatherThanTwoOfSome() {
    List<FakePeer> server = addServer(Shared.MACHINE);
    List<FakePeer> desktops = add(2);
    office.run(4_000);
    List<FakePeer> holders = Stream.concat(server.stream().limit(3), desktops.stream()).toList();

    assertThat(copiesLeftOnFull(desktops, holders)).containsOnly(1L);
  }

  @Test
  void aFullFloorKeepsOneCopyOfEachChunk() {
    office.floors = List.of("low");
    office.add(2);
    office.floors = List.of("high");
    office.add(3);
    office.run(4_000);

    assertThat(copiesLeftOnFull(office.peers.subList(0, 2), office.peers)).containsOnly(1L);
  }

  private List<Long> copiesLeftOnFull(List<FakePeer> full, List<FakePeer> holders) {
    List<Long> chunks = office.publish("/claims", 20, _ -> holders);
    full.forEach(peer -> peer.diskBytes = CHUNK_BYTES);
    office.run(120_000);
    return chunks.stream()
        .map(id -> office.holders(id).stream().filter(full::contains).count())
        .toList();
  }

  private void assertAtRest() {
    office.run(1_200_000);
    office.orders.clear();
    office.run(300_000);
    assertThat(office.acquires()).hasSizeLessThan(5);
    assertThat(office.fsck().getUnprotected()).isZero();
  }

  private long places(long id, Shared shared) {
    return office.holders(id).stream().map(pc -> shared.placeOf(pc.info)).distinct().count();
  }

  private void addDesktops() {
    add(7).forEach(peer -> peer.diskBytes = 240 * CHUNK_BYTES);
    office.run(4_000);
  }

  private List<FakePeer> addServer(Shared shared) {
    List<FakePeer> server = add(4);
    for (FakePeer disk : server) {
      disk.diskBytes = 4_000 * CHUNK_BYTES;
      PeerInfo.Builder info = disk.info.toBuilder();
      disk.info =
          (shared == Shared.MACHINE ? info.setMachine("server") : info.setSwitchName("rack"))
              .build();
      disk.join();
    }
    office.run(4_000);
    return server;
  }

  private List<FakePeer> add(int count) {
    office.floors = List.of("low");
    office.add(count);
    return List.copyOf(office.peers.subList(office.peers.size() - count, office.peers.size()));
  }
}
