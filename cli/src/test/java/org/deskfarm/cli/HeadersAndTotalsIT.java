package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that may or may not be records get a file refused, and are never guessed at. */
final class HeadersAndTotalsIT extends InOwnFolders {
  private static final String HEADER = "header|--columns|--skip-";
  private static final String TOTAL = "(?i)total|--skip-";
  private static final List<String> COVERS =
      List.of("Cargo", "Fire", "Flood", "Glass", "Hail", "Theft");
  private static final List<String> TOWNS = List.of("Bath", "Derby", "Hull", "York");

  @Test
  @KnownBug(
      slug = "comma_in_name_splits_semicolon_file",
      rank = Rank.MISREAD_INPUT,
      summary =
          "A file with semicolons and decimal commas is split at its commas if its columns have"
              + " names such as `Tax, CHF`.",
      failsWith = "but was: \"P1;640")
  void commasInNamesDoNotDecideTheDelimiter() throws Exception {
    rightOrRefused(
        "--delimiter",
        () -> {
          put(
              "t.csv",
              "Policy;Premium, CHF;Tax, CHF\nP1;640,20;32,01\nP2;85,10;4,25\nP3;210,00;10,50\n");
          assertAnswer("SELECT #1 FROM '~/t.csv' ORDER BY 1", "P1; P2; P3");
        });
  }

