package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Files and folders of input that are sound but unusual, or not what they seem. */
final class AwkwardFilesIT extends OnOneFarm {
  private static final Path PARQUET =
      Deskfarm.LAUNCHER.resolveSibling("engine/src/test/resources/parquet");

  @Test
  void aPageThatOverrunsItsColumnIsReadOrRefused() throws Exception {
    farm.ok("put", PARQUET.resolve("overlong-page.parquet"), "/overlong.parquet");

    Deskfarm get = begin("get", "--table", "/overlong.parquet", "overlong.csv");

    assertThat(get.process.waitFor(Duration.ofSeconds(15))).as("the command has ended").isTrue();
  }

  @Test
  void anEmptyRowGroupIsPassedOverInAFileOfSeveralChunks() throws Exception {
    farm.ok("put", PARQUET.resolve("empty-group.parquet"), "/batches.parquet", "--chunk-size=200");

    claimsIn("/batches.parquet").expect(0);

    assertThat(farm.lines("/batches.parquet.out")).hasSize(16).doesNotHaveDuplicates();
  }

  @Test
  void aDelimiterAtTheEndOfEachLineMakesNoOtherTable() throws Exception {
    write("months/may.csv", "claim,paid\n7,70\n");
    write("months/june.csv", "claim,paid,\n8,80,\n");
    farm.ok("put", "months", "/months");

    farm.ok("get", "--table", "/months", "months.csv");

    assertThat(Files.readAllLines(folder.resolve("months.csv"))).endsWith("8,80", "7,70");
  }

  @Test
  void everyBrowsersUnfinishedDownloadIsLeftOut() throws Exception {
    write("downloads/may.csv", "claim\n1\n2\n");
    for (String name :
        List.of("may.a1B2c3D4.csv.part", "may.csv.q8w7e6r.partial", "may.csv.download/may.csv")) {
      write("downloads/" + name, "claim\n1\n");
    }
    farm.ok("put", "downloads", "/downloads");

    claimsIn("/downloads").expect(0);

    assertThat(farm.lines("/downloads.out")).hasSize(2);
  }

  @Test
  void aColumnInTheFoldersNamesIsInTheTable() throws Throwable {
    write("parted/year=2025/part-0.csv", "claim\n1\n");
    write("parted/year=2026/part-0.csv", "claim\n1\n");
    farm.ok("put", "parted", "/parted");

    assertDoneOrRefused(
        farm.run("get", "--table", "/parted", "parted.csv"),
        "year",
        () -> assertThat(Files.readString(folder.resolve("parted.csv"))).contains("2025", "2026"));
  }

  @Test
  void anIcebergTableIsReadOnlyFileByFile() throws Throwable {
    write("berg/metadata/00001-8108-16ad.metadata.json", "{}\n");
    write("berg/data/old.csv", "paid\n10\n");
    write("floe/metadata/claims.metadata.json", "{}\n");
    write("floe/data/new.csv", "paid\n10\n");
    farm.ok("put", "berg", "/berg");
    farm.ok("put", "floe", "/floe");

    for (String part : List.of("/berg", "/berg/data", "/berg/**/*.csv")) {
      assertThat(farm.refused("sql", "FROM '" + part + "'")).contains("which of a table's files");
      assertThat(farm.refused("run", "risk", "--input", part, "--output", "/berg.out"))
          .contains("which of a table's files");
    }
    farm.ok("sql", "FROM '/berg/data/old.csv', '/floe/data' b");
  }

  @Test
  void aPartOfATableThatHasALogIsReadOnlyFileByFile() throws Throwable {
    write("lake/table/_delta_log/0.json", "{}\n");
    write("lake/table/year=2024/old.csv", "paid\n10\n");
    write("lake/plain/other.csv", "paid\n20\n");
    farm.ok("put", "lake", "/lake");

    for (String part : List.of("/lake/table/year=2024", "/lake/table/y*", "/lake/*/*/*.csv")) {
      assertThat(farm.refused("get", "--table", part, "part.csv")).contains("_delta_log");
      assertThat(farm.refused("run", "risk", "--input", part, "--output", "/part.out"))
          .contains("_delta_log");
    }
    farm.ok("get", "--table", "/lake/table/year=2024/old.csv", "outright.csv");
    farm.ok("get", "--table", "/lake/*/other.csv", "beside.csv");
    assertThat(farm.lines("/lake/table/year=2024")).containsExactlyInAnyOrder("paid", "10");
  }

