package org.deskfarm.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.format.wire.StoreOrder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** No answer is no proof of health, nor of damage. */
@Tag("slow")
class HungDiskTest extends OfficeTest {
  private final List<Sample> samples = new ArrayList<>();
  private TestPeer ill;
  private long first;

  @BeforeEach
  void fortyObjects() throws Exception {
    open("aaa");
    for (int i = 0; i < 40; i++) {
      samples.add(Sample.of(1000));
      office.put(samples.getLast());
    }
    ill = peer(0);
    first = samples.getFirst().id();
    ill.volume.patience = Duration.ofMillis(300);
  }

  @AfterEach
  void letTheDiskAnswer() {
    ill.volume.hung.clear();
  }

  @Test
  void aCopyWhoseReadingNeverReturnsStopsCounting() throws Exception {
    // Opening a pipe that has no writer hangs in the system, as such a disk does.
    Path file = ill.fileOf(first);
    Files.delete(file);
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
    ill.volume.patience = ill.volume.realPatience;
    var check =
        new FutureTask<>(
            () -> {
              ill.storage.check(first);
              return null;
            });
    Thread.ofPlatform().daemon().start(check);
    try {
      check.get(20, TimeUnit.SECONDS);
      assertThat(ill.nextEvent().getDamaged()).isEqualTo(first);
      assertThat(ill.inventory()).doesNotContain(first);
    } finally {
      new RandomAccessFile(file.toFile(), "rw").close();
    }
  }

  @Test
  void oneHungFileCostsNoOtherCopyAndHoldsUpNoOtherReading() throws Exception {
    ill.volume.hung.add(ill.fileOf(first));
    ill.storage.check(first);
    ill.volume.patience = Duration.ofMinutes(1);
    long second = samples.get(1).id();
    ill.storage.execute(StoreOrder.newBuilder().setVerify(first).build());
    ill.storage.execute(StoreOrder.newBuilder().setVerify(second).build());
    assertThat(ill.nextEvent().getDamaged()).isEqualTo(first);
    assertThat(ill.nextEvent().getUnsound()).isEqualTo(first);
    assertThat(ill.nextEvent().getSound()).isEqualTo(second);
    ill.volume.hung.clear();
    roundsUntil(() -> copies() == samples.size());
    assertThat(ill.events).map(event -> event.getAcquired().getId()).containsExactly(first);
  }

  @Test
  void aHungDiskGivesUpEveryCopyDeletesNoneAndGetsThemBack() throws Exception {
    ill.volume.hung.add(ill.root.resolve("objects"));
    ill.storage.check(first);
    roundsUntil(() -> copies() == 0);
    for (int round = 0; round < 2 * SetAside.LONGEST_REST; round++) {
      ill.storage.rechecker.round();
    }
    assertThat(ill.events).allMatch(StoreEvent::hasDamaged).hasSameSizeAs(samples);
    assertThat(ill.storage.state().getFreeBytes()).isZero();
    assertThat(ill.volume.hanging).as("threads that are stuck").hasValueLessThan(20);

    ill.volume.hung.clear();
    roundsUntil(() -> copies() == samples.size());
    assertThat(ill.storage.state().getFreeBytes()).isPositive();
    samples.forEach(each -> assertThat(ill.fileOf(each.id())).hasBinaryContent(each.array()));
  }

  @Test
  void aDeleteThatHangsTooDoesNotStopTheSearch() throws Exception {
    ill.volume.mayDelete = new CountDownLatch(1);
    ill.volume.hung.add(ill.root);
    var search =
        new FutureTask<>(
            () -> {
              roundsUntil(() -> copies() == 0);
              return null;
            });
    Thread.ofPlatform().daemon().start(search);
    // The label and then the first of all the copies, which are listed by now.
    eventually(() -> ill.volume.hanging.get() >= 2);
    samples.subList(0, 20).forEach(sample -> ill.delete(sample.id()));
    search.get();
  }

  @Test
  void aFileSystemThatAnswersNothingIsFoundOutUnaskedAndStopsNoReport() throws Exception {
    ill.volume.hung.add(ill.root);
    Thread.ofPlatform().daemon().start(ill.storage::measure);
    eventually(() -> ill.volume.hanging.get() == 1);
    roundsUntil(() -> copies() == 0);
  }

  @Test
  void aReadThatHangsForAnotherPcIsFollowedUpAndEnded() throws Exception {
    Sample sample = samples.getFirst();
    peer(1).delete(first);
    peer(2).delete(first);
    Path file = ill.fileOf(first);
    Files.delete(file);
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
    var get = new FutureTask<>(() -> office.get(sample.piece(0)));
    Thread.ofPlatform().daemon().start(get);
    try {
      roundsUntil(get::isDone);
      assertThat(get.get().missing()).containsExactly(first);
      assertThat(ill.events).anyMatch(event -> event.getDamaged() == first);
    } finally {
      new RandomAccessFile(file.toFile(), "rw").close();
    }
  }

  @Test
  void aSlowReadingMayTakeAnyTime() throws Exception {
    ill.volume.patience = Duration.ofSeconds(3);
    var blocks = new ArrayList<Integer>();
    new Readings(ill.volume)
        .await(
            ill.root,
            gotBytes -> {
              while (blocks.size() < 400) {
                LockSupport.parkNanos(10_000_000);
                blocks.add(0);
                gotBytes.run();
              }
            });
    assertThat(blocks).hasSize(400);
  }

  @Test
  void manyReadingsThatMeetOnePauseDoNotCondemnTheDisk() throws Exception {
    var readings = new Readings(ill.volume);
    ill.volume.patience = Duration.ofSeconds(2);
    ill.volume.hung.add(ill.root);
    try (var threads = Executors.newCachedThreadPool()) {
      for (Sample sample : samples) {
        Path file = ill.fileOf(sample.id());
        threads.execute(
            () ->
                assertThatThrownBy(
                    () -> readings.await(file, _ -> ill.volume.openToRead(file).close())));
      }
    }
    assertThat(ill.volume.hanging).hasValue(samples.size());
    assertThat(readings.diskIsHung()).isFalse();
  }

  private long copies() {
    return ill.storage.state().getUsedBytes() / samples.getFirst().ref().getSize();
  }

  private void roundsUntil(Callable<Boolean> condition) throws Exception {
    eventually(
        () -> {
          ill.storage.rechecker.round();
          return condition.call();
        });
  }
}
