package org.deskfarm.engine.input;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrameTypesTest {
  @ParameterizedTest
  @CsvSource({"EST, -05:00", "MST, -07:00", "Europe/Berlin, +02:00", "+05:30, +05:30", "UTC, Z"})
  void theZoneThatPandasNotedIsKnown(String zone, String offsetInJuly) {
    String note =
        "{\"columns\": [{\"name\": \"loss\", \"metadata\": {\"timezone\": \"%s\"}}]}"
            .formatted(zone);
    var types = new FrameTypes(Map.of("pandas", note));

    assertThat(types.zone("loss").getRules().getOffset(Instant.parse("2025-07-01T00:00:00Z")))
        .hasToString(offsetInJuly);
  }
}
