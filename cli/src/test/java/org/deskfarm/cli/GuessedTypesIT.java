package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A type that is guessed for a column loses nothing that its values say. */
final class GuessedTypesIT extends InOwnFolders {
  @Test
  void amountsInDifferentCurrenciesDiffer() throws Exception {
    rightOrRefused(
        "premium",
        () -> {
          put("t.csv", "policy,premium\nP1,$40\nP2,£40\nP3,¥40\n");
          assertAnswer("SELECT count(DISTINCT premium) FROM '~/t.csv'", "3");
        });
  }

  @Test
  void aPaddedDashIsNotZero() throws Exception {
    rightOrRefused(
        "storeys",
        () -> {
          put(
              "t.csv",
"""
house |storeys |town
H1    |3       |Bath
H2    |-       |Hull
H3    |2       |York
""");
          assertAnswer("SELECT min(storeys) FROM '~/t.csv'", "2");
        });
  }

  @Test
  void codesBehindATabKeepTheirZeros() throws Exception {
    rightOrRefused(
        "agency",
        () -> {
          put(
              "t.csv",
"""
agency,premium
"\t0047",640
"\t047",85
"\t47",210
""");
          assertAnswer("SELECT count(DISTINCT agency) FROM '~/t.csv'", "3");
        });
  }

  @ParameterizedTest
  @CsvSource({"2021.3.4, 2022.11.6", "6100.10.12, 7200.11.25"})
  void dottedCodesComeBackAsWritten(String first, String second) throws Exception {
    put("t.csv", "entry,ledger\n1," + first + "\n2," + second + "\n");
    assertAnswer("SELECT ledger FROM '~/t.csv' ORDER BY entry", first + "; " + second);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timesWithTheYearLastKeepTheirTimeOfDay(boolean typed) throws Exception {
    String[] options = typed ? new String[] {"--types=notified TIMESTAMP"} : new String[0];
    rightOrRefused(
        "notified",
        () -> {
          put(
              "t.csv",
              "policy,notified\n1,Thu Mar 09 07:05:00 UTC 2023\n2,Thu Mar 09 16:20:05 UTC 2023\n",
              options);
          assertThat(answer("SELECT notified FROM '~/t.csv'")).contains("07:05:00", "16:20:05");
        });
  }

  @ParameterizedTest
  @CsvSource({
    "dd.MM.yyyy HH.mm.ss VV, 19.03.2023 16.20.05 Asia/Tokyo, 19.03.2023 16.20.05 Europe/Paris",
    "dd.MM.yyyy hh.mm.ss, 19.03.2023 07.05.00, 19.03.2023 10.20.00"
  })
  void aDateFormatKeepsEveryFieldThatItReads(String format, String first, String second)
      throws Exception {
    rightOrRefused(
        "notified|date.format",
        () -> {
          put(
              "t.csv",
              "policy,notified\n1," + first + "\n2," + second + "\n",
              "--date-format=" + format);
          assertAnswer("SELECT count(DISTINCT notified) FROM '~/t.csv'", "2");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"-nan", "INF"})
  void everySpellingOfNanAndInfinityIsANumber(String odd) throws Exception {
    put("t.csv", "treaty,loading\n1,8.25\n2,11.75\n3," + odd + "\n");
    assertAnswer("SELECT max(loading) FROM '~/t.csv' WHERE treaty < 3", "11.75");
  }

  @Test
  void timesFinerThanAMicrosecondStayApart() throws Exception {
    rightOrRefused(
        "microsecond",
        () -> {
          put(
              "t.csv",
              "house,seen\nH1,2023-03-09 10:00:00.0000001\nH2,2023-03-09 10:00:00.0000002\n");
          assertAnswer("SELECT count(DISTINCT seen) FROM '~/t.csv'", "2");
        });
  }

  @Test
  void aFirstRecordThatCouldHeadATriangleIsNotLost() throws Exception {
    rightOrRefused(
        "--has-header",
        () -> {
          put("t.csv", "unknown,1000,2500\n17,1200,2600\n23,900,3100\n31,1500,2700\n");
          assertAnswer("SELECT count(*) FROM '~/t.csv'", "4");
        });
  }
}
