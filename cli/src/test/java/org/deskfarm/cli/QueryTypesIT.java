package org.deskfarm.cli;

import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

/** Neither a guessed type nor storing an answer makes the next query's answer worse. */
final class QueryTypesIT extends InOwnFolders {
  @Test
  @KnownBug(
      slug = "percentile_of_decimals_is_cut_short",
      rank = Rank.WRONG_ANSWER,
      summary =
          "Medians and percentiles of a CSV file's decimals are cut to as many places as the file"
              + " has.",
      failsWith = "but was: \"0.2,0.2\"")
  void percentilesOfGuessedDecimalsKeepTheirFractions() throws Exception {
    put("t.csv", "treaty,quota\nT1,0.2\nT2,0.3\n");
    assertAnswer(
        "SELECT round(median(quota)::DOUBLE, 6), round(quantile_cont(quota, 0.95)::DOUBLE, 6) FROM"
            + " '~/t.csv'",
        "0.25,0.295");
  }

  @Test
  @KnownBug(
      slug = "amount_times_two_rates_overflows",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "The product of an amount and two rates from a CSV file fails with an overflow once the"
              + " amount is about 10,000.",
      failsWith = "(?i)overflow")
  void anAmountCanBeMultipliedByTwoRates() throws Exception {
    put(
        "t.csv",
"""
policy,premium,exchange,share
P1,48000.25,1.127503,0.912345
P2,85.10,0.731904,0.456789
""");
    assertAnswer(
        "SELECT round(sum(premium * exchange * share))::BIGINT FROM '~/t.csv'",
        "" + Math.round(48000.25 * 1.127503 * 0.912345 + 85.10 * 0.731904 * 0.456789));
  }

  @Test
  @KnownBug(
      slug = "stored_sum_loses_fraction_of_median",
      rank = Rank.WRONG_ANSWER,
      summary =
          "A sum of whole numbers changes its type when `sql --output` stores it, so the next"
              + " query's medians and `//` are wrong.",
      failsWith = "but was: \"16.0,")
  void aStoredSumOfWholeNumbersStaysWhole() throws Exception {
    put("t.csv", "town,houses\nBath,5\nBath,7\nHull,21\n");
    run("sql", "SELECT town, sum(houses) AS houses FROM '~/t.csv' GROUP BY 1", "--output=~/towns");
    assertAnswer(
        "SELECT median(houses)::DOUBLE, sum(houses // 10)::DOUBLE FROM '~/towns'", "16.5,3.0");
  }

  @Test
  @KnownBug(
      slug = "query_cannot_give_delimiter_of_output",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "A script's output of keys and values can't be queried if each key has a comma, since"
              + " `sql` has no `--delimiter`.",
      failsWith = "Refusal.*--delimiter")
  void aScriptsOutputIsSplitAtItsTabs() throws Exception {
    put("in.txt", "Bath,fire\t640\nBath,hail\t85\nHull,fire\t210\n");
    run(
        "stream",
        "--input=~/in.txt",
        "--mapper=cat",
        "--output=~/out",
        "--output-columns=segment,premium");
    assertAnswer("SELECT sum(premium) FROM '~/out'", "935");
  }
}
