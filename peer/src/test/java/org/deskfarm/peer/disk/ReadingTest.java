package org.deskfarm.peer.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.Extent;
import org.deskfarm.format.wire.Locations;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.transfer.CopyCheck;
import org.deskfarm.transfer.Fetched;
import org.deskfarm.transfer.ObjectSlice;
import org.deskfarm.transfer.RunReader;
import org.deskfarm.transfer.Transfers;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ReadingTest extends OfficeTest {
  @Test
  void aShuffleReadsOwnCopiesInPlaceAndAsksEachHolderOnce() throws Exception {
    open("aaabbb");
    var random = new Random(1);
    List<Sample> outputs = new ArrayList<>();
    for (int map = 0; map < 60; map++) {
      outputs.add(Sample.of(100, random.nextInt(200_000), 0, random.nextInt(5_000)));
      office.putOn(outputs.getLast(), map % 3, 3 + (map % 2), 5);
    }
    office.peers.forEach(peer -> peer.callers.clear());

    Fetched<Extent> fetched =
        office.fetch(
            peer(0),
            outputs.stream()
                .flatMap(output -> Stream.of(output.piece(1), output.piece(2), output.piece(3)))
                .toList());

    for (Sample output : outputs) {
      for (int section = 1; section <= 3; section++) {
        output.assertInFiles(fetched, section);
      }
    }
    Sample own = outputs.getFirst();
    assertThat(fetched.found().get(own.piece(1)).getFile())
        .isEqualTo(peer(0).fileOf(own.id()).toString());
    assertThat(office.peers.stream().map(peer -> peer.callers.size()))
        .as("requests served; none by the other floor")
        .containsExactly(0, 1, 1, 0, 0, 0);
  }

  @Test
  void aFetchOfVeryManyPiecesFromOneHolderIsAskedForInParts() throws Exception {
    open("abba");
    List<ObjectSlice> pieces = new ArrayList<>();
    for (int map = 0; map < 3; map++) {
      Sample output = Sample.of(new int[10_000]);
      office.putOn(output, 0, 1, 2);
      IntStream.range(0, 10_000).mapToObj(output::piece).forEach(pieces::add);
    }
    peer(0).callers.clear();

    assertThat(office.fetch(peer(3), pieces).found()).hasSize(30_000);
    assertThat(peer(0).callers).hasSize(2);
  }

  @Test
  void locationsInHandSpareTheCoordinator() throws Exception {
    open("aaa");
    Sample sample = Sample.of(5, 700_000);
    office.put(sample);
    Locations known = office.client.locate(List.of(sample.id()));
    office.requests.set(0);
    var progress = new AtomicLong();

    var fetched = office.client.fetchToMemory(List.of(sample.piece(1)), known, progress::addAndGet);

    sample.assertInMemory(fetched, 1);
    assertThat(office.requests).hasValue(0);
    assertThat(progress).hasValue(fetched.found().get(sample.piece(1)).remaining());
  }

  @Test
  void aRunReaderGivesWhatItsHolderHasAndNeverAsksTheCoordinator() throws Exception {
    open("aaba");
    Sample told = Sample.of(10_000);
    Sample lacked = Sample.of(10_000);
    office.putOn(told, 0, 1, 2);
    office.requests.set(0);
    Path file = peer(3).fileOf(told.id()).getParent().resolveSibling("gathered");
    long[] wanted = {lacked.id(), told.id()};
    Map<ObjectSlice, Extent> found = new HashMap<>();

    try (RunReader reader =
        peer(3).storage.transfers(office).runReader(_ -> file, RunReader.Memory.NONE)) {
      reader.read(
          peer(2).contact,
          wanted,
          new int[] {0},
          _ -> {},
          (run, pieces) ->
              found.put(ObjectSlice.ofSection(wanted[run], 0), pieces.getFirst().build()));

      assertThat(found).containsOnlyKeys(told.piece(0));
      told.assertInFiles(new Fetched<>(found, List.of()), 0);
    }
    assertThat(file).doesNotExist();
    assertThat(office.requests).hasValue(0);
  }

  @Test
  void aReadFallsOverFromGoneAndSilentHolders() throws Exception {
    open("aaba");
    Sample sample = Sample.of(4_000_000);
    office.putOnFirstThree(sample);
    peer(0).close();
    office.silenceAfter(1, 1_000_000);

    sample.assertInFiles(office.fetch(peer(3), List.of(sample.piece(0))), 0);
  }

  @Test
  void aReadFallsOverFromHoldersThatAnswerPingsButSendNothing() throws Exception {
    open("aaba");
    Sample sample = Sample.of(900_000);
    office.putOnFirstThree(sample);
    var disks = new CountDownLatch(1);
    peer(0).mayServe = disks;
    peer(1).mayServe = disks;
    try {
      sample.assertInFiles(office.fetch(peer(3), List.of(sample.piece(0))), 0);
    } finally {
      disks.countDown();
    }
  }

  @Test
  void aHolderThatPausesIsTriedAgainWhenTheOthersFail() throws Exception {
    open("abba");
    Sample sample = Sample.of(4_000_000);
    office.putOnFirstThree(sample);
    peer(1).close();
    peer(2).close();
    Relay relay = office.silenceAfter(0, 1_000_000);
    CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS).execute(relay::wake);

    sample.assertInFiles(office.fetch(peer(3), List.of(sample.piece(0))), 0);
  }

  @Test
  void damagedCopiesAreNeverDeliveredAndAreReported() throws Exception {
    open("aaba");
    Sample sample = Sample.of(900_000);
    office.putOnFirstThree(sample);
    peer(0).rot(sample.id(), 500_000);
    Files.write(peer(1).fileOf(sample.id()), Arrays.copyOf(sample.array(), 800_000));

    sample.assertInFiles(office.fetch(peer(3), List.of(sample.piece(0))), 0);

    for (TestPeer damaged : List.of(peer(0), peer(1))) {
      assertThat(damaged.nextEvent().getDamaged()).isEqualTo(sample.id());
      assertThat(damaged.inventory()).isEmpty();
    }
  }

  @Test
  void anOwnCopyThatIsGoneOrFoundDamagedIsFetchedInstead() throws Exception {
    open("aaa");
    Sample gone = Sample.of(1000);
    Sample rotten = Sample.of(1000);
    office.put(gone);
    office.put(rotten);
    Files.delete(peer(0).fileOf(gone.id()));
    peer(0).rot(rotten.id(), 500);
    peer(0).storage.check(rotten.id());

    Fetched<Extent> fetched = office.fetch(peer(0), List.of(gone.piece(0), rotten.piece(0)));

    gone.assertInFiles(fetched, 0);
    rotten.assertInFiles(fetched, 0);
    assertThat(peer(0).events.stream().map(StoreEvent::getDamaged))
        .containsExactly(rotten.id(), gone.id());
  }

  @Test
  void whatCannotBeReadIsNamedAndTheRestDelivered() throws Exception {
    open("aaa");
    Sample good = Sample.of(1000);
    Sample rotten = Sample.of(1000);
    Sample unknown = Sample.of(1000);
    Sample shorter = Sample.of(1000);
    for (Sample sample : List.of(good, rotten, shorter)) {
      office.put(sample);
    }
    for (TestPeer peer : office.peers) {
      peer.rot(rotten.id(), 100);
    }

    var fetched = office.get(rotten.piece(0), good.piece(0), unknown.piece(0), shorter.piece(1));

    good.assertInMemory(fetched, 0);
    assertThat(fetched.missing()).containsExactly(rotten.id(), unknown.id(), shorter.id());
  }

  @Test
  void swappedAddressesAreRefusedAndThenLookedUpAgain() throws Exception {
    open("aaa");
    Sample sample = Sample.of(1000);
    office.put(sample);
    Locations.Builder stale = office.client.locate(List.of(sample.id())).toBuilder();
    for (int number = 0; number < 3; number++) {
      stale.getPeersBuilder(number).setPort(peer((number + 1) % 3).contact.getPort());
      peer(number).callers.clear();
    }

    var fetched = office.client.fetchToMemory(List.of(sample.piece(0)), stale.build(), _ -> {});

    sample.assertInMemory(fetched, 0);
    assertThat(office.peers.stream().flatMap(peer -> peer.callers.stream())).hasSize(1);
  }

  @Test
  void aFetchStopsAtTheOwnersReserve() throws Exception {
    open("aaaa");
    Sample sample = Sample.of(1000);
    office.putOnFirstThree(sample);
    peer(3).volume.free.set(TestPeer.RESERVE + 500);

    assertThatThrownBy(() -> office.fetch(peer(3), List.of(sample.piece(0))))
        .hasMessageContaining("disk is full");
  }

  @Test
  void aFetchThatFailsGivesItsRoomBack() throws Exception {
    open("aaaa");
    Sample sample = Sample.of(100, 1000);
    office.putOnFirstThree(sample);
    peer(3).volume.free.set(TestPeer.RESERVE + 500);
    Path scratch = Files.createDirectory(folder.resolve("pieces"));
    List<ObjectSlice> pieces = List.of(sample.piece(0), sample.piece(1));
    Transfers transfers = peer(3).storage.transfers(office);

    assertThatThrownBy(
            () ->
                transfers.fetchToFiles(
                    pieces, Locations.getDefaultInstance(), _ -> scratch.resolve("a"), _ -> {}))
        .hasMessageContaining("disk is full");

    assertThat(scratch).isEmptyDirectory();
  }

  @Test
  void aNeighboursFileIsReadWithoutAskingItUnlessThatIsDamagedOrGone() throws Exception {
    open("aaaa");
    List<Sample> samples = List.of(Sample.of(9, 900), Sample.of(9, 900), Sample.of(9, 900));
    var known = Locations.newBuilder();
    for (Sample sample : samples) {
      office.putOn(sample, 0, 1, 2);
      known
          .addLocationsBuilder()
          .setNearestFolder(peer(0).storage.objectsFolder().toString())
          .getObjectBuilder()
          .setId(sample.id());
    }
    peer(0).rot(samples.get(1).id(), 500);
    Files.delete(peer(0).fileOf(samples.get(2).id()));
    Transfers transfers = peer(3).storage.transfers(office);

    for (Sample sample : samples) {
      office.peers.forEach(peer -> peer.callers.clear());
      sample.assertInFiles(
          transfers.fetchToFiles(
              List.of(sample.piece(1)), known.build(), _ -> folder.resolve("pieces"), _ -> {}),
          1);
      assertThat(office.peers.stream().allMatch(peer -> peer.callers.isEmpty()))
          .isEqualTo(sample.equals(samples.getFirst()));
    }
  }

  @Test
  void aNeighboursFileIsNotCopiedAndOutlastsItsDeletion() throws Exception {
    open("aaaa");
    Sample sample = Sample.of(9, 900);
    office.putOn(sample, 0, 1, 2);
    var known = Locations.newBuilder();
    Path theirs = peer(0).fileOf(sample.id());
    known
        .addLocationsBuilder()
        .setNearestFolder(theirs.getParent().toString())
        .setObject(sample.ref());

    Fetched<Extent> fetched =
        peer(3)
            .storage
            .transfers(office)
            .fetchToFiles(
                List.of(sample.piece(1)), known.build(), _ -> folder.resolve("pieces"), _ -> {});

    assertThat(Files.isSameFile(Path.of(fetched.found().get(sample.piece(1)).getFile()), theirs))
        .isTrue();
    Files.delete(theirs);
    sample.assertInFiles(fetched, 1);
  }

  @Test
  void aFetchCanBeInterrupted() throws Exception {
    open("aaa");
    Sample sample = Sample.of(4_000_000);
    office.put(sample);
    Thread caller = Thread.currentThread();
    Locations none = Locations.getDefaultInstance();

    assertThatThrownBy(
            () ->
                office.client.fetchToMemory(
                    List.of(sample.piece(0)), none, _ -> caller.interrupt()))
        .isInstanceOf(InterruptedException.class);
    sample.assertInMemory(office.get(sample.piece(0)), 0);
  }

  @Test
  void aCheckOnDemandFindsRot() throws Exception {
    open("aaa");
    Sample sample = Sample.of(1000);
    office.put(sample);
    peer(0).close();
    peer(1).rot(sample.id(), -1);

    CopyCheck check = office.client.checkCopies(List.of(sample.id()));

    assertThat(check.damaged()).containsExactly(new CopyCheck.DamagedCopy(sample.id(), "1"));
    assertThat(check.unreached()).containsExactly("0");
    peer(2).rot(sample.id(), 0);
    assertThat(office.client.checkPeers(List.of(peer(1).contact, peer(2).contact)).damaged())
        .containsExactly(new CopyCheck.DamagedCopy(sample.id(), "2"));
  }
}
