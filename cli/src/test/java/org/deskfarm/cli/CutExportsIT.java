package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

/** {@code sync} keeps a stored day when the file that would replace it is cut short. */
final class CutExportsIT extends InOwnFolders {
  private static final String TABLE =
      "policy,premium\n" + lines(6000, row -> row + "," + (20_000 + row * 13 % 7000));

  @Test
  void textThatIsCutInsideASoundGzipFile() throws Exception {
    assertHeldBack("policies.csv.gz", gzip(TABLE), gzip(cutInAnAmount(TABLE)));
  }

  @Test
  void aGzipFileOfNoBytes() throws Exception {
    assertHeldBack("policies.csv.gz", gzip(TABLE), new byte[0]);
  }

  @Test
  void aFileThatEndsAtALineBreakInsideQuotes() throws Exception {
    String text =
        "policy,premium,remark\n" + lines(900, row -> row + ",640,\"flat roof\nsurveyed\"");
    String cut = text.substring(0, text.indexOf("surveyed", text.length() / 2));
    assertHeldBack("policies.csv", text.getBytes(UTF_8), cut.getBytes(UTF_8));
  }

  @Test
  void aCopyThatIsFilledUpWithZeros() throws Exception {
    byte[] padded = Arrays.copyOf(cutInAnAmount(TABLE).getBytes(UTF_8), TABLE.length());
    assertHeldBack("policies.csv", TABLE.getBytes(UTF_8), padded);
  }

  @Test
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
