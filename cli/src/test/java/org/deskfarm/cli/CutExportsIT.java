package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

/** {@code sync} keeps a stored day when the file that would replace it is cut short. */
final class CutExportsIT extends InOwnFolders {
  private static final String TABLE =
      "policy,premium\n" + lines(6000, row -> row + "," + (20_000 + row * 13 % 7000));

  @Test
  @KnownBug(
      slug = "sync_stores_cut_row_inside_gzip",
      rank = Rank.MISREAD_INPUT,
      summary =
          "`sync` replaces a good day with a sound gzip file whose text stops in the middle of a"
              + " row.",
      failsWith = "the day was replaced")
  void textThatIsCutInsideASoundGzipFile() throws Exception {
    assertHeldBack("policies.csv.gz", gzip(TABLE), gzip(cutInAnAmount(TABLE)));
  }

  @Test
  @KnownBug(
      slug = "sync_replaces_day_with_empty_gzip",
      rank = Rank.MISREAD_INPUT,
      summary = "`sync` replaces a good day with the empty `.gz` file that a killed `gzip` leaves.",
      failsWith = "the day was replaced")
  void aGzipFileOfNoBytes() throws Exception {
    assertHeldBack("policies.csv.gz", gzip(TABLE), new byte[0]);
  }

  @Test
  @KnownBug(
      slug = "sync_stores_file_cut_inside_quotes",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "`sync` replaces a good day with a CSV file that stops at a line break inside quotes, and"
              + " queries of the table then fail.",
      failsWith = "the day was replaced")
  void aFileThatEndsAtALineBreakInsideQuotes() throws Exception {
    String text =
        "policy,premium,remark\n" + lines(900, row -> row + ",640,\"flat roof\nsurveyed\"");
    String cut = text.substring(0, text.indexOf("surveyed", text.length() / 2));
    assertHeldBack("policies.csv", text.getBytes(UTF_8), cut.getBytes(UTF_8));
  }

  @Test
  @KnownBug(
      slug = "sync_stores_zero_filled_copy",
      rank = Rank.MISREAD_INPUT,
      summary =
          "`sync` replaces a good day with a copy that stops in the middle of a row and is filled"
              + " up with zero bytes.",
      failsWith = "the day was replaced")
  void aCopyThatIsFilledUpWithZeros() throws Exception {
    byte[] padded = Arrays.copyOf(cutInAnAmount(TABLE).getBytes(UTF_8), TABLE.length());
    assertHeldBack("policies.csv", TABLE.getBytes(UTF_8), padded);
  }

  @Test
  @KnownBug(
      slug = "sync_stores_cut_row_of_fixed_width_text",
      rank = Rank.MISREAD_INPUT,
      summary =
          "`sync` replaces a good day with fixed-width text that stops in the middle of a row.",
      failsWith = "the day was replaced")
  void fixedWidthTextWithAShortLastLine() throws Exception {
    String text = lines(3000, row -> "POL%06d %d".formatted(row, 20_000 + row * 13 % 7000));
    assertHeldBack("policies.txt", text.getBytes(UTF_8), cutInAnAmount(text).getBytes(UTF_8));
  }

  private void assertHeldBack(String name, byte[] whole, byte[] cut) throws Exception {
    String path = "2023-03-01/" + name;
    file("export/2023-02-28/" + name, whole);
    file("export/" + path, whole);
    run("sync", local("export"), "~/t", "--settle=0s");
    file("export/" + path, cut);
    Deskfarm.Result again = farm.run("sync", local("export"), "/" + own + "/t", "--settle=0s");
    run("get", "~/t/" + path, local("stored"));
    assertThat(Files.readAllBytes(local("stored")))
        .withFailMessage("the day was replaced")
        .isEqualTo(whole);
    assertThat(again.expect(1).err()).contains(path);
  }

  private static String cutInAnAmount(String text) {
    return text.substring(0, text.indexOf('\n', text.length() / 2) - 3);
  }

  private static byte[] gzip(String text) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(text.getBytes(UTF_8));
    }
    return packed.toByteArray();
  }
}
