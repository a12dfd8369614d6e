package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code get --table} of jobs' outputs with named columns, and the options of stored files. */
final class TablesIT extends OnOneFarm {
  @Test
  void anOutputIsSplitAtItsTabsWhateverItsFieldsHold() throws Throwable {
    assertTable(
        "names",
        "name,flag",
        "Ames, Ann\t\n".repeat(80) + "Bell, Bo\tfraud\n",
        "\"Ames, Ann\",",
        "\"Bell, Bo\",fraud");
  }

  @Test
  void aTableGetsNoNameOfAnotherFormat() throws Exception {
    farm.ok("put", write("sheet", "id,paid\nA,1\n"), "/sheet");
    for (String name : List.of("sheet.xlsx", "sheet.XLS", "sheet.csv.gz", "-")) {
      farm.run("get", "--table", "/sheet", name).expect(2);
      assertThat(folder.resolve(name)).doesNotExist();
    }
    farm.ok("get", "--table", "/sheet", "sheet.PARQUET");
    assertThat(folder.resolve("sheet.PARQUET")).binaryContent().startsWith('P', 'A', 'R', '1');
  }

  @Test
  void aggregateCommitsOnlyWhatFitsItsColumns() throws Exception {
    farm.ok("put", write("sums", "LongValueSum:north,2024\t5\n".repeat(2)), "/sums");
    String job =
        "deskfarm stream --input /sums --mapper cat --reducer aggregate --output /sums.out"
            + " --output-columns region,year,paid";
    String cure = "-D mapreduce.output.textoutputformat.separator=,";
    assertThat(bash(job).expect(1).err()).contains(cure);
    bash(job + " " + cure).expect(0);
    assertThat(farm.ok("cat", "--table", "/sums.out").out())
        .isEqualTo("region,year,paid\nnorth,2024,10\n");
  }

  @Test
  void aScriptThatPrintsABinaryFileFailsItsJob() throws Exception {
    farm.ok("put", write("seed", "1\n"), "/seed");
    Path parquet =
        Deskfarm.LAUNCHER.resolveSibling("engine/src/test/resources/parquet/one-column.parquet");
    assertThat(
            farm.refused(
                "stream",
                "--input=/seed",
                "--files=" + parquet + "#p",
                "--mapper=cat p",
                "--reducers=0",
                "--output=/seed.parquet"))
        .contains("is a Parquet file");
    assertThat(
            farm.refused(
                "stream", "--input=/seed", "--mapper=cat", "--reducer=gzip", "--output=/seed.gz"))
        .contains("The reducer wrote something that is gzip");
  }

  @Test
  void aWideParquetFileIsReadWithinTheTasksMemory() throws Exception {
    farm.ok(
        "put",
        Deskfarm.LAUNCHER.resolveSibling("engine/src/test/resources/parquet/scenarios.parquet"),
        "/wide");
    farm.ok(
        "stream",
        "--input=/wide",
        "--csv",
        "--mapper=wc -l",
        "--reducers=0",
        "--memory=48MB",
        "--output=/wide.out");
    assertThat(farm.lines("/wide.out")).containsExactly("20000\t");
  }

  @Test
  void rowsThatAreOnlyCopiedKeepTheirLineBreaks() throws Exception {
    String notes = "id,note\nA,\"roof\nthen cellar\"\n";
    farm.ok("put", write("notes", notes), "/notes");
    String copy = "deskfarm stream --reducers 0 --mapper cat ";
    bash(copy + "--input /notes --csv --output /notes.1 --output-columns id,note").expect(0);
    bash(copy + "--input /notes.1 --csv --output /notes.2").expect(0);
    bash(copy + "--input /notes.2 --output /notes.3 --output-columns id,note").expect(0);
    for (String output : List.of("/notes.1", "/notes.2", "/notes.3")) {
      assertThat(farm.ok("cat", "--table", output, "--columns=id,note").out())
          .as(output)
          .isEqualTo(notes);
    }
  }

