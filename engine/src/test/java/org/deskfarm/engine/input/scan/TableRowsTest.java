package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.engine.input.scan.Records.DEFAULTS;
import static org.deskfarm.format.wire.RecordKind.CSV_ROWS;
import static org.deskfarm.format.wire.RecordKind.LINES;

import java.io.IOException;
import java.nio.file.Path;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Row;
import org.deskfarm.api.Serial;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job can't tell whether its rows were stored as tables: the same file as text is the oracle. */
class TableRowsTest {
  private static final int ROWS = 12_000;
  private static final Column ID = Column.named("id");
  private static final Column CODE = Column.named("code");
  private static final Column DAY = Column.named("day");
  private static final Column AMOUNT = Column.named("amount");
  private static final Column NOTE = Column.named("note");

  private static final List<Serial> SERIALS =
      List.of(Serial.of(CODE, "P", 7), Serial.of(CODE, "P", 6), Serial.of(CODE, "Q", 7));
  private static final Serial FOUR_DIGIT_ID = Serial.of(ID, "", 4);

  @TempDir Path folder;
  private int rowsFromTables;

  @ParameterizedTest
  @CsvSource({
    "',', false, false, 22000000, 1",
    "';', true,  true,  22000000, 1",
    "'|', true,  false, 300000,   1",
    "',', false, true,  400000,   2",
    "',', true,  false, 22000000, 2"
  })
  void tablesGiveTheSameValuesErrorsAndLines(
      String delimiter, boolean windows, boolean quoted, int chunkSize, int slices)
      throws IOException {
    byte[] file = file(delimiter, windows, quoted);
    StoredFile stored = StoredFile.put(folder, file, chunkSize);

    assertThat(read(stored.sources(CSV_ROWS, slices), DEFAULTS))
        .isEqualTo(read(Records.local(file), DEFAULTS));
    assertThat(rowsFromTables).isGreaterThan(ROWS / 10);
    assertThat(Records.lines(stored.sources(LINES, slices), DEFAULTS))
        .isEqualTo(Records.lines(Records.local(file), DEFAULTS));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        ",|0.00    |1  |M/d/yyyy               |M/d/yyyy  |''|''",
        ",|0.0##   |8  |yyyy-MM-dd HH:mm:ss.SSS|''        |''|NULL",
        ";|0.###   |8  |ddMMMyy:HH:mm:ss       |''        |''|''",
        ",|0.000   |1  |yyyyMMdd               |''        |''|\"\"",
        ";|0.00    |100|dd.MM.yyyy h:mm a      |dd.MM.yyyy|, |''",
        ";|#,##0.00|100|dd/MM/yyyy             |MM/dd/yyyy|. |''"
      })
  void decimalsBlanksAndSpelledDatesGiveWhatTheirTextWould(
      String delimiter,
      String amounts,
      int divisor,
      String days,
      String format,
      String mark,
      String blank)
      throws IOException {
    var random = new Random(1);
    Locale locale = mark.equals(",") ? Locale.GERMANY : Locale.US;
    var amount = new DecimalFormat(amounts, DecimalFormatSymbols.getInstance(locale));
    var day = DateTimeFormatter.ofPattern(days, Locale.US);
    var text = new StringBuilder(String.join(delimiter, "id", "amount", "day", "note") + "\n");
    for (int row = 0; row < ROWS; row++) {
      var time = LocalDateTime.ofEpochSecond(random.nextLong(1L << 31), 0, ZoneOffset.UTC);
      String paid = amount.format((double) (random.nextInt() >> (8 + row % 24)) / divisor);
      text.append(
          String.join(
              delimiter,
              "" + row,
              row % 7 == 0 ? blank : paid,
              row % 11 == 0 ? blank : day.format(time),
              "-".repeat(20) + "\n"));
    }
    byte[] file = text.toString().getBytes(UTF_8);
    var options = DEFAULTS.toBuilder().setDateFormat(format).setDecimalMark(mark).build();
    Function<Row, String> view =
        row ->
            row.isEmpty(AMOUNT)
                + outcome(() -> row.getLong(AMOUNT))
                + outcome(() -> row.getDouble(AMOUNT))
                + outcome(() -> row.getDecimal(AMOUNT))
                + outcome(() -> row.getScaled(AMOUNT, 2))
                + row.isEmpty(DAY)
                + outcome(() -> row.getDate(DAY));

    assertThat(read(StoredFile.put(folder, file, 22_000_000).sources(CSV_ROWS, 1), options, view))
        .isEqualTo(read(Records.local(file), options, view));
    assertThat(rowsFromTables).isGreaterThan(ROWS / 10);
  }

  @Test
  void onlyTheHeadOfASmallFileIsReadAsText() throws IOException {
    var random = new Random(1);
    var text = new StringBuilder("id,amount,note\n");
    for (int row = 0; row < ROWS; row++) {
      text.append(row + "," + random.nextInt(1_000_000) + ",paid\n");
    }
    byte[] file = text.toString().getBytes(UTF_8);
    Function<Row, String> view = row -> row.getLong(ID) + " " + row.getLong(AMOUNT);
    assertThat(read(StoredFile.put(folder, file, 22_000_000).sources(CSV_ROWS, 1), DEFAULTS, view))
        .isEqualTo(read(Records.local(file), DEFAULTS, view));
    assertThat(rowsFromTables).isGreaterThan(ROWS - 100);
  }

  @Test
  void aJobsOwnDateFormatStillApplies() throws IOException {
    assertReadAlike(file(",", false, false), DEFAULTS.toBuilder().setDateFormat("yyyy-dd-MM"));
    assertThat(rowsFromTables).isPositive();
  }

  @Test
  void tablesAreReadAsTextIfTheJobSplitsOrDecodesThemOtherwise() throws IOException {
    assertReadAlike(file(", ", false, false), DEFAULTS.toBuilder());
    byte[] latin = new String(file(",", false, false), UTF_8).getBytes(ISO_8859_1);
    assertReadAlike(latin, DEFAULTS.toBuilder().setEncoding("windows-1252"));
    assertThat(rowsFromTables).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "x"})
  void tablesHideNeitherHeadersNorStrayQuotes(String value) throws IOException {
    String header = "id\tnote\n";
    String rows =
        new Random(1)
            .ints(40_000, 0, 1 << 20)
            .mapToObj(i -> value + i + "\troof\n")
            .collect(joining());
    byte[] joined = (header + rows + header + rows).getBytes(UTF_8);
    assertThat(count(joined)).isEqualTo(80_000);
    assertThat(rowsFromTables).isPositive();
    byte[] stray = (header + rows + "1\t\"a\n2\tb\"\n" + rows).getBytes(UTF_8);
    assertThatThrownBy(() -> count(stray)).hasMessageContaining("line 40002: quotes enclose");
  }

  private int count(byte[] file) throws IOException {
    List<Source> sources = StoredFile.put(folder, file, 22_000_000).sources(CSV_ROWS, 1);
    return read(sources, DEFAULTS, row -> row.getString(ID)).size();
  }

  private void assertReadAlike(byte[] file, TextOptions.Builder options) throws IOException {
    assertThat(read(StoredFile.put(folder, file, 22_000_000).sources(CSV_ROWS, 1), options.build()))
        .isEqualTo(read(Records.local(file), options.build()));
  }

  /** Has a few blank rows, impossible dates and odd amounts, and no last line end. */
  private static byte[] file(String delimiter, boolean windows, boolean quoted) {
    var random = new Random(1);
    String end = windows ? "\r\n" : "\n";
    List<String> notes =
        delimiter.length() > 1
            ? List.of("", "café")
            : List.of("", "café", "\"\"", "\"a, \"\"b\"\"\"", "\"c\n1,2\r\n\"");
    var text = new StringBuilder(windows ? "\ufeff" : "");
    text.append(String.join(delimiter, "id", "code", "day", "amount", "note", "padding"));
    for (int row = 0; row < ROWS; row++) {
      String quote = quoted ? "\"" : "";
      Object day = row % 997 == 0 ? "2023-02-30" : LocalDate.ofEpochDay(random.nextLong(12) * 31);
      Object amount = row == 6000 ? "1e3" : row == 6001 ? "" : random.nextInt() >> (row % 32);
      text.append(row == 11_000 ? end + end : end)
          .append(
              String.join(
                  delimiter,
                  quote + row + quote,
                  quote + "P%07d".formatted(random.nextInt(5_000_000)) + quote,
                  quote + day + quote,
                  quote + amount + quote,
                  notes.get(random.nextInt(notes.size())),
                  "-".repeat(40) + random.nextInt(3)));
    }
    return text.toString().getBytes(UTF_8);
  }

  private List<String> read(List<Source> sources, TextOptions options) throws IOException {
    return read(sources, options, TableRowsTest::describe);
  }

  private List<String> read(List<Source> sources, TextOptions options, Function<Row, String> view)
      throws IOException {
    List<String> rows = new ArrayList<>();
    for (Source source : sources) {
      try (var reader = Inference.rows(source, options)) {
        for (boolean more = true; more; ) {
          TableRows table = reader.nextTable();
          while (table != null && table.next()) {
            rowsFromTables++;
            rows.add(view.apply(table));
          }
          more = table != null || (reader.next() && rows.add(view.apply(reader)));
        }
      }
    }
    return rows;
  }

  private static String describe(Row row) {
    // Errors are slow to make, so only some rows are asked for what they can't give.
    boolean misread = row.getLong(ID) % 100 == 0;
    return List.of(
            RecordReader.location(row),
            row.getLong(ID),
            row.getString(ID),
            row.getString(CODE),
            row.getLong(SERIALS.getFirst()),
            misread ? SERIALS.stream().map(code -> outcome(() -> row.getLong(code))).toList() : "",
            misread ? outcome(() -> row.getLong(FOUR_DIGIT_ID)) : "",
            row.getString(NOTE),
            row.isEmpty(NOTE),
            outcome(() -> row.getDate(DAY) + " in " + row.getYear(DAY)),
            outcome(() -> row.getLong(AMOUNT) + " or " + row.getDouble(AMOUNT)),
            misread ? outcome(() -> row.getLong(CODE)) + outcome(() -> row.getLong(DAY)) : "",
            misread ? outcome(() -> row.getYear(ID)) + outcome(() -> row.getLong(NOTE)) : "")
        .toString();
  }

  private static String outcome(Supplier<Object> value) {
    try {
      return value.get().toString();
    } catch (BadRecordException e) {
      return e.toString();
    }
  }
}
