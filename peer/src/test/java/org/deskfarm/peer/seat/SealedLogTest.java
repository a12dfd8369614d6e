package org.deskfarm.peer.seat;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.deskfarm.core.quorum.log.SeatDisk;
import org.deskfarm.core.quorum.log.SeatDisk.Condition;
import org.deskfarm.core.quorum.log.SeatDisk.Contents;
import org.deskfarm.format.wire.SeatRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SealedLogTest {
  private static final String OLD = "01".repeat(32);
  private static final String NEW = "ab".repeat(32);
  private static final String SECRET = "a file's key";
  private static final SeatRecord RECORD =
      SeatRecord.newBuilder().setPart(ByteString.copyFromUtf8(SECRET)).build();

  @TempDir Path folder;

  @Test
  void nothingIsWrittenInTheClearAndAllReadsBackAlsoFromTheSpool() throws Exception {
    int parts = 2 * SeatDisk.UNSPOOLED_PARTS;
    run(SeatKeys.parse(OLD), disk -> disk.replace(records(parts)));
    run(SeatKeys.parse(OLD), disk -> disk.append(RECORD));

    assertThat(onDisk()).doesNotContain(SECRET);
    assertHolds(OLD, parts + 1);
  }

  @Test
  void aLogInTheClearIsSealedAtTheFirstStartWithAKey() throws Exception {
    run(SeatKeys.NONE, disk -> disk.replace(records(2)));
    assertThat(onDisk()).contains(SECRET);

    run(SeatKeys.parse(OLD), disk -> disk.append(RECORD));

    assertThat(onDisk()).doesNotContain(SECRET);
    assertHolds(OLD, 3);
  }

  @Test
  void oneStartWithBothKeysRetiresTheOldOne() throws Exception {
    run(SeatKeys.parse(OLD), disk -> disk.replace(records(2)));
    run(SeatKeys.parse(NEW + "\r\n" + OLD), _ -> {});

    assertHolds(NEW, 2);
    assertThatThrownBy(() -> run(SeatKeys.parse(OLD), _ -> {})).hasMessageContaining("is sealed");
  }

  @Test
  void aWrongOrMissingKeyIsRefusedAndChangesNothing() throws Exception {
    run(SeatKeys.parse(OLD), disk -> disk.replace(records(2)));
    String before = onDisk();

    assertThatThrownBy(() -> run(SeatKeys.parse(NEW), _ -> {}))
        .hasMessageEndingWith("is sealed under a key that seat_key_command didn't print");
    assertThatThrownBy(() -> SeatFiles.declareMoved(folder, SeatKeys.NONE))
        .hasMessageEndingWith("is sealed, but the settings have no seat_key_command");

    assertThat(onDisk()).isEqualTo(before);
    assertHolds(OLD, 2);
  }

  @Test
  void neitherATornTailNorDamagePassesForAWrongKey() throws Exception {
    run(SeatKeys.parse(OLD), disk -> disk.replace(records(2)));
    Files.write(log(), new byte[] {0, 0, 0, 1, 2, 3, 4, 5, 6}, StandardOpenOption.APPEND);
    assertHolds(OLD, 2);

    byte[] bytes = Files.readAllBytes(log());
    bytes[40] ^= 1;
    Files.write(log(), bytes);
    assertThat(run(SeatKeys.parse(OLD), _ -> {}).condition()).isEqualTo(Condition.DAMAGED);
  }

  @Test
  void aCommandThatGivesNoKeyIsRefusedWithoutRepeatingWhatItPrinted() {
    assertThatThrownBy(() -> SeatKeys.ask("echo " + OLD.substring(2)))
        .hasMessage("seat_key_command must print one or two lines of 64 hex digits");
    assertThatThrownBy(() -> SeatKeys.ask("true")).hasMessageContaining("must print");
    assertThatThrownBy(() -> SeatKeys.ask("sh -c 'echo " + OLD + "; exit 7'"))
        .hasMessage("seat_key_command exited with status 7");
    assertThatThrownBy(() -> SeatKeys.ask(" ")).hasMessageStartingWith("seat_key_command: ");
  }

  private void assertHolds(String key, int records) throws Exception {
    Contents contents = run(SeatKeys.parse(key), _ -> {});
    assertThat(contents.condition()).isEqualTo(Condition.INTACT);
    assertThat(contents.records()).isEqualTo(records(records));
  }

  /** One life of a peer. Returns what it found. */
  private Contents run(SeatKeys keys, Consumer<SeatDisk> writes) throws Exception {
    SeatFiles.requireKey(folder, keys);
    try (var disk = new SeatFiles(folder, Bookmark.none(), Runnable::run, false, keys)) {
      Contents found = disk.load();
      writes.accept(disk);
      SeatFilesTest.sync(disk);
      return found;
    }
  }

  private static List<SeatRecord> records(int count) {
    return Collections.nCopies(count, RECORD);
  }

  private Path log() {
    return folder.resolve("log");
  }

  private String onDisk() throws IOException {
    return Files.readString(log(), ISO_8859_1);
  }
}
