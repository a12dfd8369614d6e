package org.deskfarm.cli;

import org.junit.jupiter.api.Test;

/** Neither a guessed type nor storing an answer makes the next query's answer worse. */
final class QueryTypesIT extends InOwnFolders {
  @Test
  void percentilesOfGuessedDecimalsKeepTheirFractions() throws Exception {
    put("t.csv", "treaty,quota\nT1,0.2\nT2,0.3\n");
    assertAnswer(
        "SELECT round(median(quota)::DOUBLE, 6), round(quantile_cont(quota, 0.95)::DOUBLE, 6) FROM"
            + " '~/t.csv'",
        "0.25,0.295");
    run("sql", "SELECT quota, quota::DECIMAL(4, 1) AS chosen FROM '~/t.csv'", "--output=~/copy");
    assertAnswer("SELECT median(quota), median(chosen) FROM '~/copy'", "0.25,0.2");
    run("put", local("t.csv"), "~/declared.csv", "--types=quota DECIMAL(18,1)");
    assertAnswer("SELECT median(quota) FROM '~/declared.csv'", "0.2");
  }

  @Test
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
  void aStoredSumOfWholeNumbersStaysWhole() throws Exception {
    put("t.csv", "town,houses\nBath,5\nBath,7\nHull,21\n");
    run("sql", "SELECT town, sum(houses) AS houses FROM '~/t.csv' GROUP BY 1", "--output=~/towns");
    assertAnswer(
        "SELECT median(houses)::DOUBLE, sum(houses // 10)::DOUBLE FROM '~/towns'", "16.5,3.0");
  }

  @Test
  void aStoredAnswerHasItsOwnTypes() {
    String wholes =
        "SELECT 1::UTINYINT a, 2::USMALLINT b, 3::UINTEGER c, hash(4) d, -5::HUGEINT e,"
            + " 6::DECIMAL(38, 0) f";
    run("sql", wholes, "--output=~/wholes");
    String types = "SELECT typeof(COLUMNS(*)), * FROM ";
    assertAnswer(types + "'~/wholes'", answer(types + "(" + wholes + ")"));
  }

  @Test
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
