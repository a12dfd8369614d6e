package org.deskfarm.engine.input.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FrameTypesTest {
  @ParameterizedTest
  @CsvSource({
    "EST, -05:00",
    "MST, -07:00",
    "Europe/Berlin, +02:00",
    "+05:30, +05:30",
    "UTC, Z",
    "Etc/GMT-2, +02:00",
    "CST6CDT, -05:00"
  })
  void theZoneThatPandasNotedIsKnown(String zone, String offsetInJuly) {
    assertThat(zone(zone).getRules().getOffset(Instant.parse("2025-07-01T00:00:00Z")))
        .hasToString(offsetInJuly);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CST", "PST", "AST", "BST", "IST", "GMT-2", "UTC+2", "GMT+05:00", "+2"})
  void aNameThatOnlyJavaKnowsIsRefused(String zone) {
    assertThatThrownBy(() -> zone(zone)).isInstanceOf(DateTimeException.class).hasMessage(zone);
  }

  private static ZoneId zone(String zone) {
    String note =
        "{\"columns\": [{\"name\": \"loss\", \"metadata\": {\"timezone\": \"%s\"}}]}"
            .formatted(zone);
    return new FrameTypes(Map.of("pandas", note)).zone("loss");
  }

  @Test
  void fastparquetsCategoriesAreKnownByItsNote() {
    String note =
        """
        {"columns": [{"name": "excess", "pandas_type": "categorical"},
                     {"name": "paid", "pandas_type": "int64"}]}
        """;
    var types = new FrameTypes(Map.of("pandas", note));
    assertThat(types.isCategorical("excess")).isTrue();
    assertThat(types.isCategorical("paid")).isFalse();
  }
}
