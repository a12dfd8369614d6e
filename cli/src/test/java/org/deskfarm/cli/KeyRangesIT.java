package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.wire.JobStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Partitions that are reduced in key ranges give the files that whole partitions would. */
final class KeyRangesIT {
  @TempDir Path folder;

  @Test
  void oneReducerIsSharedOutAndSurvivesACrash() throws Exception {
    try (Farm farm = Farm.start(folder, 4)) {
      farm.ok("gen", "claims", "claims", "--size", "100MB");
      farm.ok("put", "claims", "/claims", "--chunk-size", "1MB");

      Deskfarm running =
          farm.begin(
              "run", "risk", "--input", "/claims", "--output", "/risk", "--reducers", 1, "--json");
      try (Cluster cluster = farm.connect()) {
        Farm.eventually(
            "the job has its ranges",
            () -> cluster.jobs().list().stream().mapToInt(JobStatus::getRanges).sum() > 1);
      }
      farm.peer(0).crash();
      Deskfarm.Result job = running.await().expect(0);

      assertThat(job.number("ranges")).isGreaterThan(8);
      assertThat(job.number("reducers_done")).isOne();
      assertThat(farm.ok("cat", "/risk/part-00000").out().lines().toList())
          .isEqualTo(RiskOracle.answer(folder.resolve("claims")));
    }
  }

  @Test
  void aJoinedPartIsReadAsCsvUnderItsOwnHeader() throws Exception {
    var random = new SplittableRandom(1);
    List<String> rows = new ArrayList<>();
    for (int row = 0; row < 400_000; row++) {
      rows.add("row " + random.nextLong() + "," + random.nextLong());
    }
    rows.add("first,second");
    Files.write(folder.resolve("rows"), rows);
    rows.sort(null);
    Path jar =
        Deskfarm.LAUNCHER.resolveSibling(
            "examples/target/deskfarm-examples-" + System.getProperty("deskfarm.version") + ".jar");
    Samples.text(
        folder.resolve("header.sh"), "awk -v header=\"$stream_csv_header\" '{ print header }'\n");

    try (Farm farm = Farm.start(folder, 3)) {
      farm.ok("put", "rows", "/rows");
      Deskfarm.Result sort =
          farm.ok(
              "run",
              "--jar",
              jar,
              "--class",
              "org.deskfarm.examples.SortLines",
              "--input",
              "/rows",
              "--output",
              "/sorted",
              "--reducers",
              1,
              "--json");
      farm.ok(
          "stream",
          "--csv",
          "--mapper",
          "sh header.sh",
          "--files",
          "header.sh",
          "--input",
          "/sorted",
          "--output",
          "/headers",
          "--reducers",
          0);

      assertThat(sort.number("ranges")).isGreaterThan(1);
      assertThat(farm.ok("cat", "/sorted").out().lines().toList()).isEqualTo(rows);
      List<String> headers = farm.lines("/headers");
      assertThat(headers.size()).isEqualTo(400_000);
      assertThat(headers.stream().distinct()).containsExactly("first,second\t");
    }
  }
}
