package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;

/** {@code get --table} of jobs' outputs with named columns, and the options of stored files. */
final class TablesIT extends OnOneFarm {
  @Test
  @KnownBug(
      slug = "named_output_split_at_guessed_delimiter",
      rank = Rank.MISREAD_INPUT,
      summary =
          "A job's output with named columns is split at a guessed delimiter, so `Surname,"
              + " Forename` and an empty field become two other fields.",
      failsWith = "to contain")
  void anOutputIsSplitAtItsTabsWhateverItsFieldsHold() throws Throwable {
    assertTable(
        "names",
        "name,flag",
        "Ames, Ann\t\n".repeat(80) + "Bell, Bo\tfraud\n",
        "\"Ames, Ann\",",
        "\"Bell, Bo\",fraud");
  }

  @Test
  @KnownBug(
      slug = "named_output_with_quotes_misread",
      rank = Rank.MISREAD_INPUT,
      summary =
          "Quotes in a job's tab-separated output with named columns are read as CSV's, and"
              + " `--quotes none` has no effect.",
      failsWith = "to contain")
  void anOutputsQuotesCanBeReadAsText() throws Exception {
    commit("quoted", "word,count", "\"fire\"\t1\nfire\t2\n");

    farm.ok("get", "--table", "/quoted.out", "quoted.csv", "--quotes=none");

    assertThat(Files.readAllLines(folder.resolve("quoted.csv")))
        .contains("\"\"\"fire\"\"\",1", "fire,2");
  }

  @Test
  @KnownBug(
      slug = "output_rows_like_column_names_dropped",
      rank = Rank.MISREAD_INPUT,
      summary =
          "A record of a job's output that looks like its columns' names is dropped as a header.",
      failsWith = "to contain")
  void anOutputHasNoHeaderToDrop() throws Throwable {
    assertTable("pairs", "left,right", "Left\tRight\nup\tdown\n", "Left,Right", "up,down");
  }

  @Test
  @KnownBug(
      slug = "first_rows_of_punctuation_dropped",
      rank = Rank.MISREAD_INPUT,
      summary = "A row of only commas or semicolons at the top of an output's part is dropped.",
      failsWith = "to contain")
  void aFirstRowOfPunctuationIsData() throws Throwable {
    assertTable("tokens", "token", ";\nclaim\n", ";", "claim");
  }

  @Test
  @KnownBug(
      slug = "table_drops_empty_output_rows",
      rank = Rank.MISREAD_INPUT,
      summary = "`get --table` leaves out a job's rows whose fields are all empty.",
      failsWith = "to contain")
  void aRowOfEmptyFieldsIsARow() throws Throwable {
    assertTable(
        "brokers",
        "broker,region",
        "Ames\tNorth\n\t\nBell\tSouth\n",
        "Ames,North",
        ",",
        "Bell,South");
  }

  @Test
  @KnownBug(
      slug = "table_ignores_reading_options",
      rank = Rank.MISREAD_INPUT,
      summary =
          "`get --table` accepts a reading option that applies to none of its files, and ignores"
              + " it.",
      failsWith = "Total")
  void anOptionIsAppliedOrRefused() throws Throwable {
    farm.ok(
        "put", write("report", "id,paid\nA,1\nTotal,1\n"), "/report", "--encoding=windows-1252");

    assertDoneOrRefused(
        farm.run("get", "--table", "/report", "report.csv", "--skip-prefix=Total"),
        "--skip-prefix",
        () ->
            assertThat(Files.readAllLines(folder.resolve("report.csv")))
                .containsExactly("id,paid", "A,1"));
  }

  @Test
  void anOptionThatNoParquetFileTakesIsRefused() throws Throwable {
    farm.ok(
        "put",
        Deskfarm.LAUNCHER.resolveSibling("engine/src/test/resources/parquet/one-column.parquet"),
        "/paid.parquet");

    assertDoneOrRefused(
        farm.run(
            "stream",
            "--mapper=cat",
            "--csv",
            "--skip-prefix=30",
            "--input=/paid.parquet",
            "--output=/paid.out"),
        "--skip-prefix",
        () -> assertThat(farm.lines("/paid.out")).hasSize(2));
  }

  @Test
  @KnownBug(
      slug = "put_encoding_converts_utf8_files",
      rank = Rank.MISREAD_INPUT,
      summary =
          "`put --encoding windows-1252` of a folder has its UTF-8 files converted too, so one name"
              + " makes two keys.",
      failsWith = "Ã")
  void aUtf8FileIsNotConvertedWithItsNeighbours() throws Throwable {
    Files.writeString(
        write("mixed/new.csv", "broker\nZoë\n").resolveSibling("old.csv"),
        "broker\nZoë\n",
        ISO_8859_1);

    assertDoneOrRefused(
        bash(
            "deskfarm put mixed /mixed --encoding windows-1252 && deskfarm get --table /mixed"
                + " mixed.csv"),
        "UTF-8",
        () ->
            assertThat(Files.readAllLines(folder.resolve("mixed.csv")))
                .containsExactly("broker", "Zoë", "Zoë"));
  }

  private static void commit(String name, String columns, String records) throws Exception {
    farm.ok("put", write(name, records), "/" + name);
    farm.ok(
        "stream",
        "--mapper=cat",
        "--reducers=0",
        "--input=/" + name,
        "--output=/" + name + ".out",
        "--output-columns",
        columns);
  }

  private static void assertTable(String name, String columns, String records, String... rows)
      throws Throwable {
    commit(name, columns, records);
    assertDoneOrRefused(
        farm.run("get", "--table", "/" + name + ".out", name + ".csv"),
        "--delimiter",
        () -> assertThat(Files.readAllLines(folder.resolve(name + ".csv"))).contains(rows));
  }
}
