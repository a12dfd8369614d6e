package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Unusual values, options and rows are read as they were meant, or the user is told. */
final class TableEdgesIT extends InOwnFolders {
  private static final String TWO_RECORDS = "(P1[,;]12\\.50?\\s+){2}";

  @Test
  void aZeroPaddedParameterKeepsItsFraction() throws Exception {
    put("t.csv", "house,storeys\nH1,1\nH2,2\nH3,3\n");
    rightOrRefused(
        "01\\.5",
        () ->
            assertAnswer("SELECT count(*) FROM '~/t.csv' WHERE storeys > $x", "2", "-D", "x=01.5"));
  }

  @Test
  void theMedianOfAListLiesBetweenItsMiddleValues() throws Exception {
    put("t.csv", "treaty,loading\nT1,0.6\nT2,0.7\n");
    assertAnswer(
        "SELECT (100 * list_median(list(loading ORDER BY loading)))::INTEGER FROM '~/t.csv'", "65");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "A;12,50/B;7,25 # --delimiter # ;",
        "\"A\"\t12/\"B\"\t7 # --quotes # doubled",
      })
  void theAdviceOnAnOutputCanBeFollowed(String lines, String option, String value)
      throws Exception {
    put("t/lines.txt", lines.replace('/', '\n') + "\n");
    put("rates.csv", "tariff,rate\nA,1\nB,2\n");
    copy("--output-columns=tariff,premium");
    String statement = "SELECT tariff FROM '~/out' JOIN '~/rates.csv' USING (tariff) ORDER BY 1";
    assertAnswer(statement, "A; B", option + "=" + value);
    // One reader's choice is not kept for the next.
    assertThatThrownBy(() -> answer(statement)).hasMessageContaining(option);
    assertThatThrownBy(() -> answer("FROM '~/rates.csv'", option + "=" + value))
        .hasMessageContaining("give them to put");
  }

  @Test
  void thatHoldsForAnOutputThatThePeersMustSurvey() throws Exception {
    put("t/lines.txt", "A;12,50\n".repeat(4_100_000));
    copy("--output-columns=tariff,premium");
    assertAnswer("SELECT tariff, count(*) FROM '~/out' GROUP BY 1", "A,4100000", "--delimiter=;");
  }

  @Test
  void aJobsDecimalMarkReachesAFileWithItsOwnEncoding() throws Exception {
    assertBothCopiesGiveOneRecord("policy;paid\nP1;12,50\n", "--decimal-mark", ",");
  }

  @Test
  void aJobsPrefixReachesAFileWithItsOwnEncoding() throws Exception {
    assertBothCopiesGiveOneRecord("policy;paid\nP1;12.50\nVOID2;7.25\n", "--skip-prefix", "VOID");
  }

  @Test
  void aFileThatAJobsOptionsWouldNotChangeIsRead() throws Exception {
    put("t/own.csv", "policy,paid\nP1,12.50\n", "--encoding=windows-1252");
    put("t/plain.csv", "policy;paid\nP1;12,50\nVOID2;7,25\n");
    copy("--csv", "--decimal-mark=,", "--skip-prefix=VOID");
    assertThat(run("cat", "~/out")).matches(TWO_RECORDS);
  }

  @Test
  void rowsOfNullsAreKeptOrCounted() throws Exception {
    var file = file("t.csv", "policy,refund\nP1,85\n" + ",\n".repeat(137) + "P2,210\n");
    var put = farm.ok("put", file.toString(), "/" + own + "/t.csv");
    if (!answer("SELECT count(*) FROM '~/t.csv'").equals("139")) {
      assertThat(put.out() + put.err()).as("what put said").containsPattern("\\b137\\b");
    }
  }

  @Test
  void syncCountsThemToo() throws Exception {
    file("in/a.csv", "policy,refund\nP1,85\n,\n,\nP2,210\n");
    file("in/b.csv", "refund\n85\n\n210\n");
    var sync = farm.ok("sync", local("in").toString(), "/" + own, "--settle=0s");
    assertThat(sync.err()).contains("3 rows of only empty fields", "1 other file");
  }

  @Test
  void numbersAfterManyWordsAreNotComparedAsText() throws Exception {
    String words = lines(33, i -> "open,ask " + (char) ('a' + i / 26) + (char) ('a' + i % 26));
    put("t.csv", "status,paid\n" + words + lines(2000, i -> "settled," + (i + 1)));
    rightOrRefused(
        "paid",
        () -> assertAnswer("SELECT max(paid) FROM '~/t.csv' WHERE status = 'settled'", "2000"));
  }

  @Test
  void aDoubtfulColumnIsNotWrittenToParquetAsText() throws Exception {
    String text = "line,paid\nmotor,\"1,200.50\"\nhome, -   \nliab,(300.25)\npet,95.00\n";
    String copy = local("t.parquet").toString();
    put("t.csv", text, "--decimal-mark=.");
    assertThatThrownBy(() -> run("get", "--table", "~/t.csv", copy))
        .hasMessageContainingAll("paid", "--null");
    assertThat(local("t.parquet")).doesNotExist();

    put("settled.csv", text, "--decimal-mark=.", "--null=-");
    run("get", "--table", "~/settled.csv", copy);
    run("put", copy, "~/copy.parquet");
    assertAnswer("SELECT max(paid) FROM '~/copy.parquet'", "1200.50");
  }

  private void assertBothCopiesGiveOneRecord(String text, String option, String value)
      throws Exception {
    put("t/own.csv", text, "--encoding=windows-1252");
    put("t/plain.csv", text);
    rightOrRefused(
        option,
        () -> {
          copy("--csv", option + "=" + value);
          assertThat(run("cat", "~/out")).matches(TWO_RECORDS);
        });
  }

  private void copy(String... options) {
    run("stream", "--input=~/t", "--mapper=cat", "--reducers=0", "--output=~/out", options);
  }
}
