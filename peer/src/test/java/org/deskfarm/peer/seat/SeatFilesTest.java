package org.deskfarm.peer.seat;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.deskfarm.core.env.DamagedState;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.SnapshotParts;
import org.deskfarm.core.quorum.log.SeatDisk;
import org.deskfarm.core.quorum.log.SeatDisk.Condition;
import org.deskfarm.core.quorum.log.SeatDisk.Contents;
import org.deskfarm.core.quorum.log.SeatDisk.Stops;
import org.deskfarm.core.quorum.raft.StoredSeat;
import org.deskfarm.format.wire.CatalogueCopy;
import org.deskfarm.format.wire.CopyLabel;
import org.deskfarm.format.wire.CopyPiece;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.RaftEntry;
import org.deskfarm.format.wire.SeatRecord;
import org.deskfarm.net.Authority;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeatFilesTest {
  @TempDir Path folder;

  @Test
  void onlyAFounderThatNeverHadALogFounds() throws Exception {
    assertThat(load(false).condition()).isEqualTo(Condition.INTACT);
    assertThat(load(true).condition()).isEqualTo(Condition.FOUNDING);
    write(disk -> disk.replace(records(0, 3)));
    write(disk -> disk.replace(List.of()));
    assertThat(load(true)).isEqualTo(new Contents(Condition.INTACT, List.of()));
  }

  @Test
  void aLargeSnapshotIsLoadedOutsideTheHeapAndLeavesNoFile() throws Exception {
    List<SeatRecord> parts =
        IntStream.range(0, 40)
            .mapToObj(
                i -> SeatRecord.newBuilder().setPart(ByteString.copyFromUtf8("part " + i)).build())
            .toList();
    write(disk -> disk.replace(parts));

    List<SeatRecord> loaded = load(false).records();

    assertThat(loaded).isEqualTo(parts);
    assertThat(loaded.getLast().getPart()).isNotSameAs(loaded.getLast().getPart());
    assertThat(folder).isDirectoryNotContaining("glob:**.part");
  }

  @Test
  void damageThatShowsWhileASnapshotIsWrittenStopsTheSeatAndSparesItsLog() throws Exception {
    write(disk -> disk.replace(records(0, 3)));
    var parts = new SnapshotParts.Builder(ByteString.EMPTY);
    var flips = new AtomicInteger();
    parts.addLater(1, () -> ByteString.copyFromUtf8("" + flips.incrementAndGet()));
    SnapshotParts state = parts.build();
    var _ = state.getFirst();
    var onLoop = new CompletableFuture<Runnable>();
    try (var disk = new SeatFiles(folder, noBookmark(), onLoop::complete, false)) {
      disk.load();
      disk.compact(StoredSeat.founding(1, Member.getDefaultInstance(), state).records());
      assertThatThrownBy(onLoop.get()::run).hasCauseInstanceOf(DamagedState.class);
    }
    assertThat(load(false).records()).isEqualTo(records(0, 3));
  }

  @Test
  void aTailTornAtAnyByteIsCutOffAndTheLogGoesOn() throws Exception {
    write(disk -> disk.replace(records(0, 3)));
    byte[] synced = Files.readAllBytes(log());
    write(disk -> disk.append(record(99)));
    byte[] whole = Files.readAllBytes(log());
    for (int length = synced.length; length < whole.length; length++) {
      byte[] torn = Arrays.copyOf(whole, length);
      System.arraycopy(synced, 0, torn, 0, synced.length);
      Files.write(log(), torn);
      write(disk -> disk.append(record(3)));
      assertThat(load(false)).isEqualTo(new Contents(Condition.INTACT, records(0, 4)));
    }
  }

  @Test
  void anyFlippedOrMissingSyncedByteIsDamage() throws Exception {
    write(disk -> disk.replace(records(0, 2)));
    write(disk -> disk.append(record(2)));
    byte[] whole = Files.readAllBytes(log());
    for (int position = 0; position < whole.length; position++) {
      byte[] flipped = whole.clone();
      flipped[position] ^= 0x10;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, position))) {
        Files.write(log(), damaged);
        assertThat(load(false).condition()).isEqualTo(Condition.DAMAGED);
      }
    }
  }

  @Test
  void recordsAddedDuringACompactionFollowIt() throws Exception {
    var large = SeatRecord.newBuilder().setPart(ByteString.copyFrom(new byte[1 << 20])).build();
    int added = 0;
    try (var disk = new SeatFiles(folder, noBookmark(), Runnable::run, false)) {
      disk.load();
      disk.replace(records(1_000, 1_003));
      disk.compact(Collections.nCopies(20, large));
      do {
        disk.append(record(added++));
        sync(disk);
      } while (Files.size(log()) < 20 << 20);
      disk.append(record(added++));
      sync(disk);
    }
    List<SeatRecord> records = load(false).records();
    assertThat(records.subList(20, records.size())).isEqualTo(records(0, added));
  }

  @Test
  void aRenameThatFailsForAWhileOnlyDelaysTheSync() throws Exception {
    try (var disk = new SeatFiles(folder, noBookmark(), Runnable::run, false)) {
      disk.load();
      Files.createDirectory(log());
      disk.replace(records(0, 2));
      var synced = new CountDownLatch(1);
      disk.sync(synced::countDown);
      assertThat(synced.await(200, TimeUnit.MILLISECONDS)).isFalse();
      Files.delete(log());
      synced.await();
    }
    assertThat(load(false).records()).isEqualTo(records(0, 2));
  }

  /** The system tells of a failure once, and no longer means to write what failed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNameWhoseSyncFailedIsMadeAgain(boolean restarts) throws Exception {
    write(disk -> disk.replace(records(0, 1)));
    Path unwritten = folder.resolve("unwritten");
    var failed = new CountDownLatch(1);
    LogFile.NameSync names =
        _ -> {
          if (failed.getCount() > 0 || restarts) {
            Files.deleteIfExists(unwritten);
            Files.createLink(unwritten, log());
            failed.countDown();
            throw new IOException("Input/output error");
          }
        };
    try (var disk =
        new SeatFiles(folder, noBookmark(), Runnable::run, false, SeatKeys.NONE, names)) {
      disk.load();
      disk.replace(records(0, 2));
      disk.sync(() -> {});
      failed.await();
      if (!restarts) {
        sync(disk);
      }
    }
    write(disk -> disk.append(record(2)));

    assertThat(Files.isSameFile(log(), unwritten)).as("the log has the unwritten name").isFalse();
    assertThat(load(false)).isEqualTo(new Contents(Condition.INTACT, records(0, 3)));
  }

  @Test
  void aLogThatCannotBeLookedAtIsNoEmptyDisk() throws IOException {
    Files.createSymbolicLink(log(), log());

    assertThat(load(true).condition()).isEqualTo(Condition.DAMAGED);
  }

  @Test
  void aLogOrCopyThatGivesAnErrorIsNeitherFatalNorAbsent() throws Exception {
    // Reading a folder fails as reading a bad sector does.
    Files.createDirectory(log());
    Files.createDirectory(folder.resolve("catalogue-copy"));
    var shelf =
        new CopyFile(
            folder, Runnable::run, Authority.create().issue(new Identity(Identity.Role.PEER, "7")));

    assertThat(load(false).condition()).isEqualTo(Condition.DAMAGED);
    assertThat(fetch(shelf).getUnreadable()).isTrue();
  }

  @Test
  void recordsThatWereFoundOnlyInTheCacheAreWrittenAgain() throws Exception {
    write(disk -> disk.replace(records(0, 3)));
    byte[] synced = Files.readAllBytes(log());
    write(disk -> disk.append(record(3)));
    Files.write(log(), synced, StandardOpenOption.WRITE);

    try (var disk = new SeatFiles(folder, noBookmark(), Runnable::run, false)) {
      assertThat(disk.load().records()).hasSize(4);
      // Their sync had failed, and now the system drops them from its cache.
      Files.write(log(), Arrays.copyOf(synced, (int) Files.size(log())));
      disk.append(record(4));
      sync(disk);
    }

    assertThat(load(false)).isEqualTo(new Contents(Condition.INTACT, records(0, 5)));
  }

  @Test
  void aLogThatWasRestoredFromACopyIsKnownForOneUntilItIsWrittenAnew() throws Exception {
    write(disk -> disk.replace(records(0, 3)));
    Path backup = Files.copy(log(), folder.resolve("backup"), StandardCopyOption.COPY_ATTRIBUTES);
    Files.move(backup, log(), StandardCopyOption.REPLACE_EXISTING);

    assertThat(load(false)).isEqualTo(new Contents(Condition.COPIED, records(0, 3)));
    write(disk -> disk.replace(records(0, 3)));
    assertThat(load(false).condition()).isEqualTo(Condition.INTACT);
  }

  @Test
  void aLogThatWasBarredToTheSecondReleaseStillVotes() throws Exception {
    write(disk -> disk.replace(records(0, 3)));
    ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(log())).put("DFSN".getBytes(US_ASCII));
    var checksum = new CRC32C();
    checksum.update(file.array(), 0, 16);
    Files.write(log(), file.putInt(16, (int) checksum.getValue()).array());

    assertThat(load(false)).isEqualTo(new Contents(Condition.INTACT, records(0, 3)));
  }

  @Test
  void theProcessesThatEndInOneEntryInARowAreCounted() throws Exception {
    write(disk -> disk.replace(records(0, 3)));
    List<Stops> verdicts = new ArrayList<>();
    for (long endedIn : List.of(2L, 1L, 1L, 1L, 0L, 0L)) {
      write(
          disk -> {
            verdicts.add(disk.stops());
            disk.replaying(3);
            disk.replaying(endedIn);
          });
    }

    assertThat(verdicts)
        .containsExactly(
            Stops.NONE,
            new Stops(2, 1),
            new Stops(1, 1),
            new Stops(1, 2),
            new Stops(1, 3),
            Stops.NONE);
  }

  @Test
  void aLogThatWasOverwrittenInPlaceAndGivenItsOldDateIsACopy() throws Exception {
    write(disk -> disk.replace(records(0, 3)));
    byte[] backup = Files.readAllBytes(log());
    write(disk -> disk.append(record(3)));

    Files.write(log(), backup);
    Files.setLastModifiedTime(log(), FileTime.from(Instant.now().minusSeconds(60)));

    assertThat(load(false).condition()).isEqualTo(Condition.COPIED);
    write(_ -> {});
    assertThat(load(false).condition()).as("after an orderly stop").isEqualTo(Condition.COPIED);
  }

  @Test
  void everyLogThatIsSetAsideStays() throws Exception {
    for (int number = 1; number <= 2; number++) {
      List<SeatRecord> records = records(0, number);
      write(disk -> disk.replace(records));
      write(disk -> disk.setAside(List.of()));
    }

    assertThat(load(true)).isEqualTo(new Contents(Condition.INTACT, List.of()));
    assertThat(LogFile.read(folder.resolve("log.set-aside-1"), SeatKeys.NONE).records())
        .isEqualTo(records(0, 1));
    assertThat(LogFile.read(folder.resolve("log.set-aside-2"), SeatKeys.NONE).records())
        .isEqualTo(records(0, 2));
  }

  @Test
  void noSyncIsReportedOnceAWriteHasFailedUnexpectedly() throws Exception {
    BlockingQueue<Runnable> loop = new LinkedBlockingQueue<>();
    List<SeatRecord> failing =
        new AbstractList<>() {
          @Override
          public SeatRecord get(int index) {
            throw new OutOfMemoryError("no direct buffer");
          }

          @Override
          public int size() {
            return 1;
          }
        };
    try (var disk = new SeatFiles(folder, noBookmark(), loop::add, false)) {
      disk.load();
      disk.replace(failing);

      assertThatThrownBy(loop.take()::run).hasMessageContaining("writing the seat's log failed");
      disk.sync(() -> {});
      assertThat(loop.poll(100, TimeUnit.MILLISECONDS)).isNull();
    }
  }

  @Test
  void aDraftReplacesTheCopyOnlyWhenInstalledAndDamageCostsOnlyTheLaterPieces() throws Exception {
    var shelf =
        new CopyFile(
            folder, Runnable::run, Authority.create().issue(new Identity(Identity.Role.PEER, "7")));
    List<CopyPiece> pieces =
        IntStream.range(0, 3)
            .mapToObj(
                number ->
                    shelf.seal(
                        CopyLabel.newBuilder().setBaseParts(1).setNumber(number).build(),
                        ByteString.EMPTY))
            .toList();
    Consumer<Boolean> ignored = _ -> {};

    shelf.draft(pieces.get(0), ignored);
    assertThat(fetch(shelf).hasHead()).isFalse();
    shelf.install(false, ignored);
    shelf.extend(pieces.get(1), ignored);
    shelf.extend(pieces.get(2), ignored);
    shelf.draft(pieces.get(0), ignored);
    assertThat(fetch(shelf).getPartsList())
        .isEqualTo(pieces.stream().map(CopyPiece::toByteString).toList());

    Path file = folder.resolve("catalogue-copy");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 1] ^= 1;
    Files.write(file, bytes);
    assertThat(fetch(shelf).getPartsCount()).isEqualTo(2);
    assertThat(file).as("a fetch writes nothing").hasBinaryContent(bytes);
    shelf.load(_ -> {});
    shelf.extend(pieces.get(2), ignored);
    assertThat(fetch(shelf).getPartsCount()).isEqualTo(3);
  }

  private static CatalogueCopy fetch(CopyFile shelf) throws Exception {
    var fetched = new CompletableFuture<CatalogueCopy>();
    shelf.fetch(fetched::complete);
    return fetched.get();
  }

  /** Its folder can't be made. */
  private Bookmark noBookmark() throws IOException {
    Path file = Files.createTempFile(folder, "obstacle", "");
    return new Bookmark(file.resolve("bookmark"), MachineIdentity.ofThisPc());
  }

  private Path log() {
    return folder.resolve("log");
  }

  private Contents load(boolean founder) throws IOException {
    try (var disk = new SeatFiles(folder, noBookmark(), Runnable::run, founder)) {
      return disk.load();
    }
  }

  private void write(Consumer<SeatDisk> writes) throws Exception {
    try (var disk = new SeatFiles(folder, noBookmark(), Runnable::run, false)) {
      disk.load();
      writes.accept(disk);
      sync(disk);
    }
  }

  static void sync(SeatDisk disk) throws InterruptedException {
    var synced = new CountDownLatch(1);
    disk.sync(synced::countDown);
    synced.await();
  }

  static List<SeatRecord> records(int from, int to) {
    return IntStream.range(from, to).mapToObj(SeatFilesTest::record).toList();
  }

  static SeatRecord record(int number) {
    return SeatRecord.newBuilder().setEntry(RaftEntry.newBuilder().setIndex(number)).build();
  }
}
