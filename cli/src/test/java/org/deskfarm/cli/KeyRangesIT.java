package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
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
  void busyKeysAreSplitThroughAChangeOfLeaderAndOnTheNextNight() throws Exception {
    var random = new SplittableRandom(1);
    Object[] risk = {
      "run",
      "risk",
      "--input=/claims",
      "--output=/risk",
      "--replace",
      "--reducers=1",
      "--incremental=/state",
      "--json"
    };
    try (Farm farm = Farm.start(folder, 4)) {
      farm.ok("put", skewedClaims("history", 1_200_000, random), "/claims/", "--chunk-size=1MB");
      int leader = farm.leader();
      farm.awaitQuorumWithout(Set.of(leader));
      Deskfarm running = farm.begin(risk);
      try (Cluster cluster = farm.connect()) {
        Farm.eventually(
            "the job has its ranges",
            () -> cluster.jobs().list().stream().mapToInt(JobStatus::getRanges).sum() > 1);
      }
      farm.peer(leader).crash();

      assertThat(running.await().expect(0).number("split_groups")).isGreaterThan(1);
      assertThat(farm.ok("cat", "/risk/part-00000").out().lines().toList())
          .isEqualTo(RiskOracle.answer(folder.resolve("claims")));

      farm.ok("put", skewedClaims("today", 10_000, random), "/claims/");
      Deskfarm.Result next = farm.ok(risk);

      assertThat(next.number("split_groups")).isGreaterThan(1);
      assertThat(next.number("reused_input_bytes")).isPositive();
      assertThat(farm.ok("cat", "/risk/part-00000").out().lines().toList())
          .isEqualTo(RiskOracle.answer(folder.resolve("claims")));
    }
  }

  /** Half of the rows are of one policy and year, a quarter of the next, and so on. */
  private Path skewedClaims(String name, int rows, SplittableRandom random) throws IOException {
    var csv =
        new StringBuilder(
            "txn_id,policy_id,claim_id,loss_date,txn_date,line,region,peril,paid_cents,reserve_cents,note\n");
    for (int row = 0; row < rows; row++) {
      int claim = random.nextInt(1, 200_000);
      csv.append(random.nextLong(1, Long.MAX_VALUE)).append(",P00000000");
      csv.append(10 + Integer.numberOfTrailingZeros(claim)).append(',').append(claim);
      csv.append(",2020-01-01,2021-01-").append(random.nextInt(10, 20)).append(",a,b,c,");
      csv.append(random.nextInt(-999, 9_000_000))
          .append(',')
          .append(random.nextInt(999))
          .append(",\n");
    }
    return Samples.text(folder.resolve("claims/" + name + ".csv"), csv.toString());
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
