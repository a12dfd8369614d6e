package org.deskfarm.engine.input.scan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Text;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.format.wire.MapTask;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On the files that {@code make.py} wrote, beside them in the resources. */
public class ParquetTest {
  private static final Column PAID = Column.named("paid");
  private static final Column DAY = Column.named("day");

  /** These options must not touch a typed value. */
  private final Readers readers =
      new Readers(
          RecordKind.CSV_ROWS,
          TextOptions.newBuilder().setDecimalMark(",").setDateFormat("yyyy-dd-MM").build(),
          new Inference());

  @ParameterizedTest
  @ValueSource(strings = {"pyarrow", "duckdb", "spark"})
  void everyWritersValuesAreSpelledAlike(String writer) throws IOException {
    List<String> lines = new ArrayList<>();
    try (RowInput rows = open(file(writer))) {
      lines.add(String.join("|", rows.columnNames()));
      while (rows.next()) {
        lines.add(
            String.join(
                "|",
                IntStream.range(0, 8).mapToObj(at -> rows.plainField(at).toString()).toList()));
      }
    }
    assertThat(lines)
        .containsExactly(
            "id|paid|big|day|at|rate|ok|note",
            "1|12.50|12345678901234567890.1234|2024-02-29|2024-05-31"
                + " 13:45:00|123456789012|true|a,\"b\"\n"
                + "é",
            "2|||||||",
            "-3|-0.01|-0.0001|1969-12-31|1969-12-31 23:59:59.123456|0.1|false|");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pyarrow", "duckdb", "spark"})
  void accessorsAreAsStrictAsForText(String writer) throws IOException {
    try (RowInput row = open(file(writer))) {
      assertThat(row.next()).isTrue();
      assertThat(row.getScaled(PAID, 2)).isEqualTo(1250);
      assertThat(row.getScaled(PAID, 3)).isEqualTo(12500);
      assertThat(row.getDouble(PAID)).isEqualTo(12.5);
      assertThat(row.getDecimal(Column.named("big"))).isEqualTo("12345678901234567890.1234");
      assertThat(row.getLong(Column.named("rate"))).isEqualTo(123456789012L);
      assertThat(row.getDate(DAY)).isEqualTo(LocalDate.of(2024, 2, 29));
      assertThat(row.getDate(Column.named("at"))).isEqualTo(LocalDate.of(2024, 5, 31));
      assertThatThrownBy(() -> row.getLong(PAID)).isInstanceOf(BadRecordException.class);

      assertThat(row.next()).isTrue();
      assertThat(row.isEmpty(PAID)).isTrue();
      assertThatThrownBy(() -> row.getScaled(PAID, 2)).isInstanceOf(BadRecordException.class);
      assertThatThrownBy(() -> row.getEpochDay(DAY)).isInstanceOf(BadRecordException.class);

      assertThat(row.next()).isTrue();
      assertThat(row.lineNumber()).isEqualTo(3);
      assertThat(row.getLong(Column.named("ID"))).isEqualTo(-3);
      assertThat(row.getYear(DAY)).isEqualTo(1969);
      assertThat(row.next()).isFalse();
    }
  }

  @Test
  void oddNamesAndTypesAreReadAndNestedColumnsRefusedByName() throws IOException {
    try (RowInput row = open(file("odd"))) {
      assertThat(row.next()).isTrue();
      assertThat(
              Stream.of(
                      "id",
                      "policy_id",
                      "count",
                      "small",
                      "utc",
                      "time",
                      "single",
                      "nothing",
                      "kind")
                  .map(name -> row.getString(Column.named(name))))
          .containsExactly(
              "1",
              "P1",
              "18446744073709551615",
              "4294967295",
              "1970-01-01 00:00:01.5+00:00",
              "00:01:01",
              "0.1",
              "",
              "fire");
      assertThat(row.getDouble(Column.named("text"))).isEqualTo(1234.5);
      assertThatThrownBy(() -> row.getDouble(Column.named("nan"))).hasMessageContaining("NaN");
      assertThatThrownBy(() -> row.getString(Column.named("tags")))
          .hasMessageContaining("\"tags\" is nested");
      assertThatThrownBy(() -> row.requireColumns(List.of(Column.named("owner"))))
          .hasMessageContaining("\"owner\" is nested");
    }
  }

  @Test
  void aFileThatIsCutShortOrReadAsLinesIsRefused() throws IOException {
    byte[] whole = file("duckdb");
    assertThatThrownBy(() -> open(Arrays.copyOf(whole, whole.length - 9)))
        .isInstanceOf(TaskException.class)
        .hasMessageContaining("in.parquet: the Parquet file is cut short");
    assertThatThrownBy(() -> readers.lines(Source.ofBytes("in.parquet", whole)))
        .hasMessageContaining("--csv-columns");
  }

  @ParameterizedTest
  @ValueSource(strings = {"duckdb", "spark"})
  void noDamagedByteOfAFooterHidesRows(String writer) throws IOException {
    byte[] whole = file(writer);
    long rows = countRows(whole);
    int end = whole.length - Long.BYTES;
    int footer = ByteBuffer.wrap(whole).order(ByteOrder.LITTLE_ENDIAN).getInt(end);
    for (int at = end - footer; at < end; at++) {
      for (int value : new int[] {0, 0x7f}) {
        byte[] damaged = whole.clone();
        damaged[at] = (byte) value;
        try {
          assertThat(countRows(damaged))
              .as("with %d at %d", value, at)
              .isGreaterThanOrEqualTo(rows);
        } catch (TaskException refused) {
          assertThat(refused).hasMessageContaining("in.parquet");
        }
      }
    }
  }

  private long countRows(byte[] file) throws IOException {
    long rows = 0;
    try (RowInput input = open(file)) {
      while (input.next()) {
        rows++;
      }
    }
    return rows;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBitThatFlipsInADecodedValueFailsTheTask(boolean inBatches) throws Exception {
    Source source = Source.ofBytes("in.parquet", file("pyarrow"));
    try (RowInput rows = readers.rows(source, List.of())) {
      RowBatch batch = rows.batches();
      var share = SampleShare.of(MapTask.getDefaultInstance(), List.of(source)).getFirst();
      Callable<Boolean> next = inBatches ? () -> batch.next(share) : rows::next;
      assertThat(next.call()).isTrue();
      Text note = (inBatches ? batch.row(0) : rows).peekText(Column.named("note"));

      note.bytes()[note.offset()] ^= 2;

      assertThatThrownBy(
              () -> {
                while (next.call()) {}
              })
          .isInstanceOfSatisfying(
              TaskException.class,
              e -> assertThat(e.failure().getBlame()).isEqualTo(Blame.CORRUPTION));
    }
  }

  private RowInput open(byte[] file) throws IOException {
    return readers.rows(Source.ofBytes("in.parquet", file), List.of());
  }

  public static byte[] file(String name) throws IOException {
    try (InputStream in = ParquetTest.class.getResourceAsStream("/parquet/" + name + ".parquet")) {
      return requireNonNull(in).readAllBytes();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {16_000_000, 1_000_000_000})
  void aWideFileGivesTheSameValuesInAnyMemory(long memoryBytes) throws IOException {
    int row = 0;
    try (RowInput rows = scenarios(memoryBytes)) {
      for (; rows.next(); row++) {
        for (int column = row % 97; column < rows.fieldCount(); column += 97) {
          int value = row / 1000 + column;
          assertThat(rows.plainField(column)).hasToString(value % 7 == 0 ? "" : "" + value);
        }
      }
    }
    assertThat(row).isEqualTo(20_000);
  }

  @Test
  void aPageThatCannotFitIsRefusedForThat() throws IOException {
    try (RowInput rows = scenarios(100_000)) {
      assertThat(rows.next()).isTrue();
      assertThatThrownBy(() -> rows.plainField(0))
          .hasMessageContainingAll("\"p0\" has a page of 20,000 values", "--memory");
    }
  }

  private static RowInput scenarios(long memoryBytes) throws IOException {
    var program = Program.newBuilder().setRecords(RecordKind.CSV_ROWS).setMemoryBytes(memoryBytes);
    return new Readers(program.build(), new Inference())
        .rows(Source.ofBytes("in.parquet", file("scenarios")), List.of());
  }
}
