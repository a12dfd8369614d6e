package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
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

  @Test
  void aTokenDoesNotJoinAQueryWithOtherParameters() throws Exception {
    put("t.csv", COVERS);
    Object[] command = {
      "sql", "FROM '~/t.csv' WHERE year = $year", "--output=~/answer", "--token=" + own
    };
    run(command, "-D", "year=2020");
    assertThatThrownBy(() -> run(command, "-D", "year=2021")).hasMessageContaining("other code");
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
