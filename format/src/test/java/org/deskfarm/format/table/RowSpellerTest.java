package org.deskfarm.format.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.deskfarm.format.column.MalformedException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RowSpellerTest {
  private static final List<String> PREFIXES =
      List.of("", "", "", "P", "ABCDEFGH", "\"", "\"x", "é", "a\0", "\0a");

  @AutoClose private final TableWriter writer = new TableWriter((byte) ',');

  @Test
  void numbersOfEveryLengthAndSpellingComeBack() {
    for (int seed = 0; seed < 1000; seed++) {
      byte[] text = text(new Random(seed));
      byte[] spelled = new byte[text.length];

      table(text, text.length).spell(spelled, 0);

      assertThat(spelled).as("seed %d", seed).isEqualTo(text);
    }
  }

  @Test
  void aTableOfAnotherLengthThanItStatesIsRefusedWithinThatLength() {
    for (int seed = 0; seed < 100; seed++) {
      byte[] text = text(new Random(seed));
      int stated = text.length + (seed % 2 == 0 ? 1 : -1) * (1 + seed / 4);
      Table table = table(text, stated);
      byte[] spelled = new byte[stated + 100];

      assertThatThrownBy(() -> table.spell(spelled, 0)).isInstanceOf(MalformedException.class);
      assertThat(Arrays.copyOfRange(spelled, stated, spelled.length)).containsOnly(0);
    }
  }

  private Table table(byte[] text, int statedLength) {
    assertThat(writer.encode(text, 0, text.length)).isEqualTo(text.length);
    var table = new Table();
    System.arraycopy(writer.bytes(), 0, table.buffer(writer.size()), 0, writer.size());
    table.load(writer.size(), statedLength);
    return table;
  }

  private static byte[] text(Random random) {
    StringBuilder[] rows = new StringBuilder[64 + random.nextInt(600)];
    Arrays.setAll(rows, _ -> new StringBuilder());
    for (int left = 2 + random.nextInt(4); left > 0; left--) {
      String prefix = PREFIXES.get(random.nextInt(PREFIXES.size()));
      String ending = left > 1 ? "," : random.nextBoolean() ? "\n" : "\r\n";
      int longest = 1 + random.nextInt(16);
      int padded = random.nextBoolean() ? 1 : 1 + random.nextInt(16);
      boolean signed = random.nextInt(3) == 0;
      for (StringBuilder row : rows) {
        long power = Math.powExact(10L, 1 + random.nextInt(longest));
        long value = random.nextBoolean() ? random.nextLong(power) : power / 10 - random.nextInt(2);
        String digits = Long.toString(value);
        row.append(prefix).append(signed && value > 0 && random.nextBoolean() ? "-" : "");
        row.repeat('0', Math.max(0, padded - digits.length())).append(digits);
        row.append(prefix.startsWith("\"") ? "\"" : "").append(ending);
      }
    }
    return String.join("", rows).getBytes(ISO_8859_1);
  }
}
