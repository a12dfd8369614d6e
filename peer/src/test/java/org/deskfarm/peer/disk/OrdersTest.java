package org.deskfarm.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.Digests;
import org.deskfarm.format.parity.Signature;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.DeleteObjects;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.format.wire.StoreOrder;
import org.junit.jupiter.api.Test;

class OrdersTest extends OfficeTest {
  @Test
  void aDamagedOnlySourceIsNotCopiedAndHealsWhenAGoodOneReturns() throws Exception {
    open("aaaa");
    Sample sample = Sample.of(700_000);
    office.putOnFirstThree(sample);
    peer(0).rot(sample.id(), 600_000);

    peer(3).acquire(from(sample, 0));
    assertThat(peer(3).nextEvent().getAcquireFailed()).isEqualTo(sample.id());
    assertThat(peer(3).inventory()).isEmpty();
    assertThat(peer(0).nextEvent().getDamaged()).isEqualTo(sample.id());

    peer(2).close();
    peer(0).acquire(from(sample, 3, 2, 1));
    assertThat(peer(0).nextEvent().getAcquired()).isEqualTo(sample.ref());
    assertThat(peer(0).fileOf(sample.id())).hasBinaryContent(sample.array());
  }

  @Test
  void aCopyThatIsHeldAlreadyIsCheckedAndReported() throws Exception {
    open("aaa");
    Sample sample = Sample.of(1000);
    office.put(sample);

    peer(0).acquire(from(sample));
    assertThat(peer(0).nextEvent().getAcquired()).isEqualTo(sample.ref());

    peer(0).rot(sample.id(), 50);
    peer(0).acquire(from(sample, 1));
    assertThat(peer(0).nextEvent().getDamaged()).isEqualTo(sample.id());
    assertThat(peer(0).nextEvent().getAcquired()).isEqualTo(sample.ref());
  }

  @Test
  void onlyACopyThatWasReadThroughIsCalledSound() throws Exception {
    open("aaa");
    Sample sound = Sample.of(700_000);
    Sample rotten = Sample.of(700_000);
    Sample absent = Sample.of(1000);
    office.put(sound);
    office.put(rotten);
    peer(0).rot(rotten.id(), 600_000);

    for (Sample sample : List.of(sound, rotten, absent)) {
      peer(0).storage.execute(StoreOrder.newBuilder().setVerify(sample.id()).build());
    }

    long digest = ByteBuffer.wrap(Digests.sha256().digest(sound.array())).getLong();
    var signature = new Signature();
    signature.update(ByteBuffer.wrap(sound.array()));
    assertThat(peer(0).nextEvent())
        .isEqualTo(
            StoreEvent.newBuilder()
                .setSound(sound.id())
                .setSize(sound.ref().getSize())
                .setDigest(digest)
                .setSignature(signature.value())
                .build());
    assertThat(peer(0).nextEvent().getDamaged()).isEqualTo(rotten.id());
    assertThat(peer(0).nextEvent().getUnsound()).isEqualTo(rotten.id());
    assertThat(peer(0).nextEvent().getUnsound()).isEqualTo(absent.id());
  }

  @Test
  void aCopyKeepsToItsBudget() throws Exception {
    open("aaaa");
    Sample sample = Sample.of(2_000_000);
    office.putOnFirstThree(sample);
    long start = System.nanoTime();

    peer(3).acquire(from(sample, 0).setBytesPerSecond(4_000_000));

    assertThat(peer(3).nextEvent().hasAcquired()).isTrue();
    assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofMillis(500));
  }

  @Test
  void aSlowDeleteNeverTakesALaterWrite() throws Exception {
    open("aaa");
    Sample first = Sample.of(1000);
    Sample second = Sample.of(1000);
    office.put(first);
    office.put(second);
    peer(0).volume.mayDelete = new CountDownLatch(1);
    var both = DeleteObjects.newBuilder().addObjects(first.id()).addObjects(second.id());

    peer(0).storage.execute(StoreOrder.newBuilder().setDelete(both).build());
    assertThat(peer(0).inventory()).isEmpty();
    office.put(second);
    peer(0).volume.mayDelete.countDown();
    eventually(() -> !Files.exists(peer(0).fileOf(first.id())));
    peer(0).close();

    assertThat(peer(0).fileOf(second.id())).hasBinaryContent(second.array());
  }

  @Test
  void aDeleteOvertakesAnEarlierAcquireButNotALaterOne() throws Exception {
    open("aaaa");
    Sample sample = Sample.of(1_000_000);
    office.putOnFirstThree(sample);

    peer(3).acquire(from(sample, 0).setBytesPerSecond(500_000));
    peer(3).delete(sample.id());
    assertThat(peer(3).nextEvent().getAcquireFailed()).isEqualTo(sample.id());

    peer(3).delete(sample.id());
    peer(3).acquire(from(sample, 0));
    assertThat(peer(3).nextEvent().hasAcquired()).isTrue();
    assertThat(peer(3).inventory()).containsExactly(sample.id());
  }

  @Test
  void renewalsOutlastTheirSessionAndALastCopyPassesThemAll() throws Exception {
    open("aaaa");
    List<Sample> samples = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      samples.add(Sample.of(1000));
      office.putOnFirstThree(samples.getLast());
    }
    var busy = new CountDownLatch(1);
    peer(0).mayServe = busy;
    samples.forEach(sample -> peer(3).acquire(from(sample, 0).setCopiesLeft(2)));

    peer(3).acquire(from(samples.getLast(), 1).setCopiesLeft(1));
    assertThat(peer(3).nextEvent().getAcquired()).isEqualTo(samples.removeLast().ref());
    peer(3).delete(samples.getLast().id());
    assertThat(peer(3).nextEvent().getAcquireFailed()).isEqualTo(samples.removeLast().id());
    peer(3).storage.sessionEnded();
    busy.countDown();

    eventually(() -> peer(3).events.size() >= samples.size());
    assertThat(peer(3).events.stream().map(StoreEvent::getAcquired))
        .containsExactlyInAnyOrderElementsOf(samples.stream().map(Sample::ref).toList());
  }

  @Test
  void anEndedSessionsWaitingOrdersAreDropped() throws Exception {
    open("aaaa");
    List<Sample> samples = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      samples.add(Sample.of(1000));
      office.putOnFirstThree(samples.getLast());
    }

    samples.forEach(sample -> peer(3).acquire(from(sample, 0).setBytesPerSecond(1000)));
    peer(3).storage.sessionEnded();
    peer(3).acquire(from(samples.getLast(), 0));

    eventually(() -> peer(3).events.size() >= 5);
    assertThat(peer(3).events.stream().map(StoreEvent::getAcquired))
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(0, 1, 2, 3, 5).map(i -> samples.get(i).ref()).toList());
  }

  @Test
  void theScrubberFindsRotThatNobodyReads() throws Exception {
    open("aaa");
    Sample rotten = Sample.of(1000);
    Sample good = Sample.of(1000);
    office.put(rotten);
    office.put(good);
    peer(0).rot(rotten.id(), 700);

    peer(0).storage.startScrubbing(Duration.ofMillis(1));

    assertThat(peer(0).nextEvent().getDamaged()).isEqualTo(rotten.id());
    assertThat(peer(0).inventory()).containsExactly(good.id());
  }

  private Acquire.Builder from(Sample sample, int... sources) {
    Acquire.Builder order = Acquire.newBuilder().setObject(sample.ref());
    IntStream.of(sources).forEach(source -> order.addSources(peer(source).contact));
    return order;
  }
}
