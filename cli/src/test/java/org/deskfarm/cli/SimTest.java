package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.ByteArrayOutputStream;
import org.deskfarm.cli.text.Terminal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code deskfarm sim}, on an office of 20 PCs. */
final class SimTest {
  private final ByteArrayOutputStream out = new ByteArrayOutputStream();
  private final ByteArrayOutputStream err = new ByteArrayOutputStream();

  @Test
  void aRoomyOfficeIsOnTime() {
    assertThat(sim("--disk-speed 1GB --json")).isZero();
    JsonObject forecast = JsonParser.parseString(out.toString(UTF_8)).getAsJsonObject();
    assertThat(forecast.get("nights_on_time").getAsInt()).isOne();
    assertThat(forecast.get("bottleneck").getAsString()).isEqualTo("cores");
    assertThat(forecast.get("promise_violations").getAsInt()).isZero();
  }

  @Test
  void aMissedNightNamesWhatTheOfficeLacks() {
    assertThat(sim("--disk 1GB")).isZero();
    assertThat(out.toString(UTF_8)).contains("0 of 1", "room on the disks");
  }

  @ParameterizedTest
  @CsvSource({
    "--cores NaN, --cores must be",
    "--reads 1TB, a part of --data",
    "--disk 100MB, don't fit",
    "--start tepid, SPARE"
  })
  void wrongUsageExits2AndSaysWhy(String options, String objection) {
    assertThat(sim(options)).isEqualTo(2);
    assertThat(err.toString(UTF_8)).contains(objection);
  }

  private int sim(String options) {
    String line = "sim --peers 20 --data 12GB --office calm --nights 1 " + options;
    return Main.run(new Terminal(out, err, false), line.split(" "));
  }
}
