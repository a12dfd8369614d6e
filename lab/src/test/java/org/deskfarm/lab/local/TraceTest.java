package org.deskfarm.lab.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.deskfarm.lab.local.Trace.Event;
import org.deskfarm.lab.local.Trace.Step;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TraceTest {
  @TempDir private Path folder;

  private Trace read(String text) throws IOException {
    return Trace.read(
        Files.writeString(folder.resolve("trace.csv"), text),
        List.of("/1/1", "/1/2", "/2/1", "/2/2"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "at_s,peer,event\n0.25,3,sleep\n2,3,wake\n",
        "\uFEFF\"At_s\",\"Peer\",\"Event\"\r\n\".25\", 3, Sleep\r\n,,\r\n\r\n2.0,3,wake"
      })
  void aSpreadsheetsFileReadsLikeACleanOne(String text) throws IOException {
    assertThat(read(text).steps())
        .containsExactly(
            new Step(Duration.ofMillis(250), 3, Event.SLEEP),
            new Step(Duration.ofSeconds(2), 3, Event.WAKE));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "4,0,join    | sorted by time",
        "-1,0,join   | not a time",
        "NaN,0,join  | not a time",
        "1e99,0,join | not a time",
        "6,4,join    | numbered 0 to 3",
        "6,site:3,cut | site:2 and floor:2/2",
        "6,0,explode | none of the events",
        "6,0         | 3 fields"
      })
  void aBadRowIsNamed(String row, String cause) {
    assertThatThrownBy(() -> read("at_s,peer,event\n5,0,crash\n" + row))
        .hasMessageContainingAll("trace.csv, line 3", cause);
  }

  @Test
  void aRowMayNameASiteOrAFloor() throws IOException {
    assertThat(read("at_s,peer,event\n0,site:2,isolate\n0,floor:1/2,crash").steps())
        .containsExactly(
            new Step(Duration.ZERO, 2, Event.ISOLATE, List.of(2, 3)),
            new Step(Duration.ZERO, 3, Event.ISOLATE, List.of(2, 3)),
            new Step(Duration.ZERO, 1, Event.CRASH));
  }

  @Test
  void theHeaderIsRequired() {
    assertThatThrownBy(() -> read("1,0,crash")).hasMessageContaining("at_s,peer,event");
  }

  @ParameterizedTest
  @ValueSource(strings = {"typical-hour", "exodus", "sleepers", "storm"})
  void theExamplesSuitTwelvePeers(String name) throws IOException {
    assertThat(
            Trace.read(Path.of("../examples/traces", name + ".csv"), Collections.nCopies(12, "1"))
                .steps())
        .isNotEmpty();
  }
}
