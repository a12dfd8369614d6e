package org.deskfarm.cli;

import java.io.IOException;
import java.util.List;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An odd value, file or part may get a query refused, but never changes how other rows compare. */
final class MixedColumnsIT extends InOwnFolders {
  @Test
  @KnownBug(
      slug = "one_na_compares_as_text",
      rank = Rank.MISREAD_INPUT,
      summary =
          "One `NA` among amounts makes their column text in every file of the folder, so `max` and"
              + " `ORDER BY` follow the alphabet.",
      failsWith = "but was: \"3; 1; 2\"")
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
  @KnownBug(
      slug = "one_placeholder_lifts_doubt_of_dates",
      rank = Rank.MISREAD_INPUT,
      summary =
          "One placeholder such as `00/00/0000` or `#N/A` makes day-first dates or decimal commas"
              + " compare as text, with or without `--date-format` and `--decimal-mark`.",
      failsWith = "but was: \"2; 3; 1\"")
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
  @KnownBug(
      slug = "september_turns_all_dates_into_text",
      rank = Rank.MISREAD_INPUT,
      summary =
          "A file that spells a month `Sept` or `Okt` turns dates such as `9-Feb-23` into text in"
              + " every file of its folder.",
      failsWith = "but was: \"2; 3; 1\"")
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
  @KnownBug(
      slug = "spaced_thousands_compare_as_text",
      rank = Rank.MISREAD_INPUT,
      summary =
          "Whole amounts such as `11 500` or `720-` make their column text, so `max` and `ORDER BY`"
              + " follow the alphabet.",
      failsWith = "but was: \"3; (2; 1|1; 2)\"")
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
  @KnownBug(
      slug = "doubt_of_dates_misses_common_spellings",
      rank = Rank.MISREAD_INPUT,
      summary =
          "Dates that have two readings are compared as text, and not refused, if they are padded,"
              + " have a comma before the time, or look like `28JUN52`.",
      failsWith = "but was: \"2; 1\"")
  void doubtfulDatesInAnySpellingAreNotSortedAsText(String rows) throws Exception {
    rightOrRefused(
        "renewal",
        () -> {
          put("t.csv", "policy,renewal\n" + rows);
          assertAnswer("SELECT policy FROM '~/t.csv' ORDER BY renewal", "1; 2");
        });
  }

  @Test
  @KnownBug(
      slug = "bare_date_makes_zoned_times_text",
      rank = Rank.MISREAD_INPUT,
      summary =
          "One date without a time makes a column of times with offsets text, so their order"
              + " ignores the offsets.",
      failsWith = "but was: \"1; 3; 2\"")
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
  @KnownBug(
      slug = "stored_empty_day_makes_amounts_text",
      rank = Rank.MISREAD_INPUT,
      summary =
          "One stored answer with no rows, or no amounts, makes the amounts of a folder of answers"
              + " text.",
      failsWith = "but was: \"85\"")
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
  @KnownBug(
      slug = "parquet_day_without_values_stops_queries",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "A Parquet file with no rows, or with an empty column of another type, gets every query"
              + " of its folder refused.",
      failsWith = "Refusal.*(remark|premium)")
  void aParquetColumnWithNoValuesTakesTheTypeOfTheOthers(String quiet) throws Exception {
    put("t/busy.parquet", parquet("SELECT 640::BIGINT AS premium, 'renewed' AS remark"));
    put("t/quiet.parquet", parquet(quiet));
    assertAnswer("SELECT sum(premium), max(remark) FROM '~/t'", "640,renewed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"nan", "7.31002E+17"})
  @KnownBug(
      slug = "long_ids_merge_beside_one_nan",
      rank = Rank.MISREAD_INPUT,
      summary =
          "One `nan` or `7.31002E+17` among ids of 18 digits makes them floating-point numbers, so"
              + " different ids become equal.",
      failsWith = "but was: \"[12]\"")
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
  @KnownBug(
      slug = "long_ids_merge_in_large_output",
      rank = Rank.MISREAD_INPUT,
      summary =
          "In an output of over 32 MB, a long run of `nan` makes ids of 18 digits floating-point"
              + " numbers, so different ids become equal.",
      failsWith = "but was: \"\\d{1,3}\"")
  void longIdsStayApartInALargeOutputThatEndsInNan() throws Exception {
    commitLargeOutput("contract", "731002000000000001 + row", "nan");
    rightOrRefused(
        "contract",
        () ->
            assertAnswer(
                "SELECT count(DISTINCT contract) FROM '~/out' WHERE place < 20000", "20000"));
  }

  @Test
  @KnownBug(
      slug = "run_of_na_lifts_doubt_in_large_output",
      rank = Rank.MISREAD_INPUT,
      summary =
          "In an output of over 32 MB, a long run of `NA` makes amounts such as `4,100` compare as"
              + " text, where they would be refused.",
      failsWith = "but was: \"1\"")
  void doubtfulAmountsStaySoInALargeOutputThatEndsInNa() throws Exception {
    commitLargeOutput("premium", "['31,500', '4,100'][row % 2]", "NA");
    rightOrRefused(
        "premium",
        () ->
            assertAnswer(
                "SELECT place FROM '~/out' WHERE place < 2 ORDER BY premium DESC LIMIT 1", "0"));
  }

  @Test
  @KnownBug(
      slug = "day_of_one_ratio_stops_every_query",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "A file whose only value in a column is a long fraction, such as 0.8571428571428571, gets"
              + " every query of its folder refused.",
      failsWith = "Refusal.*quota")
  void aLoneLongFractionJoinsFloatingPointNumbers() throws Exception {
    put("t/a.csv", "treaty,quota\n1,0.25\n2,0.16666666666666666\n3,0.5555555555555556\n");
    put("t/b.csv", "treaty,quota\n4,0.8571428571428571\n");
    assertAnswer("SELECT treaty FROM '~/t' ORDER BY quota", "2; 1; 3; 4");
  }

  @Test
  @KnownBug(
      slug = "part_with_one_word_stops_query_of_output",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "An output can't be queried if one of its parts has only a word in a column where the"
              + " others have numbers.",
      failsWith = "Refusal.*storeys")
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
  }

  @Test
  @KnownBug(
      slug = "round_day_stops_query_of_stored_totals",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "A folder of stored sums can't be queried once one of them is a sum of whole amounts and"
              + " another has decimals.",
      failsWith = "Refusal.*premium")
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
