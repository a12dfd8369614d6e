package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.RecordKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files that aren't the plain text that their first bytes suggest. */
class DisguisedFilesTest {
  @TempDir Path folder;

  @Test
  void zlibOfAMiddleLevelIsUnpackedOrRefused() throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var deflater = new Deflater(3);
        var out = new DeflaterOutputStream(packed, deflater)) {
      out.write("fire\nflood\n".getBytes(UTF_8));
    }

    try {
      assertThat(
              Records.lines(
                  List.of(Source.ofBytes("perils.deflate", packed.toByteArray())),
                  Records.DEFAULTS))
          .containsExactly("1:fire", "2:flood");
    } catch (TaskException refusal) {
      assertThat(refusal).hasMessageContaining("perils.deflate");
    }
  }

  @Test
  void aDatabaseIsRefused() {
    // The header's text and its page size. Most of a new database's first page is empty.
    byte[] database = Arrays.copyOf("SQLite format 3\0\u0010\0\1\1\0@  ".getBytes(UTF_8), 4096);
    database[4095] = '\n';

    assertThatThrownBy(
            () ->
                Records.lines(List.of(Source.ofBytes("claims.sqlite", database)), Records.DEFAULTS))
        .isInstanceOf(TaskException.class)
        .hasMessageContaining("claims.sqlite");
  }

  @Test
  void soAreTheFilesOfSasAndAccess() {
    for (String start :
        List.of(
            "\0".repeat(12) + "\u00c2\u00ea\u0081`",
            "HEADER RECORD*******LIBRARY HEADER RECORD!!!!!!!",
            "\0\1\0\0Standard ACE DB")) {
      byte[] file = Arrays.copyOf(start.getBytes(ISO_8859_1), 4096);

      assertThatThrownBy(() -> Records.lines(Records.local(file), Records.DEFAULTS))
          .hasMessageContaining("binary");
    }
  }

  @Test
  void aFileWithHivesDelimiterIsCutBetweenRows() throws IOException {
    byte[] file =
        ("id\1remark\n" + "7\1\"water damage\nin the cellar\nand hall\"\n".repeat(3_000))
            .getBytes(UTF_8);

    assertThat(
            Records.rows(
                StoredFile.put(folder, file, 10_000).sources(RecordKind.CSV_ROWS, 1),
                Records.DEFAULTS))
        .isEqualTo(Records.rows(Records.local(file), Records.DEFAULTS));
  }

  @Test
  void hivesTextMayStartAsAnOrcFileDoes() throws IOException {
    Source prices = Source.ofBytes("prices", "ORCL\u0001104.06\n".getBytes(UTF_8));

    assertThat(Records.lines(List.of(prices), Records.DEFAULTS)).hasSize(1);
  }
}
