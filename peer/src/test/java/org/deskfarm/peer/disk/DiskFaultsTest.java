package org.deskfarm.peer.disk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.object.ObjectBuffer;
import org.deskfarm.format.object.ObjectWriter;
import org.deskfarm.format.object.Seals;
import org.deskfarm.format.wire.DeleteObjects;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.SealCheck;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.format.wire.StoreOrder;
import org.deskfarm.transfer.CopyCheck;
import org.deskfarm.transfer.ObjectSlice;
import org.deskfarm.transfer.Transfers;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy counts only while it can be read, and is never destroyed for failing to be. */
class DiskFaultsTest extends OfficeTest {
  private final List<Sample> samples = new ArrayList<>();

  @BeforeEach
  void twentyObjects() throws Exception {
    open("aaa");
    for (int i = 0; i < 20; i++) {
      samples.add(Sample.of(1000));
      office.put(samples.getLast());
    }
  }

  @Test
  void oneFailedReadChangesNothing() throws Exception {
    peer(0).volume.failingReads.set(1);
    assertThat(office.client.checkCopies(ids()).soundOn(3)).hasSameElementsAs(ids());
    assertThat(peer(0).inventory()).hasSameElementsAs(ids());
  }

  @Test
  void copiesThatCannotBeReadStopCountingUntilTheyCan() throws Exception {
    peer(0).volume.failingReads.set(Integer.MAX_VALUE);
    CopyCheck check = office.client.checkCopies(ids());
    assertThat(check.soundOn(3)).isEmpty();
    assertThat(check.unreached()).isEmpty();
    assertThat(events(peer(0))).map(StoreEvent::getDamaged).hasSameElementsAs(ids());
    rounds(peer(0), 10);
    assertThat(peer(0).inventory()).isEmpty();

    peer(0).volume.failingReads.set(0);
    assertAllComeBack(peer(0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesThatReadWronglyForAWhileComeBack(boolean restart) throws Exception {
    for (Sample sample : samples) {
      peer(0).rot(sample.id(), 500);
      peer(0).storage.check(sample.id());
      Files.write(setAside(sample), sample.array());
    }
    assertThat(events(peer(0))).map(StoreEvent::getDamaged).hasSameElementsAs(ids());
    assertAllComeBack(restart ? restart() : peer(0));
  }

  @Test
  void copiesThatHaveGrownPastTheirEndAreCutBackAndCountAgain() throws Exception {
    for (Sample sample : samples) {
      Files.write(peer(0).fileOf(sample.id()), new byte[4096], StandardOpenOption.APPEND);
      peer(0).storage.check(sample.id());
    }
    assertThat(events(peer(0))).map(StoreEvent::getDamaged).hasSameElementsAs(ids());
    assertAllComeBack(peer(0));
  }

  @Test
  void aCopyThatHasGrownAndRottedIsLeftAsItIs() throws Exception {
    Sample sample = samples.getFirst();
    Files.write(peer(0).fileOf(sample.id()), new byte[4096], StandardOpenOption.APPEND);
    peer(0).rot(sample.id(), 500);
    peer(0).storage.check(sample.id());
    rounds(peer(0), SetAside.LONGEST_REST);
    assertThat(events(peer(0))).noneMatch(StoreEvent::hasAcquired);
    assertThat(setAside(sample)).hasSize(sample.array().length + 4096L);
  }

  @Test
  void aDiskThatDiesGivesUpItsCopiesUnasked() throws Exception {
    peer(0).volume.unreadable.add(peer(0).root);
    rounds(peer(0), 2);
    assertThat(events(peer(0))).map(StoreEvent::getDamaged).hasSameElementsAs(ids());
  }

  @Test
  void oneUnreadableCopyLeadsToTheOthers() throws Exception {
    peer(0).volume.unreadable.add(peer(0).root.resolve("objects"));
    peer(0).storage.check(samples.getFirst().id());
    rounds(peer(0), 2);
    assertThat(events(peer(0))).map(StoreEvent::getDamaged).hasSameElementsAs(ids());
  }

  @Test
  void aFileThatCannotBeExaminedDoesNotStopAStart() throws Exception {
    peer(0).close();
    Path file = peer(0).fileOf(samples.removeFirst().id());
    Files.delete(file);
    Files.createSymbolicLink(file, file);
    assertThat(restart().inventory()).hasSameElementsAs(ids());
  }

  @Test
  void aDamagedCopyStaysUntilItIsOrderedOffOrReplaced() throws Exception {
    List<Sample> two = samples.subList(0, 2);
    for (Sample sample : two) {
      peer(0).rot(sample.id(), 500);
      peer(0).storage.check(sample.id());
    }
    rounds(peer(0), 2 * SetAside.LONGEST_REST);
    assertThat(events(peer(0)))
        .filteredOn(StoreEvent::hasSetAside)
        .map(StoreEvent::getSetAside)
        .hasSameElementsAs(ids().subList(0, 2));
    assertThat(two).allSatisfy(sample -> assertThat(setAside(sample)).exists());

    office.put(two.getFirst());
    assertThat(setAside(two.getFirst())).doesNotExist();
    var both = DeleteObjects.newBuilder().addAllSetAside(ids().subList(0, 2));
    peer(0).storage.execute(StoreOrder.newBuilder().setDelete(both).build());
    eventually(() -> Files.notExists(setAside(two.getLast())));
    assertThat(peer(0).fileOf(two.getFirst().id())).hasBinaryContent(two.getFirst().array());
  }

  @Test
  void aCopyThatIsNotHeldIsNotSound() throws Exception {
    peer(0).delete(samples.getFirst().id());
    assertThat(office.client.checkCopies(ids()).soundOn(3)).hasSameElementsAs(ids().subList(1, 20));
  }

  @Test
  void otherBytesUnderAnIdThatIsHeldAreNotAcknowledged() throws Exception {
    Sample held = samples.getFirst();
    Sample other = Sample.of(held.id(), new Random(0), 1000);
    assertThatThrownBy(() -> office.put(other)).hasMessageContaining("another object of the id");
    assertThat(peer(0).fileOf(held.id())).hasBinaryContent(held.array());
  }

  @Test
  void aReaderGetsPastCopiesThatOnlyItCanTellAreWrong() throws Exception {
    Sample held = samples.getFirst();
    ObjectSlice piece = held.piece(0);
    byte[] other = Sample.of(held.id(), new Random(0), 1000).array();
    ByteBuffer sound = requireNonNull(office.get(piece).found().get(piece));
    for (TestPeer peer : office.peers) {
      Files.write(peer.fileOf(held.id()), other);
    }
    ByteBuffer wrong = requireNonNull(office.get(piece).found().get(piece));
    assertThat(office.client.fetchAnother(piece, List.of(wrong))).isNull();

    Files.write(peer(1).fileOf(held.id()), held.array());
    assertThat(office.client.fetchAnother(piece, List.of(wrong))).isEqualTo(sound);
  }

  @Test
  void aCopyThatFailsOnlyItsSealStaysAsideUntilItOpens() throws Exception {
    Sample held = samples.getFirst();
    var buffer = new ObjectBuffer(1000);
    var writer = new ObjectWriter(held.id(), new byte[] {1}, buffer).compress(false);
    writer.write(new byte[1000], 0, 1000);
    writer.endSection();
    assertThat(writer.finish()).isEqualTo(held.ref());
    Files.write(
        peer(0).fileOf(held.id()), new Sample(held.ref(), buffer.bytes(), List.of()).array());
    CopyCheck check = office.client.checkCopies(ids());
    assertThat(check.differing()).containsExactly(held.id());
    assertThat(check.soundOn(1)).hasSameElementsAs(ids().subList(1, 20));

    for (Sample sample : samples.reversed()) {
      SealCheck seal = Seals.checkOf(sample.ref(), ByteString.copyFrom(Sample.KEY));
      peer(0).storage.execute(StoreOrder.newBuilder().setCheckSeal(seal).build());
    }
    eventually(() -> Files.exists(setAside(held)));
    rounds(peer(0), 4);
    assertThat(events(peer(0)))
        .containsOnly(
            StoreEvent.newBuilder().setDamaged(held.id()).setFailedSeal(true).build(),
            StoreEvent.newBuilder().setSetAside(held.id()).build());
    assertThat(peer(0).inventory()).hasSameElementsAs(ids().subList(1, 20));

    Files.write(setAside(held), held.array());
    rounds(peer(0), SetAside.LONGEST_REST);
    assertThat(events(peer(0)))
        .map(event -> event.getAcquired().getId())
        .containsExactly(held.id());
  }

  @Test
  void aFileWhoseSyncFailedIsWrittenAgain() throws Exception {
    Sample sample = Sample.of(1000);
    Path output = Files.write(folder.resolve("output"), sample.array());
    Transfers transfers = peer(0).storage.transfers(office);
    Place anywhere = Place.getDefaultInstance();
    peer(0).volume.syncFails = true;
    assertThatThrownBy(() -> transfers.store(sample.ref(), output, anywhere, _ -> {}))
        .isInstanceOf(Refused.class);

    peer(0).volume.syncFails = false;
    transfers.store(sample.ref(), output, anywhere, _ -> {});

    assertThat(Files.isSameFile(output, peer(0).fileOf(sample.id()))).isFalse();
  }

  private void assertAllComeBack(TestPeer peer) throws Exception {
    rounds(peer, SetAside.LONGEST_REST);
    assertThat(events(peer)).map(event -> event.getAcquired().getId()).hasSameElementsAs(ids());
    assertThat(peer.inventory()).hasSameElementsAs(ids());
    samples.forEach(each -> assertThat(peer.fileOf(each.id())).hasBinaryContent(each.array()));
  }

  private TestPeer restart() throws IOException, InterruptedException {
    peer(0).close();
    return office.start(0, "a", Long.MAX_VALUE);
  }

  private Path setAside(Sample sample) {
    return peer(0).root.resolve("damaged").resolve(peer(0).fileOf(sample.id()).getFileName());
  }

  private List<Long> ids() {
    return samples.stream().map(Sample::id).toList();
  }

  private static List<StoreEvent> events(TestPeer peer) {
    List<StoreEvent> events = new ArrayList<>();
    peer.events.drainTo(events);
    return events;
  }

  private static void rounds(TestPeer peer, int count) throws InterruptedException {
    for (int i = 0; i < count; i++) {
      peer.storage.rechecker.round();
    }
  }
}
