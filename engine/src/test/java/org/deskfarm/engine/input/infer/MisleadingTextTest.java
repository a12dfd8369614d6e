package org.deskfarm.engine.input.infer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Row;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.scan.LineReader;
import org.deskfarm.engine.input.scan.Readers;
import org.deskfarm.engine.input.scan.Records;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.engine.input.scan.StoredFile;
import org.deskfarm.engine.input.scan.TableRows;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Text that invites a wrong reading. Where a refusal is right too, it must name the cause. */
class MisleadingTextTest {
  @TempDir Path folder;

  @Test
  void smallAmountsAreMadeAsPlainAsLargeOnes() throws IOException {
    String file = "claim,paid\n1,\"(1,500.00)\"\n2,(500.00)\n3,$7.25\n4,40.00-\n";

    assertThat(rows(file, options().setDecimalMark(".")))
        .containsExactly("1|-1500.00", "2|-500.00", "3|7.25", "4|-40.00");
  }

  @Test
  void aDecimalCommaIsNotTakenForTheDelimiter() throws IOException {
    var options = options().setDecimalMark(",").addColumns("policy").addColumns("paid");

    assertReadOrRefused(
        () -> rows("A;12,50\nB;7,25\n", options), List.of("A|12.50", "B|7.25"), "--delimiter");
  }

  @Test
  void datesStoredByColumnKeepTheirDay() throws IOException {
    String pattern = "yyyyMMdd HH.mm";
    var random = new Random(1);
    LocalDateTime first = LocalDateTime.of(2025, 3, 9, 0, 0);
    List<LocalDateTime> times =
        IntStream.range(0, 40_000)
            .mapToObj(_ -> first.plusMinutes(random.nextInt(20_000)))
            .toList();
    String file =
        times.stream()
            .map(DateTimeFormatter.ofPattern(pattern)::format)
            .collect(Collectors.joining("\n1,", "id,at\n1,", "\n"));

    List<LocalDate> read =
        asAJavaJobReads(
            file.getBytes(UTF_8),
            options().setDateFormat(pattern),
            row -> row.getDate(Column.named("at")));

    assertThat(
            IntStream.range(0, times.size())
                .filter(row -> !read.get(row).equals(times.get(row).toLocalDate()))
                .count())
        .as("rows with another day")
        .isZero();
  }

  @Test
  void anAsciiFileIsNotConvertedFromUtf16() throws IOException {
    assertReadOrRefused(
        () -> rows("claim,paid\n1,10\n", options().setEncoding("UTF-16")),
        List.of("1|10"),
        "data.csv");
  }

  @Test
  void aPrefixIsFoundInsideQuotes() throws IOException {
    assertReadOrRefused(
        () ->
            rows(
                "\"claim\",\"paid\"\n\"A\",10\n\"Total\",10\n", options().addSkipPrefixes("Total")),
        List.of("A|10"),
        "--skip-prefix");
  }

  @Test
  void aSecondHeaderWithOtherColumnsIsRefused() {
    String file =
        "claim,paid,reserve,remark\n"
            + "1,10,900,open\n".repeat(80)
            + "claim,reserve,paid,comment\n2,900,10,open\n";

    assertThatThrownBy(() -> rows(file, options())).hasMessageContaining("line 82");
  }

  @Test
  void anAmountIsNoDateWhereverItsRowStands() throws IOException {
    String file = "loss,recovered\n" + "010225,0\n".repeat(80) + "010225,987654\n010225,120500\n";

    assertReadOrRefused(
        () -> List.of(rows(file, options().setDateFormat("ddMMyy")).getLast().split("\\|", -1)[1]),
        List.of("120500"),
        "--date-columns");
  }

  @Test
  void moreThan64RowsCanBeSkipped() throws IOException {
    var options = options().setSkipRows(100).addColumns("kind").addColumns("number");

    assertReadOrRefused(
        () -> rows("skipped,1\n".repeat(100) + "kept,2\n", options),
        List.of("kept|2"),
        "--skip-rows");
  }

  @Test
  void columnsThatDifferInCaseAreMatchedByName() throws IOException {
    assertReadOrRefused(
        () ->
            Records.plainRows(
                Records.DEFAULTS,
                Records.fetched("/a.csv", "dx,Dx\n1,800\n"),
                Records.fetched("/b.csv", "Dx,dx\n900,2\n")),
        List.of("1|800", "2|900"),
        "/b.csv");
  }

  @Test
  void whatAnExportAddsToItsRowsIsLeftOut() throws IOException {
    String table = "id,paid\r\nA,1\r\n";
    assertReadOrRefused(
        () -> rows("id\n--\nA\nB\n(2 rows)\n", options()), List.of("A", "B"), "--skip-prefix");
    for (String file :
        List.of(
            "id,paid\r\n--,----\r\nA,1\r\n".repeat(2),
            table + "\u001a" + table,
            table + "A,1\u001a",
            table + "A,1\u001a\0\0",
            table + "A,1\r\n\0\0\0")) {
      assertReadOrRefused(() -> rows(file, options()), List.of("A|1", "A|1"), "data.csv");
    }
  }

