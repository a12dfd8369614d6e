package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.Line;
import org.deskfarm.api.LineJob;
import org.deskfarm.api.TextField;
import org.deskfarm.client.Cluster;
import org.deskfarm.core.env.Refused;
import org.deskfarm.examples.Claims;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.Refusal;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Java jobs, from the command line to the commit, on a calm cluster. */
final class JobsIT {
  @TempDir static Path folder;
  private static Farm farm;

  @BeforeAll
  static void start() throws Exception {
    farm = Farm.start(folder, 4);
  }

  @AfterAll
  static void stop() throws Exception {
    farm.close();
  }

  @ParameterizedTest
  @CsvSource({"8MB, 300kB", "200kB, 97", "4kB, 1"})
  void theRiskJobAgreesWithDuckDbWhereverChunksEnd(String size, String chunkSize) throws Exception {
    String name = "claims-" + size;
    farm.ok("gen", "claims", name, "--size", size, "--seed", 7);
    farm.ok("put", name, name, "--chunk-size", chunkSize);

    farm.ok("run", "risk", "--input", name, "--output", name + "-risk", "--report", name + ".json");

    List<String> expected = RiskOracle.answer(folder.resolve(name));
    assertThat(farm.lines(name + "-risk")).isNotEmpty().isEqualTo(expected);
    JsonObject report =
        JsonParser.parseString(Files.readString(folder.resolve(name + ".json"))).getAsJsonObject();
    assertThat(report.get("input_records").getAsLong())
        .isEqualTo(
            expected.stream().mapToLong(line -> Long.parseLong(line.split(",", -1)[3])).sum());
    assertThat(report.get("finished_maps_rerun").getAsLong()).isZero();
  }

  @Test
  void filesWithNoRecordsChangeNoAnswer() throws Exception {
    farm.ok("gen", "claims", "sparse", "--size", "20kB");
    Path input = folder.resolve("sparse");
    List<String> expected = RiskOracle.answer(input);
    Files.createFile(input.resolve("empty.csv"));
    new GZIPOutputStream(Files.newOutputStream(input.resolve("empty.csv.gz"))).close();
    farm.ok("put", "sparse", "/sparse");

    farm.ok("run", "risk", "--input", "/sparse", "--output", "/sparse-risk");
    farm.ok("run", "risk", "--input", "/sparse", "--output", "/kept", "--incremental", "/state");
    farm.ok("stream", "--input", "/sparse/empty.csv", "--output", "/nothing", "--mapper", "cat");

    assertThat(farm.lines("/sparse-risk")).isEqualTo(expected);
    assertThat(farm.lines("/kept")).isEqualTo(expected);
    assertThat(farm.lines("/nothing")).isEmpty();
  }

  @Test
  void manyMapsShareOneGzipFileUnlessItIsDamagedOrWasPutPackedOnly() throws Exception {
    farm.ok("gen", "claims", "plain", "--size", "24MB");
    Path plain = Files.createDirectory(folder.resolve("one-file"));
    try (var files = Files.list(folder.resolve("plain"))) {
      Files.move(files.sorted().findFirst().orElseThrow(), plain.resolve("claims.csv"));
    }
    Path packed = folder.resolve("claims.gz");
    try (var out = new GZIPOutputStream(Files.newOutputStream(packed))) {
      Files.copy(plain.resolve("claims.csv"), out);
    }
    byte[] bytes = Files.readAllBytes(packed);
    Files.write(folder.resolve("short.gz"), Arrays.copyOf(bytes, bytes.length - 9));
    farm.ok("put", packed, "/gz/both", "--chunk-size", "1MB");
    farm.ok("put", packed, "/gz/packed", "--chunk-size", "1MB", "--packed-only");
    farm.ok("put", "short.gz", "/gz/short", "--chunk-size", "1MB");

    assertThat(farm.ok("cat", "/gz/both").outFile()).hasSameBinaryContentAs(packed);
    for (String name : List.of("both", "packed")) {
      String report =
          farm.ok("run", "risk", "--input", "/gz/" + name, "--output", name, "--maps", 6, "--json")
              .out();
      assertThat(farm.lines(name)).isNotEmpty().isEqualTo(RiskOracle.answer(plain));
      var figures = JsonParser.parseString(report).getAsJsonObject();
      assertThat(figures.get("maps").getAsInt() > 1).isEqualTo(name.equals("both"));
      assertThat(figures.get("input_bytes").getAsLong())
          .isEqualTo(Files.size(name.equals("both") ? plain.resolve("claims.csv") : packed));
    }
    assertThat(farm.begin("run", "risk", "--input", "/gz/short", "--output", "short").await().err())
        .contains("the gzip file is cut short");
    farm.ok("fsck", "/gz");
  }

  @Test
  void aPeerInQuarantineIsShownWithItsOutputsAndComputesNothingUntilItIsCleared() throws Exception {
    farm.ok("gen", "claims", "/before", "--size", "1MB", "--remote");
    for (int peer = 0; peer < 4; peer++) {
      farm.ok("peer", "quarantine", peer, "--reason", "it <smokes>");
    }
    try {
      assertThat(farm.ok("status").out()).contains("on 0 slots", "it <smokes>", "/before (job ");
      assertThat(farm.ok("metrics").out()).contains("deskfarm_quarantined_peers 4.0");
      assertThat(farm.ok("cat", "/before").out()).isNotEmpty();
    } finally {
      for (int peer = 0; peer < 4; peer++) {
        farm.ok("peer", "clear", peer);
      }
    }
    farm.ok("gen", "claims", "/after", "--size", "1MB", "--remote");
    assertThat(farm.ok("status").out()).doesNotContain("quarantined");
  }

