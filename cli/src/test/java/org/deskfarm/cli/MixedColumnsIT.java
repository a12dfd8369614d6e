package org.deskfarm.cli;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An odd value, file or part may get a query refused, but never changes how other rows compare. */
final class MixedColumnsIT extends InOwnFolders {
  @Test
  void aWordForNoValueLeavesOtherFilesAmountsInOrder() throws Exception {
    put("t/a.csv", "policy,premium\n1,640\n2,1100\n3,85\n", "--types=premium BIGINT");
    rightOrRefused(
        "premium",
        () -> {
          put("t/b.csv", "policy,premium\n4,210\n5,NA\n");
          assertAnswer(
              "SELECT policy FROM '~/t' WHERE policy < 4 ORDER BY premium DESC", "2; 1; 3");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPlaceholderDoesNotMakeDatesOrAmountsText(boolean told) throws Exception {
    String[] options =
        told ? new String[] {"--date-format=dd/MM/yyyy", "--decimal-mark=,"} : new String[0];
    put("t/a.csv", "policy;renewal;premium\n1;28/06/2021;85,10\n2;14/01/2023;1100,75\n", options);
    for (String column : List.of("renewal", "premium")) {
      rightOrRefused(
          "renewal|premium",
          () -> {
            put(
                "t/" + column + ".csv",
                "policy;renewal;premium\n3;19/09/2022;640,20\n4;00/00/0000;#N/A\n",
                options);
            assertAnswer(
                "SELECT policy FROM '~/t' WHERE policy < 4 GROUP BY 1 ORDER BY min(" + column + ")",
                "1; 3; 2");
          });
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Sept", "Okt"})
  void anUnusualMonthLeavesOtherFilesDatesInOrder(String month) throws Exception {
    String statement = "SELECT policy FROM '~/t' WHERE policy < 4 ORDER BY renewal";
    put("t/a.csv", "policy,renewal\n1,9-Feb-23\n2,17-Apr-23\n3,28-Jul-23\n");
    assertAnswer(statement, "1; 2; 3");
    rightOrRefused(
        "renewal",
        () -> {
          put("t/b.csv", "policy,renewal\n4,6-" + month + "-23\n");
          assertAnswer(statement, "1; 2; 3");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"1;85\n2;640\n3;11\u00a0500\n", "1;720-\n2;85\n3;640\n"})
  void spacedThousandsAndClosingSignsSortAsNumbers(String rows) throws Exception {
    rightOrRefused(
        "premium",
        () -> {
          put("t.csv", "policy;premium\n" + rows);
          assertAnswer("SELECT policy FROM '~/t.csv' ORDER BY premium", "1; 2; 3");
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1, 28/06/2021\n2, 04/01/2023\n",
"""
1,"6/28/2021, 4:10:00 PM"
2,"11/4/2023, 9:30:00 AM"
""",
        "1,28JUN52\n2,04JAN23\n"
      })
  void doubtfulDatesInAnySpellingAreNotSortedAsText(String rows) throws Exception {
    rightOrRefused(
        "renewal",
        () -> {
          put("t.csv", "policy,renewal\n" + rows);
          assertAnswer("SELECT policy FROM '~/t.csv' ORDER BY renewal", "1; 2");
        });
  }

  @Test
  void aDateAmongZonedTimesLeavesThemInOrder() throws Exception {
    rightOrRefused(
        "notified",
        () -> {
          put(
              "t.csv",
"""
policy,notified
1,2023-03-02
2,2023-03-09 18:00:00+09:00
3,2023-03-09 12:00:00+01:00
""");
          assertAnswer("SELECT policy FROM '~/t.csv' ORDER BY notified", "1; 2; 3");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "4,\n"})
  void aStoredAnswerWithNoValuesTakesTheTypeOfTheOthers(String quietRows) throws Exception {
    put("busy.csv", "policy,premium\n1,640\n2,1100\n3,85\n");
    put("quiet.csv", "policy,premium\n" + quietRows);
    run("sql", "FROM '~/busy.csv'", "--output=~/days/busy");
    run("sql", "FROM '~/quiet.csv'", "--output=~/days/quiet");
    assertAnswer("SELECT max(premium) FROM '~/days'", "1100");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 0::BIGINT AS premium, NULL::DOUBLE AS remark",
        "SELECT '' AS premium, '' AS remark WHERE false"
      })
  void aParquetColumnWithNoValuesTakesTheTypeOfTheOthers(String quiet) throws Exception {
    put("t/busy.parquet", parquet("SELECT 640::BIGINT AS premium, 'renewed' AS remark"));
    put("t/quiet.parquet", parquet(quiet));
    assertAnswer("SELECT sum(premium), max(remark) FROM '~/t'", "640,renewed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"nan", "7.31002E+17"})
  void longIdsStayApartBesideAFloatingPointValue(String odd) throws Exception {
    rightOrRefused(
        "contract",
        () -> {
          put(
              "t.csv",
              "contract,sound\n"
                  + lines(40, row -> (731_002_000_000_000_001L + row) + ",1")
                  + odd
                  + ",0\n");
          assertAnswer("SELECT count(DISTINCT contract) FROM '~/t.csv' WHERE sound = 1", "40");
        });
  }

  @Test
  void longIdsStayApartInALargeOutputThatEndsInNan() throws Exception {
    commitLargeOutput("contract", "731002000000000001 + row", "nan");
    rightOrRefused(
        "contract",
        () ->
            assertAnswer(
                "SELECT count(DISTINCT contract) FROM '~/out' WHERE place < 20000", "20000"));
  }

  @Test
  void doubtfulAmountsStaySoInALargeOutputThatEndsInNa() throws Exception {
    commitLargeOutput("premium", "['31,500', '4,100'][row % 2]", "NA");
    rightOrRefused(
        "premium",
        () ->
            assertAnswer(
                "SELECT place FROM '~/out' WHERE place < 2 ORDER BY premium DESC LIMIT 1", "0"));
  }

  @Test
  void aLoneLongFractionJoinsFloatingPointNumbers() throws Exception {
    put("t/a.csv", "treaty,quota\n1,0.25\n2,0.16666666666666666\n3,0.5555555555555556\n");
    put("t/b.csv", "treaty,quota\n4,0.8571428571428571\n");
    assertAnswer("SELECT treaty FROM '~/t' ORDER BY quota", "2; 1; 3; 4");
  }

  @Test
  void howKeysFallIntoPartsDoesNotMatter() throws Exception {
    put("in/a.txt", "1\t310\n2\t45\n");
    put("in/b.txt", "other\t8\n");
    run(
        "stream",
        "--input=~/in",
        "--mapper=cat",
        "--reducer=cat",
        "--reducers=8",
        "--output=~/out",
        "--output-columns=storeys,houses");
    assertAnswer("SELECT count(DISTINCT storeys), sum(houses) FROM '~/out'", "3,363");
    assertAnswer("PIVOT '~/out' ON storeys USING sum(houses)", "310,45,8");
  }

  @Test
  void storedSumsOfWholeAndFractionalAmountsAddUp() throws Exception {
    put("a.csv", "policy,premium\nP1,640.25\nP2,85.50\n");
    put("b.csv", "policy,premium\nP3,200\nP4,30\n");
    for (String day : List.of("a", "b")) {
      run(
          "sql",
          "SELECT sum(premium) AS premium FROM '~/" + day + ".csv'",
          "--output=~/sums/" + day);
    }
    assertAnswer("SELECT sum(premium)::DOUBLE FROM '~/sums'", "955.75");
  }

  /**
   * One part of several splits. Python works out the first 20,000 values, and the rest are all one
   * word.
   */
  private void commitLargeOutput(String column, String expression, String word) throws IOException {
    String script =
        """
        import base64, random, sys
        sys.stdin.read()
        random.seed(1)
        for row in range(80000):
            filler = base64.b64encode(random.randbytes(510)).decode()
            print(row, %s if row < 20000 else '%s', 'x' + filler, sep='\\t')
        """
            .formatted(expression, word);
    put("seed.txt", "go\n");
    run(
        "stream",
        "--input=~/seed.txt",
        "--mapper=python3 rows.py",
        "--files",
        file("rows.py", script),
        "--reducers=0",
        "--output=~/out",
        "--output-columns=place," + column + ",filler");
  }
}
