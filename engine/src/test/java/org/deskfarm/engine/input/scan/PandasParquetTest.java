package org.deskfarm.engine.input.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.engine.input.scan.Records.DEFAULTS;
import static org.deskfarm.engine.input.scan.Records.plainRows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.api.Column;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.format.wire.RecordKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files that {@code make_frames.py} wrote give what pandas reads from them. */
class PandasParquetTest {
  @ParameterizedTest
  @ValueSource(strings = {"pyarrow", "fastparquet"})
  void anIndexThatIsKeptOnlyInTheNoteIsAColumn(String engine) throws IOException {
    assertThat(plainRows(DEFAULTS, file("index-" + engine)))
        .containsExactly("10|2025", "20|2023", "30|2021");
    assertThat(texts("index-" + engine, "year")).containsExactly("2025", "2023", "2021");
  }

  @Test
  void anIndexWithNoNameOrOfAnotherLengthIsNoColumn() throws IOException {
    assertThat(plainRows(DEFAULTS, file("index-stale"))).containsExactly("20", "30");
    assertThat(plainRows(DEFAULTS, file("int96-pyarrow")).getFirst()).doesNotContain("|");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pyarrow", "fastparquet"})
  void sparksKindOfTimestampIsInTheNotedZone(String engine) throws IOException {
    assertThat(texts("int96-" + engine, "at")).containsExactly("2024-01-01 00:00:00+01:00", "");
  }

  @Test
  void aMissingTimeIsEmptyWhereThereMayBeNoNulls() throws IOException {
    assertThat(
            List.of(
                texts("missing-int64", "at"),
                texts("missing-int64", "coarse"),
                texts("missing-int96", "at")))
        .containsOnly(List.of("2024-01-01 00:00:00", ""));
  }

  @Test
  void aDurationIsNoTimeOfDay() {
    assertThatThrownBy(() -> texts("missing-int64", "wait")).hasMessageContaining("duration");
  }

  private static List<String> texts(String file, String name) throws IOException {
    Column column = Column.named(name);
    List<String> texts = new ArrayList<>();
    try (RowInput rows =
        new Readers(RecordKind.CSV_ROWS, DEFAULTS, new Inference())
            .rows(file(file), List.of(column))) {
      while (rows.next()) {
        texts.add(rows.getString(column));
      }
    }
    return texts;
  }

  private static Source file(String name) throws IOException {
    Path file = Path.of("src/test/resources/parquet", name + ".parquet");
    return Source.ofBytes("in.parquet", Files.readAllBytes(file));
  }
}