  @Test
  void aRowThatRunsIntoZerosIsRefused() {
    for (int zeros : new int[] {3, 3_000_000}) {
      assertThatThrownBy(() -> rows("id,paid\nA,1250\nB,12" + "\0".repeat(zeros), options()))
          .hasMessageContaining("zero bytes");
    }
  }

  @Test
  void aRowOfPaddingIsLeftOutOfATableToo() throws IOException {
    var random = new Random(1);
    String rows =
        IntStream.range(0, 40_000)
            .mapToObj(
                row ->
                    row % 2_000 == 1_999
                        ? "\u001a,,\r\n"
                        : "C%d-%d,%d,%d\r\n"
                            .formatted(
                                row / 2_000,
                                row % 2_000,
                                random.nextInt(1_000_000),
                                random.nextInt(1_000_000)))
            .collect(Collectors.joining());
    byte[] file = ("claim,paid,reserve\r\n" + rows).getBytes(UTF_8);

    assertThat(asAJavaJobReads(file, options(), _ -> 1).size())
        .as("rows of the stored file")
        .isEqualTo(39_980);
  }

  @Test
  void twoEncodingsAreRefusedAfterADirtyLogInPieces() throws IOException {
    var log = new ByteArrayOutputStream();
    log.write(("é\n" + "plain\n".repeat(5_000)).getBytes(UTF_8));
    log.write("é\n".getBytes(ISO_8859_1));
    List<Source> sources = new ArrayList<>(stored(log.toByteArray(), 10_000, RecordKind.LINES));
    sources.add(Source.ofBytes("/new.txt", "é\n".getBytes(UTF_8)));
    sources.add(Source.ofBytes("/old.txt", "é\n".getBytes(ISO_8859_1)));
    var readers = new Readers(RecordKind.LINES, Records.DEFAULTS, new Inference());

    assertThatThrownBy(
            () -> {
              for (Source source : sources) {
                try (LineReader lines = readers.lines(source)) {
                  while (lines.next()) {}
                }
              }
            })
        .hasMessageContaining("/old.txt");
  }

  @Test
  void aLastRowThatTotalsTheOthersIsNoRecord() throws IOException {
    assertReadOrRefused(
        () -> rows("claim,paid\nA,10\nB,20\nC,30\nTotal,60\n", options()),
        List.of("A|10", "B|20", "C|30"),
        "--skip-prefix");
  }

  @Test
  void aSecondZipAfterTheFirstIsNotPassedOver() throws IOException {
    var joined = new ByteArrayOutputStream();
    for (String month : List.of("may", "june")) {
      try (var zip = new ZipOutputStream(joined)) {
        zip.putNextEntry(new ZipEntry(month + ".txt"));
        zip.write((month + "\n").getBytes(UTF_8));
      }
    }

    assertReadOrRefused(
        () -> Records.lines(Records.local(joined.toByteArray()), Records.DEFAULTS),
        List.of("1:may", "2:june"),
        "zip");
  }

  @Test
  void aQuoteInASkippedRowOpensNothing() throws IOException {
    String file = "claim,paid\nA,1\n# ditto,\"\nB,2\n# ditto,\"\nC,3\n";

    assertReadOrRefused(
        () -> rows(file, options().addSkipPrefixes("#")), List.of("A|1", "B|2", "C|3"), "quot");
  }

  private interface Reading {
    List<String> get() throws IOException;
  }

  private static void assertReadOrRefused(Reading reading, List<String> expected, String named)
      throws IOException {
    try {
      assertThat(reading.get()).isEqualTo(expected);
    } catch (TaskException | BadRecordException refusal) {
      assertThat(refusal).hasMessageContaining(named);
    }
  }

  private static TextOptions.Builder options() {
    return TextOptions.newBuilder();
  }

  private static List<String> rows(String file, TextOptions.Builder options) throws IOException {
    return Records.plainRows(options.build(), Records.local(file).getFirst());
  }

  /** From tables, wherever the put has stored the rows by column. */
  private <T> List<T> asAJavaJobReads(
      byte[] file, TextOptions.Builder options, Function<Row, T> value) throws IOException {
    List<T> values = new ArrayList<>();
    try (var reader =
        Inference.rows(stored(file, 22_000_000, RecordKind.CSV_ROWS).getFirst(), options.build())) {
      for (TableRows table = reader.nextTable();
          table != null || reader.next();
          table = reader.nextTable()) {
        if (table == null) {
          values.add(value.apply(reader));
        }
        while (table != null && table.next()) {
          values.add(value.apply(table));
        }
      }
    }
    return values;
  }

  private List<Source> stored(byte[] file, int chunkSize, RecordKind kind) throws IOException {
    return StoredFile.put(folder, file, chunkSize).sources(kind, 1);
  }
}
