package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

/** Unusual values, options and rows are read as they were meant, or the user is told. */
final class TableEdgesIT extends InOwnFolders {
  @Test
  @KnownBug(
      slug = "zero_padded_parameter_is_rounded",
      rank = Rank.WRONG_ANSWER,
      summary =
          "`sql -D x=01.5` binds text, which is rounded when it is compared with whole numbers.",
      failsWith = "but was: \"1\"")
  void aZeroPaddedParameterKeepsItsFraction() throws Exception {
    put("t.csv", "house,storeys\nH1,1\nH2,2\nH3,3\n");
    rightOrRefused(
        "01\\.5",
        () ->
            assertAnswer("SELECT count(*) FROM '~/t.csv' WHERE storeys > $x", "2", "-D", "x=01.5"));
  }

  @Test
  @KnownBug(
      slug = "list_median_is_cut_short",
      rank = Rank.WRONG_ANSWER,
      summary =
          "`list_median` of a text file's decimals is cut to their decimal places, so 0.6 and 0.7"
              + " give 0.6.",
      failsWith = "but was: \"60\"")
  void theMedianOfAListLiesBetweenItsMiddleValues() throws Exception {
    put("t.csv", "treaty,loading\nT1,0.6\nT2,0.7\n");
    assertAnswer(
        "SELECT (100 * list_median(list(loading ORDER BY loading)))::INTEGER FROM '~/t.csv'", "65");
  }

  @Test
  @KnownBug(
      slug = "query_cannot_read_output_with_two_delimiters",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "`sql` can't read a script's output that two delimiters fit, such as `A;12,50`, and"
              + " advises `--delimiter`, which it doesn't take.",
      failsWith = "(?i)unknown option.*--delimiter")
  void theAdviceOnAnOutputsDelimiterCanBeFollowed() throws Exception {
    put("lines.txt", "A 12,50\nB 7,25\n");
    run(
        "stream",
        "--input=~/lines.txt",
        "--mapper=tr ' ' ';'",
        "--reducers=0",
        "--output=~/out",
        "--output-columns=tariff,premium");
    String statement = "SELECT tariff FROM '~/out' ORDER BY 1";
    try {
      assertAnswer(statement, "A; B");
    } catch (Refusal refusal) {
      assertThat(refusal).hasMessageContaining("--delimiter");
      assertAnswer(statement, "A; B", "--delimiter=;");
    }
  }

  @Test
  @KnownBug(
      slug = "own_encoding_voids_jobs_options",
      rank = Rank.MISREAD_INPUT,
      summary =
          "Among other files, one that was put with `--encoding` ignores a job's `--decimal-mark`"
              + " and `--skip-prefix`.",
      failsWith = "12,50.*to match")
  void aJobsDecimalMarkReachesAFileWithItsOwnEncoding() throws Exception {
    assertBothCopiesGiveOneRecord("policy;paid\nP1;12,50\n", "--decimal-mark", ",");
  }

  @Test
  @KnownBug(
      slug = "own_encoding_voids_jobs_options",
      rank = Rank.MISREAD_INPUT,
      summary =
          "Among other files, one that was put with `--encoding` ignores a job's `--decimal-mark`"
              + " and `--skip-prefix`.",
      failsWith = "VOID2.*to match")
  void aJobsPrefixReachesAFileWithItsOwnEncoding() throws Exception {
    assertBothCopiesGiveOneRecord("policy;paid\nP1;12.50\nVOID2;7.25\n", "--skip-prefix", "VOID");
  }

  @Test
  @KnownBug(
      slug = "rows_of_nulls_are_dropped_unsaid",
      rank = Rank.MISREAD_INPUT,
      summary =
          "A text file's rows of only empty fields are left out of its table, and `put` doesn't say"
              + " how many.",
      failsWith = "what put said")
  void rowsOfNullsAreKeptOrCounted() throws Exception {
    var file = file("t.csv", "policy,refund\nP1,85\n" + ",\n".repeat(137) + "P2,210\n");
    var put = farm.ok("put", file.toString(), "/" + own + "/t.csv");
    if (!answer("SELECT count(*) FROM '~/t.csv'").equals("139")) {
      assertThat(put.out() + put.err()).as("what put said").containsPattern("\\b137\\b");
    }
  }

  @Test
  @KnownBug(
      slug = "numbers_after_many_words_are_text",
      rank = Rank.MISREAD_INPUT,
      summary =
          "A column that starts with 33 different words is text however many numbers follow, so"
              + " `max` goes by the alphabet.",
      failsWith = "but was: \"999\"")
  void numbersAfterManyWordsAreNotComparedAsText() throws Exception {
    String words = lines(33, i -> "open,ask " + (char) ('a' + i / 26) + (char) ('a' + i % 26));
    put("t.csv", "status,paid\n" + words + lines(2000, i -> "settled," + (i + 1)));
    rightOrRefused(
        "paid",
        () -> assertAnswer("SELECT max(paid) FROM '~/t.csv' WHERE status = 'settled'", "2000"));
  }

  private void assertBothCopiesGiveOneRecord(String text, String option, String value)
      throws Exception {
    put("t/own.csv", text, "--encoding=windows-1252");
    put("t/plain.csv", text);
    rightOrRefused(
        option,
        () -> {
          run(
              "stream",
              "--input=~/t",
              "--csv",
              option + "=" + value,
              "--mapper=cat",
              "--reducers=0",
              "--output=~/out");
          assertThat(run("cat", "~/out")).matches("(P1[,;]12\\.50?\\s+){2}");
        });
  }
}
