package org.deskfarm.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.Depot;
import org.deskfarm.format.wire.DepotList;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Place;
import org.deskfarm.format.wire.Purpose;
import org.deskfarm.format.wire.StoreOrder;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.transfer.Parallel;
import org.deskfarm.transfer.Transfers;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class WritingTest extends OfficeTest {
  private static final Place MAP_OUTPUT = Place.newBuilder().setPurpose(Purpose.MAP_OUTPUT).build();

  @Test
  void eachHolderSyncsFileThenNameBeforeItAcknowledges() throws Exception {
    open("aab");
    Sample sample = Sample.of(10, 3_000_000);

    StoredObject stored = office.client.store(sample.ref(), sample.bytes(), Purpose.FILE);

    for (int holder = 0; holder < 3; holder++) {
      assertThat(stored.getCopies(holder).getDisk()).isEqualTo(peer(holder).storage.diskId());
      assertThat(peer(holder).volume.steps).containsExactly("sync file", "rename", "sync objects");
      assertThat(peer(holder).fileOf(sample.id())).hasBinaryContent(sample.array());
    }
    assertThat(office.peers.stream().flatMap(peer -> peer.callers.stream()))
        .as("the client sends its bytes once")
        .containsExactly("ann", "0", "1");
  }

  @Test
  void aPeerKeepsTheFirstCopyAndMayRepeatTheCall() throws Exception {
    open("aaab");
    Sample sample = Sample.of(500_000);
    Path file = Files.write(folder.resolve("output"), sample.array());
    Transfers transfers = peer(3).storage.transfers(office);

    for (int repeat = 0; repeat < 2; repeat++) {
      assertThat(office.record(transfers.store(sample.ref(), file, MAP_OUTPUT, _ -> {})))
          .containsExactlyInAnyOrder("3", "0", "1");
    }

    Files.delete(file);
    assertThat(peer(3).fileOf(sample.id())).hasBinaryContent(sample.array());
    assertThat(peer(3).volume.steps).startsWith("sync file", "rename", "sync objects");
    assertThat(peer(3).storage.state().getUsedBytes()).isEqualTo(sample.ref().getSize());
    assertThat(peer(3).root.resolve("incoming")).isEmptyDirectory();
  }

  @Test
  void aPeerWithNoRoomStoresItsOutputOnThreeOthers() throws Exception {
    open("aaa");
    Transfers transfers = office.add("a", 100).storage.transfers(office);
    Sample sample = Sample.of(1000);
    Path file = Files.write(folder.resolve("output"), sample.array());

    assertThat(office.record(transfers.store(sample.ref(), file, MAP_OUTPUT, _ -> {})))
        .containsExactlyInAnyOrder("0", "1", "2");
  }

  @Test
  void targetsThatAreGoneOrFallSilentAreReplaced() throws Exception {
    open("aaaaa");
    peer(0).close();
    office.silenceAfter(2, 1_000_000);

    assertThat(office.put(Sample.of(5_000_000))).containsExactlyInAnyOrder("1", "3", "4");

    int asked = office.requests.get();
    assertThat(office.put(Sample.of(5_000_000))).containsExactlyInAnyOrder("1", "3", "4");
    assertThat(office.requests.get() - asked).as("the silent one is remembered").isLessThan(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aTargetWithAHungDiskIsReplacedWhereverItIsInTheChain(int hung) throws Exception {
    open("aaaaaa");
    var disk = new CountDownLatch(1);
    peer(hung).volume.maySync = disk;
    try {
      // Those before it in the chain keep their copies, so none of them was blamed.
      assertThat(office.put(Sample.of(3_000_000)))
          .hasSize(3)
          .doesNotContain("" + hung)
          .containsAll(List.of("0", "1").subList(0, hung));
    } finally {
      disk.countDown();
    }
  }

  @Test
  void aWriterWithAListStoresRunsWithoutTheLeaderThoughDepotsDieOrFallSilent() throws Exception {
    open("aaaaaaa");
    office.silenceAfter(3, 1_000_000);
    var list = DepotList.newBuilder().setJob(7).setFloor("a").setWriter(depot(0));
    for (int depot = 1; depot <= 6; depot++) {
      list.addDepots(depot(depot).setPair((depot + 1) / 2));
    }
    peer(0).storage.execute(StoreOrder.newBuilder().setDepots(list).build());
    peer(1).close();
    Transfers transfers = peer(0).storage.transfers(office);
    Place wish = MAP_OUTPUT.toBuilder().setJob(7).setFloor("a").build();

    for (int run = 1; run <= 3; run++) {
      Sample sample = Sample.of(run, 3_000_000);
      Path file = Files.write(folder.resolve("run" + run), sample.array());

      List<Copy> copies = transfers.store(sample.ref(), file, wish, _ -> {}).getCopiesList();

      assertThat(copies).extracting(Copy::getPeer).hasSize(3).doesNotContain("1", "3");
      for (Copy copy : copies) {
        assertThat(peer(Integer.parseInt(copy.getPeer())).fileOf(sample.id()))
            .hasBinaryContent(sample.array());
      }
    }
    assertThat(office.requests).hasValue(0);
  }

  private Depot.Builder depot(int number) {
    return Depot.newBuilder()
        .setContact(peer(number).contact)
        .setMachine(number)
        .setNetworkSwitch(number)
        .setRoom(Long.MAX_VALUE);
  }

  @Test
  void aWriterWithAHungDiskLeavesItself() throws Exception {
    open("aaaa");
    Transfers transfers = peer(3).storage.transfers(office);
    var disk = new CountDownLatch(1);
    peer(3).volume.maySync = disk;
    try {
      for (int id = 1; id <= 2; id++) {
        Sample sample = Sample.of(100_000 * id);
        Path file = Files.write(folder.resolve("output" + id), sample.array());
        assertThat(office.record(transfers.store(sample.ref(), file, MAP_OUTPUT, _ -> {})))
            .containsExactlyInAnyOrder("0", "1", "2");
      }
    } finally {
      disk.countDown();
    }
  }

  @Test
  void aWriterWaitsForItsOwnDiskWhenThereIsNoOther() throws Exception {
    open("aaa");
    var disk = new CountDownLatch(1);
    peer(2).volume.maySync = disk;
    CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS).execute(disk::countDown);
    Sample sample = Sample.of(100_000);
    Path file = Files.write(folder.resolve("output"), sample.array());

    StoredObject stored =
        peer(2).storage.transfers(office).store(sample.ref(), file, MAP_OUTPUT, _ -> {});

    assertThat(office.record(stored)).containsExactlyInAnyOrder("0", "1", "2");
    assertThat(peer(2).fileOf(sample.id())).hasBinaryContent(sample.array());
  }

  @Test
  void writesThatAreGivenUpInADisksQueueAreNeverSynced() throws Exception {
    open("aaaa");
    var disk = new CountDownLatch(1);
    peer(1).volume.maySync = disk;
    List<Sample> samples = new ArrayList<>();
    while (samples.size() < 5) {
      samples.add(Sample.of(4_300_000));
    }
    try {
      Parallel.forEach(samples, sample -> assertThat(office.put(sample)).doesNotContain("1"));
      eventually(() -> peer(1).root.resolve("incoming").toFile().list().length <= 2);
    } finally {
      disk.countDown();
    }

    eventually(() -> isEmpty(peer(1).root.resolve("incoming")));
    assertThat(peer(1).volume.steps).filteredOn("sync file"::equals).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void aSlowDiskIsWaitedForWhenThereIsNoOther() throws Exception {
    open("aaa");
    var disk = new CountDownLatch(1);
    peer(1).volume.maySync = disk;
    CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS).execute(disk::countDown);

    assertThat(office.put(Sample.of(3_000_000))).containsExactlyInAnyOrder("0", "1", "2");
  }

  @Test
  void aTargetThatPausesIsWaitedForWhenThereIsNoOther() throws Exception {
    open("aaa");
    Relay relay = office.silenceAfter(1, 1_000_000);
    CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS).execute(relay::wake);

    assertThat(office.put(Sample.of(3_000_000))).containsExactlyInAnyOrder("0", "1", "2");
  }

  @Test
  void aRefusalNamesThePeerAndTheCause() throws Exception {
    open("aa");
    office.add("a", 1000);

    assertThatThrownBy(() -> office.put(Sample.of(3_000_000)))
        .isInstanceOf(Refused.class)
        .hasMessage("too few peers; peer 2: its disk allowance of 1000 bytes is used up");
    assertThat(office.put(Sample.of(10))).as("a suspect is better than none").hasSize(3);
  }

  @Test
  void aWriteThatIsRepeatedAfterARefusalCountsTheCopiesThatFilledTheirDisks() throws Exception {
    open("");
    office.add("a", 1_500_000);
    office.add("a", 1_500_000);
    office.add("a", 1000);
    Sample sample = Sample.of(1_000_000);
    assertThatThrownBy(() -> office.put(sample)).isInstanceOf(Refused.class);

    office.add("a", 1_500_000);

    assertThat(office.put(sample)).containsExactlyInAnyOrder("0", "1", "3");
  }

  @Test
  void aDiskThatFillsMidWriteStopsAtTheReserveAndKeepsNothing() throws Exception {
    open("aaaa");
    peer(1).volume.free.set(TestPeer.RESERVE + 10_000_000);
    peer(1).volume.ownerWrites = 1_000_000;

    assertThat(office.put(Sample.of(8_000_000))).containsExactlyInAnyOrder("0", "2", "3");

    assertThat(peer(1).inventory()).isEmpty();
    assertThat(peer(1).root.resolve("incoming")).isEmptyDirectory();
    peer(1).volume.ownerWrites = 0;
    peer(1).volume.free.set(TestPeer.RESERVE + 77);
    peer(1).storage.measure();
    assertThat(peer(1).storage.state().getFreeBytes()).isEqualTo(77);
  }

  @Test
  void aFailedSyncIsNotAcknowledged() throws Exception {
    open("aaaa");
    peer(0).volume.syncFails = true;

    assertThat(office.put(Sample.of(1000))).containsExactlyInAnyOrder("1", "2", "3");
    assertThat(peer(0).inventory()).isEmpty();
  }

  @Test
  void filesInUseAreTriedAgain() throws Exception {
    open("aaa");
    Sample sample = Sample.of(1000);
    peer(1).volume.inUse.set(3);
    assertThat(office.put(sample)).containsExactly("0", "1", "2");

    peer(1).volume.inUse.set(3);
    peer(1).delete(sample.id());
    eventually(() -> isEmpty(peer(1).root.resolve("objects")));
  }

  @Test
  void damagedOrUnfinishedBytesAreRefused() throws Exception {
    open("aaa");
    Sample sample = Sample.of(600_000);
    byte[] flipped = sample.array();
    flipped[300_000] ^= 1;

    for (byte[] bytes : List.of(flipped, Arrays.copyOf(sample.array(), 400_000))) {
      ObjectRef ref = sample.ref().toBuilder().setSize(bytes.length).build();
      assertThatThrownBy(() -> office.client.store(ref, ByteBuffer.wrap(bytes), Purpose.FILE))
          .hasMessageContaining("is damaged");
    }
    for (TestPeer peer : office.peers) {
      assertThat(peer.inventory()).isEmpty();
    }
  }

  @Test
  void manyTinyObjectsAreWrittenAtOnce() throws Exception {
    open("aaa");
    List<Callable<List<String>>> puts = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      Sample sample = Sample.of(0, i);
      puts.add(() -> office.put(sample));
    }
    try (ExecutorService threads = Executors.newFixedThreadPool(32)) {
      for (Future<List<String>> put : threads.invokeAll(puts)) {
        assertThat(put.get()).hasSize(3);
      }
    }
    assertThat(peer(2).inventory()).hasSize(300);
  }

  @Test
  void whateverIsAcknowledgedReadsBackThoughWritesRaceWithCancels() throws Exception {
    open("aaa");
    var random = new Random(1);
    Queue<Sample> acknowledged = new ConcurrentLinkedQueue<>();
    Queue<Exception> outcomes = new ConcurrentLinkedQueue<>();
    for (int race = 0; race < 1000; race++) {
      Sample sample = Sample.of(random.nextInt(20_000));
      Thread writer =
          Thread.startVirtualThread(
              () -> {
                try {
                  office.put(sample);
                  acknowledged.add(sample);
                } catch (IOException | InterruptedException | Refused e) {
                  outcomes.add(e);
                }
              });
      writer.join(
          race % 50 == 0 ? Duration.ofMinutes(1) : Duration.ofNanos(random.nextInt(3_000_000)));
      writer.interrupt();
      writer.join();
    }

    assertThat(outcomes).isNotEmpty().hasOnlyElementsOfType(InterruptedException.class);
    assertThat(acknowledged).isNotEmpty();
    for (TestPeer peer : office.peers) {
      for (Sample sample : acknowledged) {
        assertThat(peer.fileOf(sample.id())).hasBinaryContent(sample.array());
      }
      eventually(() -> isEmpty(peer.root.resolve("incoming")));
    }
  }
}
