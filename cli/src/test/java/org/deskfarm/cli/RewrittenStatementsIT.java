package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement means the same however it is rewritten and cut into jobs. */
final class RewrittenStatementsIT extends InOwnFolders {
  private static final String[] SHUFFLED = SqlTwins.SHUFFLED.toArray(String[]::new);
  private static final String COVERS =
      "cover,year,premium\nfire,2020,640\nfire,2021,85\nhail,2021,1100\nhail,2022,210\n";

  @Test
  @KnownBug(
      slug = "with_read_twice_under_limit_sees_two_tables",
      rank = Rank.WRONG_ANSWER,
      summary =
          "Under a `LIMIT`, a `WITH` that is read twice is worked out twice, so its readers may see"
              + " different rows where there are ties.",
      failsWith = "but was: \"\\d+\"")
  void bothReadersOfAWithSeeTheSameRows() throws Exception {
    putTiedYears();
    String statement =
        """
        WITH dearest AS (FROM '~/t' ORDER BY premium DESC LIMIT 300)
        SELECT count(*) FROM (SELECT policy, year FROM dearest)
        WHERE year > 0 AND policy NOT IN (SELECT policy FROM dearest) LIMIT 10
        """;
    for (int run = 0; run < 5; run++) {
      assertAnswer(statement, "0", SHUFFLED);
    }
  }

  @Test
  @KnownBug(
      slug = "pivot_of_sample_drops_rows",
      rank = Rank.WRONG_ANSWER,
      summary =
          "A `PIVOT` that lists no values reads its source twice, and loses rows if that is a"
              + " `LIMIT` or a top N with ties.",
      failsWith = "but was: \\d+")
  void aPivotHasAColumnForEveryRowOfItsSource() throws Exception {
    putTiedYears();
    String statement =
        "PIVOT (SELECT year FROM '~/t' ORDER BY premium DESC LIMIT 300) ON year USING count(*)";
    for (int run = 0; run < 5; run++) {
      rightOrRefused(
          "(?i)pivot",
          () ->
              assertThat(
                      Stream.of(answer(statement, SHUFFLED).split(",", -1))
                          .mapToInt(Integer::parseInt)
                          .sum())
                  .isEqualTo(300));
    }
  }

  @Test
  @KnownBug(
      slug = "pivot_binds_wrong_question_mark",
      rank = Rank.WRONG_ANSWER,
      summary =
          "A `PIVOT` that lists no values finds its columns with the wrong parameter if another `?`"
              + " comes before its own.",
      failsWith = "but was: \"fire,640,85; hail,,1100\"")
  void eachPivotTakesItsOwnQuestionMark() throws Exception {
    put("t.csv", COVERS);
    String pivot = "FROM (PIVOT (FROM '~/t.csv' WHERE cover = ?) ON year USING max(premium))";
    assertAnswer(
        pivot + " UNION ALL BY NAME " + pivot + " ORDER BY cover",
        "fire,640,85,; hail,,1100,210",
        "-D",
        "1=fire",
        "-D",
        "2=hail");
  }

  @Test
  @KnownBug(
      slug = "pivot_values_leak_private_table",
      rank = Rank.SECURITY,
      summary =
          "The stored answer of a `PIVOT` shows values that its `IN` subquery took from a private"
              + " table to all who may read the answer's folder.",
      failsWith = "not to contain.*Quillon")
  void aPivotsAnswerIsAsPrivateAsTheTableOfItsValues() throws Exception {
    Path colleague = addColleague();
    put("private/watched.csv", "broker,alerts\nQuillon,4\n");
    put("open/sales.csv", "broker,year,premium\nAbbot,2021,640\n");
    run("share", "~/open", "--with", own);
    assertThat(runAs(colleague, "cat", "~/open/sales.csv")).contains("Abbot");
    run(
        "sql",
        "PIVOT '~/open/sales.csv' ON broker IN (SELECT broker FROM '~/private') USING sum(premium)",
        "--output=~/open/answer");
    assertThat(run("describe", "~/open/answer")).contains("Quillon");
    for (String[] reading : List.of(new String[] {"describe"}, new String[] {"cat", "--table"})) {
      rightOrRefused(
          "/open/answer",
          () -> assertThat(runAs(colleague, reading, "~/open/answer")).doesNotContain("Quillon"));
    }
  }