  @Test
  void copiedLineBreaksKeepTheirSpelling() throws Exception {
    for (String lineBreak : List.of("\r\n", "\r")) {
      String name = "spelt" + lineBreak.length();
      String notes = "id,note\nA,\"roof" + lineBreak + "then cellar\"\n";
      farm.ok("put", write(name, notes), "/" + name);
      String copy = "deskfarm stream --reducers 0 --mapper cat --csv --output-columns id,note";
      bash(copy + " --input /" + name + " --output /" + name + ".out").expect(0);
      assertThat(farm.ok("cat", "--table", "/" + name + ".out").out()).isEqualTo(notes);
    }
  }

  @Test
  void mixedLineBreaksAreKeptOrRefused() throws Exception {
    String notes = "id,note\nA,\"roof\r\ncellar\"\nB,\"one\ntwo\rthree\"\n";
    farm.ok("put", write("mixed-breaks", notes), "/mixed-breaks");
    String copy = "deskfarm stream --reducers 0 --mapper cat --csv --output-columns id,note";
    bash(copy + " --input /mixed-breaks --output /breaks.kept -D stream.csv.returns=true")
        .expect(0);
    bash(copy + " --input /mixed-breaks --output /breaks.once").expect(0);
    bash(copy + " --input /breaks.once --output /breaks.twice").expect(0);

    assertThat(farm.ok("cat", "--table", "/breaks.kept").out()).isEqualTo(notes);
    for (String output : List.of("/breaks.once", "/breaks.twice")) {
      assertThat(farm.refused("get", "--table", output, "breaks.csv"))
          .contains(output, "stream.csv.returns", "--allow breaks");
    }
    assertThat(farm.ok("cat", "--table", "/breaks.twice", "--allow=breaks").out())
        .isEqualTo(notes.replaceAll("\r\n?", "\n"));
  }

  @Test
  void aFieldsOwnSignIsKeptOrRefused() throws Exception {
    String own = "id,note\nA,it showed \u240a\n";
    farm.ok("put", write("own-sign", own), "/own-signs/a");
    String copy =
        "deskfarm stream --reducers 0 --mapper cat --csv --output-columns id,note --input"
            + " /own-signs --replace --output /own-signs.out";
    bash(copy).expect(0);
    assertThat(farm.ok("cat", "--table", "/own-signs.out").out()).isEqualTo(own);

    farm.ok("put", write("a-break", "id,note\nB,\"two\nlines\"\n"), "/own-signs/b");
    bash(copy).expect(0);

    assertThat(farm.refused("get", "--table", "/own-signs.out", "own.csv"))
        .contains("its own text", "--allow breaks");
    assertThat(bash(copy + "2 --files store:/own-signs.out").expect(1).err())
        .contains("table:/own-signs.out");
  }

  @Test
  void aSignThatStoodForNoLineBreakStays() throws Throwable {
    assertTable("signs", "id,note", "A\t\u240a\n", "A,\u240a");
  }

  @Test
  void anOutputsQuotesCanBeReadAsText() throws Exception {
    commit("quoted", "word,count", "\"fire\"\t1\nfire\t2\n");

    farm.ok("get", "--table", "/quoted.out", "quoted.csv", "--quotes=none");

    assertThat(Files.readAllLines(folder.resolve("quoted.csv")))
        .contains("\"\"\"fire\"\"\",1", "fire,2");
  }

  @Test
  void anOutputHasNoHeaderToDrop() throws Throwable {
    commit("pairs", "left,right", "Left\tRight\nup\tdown\n");

    assertThat(farm.refused("get", "--table", "/pairs.out", "pairs.csv"))
        .contains("--has-header", "--allow lookalikes");
    farm.ok("get", "--table", "/pairs.out", "pairs.csv", "--allow=lookalikes");

    assertThat(Files.readAllLines(folder.resolve("pairs.csv")))
        .containsExactly("left,right", "Left,Right", "up,down");
  }

  @Test
  void aFirstRowOfPunctuationIsData() throws Throwable {
    assertTable("tokens", "token", ";\nclaim\n", ";", "claim");
  }

  @Test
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
