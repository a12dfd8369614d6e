package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.deskfarm.format.wire.RecordKind.CSV_ROWS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Row;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.format.wire.Quoting;
import org.deskfarm.format.wire.TextOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows read depend neither on a file's cuts, nor on its tables, nor on its rows' order. */
class SameRowsTest {
  private static final List<String> NAMES = List.of("claim", "paid", "note");

  @TempDir Path folder;
  private int rowsFromTables;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      ignoreLeadingAndTrailingWhitespace = false,
      value = {
        "\u001a,,|left out",
        "Claim,Paid,Note|left out",
        "\u001aclaim,paid,note|left out",
        "--,--,--|left out",
        "sep=,,|left out",
        "Total,550,|total of other rows",
        "\"Grand total\",\"1,550.00\",|total of other rows",
        "Total,550, $-   |total of other rows",
        "Total,550,EUR|total of other rows",
        "Total,550,roof and gutters of the hall|total of other rows",
        ",Total,550|total of other rows",
        "All,15000000000,|data",
        "Temporary Total,550,|data",
        "Gesamtergebnis,550,|total of other rows",
        "Total général,550,|total of other rows",
        "Fire Total,550,refinery|data",
        "C1,550,Constructive Total|data",
        ",15000000000,|total of other rows",
        "\"\",\"15,000,000,000.00\",\"\"|total of other rows",
        ",550,|data",
        ",15000000000,roof|data",
        "\"C1,550,roof\\nC2\",660,roof|whole rows",
        "C1,550,\"\\nC2,660,\"|whole rows",
        "C1,550,\"Flat 2\\n12,High St,Leeds\"|data",
        "id,paid,note|repeats the header",
        "claim,note,paid|repeats the header",
        "claim,amount,remark|repeats the header",
        "Total loss,550,|data",
        "Total,550,refinery|data",
        "C1,550,paid|data"
      })
  void anOddRowIsJudgedAlikeWhereverItIs(String odd, String verdict) throws IOException {
    var random = new Random(odd.hashCode());
    for (int round = 0; round < 2; round++) {
      List<String> rows = new ArrayList<>();
      for (int row = 0; row < 30_000; row++) {
        String claim = round == 0 ? "C" + row : Long.toString(random.nextLong(1L << 40), 36) + "x";
        rows.add(claim + "," + random.nextInt(1_000_000) + ",roof and gutters of the hall");
      }
      rows.add(random.nextInt(20_000, 25_000), odd.translateEscapes());
      byte[] file = ("claim,paid,note\n--,--,--\n" + String.join("\n", rows)).getBytes(UTF_8);

      String whole = outcome(List.of(Records.unjudged(new String(file, UTF_8))));

      assertThat(whole)
          .contains(
              verdict.equals("data")
                  ? "30001 rows"
                  : verdict.equals("left out") ? "30000 rows" : verdict);
      String judged = outcome(Records.local(file));
      assertThat(judged).isEqualTo(whole);
      for (int chunkSize : new int[] {random.nextInt(5_000, 50_000), 22_000_000}) {
        StoredFile stored = StoredFile.put(folder, file, chunkSize);
        assertThat(outcome(stored.sources(CSV_ROWS, 1 + round))).isEqualTo(whole);
        assertThat(outcome(stored.judged(file).sources(CSV_ROWS, 1 + round))).isEqualTo(judged);
      }
    }
    assertThat(rowsFromTables).isPositive();
  }

  /** Each value is a pair: a common row, and a rare one that its file's first rows may not show. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "070524,0\n070524,120500",
        "070524,0\n070524,987654",
        "070524,5\n999999,120500",
        "070524,AB0001\n070524,120501",
        "Ames,Ann\t\nBell,Bo\tfraud",
        "A;12,50\nB;7",
        "A,1\n;;"
      })
  void theOrderOfRowsCanOnlyChangeWhetherTheyAreRefused(String pair) throws IOException {
    var options = TextOptions.newBuilder().addColumns("a").addColumns("b").setDateFormat("ddMMyy");
    List<String> rows =
        new ArrayList<>(Collections.nCopies(100, pair.lines().findFirst().orElseThrow()));
    rows.add(pair.lines().toList().getLast());
    Set<List<String>> answers = new HashSet<>();
    for (int turn = 0; turn < rows.size(); turn++) {
      Collections.rotate(rows, 1);
      try {
        Source file = Records.fetched("/a", String.join("\n", rows) + "\n");
        answers.add(Records.plainRows(options.build(), file).stream().sorted().toList());
      } catch (TaskException | BadRecordException refusal) {
        assertThat(refusal).hasMessageContaining("--");
      }
    }

    assertThat(answers).hasSizeLessThan(2).allMatch(answer -> answer.size() == rows.size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"AB0001", "1500-", "£300", "GLASS", "12-34-56"})
  void digitsAmongCodesAreNoDate(String code) throws IOException {
    String file = "a,b\n120501,070524\n" + (code + ",070524\n").repeat(2);
    var options = options().setDateFormat("ddMMyy");
    try {
      assertThat(Records.plainRows(options.build(), Records.fetched("/a", file)))
          .startsWith("120501|2024-05-07");
    } catch (TaskException | BadRecordException refusal) {
      assertThat(refusal).hasMessageContaining("--date-columns");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Total,", "\"Total\",", "Total ,", " Total,"})
  void theAdviceForATotalLeavesOutNothingElse(String label) throws IOException {
    assertSettled(
        "a,b\nTotal loss,1\n\"Total, by fire\",2\n" + label + "3\n",
        options(),
        "--skip-prefix '" + label + "'",
        options().addSkipPrefixes(label),
        "Total loss|1",
        "Total, by fire|2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Ames,#N/A", ",#N/A", "Ames,SW1A 1AA", ",SW1A 1AA", "Ames,pending"})
  void aFirstRecordWithNoFigureIsNoRowOfUnits(String first) throws IOException {
    assertThat(
            rows(
                "name,code\n" + first + "\nBell,10115\nCole,20095\n", options().setHasHeader(true)))
        .hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Fire Total", "\"Fire Ergebnis\""})
  void aSubtotalIsRefusedHoweverLongItsGroup(String label) throws IOException {
    var file = new StringBuilder("claim,paid,note\n");
    for (int row = 0; row < 60_000; row++) {
      file.append(row == 50_000 ? label + ",9,\n" : "Fire," + row * 7919 % 1000 + ",roof\n");
    }
    StoredFile stored = StoredFile.put(folder, file.toString().getBytes(UTF_8), 22_000_000);

    assertThat(outcome(stored.sources(CSV_ROWS, 2))).contains("line 50002", "total of other rows");
  }

  @Test
  void soIsALaterGroupsOnceTheFirstIsLeftOut() {
    String file = "a,b\n" + "Fire,1\n".repeat(70) + "Fire Total,70\nHome,2\nHome Total,2\n";

    assertThatThrownBy(() -> rows(file, options().addSkipPrefixes("Fire Total,")))
        .hasMessageContaining("--skip-prefix 'Home Total,'");
  }

  @Test
  void aFrenchSubtotalIsRefused() {
    String file =
        "garantie,montant\nIncendie,1\nIncendie,2\nTotal Incendie,3\nVol,5\nTotal Vol,5\n";

    assertThatThrownBy(() -> rows(file, options())).hasMessageContaining("total of other rows");
  }

  @Test
  void aCategoryMayEndInTotal() throws IOException {
    String file = "a,b\nTemporary Total,1\nFatal,5\nTemporary Total,2\nGrand Total,8\n";

    assertThat(rows(file, options().addSkipPrefixes("Grand Total,"))).hasSize(3);
  }

  @Test
  void aBareTotalMayBeNegative() {
    assertThatThrownBy(() -> rows("a,b\nx,-1\ny,-2\n,-3\n", options()))
        .hasMessageContaining("total");
  }

  @Test
  void aTelephoneNumberIsNoAmount() throws IOException {
    Source file = Records.fetched("/a", "a,b\n(030),(30)\n+44 207 946 095,1 250\n");

    assertThat(Records.plainRows(options().setDecimalMark(".").build(), file))
        .containsExactly("(030)|-30", "+44 207 946 095|1250");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2024-", "65-", "10,000-", "0-", "$1000-", "100-€", "2.5-", "65-\u00a0"})
  void anOpenRangeIsNoAmount(String range) throws IOException {
    assertSettled(
        "band,paid\n\"" + range + "\",30-\n",
        options().setDecimalMark("."),
        "--number-columns",
        options().addNumberColumns("paid"),
        range + "|-30");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ddMMyy", "ddMMyy HH:mm"})
  void anAmountToDateIsNoDate(String format) throws IOException {
    assertSettled(
        "loss,paid_to_date\n070524,120500\n",
        options().setDateFormat(format),
        "--date-columns",
        options().addDateColumns("loss"),
        "2024-05-07|120500");
  }

  @ParameterizedTest
  @ValueSource(strings = {"99:99:00", "25:00:00", "10:60:00", "10:00:61"})
  void anImpossibleTimeIsRefusedInATableToo(String time) throws IOException {
    var random = new Random(1);
    var file = new StringBuilder("id,at\n");
    for (int row = 0; row < 60_000; row++) {
      String possible = "10:%02d:%02d".formatted(random.nextInt(60), random.nextInt(60));
      file.append(row + ",2024-01-0" + (1 + row % 2) + " " + (row == 50_000 ? time : possible));
      file.append('\n');
    }
    StoredFile stored = StoredFile.put(folder, file.toString().getBytes(UTF_8), 22_000_000);
    try (var reader = Inference.rows(stored.sources(CSV_ROWS, 1).getFirst(), Records.DEFAULTS)) {
      assertThatThrownBy(
              () -> {
                for (TableRows table; (table = reader.nextTable()) != null || reader.next(); ) {
                  while (table != null && table.next()) {
                    var _ = table.getYear(Column.named("at"));
                  }
                }
              })
          .hasMessageContaining(time);
    }
  }

  @Test
  void theOptionThatARefusalNamesSettlesIt() throws IOException {
    assertSettled(
        "a,b\nx,1\nz,2\nAll,3\n",
        options(),
        "--skip-prefix 'All,3'",
        options().addSkipPrefixes("All,3"),
        "x|1",
        "z|2");
    assertSettled(
        "a,b\nx,2\nTotal,2\n",
        options(),
        "--allow totals",
        options().addAllowed("totals"),
        "x|2",
        "Total|2");
    assertSettled(
        "a,b\nx,1\nz,2\n,3\n",
        options(),
        "--skip-prefix ',3'",
        options().addSkipPrefixes(",3"),
        "x|1",
        "z|2");
    assertSettled(
        "a,b\n,EUR\nx,1\ny,2\n",
        options(),
        "--skip-prefix",
        options().addSkipPrefixes(",EUR"),
        "x|1",
        "y|2");
    assertSettled(
        "a,b\n1,\"\n2,\"\n",
        options(),
        "--quotes none",
        options().setQuoting(Quoting.UNQUOTED),
        "1|\"",
        "2|\"");
    assertSettled(
        "a,b\nx,1\nb,a\n",
        options(),
        "--allow lookalikes",
        options().addAllowed("lookalikes").setHasHeader(true),
        "x|1",
        "b|a");
    assertSettled(
        "a,b\n\"#1\",2\n",
        options().addSkipPrefixes("#"),
        "--allow lookalikes",
        options().addAllowed("lookalikes"),
        "#1|2");
    assertSettled(
        "a;1,5\n",
        options().addColumns("a").addColumns("b"),
        "--delimiter ';'",
        options().setDelimiter(";"),
        "a|1,5");
    assertSettled(
        "a,b\n070524,010125\n070524,010125\n999999,010125\n",
        options().setDateFormat("ddMMyy"),
        "--date-columns",
        options().addDateColumns("a"),
        "2024-05-07|010125",
        "2024-05-07|010125",
        "999999|010125");
    assertSettled(
        "a,b\né,1\n",
        options().setEncoding("latin1"),
        "--allow utf8",
        options().addAllowed("utf8"),
        "Ã©|1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "yyyyMMddHHmmss         |20240507130509          |2024-05-07 13:05:09",
        "yyyyDDD                |2024128                 |2024-05-07",
        "EEE MMM d HH:mm:ss yyyy|Tue May 7 13:05:09 2024 |2024-05-07 13:05:09",
        "dd/MM/yyyy-HH:mm       |07/05/2024-13:05        |2024-05-07 13:05:00",
        "dd/MM/yyyy HH:mm:ss SSS|07/05/2024 13:05:09 123 |2024-05-07 13:05:09 123",
        "dd/MM/yyyy HH:mm VV    |07/05/2024 13:05 Europe/Oslo|2024-05-07 13:05 Europe/Oslo",
        "dd/MM/yyyy             |07/05/2024 13:05 - 14:00|2024-05-07 13:05 - 14:00",
        "dd.MM.yyyy HH.mm.ss    |07.05.2024 13.05.09     |2024-05-07 13:05:09"
      })
  void everyDateFormatThatIsAcceptedIsRewritten(String format, String written, String plain)
      throws IOException {
    var options = options().setDateFormat(format);
    if (written.matches("\\d+")) {
      options.addDateColumns("at");
    }

    assertThat(rows("id,at\nA," + written + "\n", options)).containsExactly("A|" + plain);
  }

  @Test
  void aColumnOfDatesMayStartEmpty() throws IOException {
    String empty = "recovered,closed_date,paid_date\n" + "0,,\n".repeat(80);

    assertThat(
            rows(
                empty + "5000,20240507,2024-05-08\n",
                options().setDateFormat("yyyyMMdd").addDateColumns("closed_date")))
        .endsWith("5000|2024-05-07|2024-05-08");
  }

  @Test
  void everyAmountIsMadePlainAndNothingElse() throws IOException {
    String file = "a;b\n1;12-\n2;(12)\n3;12 €\n4;1 234\n5; -   \n6; 007\n7;2024-05-07\n8;-   \n";

    assertThat(rows(file, options().setDecimalMark(",").addNumberColumns("b")))
        .containsExactly(
            "1|-12", "2|-12", "3|12", "4|1234", "5|0", "6| 007", "7|2024-05-07", "8|-   ");
  }

  @Test
  void anAccountingFormatMayPadAfterItsMinus() throws IOException {
    String file = "a;b\n1;-   1.800,00 € \n2; (  12,50)\n3;-€   7,00 \n";

    assertThat(rows(file, options().setDecimalMark(",")))
        .containsExactly("1|-1800.00", "2|-12.50", "3|-7.00");
    assertThat(rows("a;b\n1;- 007\n2;( 030)\n3;-  0,50\n", options().setDecimalMark(",")))
        .containsExactly("1|- 007", "2|( 030)", "3|-0.50");
  }

  @Test
  void theLevelsOfPandassColumnsAreNoData() throws IOException {
    assertSettled(
        ",paid,paid\nyear,2023,2024\nline,,\nfire,5,6\n",
        options(),
        "--skip-rows 3",
        options().setSkipRows(3).addAllColumns(List.of("line", "before", "after")),
        "fire|5|6");
    assertThat(rows(",paid,due\nfire,5,6\nhome,,\n", options())).hasSize(2);
    assertThat(rows(",paid,paid\nfire,5,6\nhome,7,\n", options())).hasSize(2);
  }

  @Test
  void aFileThatNamesAnUnusualDelimiterIsNotCutInItsQuotes() throws IOException {
    byte[] file = ("sep=^\na^b\n" + "1^\"x\ny\nz\"\n".repeat(500)).getBytes(UTF_8);

    assertThat(
            Records.rows(
                StoredFile.put(folder, file, 1_000).sources(CSV_ROWS, 1), Records.DEFAULTS))
        .hasSize(500);
  }

  private static void assertSettled(
      String file,
      TextOptions.Builder options,
      String named,
      TextOptions.Builder more,
      String... rows)
      throws IOException {
    assertThatThrownBy(() -> rows(file, options)).hasMessageContaining(named);
    assertThat(rows(file, options.mergeFrom(more.build()))).containsExactly(rows);
  }

  private static TextOptions.Builder options() {
    return TextOptions.newBuilder();
  }

  private static List<String> rows(String file, TextOptions.Builder options) throws IOException {
    return Records.plainRows(options.build(), Records.fetched("/a", file));
  }

  /** As a Java job reads them: from tables, where it can. */
  private String outcome(List<Source> sources) throws IOException {
    List<String> rows = new ArrayList<>();
    for (Source source : sources) {
      try (var reader = Inference.rows(source, Records.DEFAULTS)) {
        for (boolean more = true; more; ) {
          TableRows table = reader.nextTable();
          while (table != null && table.next()) {
            rowsFromTables++;
            rows.add(values(table));
          }
          more = table != null || (reader.next() && rows.add(values(reader)));
        }
      } catch (TaskException refusal) {
        return refusal.getMessage();
      }
    }
    return rows.size() + " rows, " + rows.hashCode();
  }

  private static String values(Row row) {
    return NAMES.stream().map(name -> row.getString(Column.named(name))).toList().toString();
  }
}
