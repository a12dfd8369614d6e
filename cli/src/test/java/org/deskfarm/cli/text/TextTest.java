package org.deskfarm.cli.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonParser;
import com.google.gson.JsonPrimitive;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class TextTest {
  private final ByteArrayOutputStream out = new ByteArrayOutputStream();
  private final ByteArrayOutputStream err = new ByteArrayOutputStream();

  @ParameterizedTest
  @CsvSource({"1, 1", "22MB, 22000000", "1.5gb, 1500000000", "64KiB, 65536", "7 kB, 7000"})
  void sizesAreDecimalUnlessSaidOtherwise(String text, long bytes) {
    assertThat(Units.parseBytes(text)).isEqualTo(bytes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-1", "1,5MB", "MB", "1XB", "99999999TB"})
  void otherSizesAreRefused(String text) {
    assertThatThrownBy(() -> Units.parseBytes(text)).isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void roundingCarriesIntoTheNextUnit() {
    assertThat(Units.bytes(999_999)).isEqualTo("1.0 MB");
    assertThat(Units.duration(59_990)).isEqualTo("1 min 0 s");
    assertThat(Units.percent(0.999)).isEqualTo("99%");
  }

  @Test
  void jsonKeepsAnyTextAndPrintsNoControlCharacter() throws IOException {
    var text = new JsonPrimitive("ü\t\033\r\n" + (char) 0x9b + (char) 0x202e + (char) 0x7f + "<");

    new Terminal(out, err, false).json(text);

    assertThat(out.toString(UTF_8).strip()).matches("[ -~ü]+");
    assertThat(JsonParser.parseString(out.toString(UTF_8))).isEqualTo(text);
  }

  @Test
  void aLogGetsFewProgressLinesInANight() {
    var clock = new AtomicLong();
    try (var line = new ProgressLine(new Terminal(out, err, false), clock::get)) {
      while (clock.addAndGet(250) < 8 * 3_600_000) {
        line.update(() -> "at " + clock);
      }
    }

    assertThat(err.toString(UTF_8).lines()).hasSizeBetween(90, 120).startsWith("at 5000");
  }

  @Test
  void aTerminalsProgressLineIsErasedBeforeAMessage() {
    var terminal = new Terminal(out, err, true);
    try (var line = new ProgressLine(terminal)) {
      line.update(() -> "half\nway");
      terminal.message("done");
    }

    assertThat(err.toString(UTF_8)).isEqualTo("\r\033[Khalf\\u000away\r\033[Kdone\n");
  }
}
