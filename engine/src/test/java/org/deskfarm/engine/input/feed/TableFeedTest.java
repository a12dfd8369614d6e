package org.deskfarm.engine.input.feed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.engine.input.scan.Records.fetched;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.engine.input.scan.ParquetTest;
import org.deskfarm.engine.input.scan.Records;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.engine.input.scan.StoredFile;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.Quoting;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableFeedTest {
  @TempDir Path folder;

  /** A field as it is written, and as it must be fed. */
  private record Spelling(String written, String fed) {
    Spelling(Object both) {
      this(both.toString(), both.toString());
    }
  }

  @ParameterizedTest
  @CsvSource({"22000000, 1, 0", "22000000, 3, 9", "150000, 2, 3000"})
  void storedColumnsGiveWhatTheirTextSays(int chunkSize, int slices, int rowsPerNull)
      throws IOException {
    var random = new Random(1);
    var file = new StringBuilder("id,paid,day,spelled,far,policy,kind,note,rate,big,ok,at\n");
    List<String> expected = new ArrayList<>();
    for (int row = 0; row < 20_000; row++) {
      List<Spelling> fields =
          row(random, row).stream()
              .map(
                  each ->
                      rowsPerNull > 0 && random.nextInt(rowsPerNull) == 0
                          ? new Spelling("", "NULL")
                          : each)
              .toList();
      file.append(
          fields.stream().map(Spelling::written).collect(Collectors.joining(",", "", "\n")));
      expected.add(fields.stream().map(Spelling::fed).collect(Collectors.joining("|")));
    }
    byte[] bytes = file.toString().getBytes(UTF_8);
    QueryTable table = FedRows.tableOf(Records.local(bytes));
    StoredFile stored = StoredFile.put(folder, bytes, chunkSize);

    for (StoredFile each : List.of(stored, stored.judged(bytes))) {
      assertIterableEquals(
          expected,
          FedRows.of(table, table.getColumnsList(), each.sources(RecordKind.CSV_ROWS, slices)));
    }
  }

  /** The first row widens some types, so that the others' stored numbers must be converted. */
  private static List<Spelling> row(Random random, int row) {
    BigDecimal paid = BigDecimal.valueOf(random.nextInt(-9_000, 900_000), row < 9_000 ? 2 : 1);
    LocalDate day = LocalDate.ofEpochDay(random.nextInt(-500, 500));
    BigDecimal rate = BigDecimal.valueOf(random.nextInt(1, 10_000), 4);
    String note =
        row > 15_000
            ? "é, \"" + row + "\""
            : row > 10_000 ? "é" + row : "n " + Long.toString(random.nextLong(), 36);
    return List.of(
        new Spelling(row - 50),
        new Spelling(paid.toString(), paid.setScale(2).toString()),
        new Spelling(day),
        new Spelling(day.toString().replace('-', '/'), day.toString()),
        new Spelling(row % 7_000 == 6_999 ? "9999-12-31" : day),
        new Spelling("%06d".formatted(random.nextInt(1_000_000))),
        new Spelling(List.of("Fire", "NA", "Escape of water from pipes").get(random.nextInt(3))),
        new Spelling(row > 15_000 ? '"' + note.replace("\"", "\"\"") + '"' : note, note),
        row == 0
            ? new Spelling("1e3", "1000.0")
            : new Spelling(rate.toString(), "" + rate.doubleValue()),
        new Spelling(row == 0 ? "123456789012345678901234" : "" + random.nextInt()),
        row % 2 == 0 ? new Spelling("true", "1") : new Spelling("false", "0"),
        new Spelling(day + " 13:45:07", day + "T13:45:07Z"));
  }

  @Test
  void aFoldersColumnsMatchByNameAndWiden() throws IOException {
    var german = TextOptions.newBuilder().setDecimalMark(",").setDateFormat("dd.MM.yyyy").build();
    assertThat(
            FedRows.of(
                fetched("/a", "policy_id,paid,day\n01067,5,2024-05-07 13:00\n"),
                fetched("/b", "Day;Policy ID;paid;paid;\n8.5.2024;10115;1.250,50;x;\n", german),
                fetched("/c", ",paid\n7,\"\"\n8,1\n")))
        .containsExactly(
            "01067|5.00|2024-05-07T13:00:00Z|NULL|NULL",
            "10115|1250.50|2024-05-08T00:00:00Z|x|NULL",
            "NULL|NULL|NULL|NULL|7",
            "NULL|1.00|NULL|NULL|8");
  }

  @Test
  void aFileWithNoneOfTheColumnsStillHasItsRows() throws IOException {
    List<Source> files = List.of(fetched("/a", "id\n1\n2\n"), fetched("/b", "id,paid\n3,4\n"));
    QueryTable table = FedRows.tableOf(files);
    assertThat(FedRows.of(table, List.of(table.getColumns(1)), files))
        .containsExactly("NULL", "NULL", "4");
  }

  @Test
  void textThatIsNotUtf8IsRefused() {
    assertThatThrownBy(
            () -> FedRows.of(fetched("/a", "id,town\n1,Köln\n".getBytes(ISO_8859_1), null)))
        .hasMessageContainingAll("/a, line 2", "\"town\"", "--encoding");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pyarrow", "duckdb", "spark"})
  void parquetKeepsEmptyTextApartFromNull(String writer) throws IOException {
    assertThat(FedRows.of(parquet(writer)))
        .containsExactly(
            "1|12.50|12345678901234567890.1234|2024-02-29|2024-05-31T13:45:00Z|1.23456789012E11|1|a,\"b\"\n"
                + "é",
            "2" + "|NULL".repeat(7),
            "-3|-0.01|-0.0001|1969-12-31|1969-12-31T23:59:59.123456Z|0.1|0|");
  }

  @Test
  void parquetWidensBesideText() throws IOException {
    List<Source> files =
        List.of(parquet("pyarrow"), fetched("/a", "id,paid,day\n1e3,0.125,2024-05-07 13:00\n"));
    QueryTable table = FedRows.tableOf(files);
    assertThat(FedRows.of(table, Stream.of(3, 1, 0).map(table::getColumns).toList(), files))
        .containsExactly(
            "2024-02-29T00:00:00Z|12.500|1.0",
            "NULL|NULL|2.0",
            "1969-12-31T00:00:00Z|-0.010|-3.0",
            "2024-05-07T13:00:00Z|0.125|1000.0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "VARCHAR; a||\"\"| x |Total|A|--|(1 row)|sep=|; a|NULL|| x |Total|A|--|(1 row)|sep=|NULL",
        "VARCHAR; PAR1|\"x\0\0y\"; PAR1|x\0\0y",
        "VARCHAR; \uFEFFb|c; \uFEFFb|c",
        "DOUBLE; -nan|-inf|1e+20|-0.0|5e-324; NaN|-Infinity|1.0E20|-0.0|4.9E-324",
        "FLOAT; 0.1|7.038531e-26; 0.1|7.038531E-26",
        "BIGINT; -9223372036854775808|; -9223372036854775808|NULL",
        "DATE; 0001-03-01 (BC)|12000-01-01|infinity; 0000-03-01|+12000-01-01|+5881580-07-11",
        "TIME; 24:00:00|01:02:03.5; PT24H|PT1H2M3.5S",
        "TIMESTAMPTZ; 2024-05-07 13:00:00+00|0900-01-01 00:00:00.25+00;"
            + " 2024-05-07T13:00:00Z|0900-01-01T00:00:00.250Z",
        "UUID; f0000000-0000-4000-8000-000000000001; f0000000-0000-4000-8000-000000000001",
        "BLOB; a\\x5Cb|\"\"; a\\b|"
      })
  void aQuerysOutputIsReadAsItWasWritten(SqlType.Kind kind, String written, String fed)
      throws IOException {
    var options =
        TextOptions.newBuilder().addColumns("a").setDelimiter(",").setQuoting(Quoting.DOUBLED);
    options.getOutputBuilder().setFromQuery(true);
    var table = QueryTable.newBuilder();
    table.addColumnsBuilder().setName("a").getTypeBuilder().setKind(kind);
    Source part = fetched("/out/part-00000", written.replace('|', '\n') + "\n", options.build());

    assertThat(FedRows.of(table.build(), table.getColumnsList(), List.of(part)))
        .containsExactly(fed.split("\\|", -1));
  }

  private static Source parquet(String name) throws IOException {
    return Source.ofBytes("/" + name, ParquetTest.file(name));
  }
}
