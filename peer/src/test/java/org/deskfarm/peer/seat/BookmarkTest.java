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
import java.util.function.Consumer;
import org.deskfarm.core.seats.SeatDisk;
import org.deskfarm.core.seats.SeatDisk.Condition;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs that are moved, restored or cloned, on a PC that remembers how far it wrote. */
class BookmarkTest {
  @TempDir Path folder;
  @TempDir Path elsewhere;
  private Hardware hardware = new Hardware("monday", List.of("card"));

  @BeforeEach
  void begin() throws Exception {
    write(disk -> disk.replace(records(0, 3)));
  }

  @Test
  void aLogThatWasMovedIsTheLatestAlsoAfterTheRestartOfItsPc() throws Exception {
    write(disk -> disk.append(record(3)));
    replaceByCopy(log());
    hardware = new Hardware("tuesday", List.of("card", "a second card"));

    assertThat(load()).isEqualTo(Condition.LATEST);
  }

  @Test
  @Timeout(60)
  void aLogThatWasMovedSoonNeedsNoBookmark() throws Exception {
    replaceByCopy(log());

    try (var disk = open(folder)) {
      disk.load();
      do {
        sync(disk);
      } while (LogFile.read(log()).condition() == Condition.COPIED);
    }

    assertThat(LogFile.read(log()).records()).isEqualTo(records(0, 3));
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
    assertThat(load()).isEqualTo(Condition.LATEST);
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
  void aBookmarkThatAPowerCutLeftBehindVouchesForNothingAndCondemnsNothing() throws Exception {
    byte[] backup = Files.readAllBytes(log());
    byte[] behind;
    try (var disk = open(folder)) {
      disk.load();
      behind = Files.readAllBytes(bookmark());
      disk.append(record(3));
      sync(disk);
    }
    hardware = new Hardware("tuesday", hardware.networkCards());

    Files.write(bookmark(), behind);
    assertThat(load()).isEqualTo(Condition.INTACT);

    Files.write(bookmark(), behind);
    Files.write(log(), backup);
    replaceByCopy(log());
    assertThat(load()).isEqualTo(Condition.COPIED);
  }

  @Test
  void aBookmarkThatWasRestoredWithTheLogVouchesForNothing() throws Exception {
    replaceByCopy(log());
    replaceByCopy(bookmark());

    assertThat(load()).isEqualTo(Condition.COPIED);
  }

  @Test
  @KnownBug(
      slug = "stale_bookmark_vouches_for_backup",
      rank = Rank.WRONG_ANSWER,
      summary =
          "A seat's folder that is backed up, then run under the last release or on another PC, and"
              + " then restored, passes for a moved one. It can answer without a put while every PC"
              + " that has or saw the put is off.",
      failsWith = "expected: COPIED")
  void aBackupIsACopyThoughItsLogWentOnWithoutThisBookmark() throws Exception {
    Path backup = Files.copy(log(), elsewhere.resolve("backup"));
    var another = new Bookmark(elsewhere.resolve("another"), hardware);
    try (var disk = new SeatFiles(folder, another, Runnable::run, false)) {
      disk.load();
      disk.append(record(3));
      sync(disk);
    }
    Files.move(backup, log(), REPLACE_EXISTING);

    assertThat(load()).isEqualTo(Condition.COPIED);
  }

  @Test
  void aDamagedBookmarkIsNone() throws Exception {
    byte[] whole = Files.readAllBytes(bookmark());
    for (int position = 0; position < whole.length; position++) {
      byte[] flipped = whole.clone();
      flipped[position] ^= 0x10;
      Files.write(bookmark(), flipped);
      assertThat(load()).isIn(Condition.INTACT, Condition.LATEST);
    }
  }

  @Test
  void anImageOfTheWholeDiskIsACopyOnAnotherPc() throws Exception {
    hardware = new Hardware("monday", List.of("another card"));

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
