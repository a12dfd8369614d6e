package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A type that is guessed for a column loses nothing that its values say. */
final class GuessedTypesIT extends InOwnFolders {
  @Test
  @KnownBug(
      slug = "mixed_currencies_become_one_number",
      rank = Rank.MISREAD_INPUT,
      summary =
          "Amounts in several currencies are read as plain numbers, so `$40`, `£40` and `¥40` are"
              + " equal.",
      failsWith = "but was: \"1\"")
  void amountsInDifferentCurrenciesDiffer() throws Exception {
    rightOrRefused(
        "premium",
        () -> {
          put("t.csv", "policy,premium\nP1,$40\nP2,£40\nP3,¥40\n");
          assertAnswer("SELECT count(DISTINCT premium) FROM '~/t.csv'", "3");
        });
  }

  @Test
  @KnownBug(
      slug = "padded_dash_becomes_zero",
      rank = Rank.MISREAD_INPUT,
      summary = "In a padded column of numbers, a dash that means \"not known\" is read as 0.",
      failsWith = "but was: \"0\"")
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
  @KnownBug(
      slug = "tab_before_code_loses_its_zeros",
      rank = Rank.MISREAD_INPUT,
      summary =
          "Codes with a tab in front lose their leading zeros, so `0047` and `47` become one.",
      failsWith = "but was: \"1\"")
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
  @KnownBug(
      slug = "dotted_codes_become_dates",
      rank = Rank.MISREAD_INPUT,
      summary =
          "Versions and account numbers such as `2021.3.4` and `6100.10.12` are read as dates.",
      failsWith = "but was: \"\\d{4}-\\d\\d-\\d\\d;")
  void dottedCodesComeBackAsWritten(String first, String second) throws Exception {
    put("t.csv", "entry,ledger\n1," + first + "\n2," + second + "\n");
    assertAnswer("SELECT ledger FROM '~/t.csv' ORDER BY entry", first + "; " + second);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @KnownBug(
      slug = "unix_timestamps_lose_time_of_day",
      rank = Rank.MISREAD_INPUT,
      summary =
          "Times as the `date` command prints them, such as `Thu Mar 09 16:20:05 UTC 2023`, lose"
              + " their time of day.",
      failsWith = "\"2023-03-09( 00:00:00)?; 2023")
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
  @KnownBug(
      slug = "date_format_drops_zone_or_time",
      rank = Rank.MISREAD_INPUT,
      summary =
          "A `--date-format` with a zone's name drops the zone, and one with `hh` but no AM or PM"
              + " drops the time.",
      failsWith = "but was: \"1\"")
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
  @KnownBug(
      slug = "minus_nan_makes_ratios_text",
      rank = Rank.MISREAD_INPUT,
      summary =
          "One `-nan` or `INF` makes a column of ratios text, so 8.25 counts as more than 11.75.",
      failsWith = "but was: \"8.25\"")
  void everySpellingOfNanAndInfinityIsANumber(String odd) throws Exception {
    put("t.csv", "treaty,loading\n1,8.25\n2,11.75\n3," + odd + "\n");
    assertAnswer("SELECT max(loading) FROM '~/t.csv' WHERE treaty < 3", "11.75");
  }
}
