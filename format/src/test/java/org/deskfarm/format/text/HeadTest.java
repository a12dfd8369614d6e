package org.deskfarm.format.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class HeadTest {
  private static final List<String> PLAIN = List.of("1", "abc", ",", "\n", "\r\n", "\t", "\u00e9");
  private static final List<String> ODD =
      List.of("\"", ",\"", "\r", "\0", "\4\u0080", "x\u009c", "\u00f0\u00ff\u00ff", "%PDF-1.4 ");

  @Test
  void aStartThatSettlesAFileSaysWhatAllOfItWould() {
    var random = new Random(1);
    int settled = 0;
    for (int trial = 0; trial < 2_000; trial++) {
      var text = new StringBuilder();
      int rarity = 1 << random.nextInt(12);
      int oddFrom = random.nextInt(3) * 700;
      while (text.length() < 5_000) {
        boolean odd = text.length() >= oddFrom && (text.isEmpty() || random.nextInt(rarity) == 0);
        List<String> pieces = odd ? ODD : PLAIN;
        text.append(pieces.get(random.nextInt(pieces.size())));
      }
      byte[] file = text.toString().getBytes(ISO_8859_1);
      int length = random.nextInt(2_500);
      if (Head.isSettledBy(file, length)) {
        settled++;
        assertThat(FileKind.of(file, file.length)).isEqualTo(FileKind.TEXT);
        assertThat(Head.of(file, length)).isEqualTo(Head.of(file, file.length));
      }
    }
    assertThat(settled).isBetween(200, 1_800);
  }
}
