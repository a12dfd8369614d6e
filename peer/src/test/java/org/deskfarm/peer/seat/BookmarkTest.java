package org.deskfarm.peer.seat;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.deskfarm.peer.seat.SeatFilesTest.record;
import static org.deskfarm.peer.seat.SeatFilesTest.records;
import static org.deskfarm.peer.seat.SeatFilesTest.sync;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.deskfarm.core.quorum.log.SeatDisk;
import org.deskfarm.core.quorum.log.SeatDisk.Condition;
import org.deskfarm.format.wire.SeatRecord;
import org.deskfarm.format.wire.SeatVote;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs that are moved, restored or cloned, on a PC that remembers how far it wrote. */
class BookmarkTest {
  @TempDir Path folder;
  @TempDir Path elsewhere;
  private MachineIdentity hardware = new MachineIdentity("monday", List.of("card"));

  @BeforeEach
  void begin() throws Exception {
    write(disk -> disk.replace(records(0, 3)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"card", "another PC's card"})
  void aLogThatWasMovedIsACopyUntilSomebodySaysSoAndThenNeedsNoNote(String card) throws Exception {
    replaceByCopy(log());
    hardware = new MachineIdentity("tuesday", List.of(card));
    assertThat(load()).isEqualTo(Condition.COPIED);

    SeatFiles.declareMoved(folder, SeatKeys.NONE);
    try (var disk = open(folder)) {
      assertThat(disk.load().condition()).isEqualTo(Condition.ORIGINAL);
      disk.append(record(3));
      sync(disk);
    }

    assertThat(folder).isDirectoryNotContaining("glob:**/moved-*");
    assertThat(load()).isEqualTo(Condition.ORIGINAL);
    assertThat(LogFile.read(log(), SeatKeys.NONE).records()).isEqualTo(records(0, 4));
  }

  @Test
  void theNoteOfAMoveSaysNothingOfABackupThatCarriesIt() throws Exception {
    replaceByCopy(log());
    SeatFiles.declareMoved(folder, SeatKeys.NONE);

    replaceByCopy(log());

    assertThat(load()).isEqualTo(Condition.COPIED);
  }

  @Test
  void nobodysWordOutweighsABookmarkThatIsFurtherOn() throws Exception {
    Path backup = Files.copy(log(), elsewhere.resolve("backup"));
    write(disk -> disk.append(record(3)));
    Files.move(backup, log(), REPLACE_EXISTING);

    SeatFiles.declareMoved(folder, SeatKeys.NONE);

    assertThat(load()).isEqualTo(Condition.COPIED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupThatIsWrittenOverTheLogWithNoDateStaysACopyUntilItIsWrittenAnew(boolean rewritten)
      throws Exception {
    byte[] backup = Files.readAllBytes(log());
    write(rewritten ? disk -> disk.replace(records(0, 1)) : disk -> disk.append(record(3)));
    Files.write(log(), backup);

    assertThat(List.of(load(), load())).containsOnly(Condition.COPIED);
    write(disk -> disk.replace(records(0, 3)));
    assertThat(load()).isEqualTo(Condition.ORIGINAL);
  }

  @Test
  void soDoesOneOfALogThatAnEarlierReleaseBegan() throws Exception {
    Files.delete(bookmark());
    Files.delete(log());
    write(disk -> disk.replace(List.of()));
    Files.delete(bookmark());
    write(disk -> disk.append(record(0)));
    byte[] backup = Files.readAllBytes(log());
    write(disk -> disk.append(record(1)));
    Files.delete(log());
    Files.write(log(), backup);

    assertThat(load()).isEqualTo(Condition.COPIED);
  }

  @Test
  void aBookmarkThatAPowerCutLeftBehindKnowsItsPcByItsCardAndVouchesForNoCopy() throws Exception {
    byte[] backup = Files.readAllBytes(log());
    byte[] behind;
    try (var disk = open(folder)) {
      disk.load();
      behind = Files.readAllBytes(bookmark());
      disk.append(record(3));
      sync(disk);
    }

    hardware = new MachineIdentity("tuesday", hardware.networkCards());
    Files.write(bookmark(), behind);
    assertThat(load()).isEqualTo(Condition.ORIGINAL);

    hardware = new MachineIdentity("tuesday", List.of());
    Files.write(bookmark(), behind);
    assertThat(load()).isEqualTo(Condition.INTACT);

    Files.write(bookmark(), behind);
    Files.write(log(), backup);
    replaceByCopy(log());
    assertThat(load()).isEqualTo(Condition.COPIED);
  }

  @Test
  void aProcessThatIsKilledAtAnyMomentLeavesAnOriginal() throws Exception {
    for (int round = 0; round < 60; round++) {
      try (var disk = open(folder)) {
        assertThat(disk.load().condition()).isEqualTo(Condition.ORIGINAL);
        disk.append(record(round));
        disk.sync(() -> {});
        if (round % 3 == 0) {
          disk.replace(records(0, 3));
        }
        LockSupport.parkNanos(round * 100_000L);
      }
    }
  }

  @Test
  void aBookmarkThatWasRestoredWithTheLogVouchesForNothing() throws Exception {
    replaceByCopy(log());
    replaceByCopy(bookmark());

    assertThat(load()).isEqualTo(Condition.COPIED);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void aBackupIsACopyThoughItsLogWentOnUnderTheLastRelease(boolean inPlace, boolean madeLater)
      throws Exception {
    restoreABackupAfter(this::appendWithNoBookmark, inPlace, madeLater);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void aBackupIsACopyThoughItsLogWentOnWithAnotherCacheFolder(boolean inPlace, boolean madeLater)
      throws Exception {
    restoreABackupAfter(this::appendWithAnotherBookmark, inPlace, madeLater);
  }

  @Test
  void soIsOneThatWasMadeUnderTheLastReleaseAndPutBackInPlace() throws Exception {
    restoreABackupAfter(this::appendWithNoBookmark, true, true);
  }

  @Test
  void aLogThatWentOnInItsOwnFileWithNoBookmarkTakesAPersonsWord() throws Exception {
    appendWithNoBookmark(3);
    assertThat(load()).isEqualTo(Condition.COPIED);

    SeatFiles.declareMoved(folder, SeatKeys.NONE);

    assertThat(load()).isEqualTo(Condition.ORIGINAL);
  }

  @Test
  void aBackupDoesNotEscapeItsBookmarkByAStartWithAnotherCacheFolder() throws Exception {
    byte[] backup = Files.readAllBytes(log());
    write(disk -> disk.append(record(3)));
    Files.write(log(), backup);

    try (var disk = openWithAnotherBookmark()) {
      assertThat(disk.load().condition()).isEqualTo(Condition.COPIED);
    }
  }

  @Test
  void aNewCacheFolderTakesAPersonsWordOnceAndAnEmptiedOneNone() throws Exception {
    appendWithAnotherBookmark(3);
    assertThat(load()).isEqualTo(Condition.COPIED);
    SeatFiles.declareMoved(folder, SeatKeys.NONE);
    write(disk -> disk.append(record(4)));
    assertThat(load()).isEqualTo(Condition.ORIGINAL);

    Files.delete(bookmark());

    assertThat(load()).isEqualTo(Condition.INTACT);
  }

  @Test
  void aLogThatWasBegunWithNoBookmarkGoesWithAnyCacheFolder() throws Exception {
    try (var disk = new SeatFiles(folder, Bookmark.none(), Runnable::run, true)) {
      disk.load();
      disk.replace(records(0, 3));
      sync(disk);
    }

    try (var disk = openWithAnotherBookmark()) {
      assertThat(disk.load().condition()).isEqualTo(Condition.INTACT);
    }
  }

  @Test
  @Timeout(120)
  void aLogThatWasBegunWithNoBookmarkComesToNameOne() throws Exception {
    Files.delete(bookmark());
    try (LogFile earlier = LogFile.draft(folder, records(0, 3), 1, "", SeatKeys.NONE)) {
      earlier.install(log());
    }

    try (var disk = open(folder)) {
      assertThat(disk.load().condition()).isEqualTo(Condition.INTACT);
      disk.append(record(3));
      do {
        sync(disk);
      } while (LogFile.read(log(), SeatKeys.NONE).generation() == 1);
      sync(disk);
    }

    assertThat(LogFile.read(log(), SeatKeys.NONE).records()).isEqualTo(records(0, 4));
    assertThat(load()).isEqualTo(Condition.ORIGINAL);
    try (var disk = openWithAnotherBookmark()) {
      assertThat(disk.load().condition()).isEqualTo(Condition.COPIED);
    }
  }

  @Test
  void aLogThatNoBookmarkHasEverFollowedIsACopy() throws Exception {
    Files.delete(bookmark());
    try (LogFile earlier = LogFile.draft(folder, records(0, 3))) {
      earlier.install(log());
    }

    assertThat(List.of(load(), load())).containsOnly(Condition.COPIED);
  }

  @ParameterizedTest
  @CsvSource({"6, COPIED", "7, COPIED", "8, ORIGINAL"})
  void aPersonsWordForALogWithNoGenerationCountsOnlyIfItIsFurtherOn(int term, Condition expected)
      throws Exception {
    write(disk -> disk.append(vote(7)));
    write(disk -> disk.replace(List.of()));
    try (LogFile earlier = LogFile.draft(folder, List.of())) {
      earlier.append(Stream.concat(records(0, 3).stream(), Stream.of(vote(term))).toList());
      earlier.install(log());
    }

    assertThat(List.of(load(), load())).containsOnly(Condition.COPIED);
    SeatFiles.declareMoved(folder, SeatKeys.NONE);
    assertThat(load()).isEqualTo(expected);
  }

  @Test
  void aDamagedBookmarkIsNone() throws Exception {
    byte[] whole = Files.readAllBytes(bookmark());
    for (int position = 0; position < whole.length; position++) {
      byte[] flipped = whole.clone();
      flipped[position] ^= 0x10;
      Files.write(bookmark(), flipped);
      assertThat(load()).isIn(Condition.INTACT, Condition.ORIGINAL);
    }
  }

  @Test
  void anImageOfTheWholeDiskIsACopyOnAnotherPc() throws Exception {
    hardware = new MachineIdentity("monday", List.of("another card"));

    assertThat(load()).isEqualTo(Condition.COPIED);
  }

  @Test
  void aCloneBesideItsRunningOriginalIsACopy() throws Exception {
    Path twin = Files.createDirectory(elsewhere.resolve("twin"));
    try (var disk = open(folder);
        var clone = open(twin)) {
      disk.load();
      Files.copy(log(), twin.resolve("log"));

      assertThat(clone.load().condition()).isEqualTo(Condition.COPIED);
    }
  }

  private interface Appender {
    void append(int number) throws Exception;
  }

  private void restoreABackupAfter(Appender otherRun, boolean inPlace, boolean madeLater)
      throws Exception {
    long bookmarked = FileIdentities.changedNanos(log());
    if (madeLater) {
      otherRun.append(3);
    }
    byte[] backup = Files.readAllBytes(log());
    otherRun.append(4);
    do {
      Files.write(log(), backup);
    } while (FileIdentities.changedNanos(log()) == bookmarked);
    if (!inPlace) {
      replaceByCopy(log());
    }

    assertThat(load()).isEqualTo(Condition.COPIED);
    hardware = new MachineIdentity("tuesday", hardware.networkCards());
    assertThat(load()).isEqualTo(Condition.COPIED);
  }

  private void appendWithNoBookmark(int number) throws IOException {
    try (LogFile file = LogFile.open(log(), SeatKeys.NONE)) {
      file.append(List.of(record(number)));
    }
  }

  private void appendWithAnotherBookmark(int number) throws Exception {
    try (var disk = openWithAnotherBookmark()) {
      SeatDisk.Contents found = disk.load();
      if (found.condition() == Condition.COPIED) {
        disk.replace(found.records());
      }
      disk.append(record(number));
      sync(disk);
    }
  }

  private SeatFiles openWithAnotherBookmark() {
    var another = new Bookmark(elsewhere.resolve("another"), hardware);
    return new SeatFiles(folder, another, Runnable::run, false);
  }

  private static SeatRecord vote(int term) {
    return SeatRecord.newBuilder().setVote(SeatVote.newBuilder().setTerm(term)).build();
  }

  private void replaceByCopy(Path file) throws IOException {
    Files.move(Files.copy(file, file.resolveSibling("copy")), file, REPLACE_EXISTING);
  }

  private Path log() {
    return folder.resolve("log");
  }

  private Path bookmark() {
    return elsewhere.resolve("bookmark");
  }

  private SeatFiles open(Path seat) {
    return new SeatFiles(seat, new Bookmark(bookmark(), hardware), Runnable::run, false);
  }

  private Condition load() throws IOException {
    try (var disk = open(folder)) {
      return disk.load().condition();
    }
  }

  private void write(Consumer<SeatDisk> writes) throws Exception {
    try (var disk = open(folder)) {
      disk.load();
      writes.accept(disk);
      sync(disk);
    }
  }
}