  @Test
  @KnownBug(
      slug = "first_record_taken_for_header",
      rank = Rank.MISREAD_INPUT,
      summary =
          "A file with no header loses its first record if that has a word in a column of figures.",
      failsWith = "but was: \"2\"")
  void oneWordAboveFiguresDoesNotMakeAHeader() throws Exception {
    rightOrRefused(
        HEADER,
        () -> {
          put(
              "t.csv",
              "501,2023-03-09,pending,640\n502,2023-03-10,4410,85\n503,2023-03-11,7302,210\n");
          assertAnswer("SELECT count(*) FROM '~/t.csv'", "3");
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Town,Premium,\n,2021,2022\nBath,6400,7150\nHull,8500,910\nYork,2100,3320\n",
        "Incurred by age,,\n,6,18\n2020,6400,7150\n2021,8500,9100\n2022,2100,\n"
      })
  @KnownBug(
      slug = "header_row_of_years_is_added",
      rank = Rank.MISREAD_INPUT,
      summary = "A second row of a header that has years or ages is read as a record.",
      failsWith = "but was: \"4,")
  void aHeadersRowOfFiguresIsNoRecord(String text) throws Exception {
    rightOrRefused(
        HEADER,
        () -> {
          put("t.csv", text);
          assertAnswer("SELECT count(*), sum(#2) FROM '~/t.csv'", "3,17000");
        });
  }

  @Test
  @KnownBug(
      slug = "header_in_other_encoding_splits_column",
      rank = Rank.MISREAD_INPUT,
      summary =
          "A file in windows-1252 whose only accent is in a column's name is left out of that"
              + " column's sums.",
      failsWith = "but was: \"725\"")
  void aNameInAnotherEncodingIsNoNewColumn() throws Exception {
    put("t/a.csv", "Contrat;Indemnité\n1;640\n2;85\n");
    rightOrRefused(
        "--encoding",
        () -> {
          put("t/b.csv", "Contrat;Indemnité\n3;2000\n4;3000\n".getBytes(ISO_8859_1));
          assertAnswer("SELECT sum(Indemnité) FROM '~/t'", "5725");
        });
  }

  @Test
  @KnownBug(
      slug = "joined_files_keep_mark_in_first_key",
      rank = Rank.MISREAD_INPUT,
      summary =
          "Where files with no header were joined end to end, each later byte order mark becomes"
              + " part of a value.",
      failsWith = "but was: \"640\"")
  void aLaterByteOrderMarkIsNoPartOfAKey() throws Exception {
    rightOrRefused(
        "byte.order mark",
        () -> {
          put(
              "t.csv",
              "\ufeffBath,640\nHull,85\n\ufeffBath,210\nHull,30\n",
              "--columns=town,premium");
          assertAnswer("SELECT sum(premium) FROM '~/t.csv' WHERE town = 'Bath'", "850");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {",$000,$000", ",CHF,m3"})
  @KnownBug(
      slug = "row_of_units_with_digits_is_a_record",
      rank = Rank.MISREAD_INPUT,
      summary = "A row of units that have digits, such as `$000` or `m3`, is read as a record.",
      failsWith = "but was: \"4,")
  void unitsWithDigitsAreNoRecord(String units) throws Exception {
    rightOrRefused(
        HEADER,
        () -> {
          put(
              "t.csv",
              "town,premium,volume\n" + units + "\nBath,640,310\nHull,1100,48\nYork,85,126\n");
          assertAnswer("SELECT count(*), count(town) FROM '~/t.csv'", "3,3");
        });
  }

  @Test
  @KnownBug(
      slug = "sheets_footnotes_are_records",
      rank = Rank.MISREAD_INPUT,
      summary =
          "Notes under a spreadsheet's table are read as records, since they are padded with"
              + " commas.",
      failsWith = "but was: \"10\"")
  void notesUnderATableAreNoRecords() throws Exception {
    String records = lines(8, row -> (501 + row) + ",Bath," + (90 + row * 211 % 700));
    rightOrRefused(
        HEADER,
        () -> {
          put(
              "t.csv",
              "policy,town,premium\n"
                  + records
                  + ",,\nPrepared by underwriting,,\nFigures exclude tax,,\n");
          assertAnswer("SELECT count(*) FROM '~/t.csv'", "8");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRAILER,2023-03-31,", ",2023-03-31,Carried forward"})
  @KnownBug(
      slug = "trailer_with_control_total_is_added",
      rank = Rank.MISREAD_INPUT,
      summary =
          "A closing row that has a date and the exact sum of all the others is read as a record,"
              + " which doubles the sum.",
      failsWith = "but was: \"\\d+\"")
  void aControlTotalIsNoRecordWhateverItsLabel(String label) throws Exception {
    int[] amounts = amounts(1, 400);
    int sum = IntStream.of(amounts).sum();
    String records =
        lines(
            amounts.length,
            row -> "P%d,2023-03-%02d,Bath,%d".formatted(500 + row, 1 + row % 30, amounts[row]));
    assertSumOrRefusal("policy,booked,town,premium\n" + records + label + "," + sum + "\n", sum);
  }

  @ParameterizedTest
  @ValueSource(strings = {"NULL", "NA", "\\N"})
  @KnownBug(
      slug = "rollup_totals_labelled_null_are_added",
      rank = Rank.MISREAD_INPUT,
      summary =
          "The totals of an exported `ROLLUP` are read as records if their labels are `NULL`, `NA`"
              + " or `\\N`.",
      failsWith = "but was: \"\\d+\"")
  void totalsLabelledAsMissingAreNoRecords(String missing) throws Exception {
    var text = new StringBuilder("town,cover,premium\n");
    int sum = 0;
    for (String town : TOWNS) {
      text.append(records(town)).append("%s,%s,%d\n".formatted(town, missing, subtotal(town)));
      sum += subtotal(town);
    }
    assertSumOrRefusal(text + "%s,%s,%d\n".formatted(missing, missing, sum), sum);
  }

  @Test
  @KnownBug(
      slug = "subtotals_above_their_groups_are_added",
      rank = Rank.MISREAD_INPUT,
      summary = "Subtotals that stand above their groups are read as records.",
      failsWith = "but was: \"\\d+\"")
  void subtotalsAboveTheirGroupsAreNoRecords() throws Exception {
    var text = new StringBuilder("town,cover,premium\n");
    int sum = 0;
    for (String town : TOWNS) {
      text.append("%s,Total,%d\n".formatted(town, subtotal(town))).append(records(town));
      sum += subtotal(town);
    }
    assertSumOrRefusal(text.toString(), sum);
  }

  @Test
  @KnownBug(
      slug = "totals_not_found",
      rank = Rank.MISREAD_INPUT,
      summary = "The sum at the foot of a file with a single column is read as a record.",
      failsWith = "but was: \"\\d+\"")
  void theSumUnderASingleColumnIsNoRecord() throws Exception {
    int[] amounts = amounts(2, 5);
    int sum = IntStream.of(amounts).sum();
    assertSumOrRefusal(
        "premium\n" + lines(amounts.length, row -> "" + amounts[row]) + sum + "\n", sum);
  }

  private void assertSumOrRefusal(String text, int sum) throws Exception {
    rightOrRefused(
        TOTAL,
        () -> {
          put("t.csv", text);
          assertAnswer("SELECT sum(premium) FROM '~/t.csv'", "" + sum);
        });
  }

  private static String records(String town) {
    int[] amounts = amounts(town.hashCode(), COVERS.size());
    return lines(amounts.length, row -> town + "," + COVERS.get(row) + "," + amounts[row]);
  }

  private static int subtotal(String town) {
    return IntStream.of(amounts(town.hashCode(), COVERS.size())).sum();
  }

  /** Too large for one to be the sum of others by chance. */
  private static int[] amounts(int seed, int count) {
    return new SplittableRandom(seed).ints(count, 100_000, 4_000_000).toArray();
  }
}
