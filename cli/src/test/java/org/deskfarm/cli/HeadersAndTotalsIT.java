package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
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
  void aHeadersRowOfFiguresIsNoRecord(String text) throws Exception {
    rightOrRefused(
        HEADER,
        () -> {
          put("t.csv", text);
          assertAnswer("SELECT count(*), sum(#2) FROM '~/t.csv'", "3,17000");
        });
  }

  @Test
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
