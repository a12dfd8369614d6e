package org.deskfarm.core.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.deskfarm.core.store.leader.FakeOffice;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.StoredObject;
import org.junit.jupiter.api.Test;

class ObjectTableTest {
  @Test
  void itAgreesWithPlainMapsThroughGrowthAndReuse() {
    var peers = new Peers(new StoreClock());
    IntStream.range(0, ObjectTable.MAX_HOLDERS)
        .forEach(
            number ->
                peers.join(
                    PeerInfo.newBuilder()
                        .setContact(Contact.newBuilder().setName("" + number))
                        .build()));
    var table = new ObjectTable(peers);
    var model = new TreeMap<Long, Set<PeerRecord>>();
    var random = new Random(1);
    for (int step = 0; step < 200_000; step++) {
      long id = ObjectIds.first(1 + random.nextInt(30)) + random.nextInt(100);
      PeerRecord peer = peers.numbered(random.nextInt(ObjectTable.MAX_HOLDERS));
      Set<PeerRecord> holders = model.get(id);
      assertThat(table.contains(id)).isEqualTo(holders != null);
      if (holders == null) {
        table.insert(ObjectRef.newBuilder().setId(id).setSize(1).build(), ObjectPurpose.PUT);
        model.put(id, new HashSet<>());
      } else if (random.nextInt(12) == 0) {
        table.remove(id);
        model.remove(id);
      } else if (step % 10 == 0) {
        table.setKind(id, step % 20 == 0 ? ObjectPurpose.UNCOMMITTED : ObjectPurpose.OUTPUT);
      } else if (random.nextInt(4) == 0) {
        table.dropCopy(id, peer);
        holders.remove(peer);
      } else {
        table.addCopy(id, peer);
        holders.add(peer);
      }
    }
    for (PeerRecord peer : peers.all()) {
      long[] held =
          model.keySet().stream()
              .filter(id -> model.getOrDefault(id, Set.of()).contains(peer))
              .mapToLong(id -> id)
              .toArray();
      assertThat(table.objectsOf(peer)).isEqualTo(held);
      assertThat(table.objectsOf(peer, ObjectPurpose.UNCOMMITTED).sorted().toArray())
          .isNotEmpty()
          .isEqualTo(
              Arrays.stream(held)
                  .filter(id -> table.kind(id) == ObjectPurpose.UNCOMMITTED)
                  .toArray());
      assertThat(table.digest(peer)).isEqualTo(Arrays.stream(held).map(ObjectIds::hash).sum());
    }
    assertThat(table.dataBytes()).isEqualTo(model.size());
    assertThat(table.storedBytes()).isEqualTo(model.values().stream().mapToInt(Set::size).sum());
  }

  @Test
  void aLargeSnapshotComesInPartsAndRestoresExactly() {
    var office = new FakeOffice(3, 1);
    int lease = office.catalogue.openLease();
    LongStream.range(0, 120_000)
        .forEach(
            serial ->
                office.catalogue.add(
                    office.write(ObjectIds.first(lease) + serial, office.peers), Purpose.FILE));
    List<ByteString> snapshot = office.catalogue.snapshot();
    assertThat(snapshot).hasSizeGreaterThan(1).allMatch(part -> part.size() < 1 << 20);
    assertThat(Catalogue.restore(snapshot).snapshot()).isEqualTo(snapshot);
  }

  @Test
  void aSnapshotThatIsReadLateHasNoLaterChangeAndItsHeirTakesTheSameRows() {
    var office = new FakeOffice(12, 2);
    office.put("/long", 40);
    int lease = office.catalogue.openLease();
    List<StoredObject> runs =
        LongStream.range(0, 300)
            .mapToObj(
                run -> office.write(ObjectIds.first(lease) + 7 * run, office.peers.subList(0, 3)))
            .toList();
    runs.subList(0, 200).forEach(run -> office.catalogue.add(run, Purpose.MAP_OUTPUT));
    runs.subList(20, 60).forEach(run -> office.catalogue.release(run.getObject().getId()));
    List<ByteString> readAtOnce = List.copyOf(office.catalogue.snapshot());
    List<ByteString> unread = office.catalogue.snapshot();
    Catalogue heir = Catalogue.restore(readAtOnce);

    for (Catalogue each : List.of(office.catalogue, heir)) {
      runs.subList(100, 150).forEach(run -> each.release(run.getObject().getId()));
      runs.subList(200, 300).forEach(run -> each.add(run, Purpose.MAP_OUTPUT));
    }

    assertThat(unread).isEqualTo(readAtOnce);
    assertThat(heir.snapshot()).isEqualTo(office.catalogue.snapshot()).isNotEqualTo(readAtOnce);
  }
}