  @Test
  void thePeersGenerateTheSameClaimsAsTheClient() throws Exception {
    farm.ok("gen", "claims", "twin", "--size", "1MB", "--seed", 3);
    farm.ok("put", "twin", "/twin");

    farm.ok("gen", "claims", "/generated", "--size", "1MB", "--seed", 3, "--remote");

    assertThat(farm.ok("cat", "/generated").outFile())
        .hasSameBinaryContentAs(farm.ok("cat", "/twin").outFile());
  }

  @Test
  void aReaderOfTheOutputSeesNothingAndThenEverything() throws Exception {
    farm.ok("gen", "claims", "/polled", "--size", "20MB", "--remote");
    List<List<Entry>> sights = new ArrayList<>();
    try (Cluster cluster = farm.connect()) {
      Deskfarm job =
          farm.begin(
              "run", "risk", "--input", "/polled", "--output", "/polled-risk", "--reducers", 12);
      while (job.process.isAlive()) {
        see(cluster, sights);
      }
      job.await().expect(0);
      see(cluster, sights);
    }

    assertThat(sights).hasSize(2).first().isEqualTo(List.of());
    assertThat(sights.getLast())
        .hasSize(13)
        .extracting(Entry::getPath)
        .contains("/polled-risk/_SUCCESS", "/polled-risk/part-00000", "/polled-risk/part-00011");
  }

  /** Notes the listing of the output, if it differs from the last one. */
  private static void see(Cluster cluster, List<List<Entry>> sights) throws Exception {
    List<Entry> sight;
    try {
      sight = cluster.names().list("/polled-risk");
      assertThat(sight).isNotEmpty();
    } catch (Refused refused) {
      assertThat(refused.reason()).isEqualTo(Refusal.Reason.NOT_FOUND);
      sight = List.of();
    }
    if (sights.isEmpty() || !sights.getLast().equals(sight)) {
      sights.add(sight);
    }
  }

  @Test
  void aMalformedRowFailsTheJobWithItsFileLineAndCause() throws Exception {
    String row = "%d,P0000000001,1,2020-01-01,2020-02-01,motor,north,fire,%s,0,\"two\nlines\"\n";
    Path bad =
        Samples.text(
            folder.resolve("bad.csv"),
            Claims.HEADER + "\n" + row.formatted(1, "5") + row.formatted(2, "lots"));
    farm.ok("put", bad, "/bad.csv", "--chunk-size", 50);

    String said = farm.refused("run", "risk", "--input", "/bad.csv", "--output", "/bad-risk");

    assertThat(said).contains("/bad.csv", "line 4", "paid_cents", "lots");
    farm.refused("ls", "/bad-risk");
  }

  /** Throws on one line of its input. */
  public static final class Fussy extends LineJob {
    @Override
    public void map(Line line, Emitter out) {
      if (line.text().toString().equals(parameter("hates"))) {
        throw new IllegalStateException("not on my watch");
      }
    }
  }

  /** Sorts lines, in partitions that may not be split. */
  public static final class WholeSort extends LineJob {
    private final TextField text = groupBy().textField();

    @Override
    public void map(Line line, Emitter out) {
      out.set(text, line.text()).emit();
    }
  }

  private static void pack(Class<?> job, String name) throws IOException {
    String entry = job.getName().replace('.', '/') + ".class";
    try (var jar = new JarOutputStream(Files.newOutputStream(folder.resolve(name)));
        var code = job.getClassLoader().getResourceAsStream(entry)) {
      jar.putNextEntry(new JarEntry(entry));
      code.transferTo(jar);
    }
  }

  @Test
  void aMissingClassOrAMapperThatThrowsLeavesNoOutput() throws Exception {
    pack(Fussy.class, "fussy.jar");
    farm.ok("put", Samples.text(folder.resolve("menu"), "soup\nfish\nx=\"y\"\n"), "/menu");

    String missing =
        farm.refused(
            "run",
            "--jar",
            "fussy.jar",
            "--class",
            "no.Such",
            "--input",
            "/menu",
            "--output",
            "/meal");
    String thrown =
        farm.refused(
            "run",
            "--jar",
            "fussy.jar",
            "--class",
            Fussy.class.getName(),
            "--param",
            "hates=x=\"y\"",
            "--input",
            "/menu",
            "--output",
            "/meal");

    assertThat(missing).contains("no.Such");
    assertThat(thrown).contains("/menu", "line 3", "not on my watch");
    farm.refused("ls", "/meal");
  }

  @Test
  void oneReducerTakesFourTimesItsMemory() throws Exception {
    farm.ok("gen", "claims", "wide", "--size", "200MB");
    farm.ok("put", "wide", "/wide");
    pack(WholeSort.class, "sort.jar");

    Deskfarm.Result job =
        farm.ok(
            "run",
            "--jar",
            "sort.jar",
            "--class",
            WholeSort.class.getName(),
            "--input",
            "/wide",
            "--output",
            "/sorted",
            "--reducers",
            1,
            "--memory",
            "32MB",
            "--json");

    assertThat(job.number("output_bytes"))
        .isEqualTo(job.number("input_bytes"))
        .isGreaterThan(4 * 32_000_000);
    assertThat(job.number("output_records")).isEqualTo(job.number("input_records"));
    try (Stream<String> lines = Files.lines(farm.ok("cat", "/sorted").outFile(), ISO_8859_1)) {
      var _ =
          lines.reduce(
              "",
              (previous, line) -> {
                assertThat(previous.compareTo(line)).isNotPositive();
                return line;
              });
    }
  }
}
