package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.deskfarm.engine.process.Folders;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Half an hour of back-to-back puts and jobs, to find what grows. */
@EnabledIfSystemProperty(named = "slow", matches = "true")
final class SoakIT {
  private static final int PEERS = 12;
  private static final Duration LENGTH = Duration.ofMinutes(30);

  /** At an office's real rates: two short absences, and a third of the PCs gone in ten minutes. */
  private static final String TRACE =
      """
      at_s,peer,event
      60,1,sleep
      150,1,wake
      200,7,crash
      300,2,leave
      480,8,crash
      500,7,join
      660,3,crash
      840,9,leave
      1020,2,join
      1030,3,join
      1040,8,join
      1050,9,join
      """;

  /** Never restarted, so whatever they leak adds up. The first leads. */
  private static final List<Integer> STAYERS = List.of(0, 1, 4, 5, 6, 10, 11);

  /** The stayers' totals, and the whole cluster's disk. */
  private record Sample(long peerKb, long workerKb, long openFiles, long threads, long diskKb) {}

  @TempDir Path folder;

  @Test
  void memoryDiskAndOpenFilesStayFlat() throws Exception {
    List<Sample> samples = new ArrayList<>();
    try (Farm farm = Farm.start(folder, PEERS)) {
      Path trace = Samples.text(folder.resolve("trace.csv"), TRACE);
      Deskfarm churn = farm.begin("local", "churn", "cluster", trace);
      try {
        long start = System.nanoTime();
        while (System.nanoTime() - start < LENGTH.toNanos()) {
          putAndRun(farm, samples.size());
          samples.add(sample());
          System.out.println(
              (System.nanoTime() - start) / 1_000_000_000 + " s: " + samples.getLast());
        }
        churn.await().expect(0);
      } finally {
        churn.process.destroyForcibly();
      }
      farm.ok("fsck");
    }

    // The first fifth is left out, as heaps and compiled code grow to their working size.
    int fifth = samples.size() / 5;
    List<Sample> early = samples.subList(fifth, 2 * fifth);
    List<Sample> late = samples.subList(4 * fifth, samples.size());
    List<ToLongFunction<Sample>> measures =
        List.of(
            Sample::peerKb, Sample::workerKb, Sample::openFiles, Sample::threads, Sample::diskKb);
    assertSoftly(
        softly -> {
          for (ToLongFunction<Sample> measure : measures) {
            softly
                .assertThat(median(late, measure))
                .as("%s, against %s", late.getLast(), early.getLast())
                .isLessThan(median(early, measure) * 5 / 4);
          }
        });
  }

  private void putAndRun(Farm farm, int round) throws Exception {
    Folders.delete(folder.resolve("claims"));
    farm.ok("gen", "claims", "claims", "--size", "30MB", "--seed", round);
    farm.ok("put", "claims", "/claims", "--chunk-size", "1MB");
    farm.ok(
        "run", "risk", "--input", "/claims", "--output", "/risk", "--replace", "--reducers", 12);
    assertThat(farm.lines("/risk")).isEqualTo(RiskOracle.answer(folder.resolve("claims")));
    farm.ok("rm", "-r", "--purge", "/claims");
  }

  private Sample sample() throws IOException {
    List<ProcessHandle> peers = new ArrayList<>();
    for (int peer : STAYERS) {
      long pid = Long.parseLong(Files.readString(folder.resolve("cluster/pids/" + peer)).strip());
      peers.add(ProcessHandle.of(pid).orElseThrow());
    }
    return new Sample(
        peers.stream().mapToLong(peer -> status(peer, "VmRSS:")).sum(),
        peers.stream()
            .flatMap(ProcessHandle::descendants)
            .mapToLong(worker -> status(worker, "VmRSS:"))
            .sum(),
        peers.stream().flatMap(peer -> children(new File("/proc/" + peer.pid() + "/fd"))).count(),
        peers.stream().mapToLong(peer -> status(peer, "Threads:")).sum(),
        bytes(folder.resolve("cluster").toFile()) / 1_000);
  }

  private static long status(ProcessHandle process, String field) {
    try (Stream<String> lines = Files.lines(Path.of("/proc/" + process.pid() + "/status"))) {
      return lines
          .filter(line -> line.startsWith(field))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException gone) {
      return 0;
    }
  }

  /** Files come and go meanwhile, which {@link File} takes quietly. */
  private static long bytes(File file) {
    return file.length() + children(file).mapToLong(SoakIT::bytes).sum();
  }

  private static Stream<File> children(File folder) {
    return Stream.of(Objects.requireNonNullElse(folder.listFiles(), new File[0]));
  }

  private static long median(List<Sample> samples, ToLongFunction<Sample> measure) {
    return samples.stream().mapToLong(measure).sorted().toArray()[samples.size() / 2];
  }
}