  @Test
  void aFileThatATablesLogHasRemovedIsNotRead() throws Throwable {
    write("delta/_delta_log/00000000000000000000.json", "{\"add\":{\"path\":\"old.parquet\"}}\n");
    write(
        "delta/_delta_log/00000000000000000001.json",
        "{\"remove\":{\"path\":\"old.parquet\"}}\n{\"add\":{\"path\":\"new.parquet\"}}\n");
    for (String name : List.of("old.parquet", "new.parquet")) {
      Files.copy(PARQUET.resolve("empty-group.parquet"), folder.resolve("delta").resolve(name));
    }
    farm.ok("put", "delta", "/delta");

    assertThat(farm.refused("get", "--table", "/delta", "delta.csv")).contains("_delta_log");
    assertDoneOrRefused(
        claimsIn("/delta"), "_delta_log", () -> assertThat(farm.lines("/delta.out")).hasSize(16));
  }

  @Test
  void aFolderWithACustomIconIsStored() throws Exception {
    write("mac/Icon\r", "");
    write("mac/may.csv", "claim\n");

    farm.ok("put", "mac", "/mac");

    assertThat(farm.lines("/mac/may.csv")).containsExactly("claim");
  }

  @Test
  void aSkippedLinkTakesNoFileFromItsFolder() throws Exception {
    Path real = write("linked/real/new.csv", "new\n").getParent();
    Files.createSymbolicLink(real.resolve("old.csv"), write("elsewhere/old.csv", "old\n"));
    Files.createSymbolicLink(real.resolveSibling("alias"), real.getFileName());

    farm.ok("put", "linked", "/linked", "--links=skip");

    assertThat(farm.lines("/linked/real/old.csv")).containsExactly("old");
  }

  @Test
  void aFileThatChangesThroughAMapIsRefusedOrOfOneVersion() throws Throwable {
    int size = 30_000_000;
    try (var file =
        FileChannel.open(
            Samples.random(folder.resolve("mapped"), size),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      ByteBuffer map = file.map(FileChannel.MapMode.READ_WRITE, 0, size);
      Deskfarm put = begin("put", "mapped", "/mapped", "--chunk-size=1MB");
      for (long version = 0; put.process.isAlive(); version++) {
        map.putLong(size - Long.BYTES, version).putLong(0, version);
        Thread.sleep(1);
      }

      assertDoneOrRefused(
          put.await(),
          "mapped",
          () -> {
            var stored = ByteBuffer.wrap(Files.readAllBytes(farm.ok("cat", "/mapped").outFile()));
            assertThat(stored.getLong(size - Long.BYTES) - stored.getLong(0))
                .as("the end's version less the start's")
                .isBetween(0L, 1L);
          });
    }
  }

  @Test
  void aPutWhoseFilesAllHaveLongColumnsIsStoredOrRefused() throws Exception {
    for (int file = 0; file < 2_800; file++) {
      write("wide/" + file + ".csv", "1\n");
    }
    String columns =
        IntStream.range(0, 1_000).mapToObj("c%099d"::formatted).collect(Collectors.joining(","));

    Deskfarm.Result put = farm.run("put", "wide", "/wide", "--timeout=10s", "--columns", columns);

    assertThat(put.status()).as(put.err()).isIn(0, 1);
  }

  private static Deskfarm.Result claimsIn(String input) throws Exception {
    return farm.run(
        "stream",
        "--mapper=cat",
        "--csv-columns=claim",
        "--input",
        input,
        "--output",
        input + ".out");
  }
}