  @Test
  @KnownBug(
      slug = "order_by_parameter_sorts_nothing",
      rank = Rank.WRONG_ANSWER,
      summary = "`ORDER BY $name` sorts nothing, and is not refused.",
      failsWith = "but was: \"640; 85\"")
  void aParameterAloneInOrderByIsNotIgnored() throws Exception {
    put("t.csv", COVERS);
    rightOrRefused(
        "ORDER BY",
        () ->
            assertAnswer(
                "SELECT premium FROM '~/t.csv' ORDER BY $key DESC LIMIT 2",
                "1100; 640",
                "-D",
                "key=premium"));
  }

  @ParameterizedTest
  @CsvSource({"storeys, .6", "storeys, +1.7", "rate, 6e-03"})
  @KnownBug(
      slug = "parameter_without_leading_zero_is_rounded",
      rank = Rank.WRONG_ANSWER,
      summary =
          "A parameter that is written like `.6` or `6e-03` is rounded to the column's type before"
              + " it is compared.",
      failsWith = "but was: \"\\d\"")
  void aParameterComparesAsTheSameNumberInTheStatementDoes(String column, String number)
      throws Exception {
    put("t.csv", "house,storeys,rate\nH1,0,0.00\nH2,1,0.01\nH3,2,0.02\n");
    String above = "SELECT count(*) FROM '~/t.csv' WHERE " + column + " > ";
    assertAnswer(above + "$floor", answer(above + number), "-D", "floor=" + number);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT agency, sold / (SELECT sum(premium) FROM '~/t.csv') FROM best LIMIT 3",
        "FROM best UNION ALL SELECT 'all', sum(premium) FROM '~/t.csv'"
      })
  @KnownBug(
      slug = "sorted_with_loses_its_order_before_limit",
      rank = Rank.WRONG_ANSWER,
      summary =
          "The order of a sorted `WITH` or subquery is lost under a `LIMIT` with a scalar subquery,"
              + " or under `UNION ALL`.",
      failsWith = "to start with")
  void aSortedWithKeepsItsOrder(String reader) throws Exception {
    put(
        "t.csv",
        "agency,premium\n" + lines(900, row -> "A" + row * 7 % 90 + "," + (100 + row * 7 % 90)));
    String best =
        "WITH best AS (SELECT agency, sum(premium) AS sold FROM '~/t.csv' GROUP BY 1 ORDER BY 2"
            + " DESC) ";
    rightOrRefused(
        "ORDER BY",
        () ->
            assertThat(answer(best + reader).replaceAll(",[^;]*", "")).startsWith("A89; A88; A87"));
  }

  @Test
  @KnownBug(
      slug = "token_does_not_join_query_with_now",
      rank = Rank.BROKEN_PROMISE,
      summary = "A query that calls `now()` can't be repeated with its `--token`.",
      failsWith = "Refusal.*token")
  void aTokenJoinsAQueryThatReadsTheClock() throws Exception {
    put("t.csv", COVERS);
    Object[] command = {
      "sql",
      "SELECT sum(premium) AS sold, now() AS asked FROM '~/t.csv'",
      "--output=~/answer",
      "--token=" + own
    };
    run(command);
    String first = answer("FROM '~/answer'");
    run(command);
    assertAnswer("FROM '~/answer'", first);
  }

  /** Every premium is the same, so any rows may be the dearest. */
  private void putTiedYears() throws IOException {
    for (int each = 2001; each <= 2016; each++) {
      int year = each;
      file(
          "t/" + year + ".csv",
          "policy,year,premium\n" + lines(500, row -> (year * 1000 + row) + "," + year + ",640"));
    }
    run("put", local("t"), "~/t");
  }
}
