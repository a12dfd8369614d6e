package org.deskfarm.engine.input.infer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.deskfarm.engine.input.feed.FedRows;
import org.deskfarm.engine.input.scan.Records;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.engine.input.scan.StoredFile;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.schema.ValueRange;
import org.deskfarm.format.wire.ColumnList;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.FoundSchema;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.format.wire.TypedColumn;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Columns' types and ranges, in one file and in many. Values have bars between them. */
class TypesTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          1|-20||300                  => BIGINT -20 300
          12.50|7.00|-0.25            => DECIMAL(18,2) -0.25 12.50
          12.5|13.0|7|12.25           => DECIMAL(18,2) 7.00 13.00
          $1,234.50|($12.00)          => DECIMAL(18,2) -12.00 1234.50
          0.123456789012345678|1.000000000000000000 => DECIMAL(38,18) 0.123456789012345678 1.000000000000000000
          9223372036854775807|-9223372036854775807 => BIGINT -9223372036854775807 9223372036854775807
          9223372036854775808|1       => DECIMAL(38,0)
          0.5|0.30000000000000004     => DOUBLE 0.30000000000000004 0.5
          1e-05|2                     => DOUBLE 1.0E-5 2.0
          1.5|NaN                     => DOUBLE
          10115|01067                 => VARCHAR SURE
          9|１２０|－３               => BIGINT -3 120
          9|１２．５                  => DECIMAL(18,1) 9.0 12.5
          10115|０１０６７            => VARCHAR SURE
          ２０２４－０２－２９        => DATE 2024-02-29 2024-02-29
          1|NA                        => VARCHAR MATCHING
          +4420794609|+4930123        => VARCHAR SURE
          12E3|45E1                   => VARCHAR SURE
          65-|18                      => VARCHAR PRINTING
          roof|pipe                   => VARCHAR SURE
          1,5|2                       => VARCHAR PRINTING
          01/02/2024|31/12/2024       => VARCHAR PRINTING
          20-45-67|40-11-02           => VARCHAR SURE
          12-AB-34                    => VARCHAR SURE
          true|FALSE                  => BOOLEAN
          9.5|-nan|INF                => DOUBLE
          202405070000000001|nan      => VARCHAR MATCHING
          202405070000000001|2.02405E+17 => VARCHAR CASTING
          1.123456789012345678|0.5    => DECIMAL(38,18) 0.500000000000000000 1.123456789012345678
          12.5|NA                     => VARCHAR CASTING
          900|12 000                  => VARCHAR PRINTING
          18-24|65-                   => VARCHAR MATCHING
          $100|100                    => BIGINT 100 100
          $100|£100|¥100              => VARCHAR PRINTING
          40    |-     |60            => VARCHAR MATCHING
          $ 5.00 | $ -   |$1.00       => DECIMAL(18,2) 0.00 5.00
          123|\u00a000123             => VARCHAR MATCHING
          1.250|999|12.500            => VARCHAR PRINTING
          1.250|1.035                 => DECIMAL(18,3) 1.035 1.250
          31/01/2024|00/00/0000       => VARCHAR PRINTING
          906,93|#N/A                 => VARCHAR PRINTING
          9/30/2023, 1:45:00 PM       => VARCHAR PRINTING
          | 31/01/2023                => VARCHAR PRINTING
          25JAN45                     => VARCHAR PRINTING
          2024.1.3|4000.10.15         => VARCHAR MATCHING
          4000.1.3|4000.10.15         => VARCHAR SURE
          9.5%|10.25%|-3 %            => VARCHAR MATCHING
          EUR 900.00|1,250.00 CHF     => VARCHAR MATCHING
          R$12.50                     => VARCHAR MATCHING
          12.50CR                     => VARCHAR MATCHING
          -000500.00|000012.50        => VARCHAR MATCHING
          Jan-24|Feb-24               => VARCHAR MATCHING
          +950|+1200|+2000            => VARCHAR MATCHING
          +1876|+1200|+12000          => VARCHAR MATCHING
          +44|+1876|+1000             => VARCHAR SURE
          2DR|4DR|SUV                 => VARCHAR SURE
          20Ft|40Ft                   => VARCHAR SURE
          5DR|80CR|80CR|950CR         => VARCHAR MATCHING
          20Ft|40Ft|950Ft             => VARCHAR MATCHING
          1012 AB|1012 CR|3511 XK     => VARCHAR SURE
          EUR950|EUR80|EUR1200.50     => VARCHAR MATCHING
          8/2024|9/2024|10/2024       => VARCHAR MATCHING
          9/2024|30/2024|53/2024      => VARCHAR MATCHING
          EUR950.00|EUR80.00          => VARCHAR MATCHING
          -1,250.00CHF                => VARCHAR MATCHING
          A$950                       => VARCHAR MATCHING
          950 CR|1,200 DR             => VARCHAR MATCHING
          950EUR|80EUR                => VARCHAR MATCHING
          950|#DIV/0!|800             => VARCHAR MATCHING
          950|Err:502|800             => VARCHAR MATCHING
          +44|+1|+353|+0100           => VARCHAR SURE
          PEN1001|TOP10|ABC1.20|A$B1  => VARCHAR SURE
          12CR|12AB|950XYZ            => VARCHAR SURE
          MAR-1003|MAR-1004           => VARCHAR SURE
          MOT-2001|PRO-2002|MAR-2003  => VARCHAR SURE
          9/2024|10/2024|54/2024|99/2024|100/2024 => VARCHAR SURE
          Jan-24|Feb-24|Q1-24         => VARCHAR MATCHING
          Jan-24|NA|NA|Q1-24          => VARCHAR MATCHING
          Jan-2024|Dec-9999|Dec-9999  => VARCHAR MATCHING
          01/2024|30/2024|52/2024     => VARCHAR MATCHING
          9.5%|P7|P8                  => VARCHAR SURE
          9.5%|10%|P7                 => VARCHAR MATCHING
          00950|00080|1200|7          => VARCHAR MATCHING
          September 2024              => VARCHAR MATCHING
          13/2024|01/2024             => VARCHAR MATCHING
          ABC 900|Mayor 5|>5%|2024-01|001/02/2024 => VARCHAR SURE
          2024-05-07 09:00-17:00      => VARCHAR SURE
          2999/12/31|2024/01/15       => DATE 2024-01-15 2999-12-31
          0001/01/01|2024/01/15       => VARCHAR PRINTING
          2024.05.07                  => DATE 2024-05-07 2024-05-07
          2024-05-07 23:00-05:00|2024-05-01 => TIMESTAMPTZ 2024-05-01 00:00:00+00 2024-05-08 04:00:00+00
          Tue May 07 13:45:10 UTC 2024 => TIMESTAMPTZ 2024-05-07 13:45:10+00 2024-05-07 13:45:10+00
          Tue May  7 13:45:10 2024    => TIMESTAMP 2024-05-07 13:45:10 2024-05-07 13:45:10
          Tue May 07 13:45:10 CST 2024 => VARCHAR PRINTING
          2024-02-29|1-Mar-1850       => DATE 1850-03-01 2024-02-29
          2024-02-29|2023-02-29       => VARCHAR MATCHING
          2024-02-29|7                => VARCHAR MATCHING
          20240229|20240301           => BIGINT 20240229 20240301
          2024-02-29|2024-03-01T13:05:09.25 => TIMESTAMP 2024-02-29 00:00:00 2024-03-01 13:05:09.25
          2024-03-01 00:30:00+02:00   => TIMESTAMPTZ 2024-02-29 22:30:00+00 2024-02-29 22:30:00+00
          9:05|1:05:09 PM             => TIME 09:05:00 13:05:09
          |                           => VARCHAR
          """)
  void aColumnIsJudgedFromAllItsValues(String values, String expected) throws IOException {
    assertThat(column(Records.DEFAULTS, values)).isEqualTo(expected);
  }

  @Test
  void amountsThatLookLikeCodesAreRefusedIfDeclaredAsNumbers() throws IOException {
    var declared = TextOptions.newBuilder().addAllTypes(ColumnTypes.parse("v BIGINT")).build();

    assertThat(column(declared, "EUR950|EUR7000")).contains("EUR950").doesNotContain("VARCHAR");
  }

  @Test
  void theOptionsSayHowNumbersAndDatesAreSpelled() throws IOException {
    var german = TextOptions.newBuilder().setDecimalMark(",").setDateFormat("dd.MM.yyyy");
    assertThat(column(german.build(), "1.250,5|2.000")).isEqualTo("DECIMAL(18,1) 1250.5 2000.0");
    assertThat(column(german.build(), "7.5.2024")).isEqualTo("DATE 2024-05-07 2024-05-07");
    assertThat(column(german.setDateFormat("ddMMyy").addDateColumns("v").build(), "070524"))
        .isEqualTo("DATE 2024-05-07 2024-05-07");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          v varchar       => 1|2         => VARCHAR SURE
          V DECIMAL(4, 2) => 007|99.5    => DECIMAL(4,2) 7.00 99.50
          "v" DATE, n INT => 20240229    => DATE 2024-02-29 2024-02-29
          v DOUBLE        => 12.50       => DOUBLE 12.5 12.5
          v BOOLEAN       => Y|0         => BOOLEAN
          v DECIMAL(4,2)  => 1|100       => line 3: --types has v DECIMAL(4,2), but the value "100" is no
          v DECIMAL(4,2)  => 1.005       => has more than 2 decimals
          v TINYINT       => -128|128    => line 3
          v FLOAT         => inf|1e50    => line 3
          v DECIMAL(38,0) => 1e+05|1.23457E+11 => line 3: --types has v DECIMAL(38,0), but the value "1.23457E+11" has an exponent
          v BIGINT        => NA          => is not a number
          v DATE          => 2024-02-29 13:00 => is no DATE
          """)
  void declaredTypesOverruleAndAreChecked(String types, String values, String expected)
      throws IOException {
    assertThat(
            column(TextOptions.newBuilder().addAllTypes(ColumnTypes.parse(types)).build(), values))
        .contains(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "v",
        "v MONEY",
        "v DECIMAL",
        "v DECIMAL(39,2)",
        "v DECIMAL(2,3)",
        "v INT,",
        "v INT, v INT"
      })
  void aBadListOfTypesIsRefused(String types) {
    assertThatThrownBy(() -> ColumnTypes.parse(types)).hasMessageStartingWith("--types");
  }

  /** Files have ampersands between them, and their order doesn't matter. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          1 & 2.50 & 0.125               => DECIMAL(18,3) 0.125 2.500
          999999999999999999 & 0.5       => DECIMAL(38,1) 0.5 999999999999999999.0
          1.25 & 1e+20                   => DOUBLE 1.25 1.0E20
          | & 7                          => BIGINT 7 7
          1,5 & 2                        => VARCHAR PRINTING
          1,5 & P7                       => VARCHAR PRINTING
          1,5 & roof                     => VARCHAR PRINTING
          10115 & 01067                  => VARCHAR SURE
          2024-01-01 & 2024-01-02 08:00  => TIMESTAMP 2024-01-01 00:00:00 2024-01-02 08:00:00
          9007199254740993 & 1e+20       => VARCHAR CASTING
          2024-01-01 & 7                 => VARCHAR MATCHING
          roof & 7                       => VARCHAR MATCHING
          2024-01-02 08:00 & 2024-01-02 08:00Z => VARCHAR CASTING
          0.6666666666666666|0.5 & 0.3333333333333333 => DOUBLE
          0.5 & 0.3333333333333333       => DOUBLE
          30-Jan-24 & 3-Sept-24          => VARCHAR PRINTING
          $100 & £100                    => VARCHAR PRINTING
          1.250 & 999                    => VARCHAR PRINTING
          1.250|999 & 0.5                => DECIMAL(18,3) 0.500 999.000
          """)
  void typesWidenWithoutLossOrConflict(String files, String expected) throws IOException {
    List<String> each = List.of(files.split(" & ", -1));
    assertThat(column(Records.DEFAULTS, each.toArray(String[]::new))).contains(expected);
    assertThat(column(Records.DEFAULTS, each.reversed().toArray(String[]::new))).contains(expected);
  }

  @Test
  void aFormatLosesNoZoneAndNoTime() throws IOException {
    var options = TextOptions.newBuilder().setDateFormat("dd.MM.yyyy HH.mm VV");
    assertThat(
            column(options.build(), "07.05.2024 13.45 EUROPE/BERLIN|07.05.2024 13.45 US/EASTERN"))
        .isEqualTo("TIMESTAMPTZ 2024-05-07 11:45:00+00 2024-05-07 17:45:00+00");
    assertThat(column(options.build(), "27.10.2024 02.30 Europe/Berlin"))
        .isEqualTo("VARCHAR PRINTING");
    assertThat(column(options.setDateFormat("dd.MM.yyyy hh.mm").build(), "07.05.2024 09.15"))
        .isEqualTo("VARCHAR PRINTING");
  }

  @Test
  void anOptionIsAppliedOrLeavesDoubt() throws IOException {
    var digits = TextOptions.newBuilder().setDateFormat("ddMMyyyy").setFirstYear(1910);
    assertThat(column(digits.build(), "31012023|01032024")).isEqualTo("VARCHAR PRINTING");
    assertThat(column(digits.build(), "99999999")).startsWith("BIGINT");
    assertThat(column(digits.addDateColumns("n").build(), "15-Jan-25"))
        .isEqualTo("DATE 1925-01-15 1925-01-15");
    var others = TextOptions.newBuilder().setDecimalMark(",").addNumberColumns("n").build();
    assertThat(column(others, "1.035")).isEqualTo("VARCHAR MATCHING");
    assertThat(column(others, "1035")).startsWith("BIGINT");
    assertThat(column(others.toBuilder().addNumberColumns("v").build(), "-00950|00012,5"))
        .isEqualTo("DECIMAL(18,1) -950.0 12.5");
    assertThat(
            column(
                TextOptions.newBuilder().addNullWords("NA").addNullWords("-999").build(),
                "7|NA| NA|\"NA\"|-999|12"))
        .isEqualTo("BIGINT 7 12");
  }

  /** Each # is twelve digits. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      textBlock =
          """
          1234.###|12.5|.###3333      => DOUBLE
          .###3333                    => DOUBLE
          12.###|18.#402587|3.3E-02   => DOUBLE
          0.0000##3333|1234567.5      => DOUBLE
          0.##3333|12.5               => DOUBLE
          0.#33333333|12.5            => DECIMAL(38,20)
          1234.560000000000000000|0E-18 => DOUBLE
          12.##|NaN                   => DOUBLE
          12.#3333333|NaN             => VARCHAR
          12.560000000000000000|0.5   => DECIMAL(38,18)
          1234.###|202405070000000001 => VARCHAR
          ##.##|0.5                   => VARCHAR
          """)
  void quotientsThatNoDecimalHoldsAreDoubles(String pattern, String expected) throws IOException {
    String values = pattern.replace("#", "3".repeat(12));
    assertThat(column(Records.DEFAULTS, values)).startsWith(expected);
    assertThat(column(Records.DEFAULTS, values.split("\\|", -1))).startsWith(expected);
  }

  @Test
  void zerosThatPadAnAmountPast20DecimalsLeaveItExact() throws IOException {
    String values = "1234567.10#|-123456789012345.67#|0.00#".replace("#", "0".repeat(28));
    String expected = "DECIMAL(38,20)";
    assertThat(column(Records.DEFAULTS, values)).isEqualTo(expected);
    assertThat(column(Records.DEFAULTS, values.split("\\|", -1))).isEqualTo(expected);
    assertThat(FedRows.of(Records.fetched("/a", "v\n" + values.replace('|', '\n'))).toString())
        .contains("-123456789012345.67");
  }

  @Test
  void aNumberAmongNamesIsAName() throws IOException {
    String names = IntStream.range(1, 40).mapToObj("a"::repeat).collect(Collectors.joining("|"));
    assertThat(column(Records.DEFAULTS, "1664|" + names)).isEqualTo("VARCHAR SURE");
    assertThat(column(Records.DEFAULTS, "1664|".repeat(50) + names)).isEqualTo("VARCHAR MATCHING");
    assertThat(column(Records.DEFAULTS, "NA|".repeat(5_000) + "1,250"))
        .isEqualTo("VARCHAR PRINTING");
  }

  @Test
  void columnsMatchByName() throws IOException {
    TableSchema table =
        TableSchema.of(
            List.of(
                judged("policy_id,Dx,\n1,2,\n", Records.DEFAULTS),
                judged(",dx,Dx,Policy ID,dx\n0,1,2,3,4\n", Records.DEFAULTS)));
    assertThat(table.fields())
        .map(field -> field.column().getName() + field.files())
        .containsExactly("policy_id2", "Dx2", "column01", "dx1", "dx_11");
    assertThat(table.files())
        .map(TableSchema.TableFile::fields)
        .containsExactly(List.of(0, 1, -1), List.of(2, 3, 1, 0, 4));
  }

  /** Stored numbers and single splits must give what the whole text gives. */
  @ParameterizedTest
  @ValueSource(strings = {"", "0012", "NA", "1.005", "2023-02-29", "1e+05", "2024-01-01 08:00"})
  void aRareValueCountsHoweverTheFileIsStored(String rare) throws IOException {
    var random = new Random(1);
    var text = new StringBuilder("id,code,paid,day,at\n");
    for (int row = 0; row < 20_000; row++) {
      String day = LocalDate.ofEpochDay(random.nextInt(20_000)).toString();
      text.append(row + ",");
      text.append(
          row == 15_000
              ? String.join(",", Collections.nCopies(4, rare))
              : "%d,%s,%s,%3$s 10:%d"
                  .formatted(
                      random.nextInt(1_000, 9_999),
                      BigDecimal.valueOf(random.nextInt(), 2),
                      day,
                      random.nextInt(10, 60)));
      text.append('\n');
    }
    Manifest whole = judged(text.toString(), Records.DEFAULTS).getManifest();
    for (int chunkSize : new int[] {100_000, 22_000_000}) {
      List<FoundSchema> splits = new ArrayList<>();
      for (Source split :
          StoredFile.put(folder, text.toString().getBytes(UTF_8), chunkSize)
              .sources(RecordKind.CSV_ROWS, 1)) {
        splits.add(FileSchema.judge(split, Records.DEFAULTS).found(split.path()));
      }
      FoundSchema joined = TableSchema.ofSplits(splits);
      assertThat(ColumnTypes.unpack(joined.getColumns()))
          .isEqualTo(ColumnTypes.unpack(whole.getColumns()));
      assertThat(joined.getSummary().getRangesList()).isEqualTo(whole.getSummary().getRangesList());
      assertThat(joined.getSummary().getRows()).isEqualTo(20_000);
    }
  }

  /** A put stores any bytes, and a query must be able to read what the put has judged. */
  @Test
  void anyValueCanBeReadAsTheTypeThatItWasJudgedToHave() throws IOException {
    List<String> pieces =
        List.of(
            "0",
            "1",
            "12",
            "345",
            "99999999999999999",
            ".",
            ",",
            "-",
            "+",
            "e",
            "E+",
            "e-9",
            " ",
            "(",
            ")",
            "$",
            "€",
            "%",
            ":",
            "/",
            "2024-05-07",
            "10:30",
            "T",
            "Z",
            "May",
            "inf",
            "true",
            "Total",
            "All",
            "\u00a0");
    var random = new Random(1);
    for (int round = 0; round < 10_000; round++) {
      var text = new StringBuilder("v\tw\n");
      for (int field = 2 * random.nextInt(1, 3); field > 0; field--) {
        random
            .ints(random.nextInt(5), 0, pieces.size())
            .forEach(piece -> text.append(pieces.get(piece)));
        text.append(field % 2 == 0 ? '\t' : '\n');
      }
      var options =
          TextOptions.newBuilder()
              .setHasHeader(true)
              .setDecimalMark(List.of("", ".", ",").get(round % 3))
              .build();
      Source file = Records.fetched("/a", text.toString());
      ColumnList columns = FileSchema.judge(file, options).columns();
      try (var reader = Inference.rows(file.beingJudged(), options)) {
        while (columns.getColumnsCount() > 0 && reader.next()) {
          assertThatCode(() -> reader.typedValue(0).spell(reader.field(0), columns.getColumns(0)))
              .as(text.toString())
              .doesNotThrowAnyException();
        }
      }
    }
  }

  private static String column(TextOptions options, String... valuesByFile) throws IOException {
    List<NamedFile> files = new ArrayList<>();
    try {
      for (String values : valuesByFile) {
        files.add(judged("n\tv\n1\t" + values.replace("|", "\n1\t") + "\n", options));
      }
      TableSchema.Field field = TableSchema.of(files).fields().getLast();
      TypedColumn column = field.column();
      return ColumnTypes.spell(column)
          + field
              .range()
              .map(
                  range ->
                      " "
                          + ValueRange.spell(column, range.least())
                          + " "
                          + ValueRange.spell(column, range.greatest()))
              .orElse(
                  column.getType() == ColumnType.VARCHAR
                      ? " " + field.doubt().map(doubt -> doubt.allowed().name()).orElse("SURE")
                      : "");
    } catch (IllegalArgumentException refusal) {
      return String.valueOf(refusal.getMessage());
    }
  }

  static NamedFile judged(String text, TextOptions options) throws IOException {
    FileSchema schema = FileSchema.judge(Records.fetched("/a", text), options);
    if (schema.problem() != null) {
      throw new IllegalArgumentException(schema.problem());
    }
    var manifest =
        Manifest.newBuilder().setColumns(schema.storedColumns()).setSummary(schema.summary());
    return NamedFile.newBuilder().setPath("/a").setManifest(manifest).build();
  }
}
