package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.cli.dashboard.Browser;
import org.junit.jupiter.api.Test;

/**
 * What {@code job explain} says of real processes. The machine may be busy, so no time is fixed.
 */
final class ExplainIT extends OnOneFarm {
  /** Lets a peer's workers run for a twentieth of the time, until its own input ends. */
  private static final String THROTTLE =
      """
      until read -t 0; do
        workers=$(cat /proc/$0/task/*/children)
        kill -STOP $workers; sleep 0.38; kill -CONT $workers; sleep 0.02
      done 2>/dev/null
      """;

  private static final String BURN =
      """
      public class Burn extends GeneratorJob {
        public void generate(int task, int tasks, Emitter out) {
          long sum = task;
          for (long step = 0; step < 200_000_000L; step++) sum = sum * 31 + (step ^ sum >>> 7);
          out.output().append(sum).endLine();
        }
      }
      """;

  @Test
  void aThrottledPcIsCalledSlowerAndNotSkew() throws Exception {
    Path jar = jar("Burn", BURN);
    Object[] burn = {"run", "--jar", jar, "--class=Burn", "--output=/burnt", "--replace"};
    farm.ok(Stream.concat(Stream.of(burn), Stream.of("--maps=6")).toArray());
    String slow = "" + (farm.leader() + 1) % 3;
    String pid = Files.readString(folder.resolve("cluster/pids/" + slow)).strip();
    Process throttle = new ProcessBuilder("bash", "-c", THROTTLE, pid).start();
    try {
      farm.ok(Stream.concat(Stream.of(burn), Stream.of("--maps=48")).toArray());
    } finally {
      throttle.getOutputStream().close();
      throttle.waitFor();
    }

    JsonObject job = explain("/burnt");
    assertThat(findings(job))
        .containsPattern("Slower: at the maps, PC " + slow)
        .doesNotContain("Skew");
    assertThat(waitedFor(phase(job, "map"), "cores"))
        .isGreaterThan(waitedFor(phase(job, "map"), "program"));
    assertThat(job.get("leader_cpu_seconds").getAsDouble()).isPositive();
  }

  @Test
  void aScriptThatSleepsIsToldFromOneThatComputes() throws Exception {
    farm.ok("put", write("six", "a\n".repeat(6)), "/six");
    stream("/six", "/slept", "sleep 3", "--lines-per-map=1", "--reducers=0");
    String spin = "awk 'BEGIN { for (i = 0; i < 30000000; i++) sum += i; print sum }'";
    stream("/six", "/spun", spin, "--lines-per-map=1", "--reducers=0");

    JsonObject slept = phase(explain("/slept"), "map");
    JsonObject spun = phase(explain("/spun"), "map");
    assertThat(waitedFor(slept, "program")).isGreaterThan(share(slept, "computing"));
    assertThat(share(spun, "computing")).isGreaterThan(waitedFor(spun, "program"));
    assertThat(phases(explain("/slept"))).hasSize(1);
  }

  @Test
  void aKeyWithMostOfTheRowsIsNamedInTheBrowserToo() throws Exception {
    farm.ok("put", write("keys", rows(200_000, row -> row % 10 == 0 ? row : 1)), "/keys");
    stream("/keys", "/skewed", "tr , '\t'", "--reducer=wc -l", "--reducers=6");

    assertThat(findings(explain("/skewed"))).containsPattern("Skew: reduce \\d had 9\\d% of the");
    Deskfarm dashboard = begin("dashboard");
    try (var browser = new Browser(folder)) {
      Farm.eventually("there is a link", () -> dashboard.out().endsWith("/\n"));
      browser.open(URI.create(dashboard.out().strip()));
      browser.awaitText("story", "The last PCs", "% computing", "% waiting", "Skew: reduce");
    }
  }

  @Test
  void aJoinOnAnIdleClusterWaitsForNoOtherJob() throws Exception {
    farm.ok("put", write("l.csv", rows(600_000, row -> row)), "/l.csv", "--chunk-size=300KB");
    farm.ok("put", write("r.csv", rows(600_000, row -> row / 2)), "/r.csv", "--chunk-size=300KB");
    Farm.eventually("the cluster is idle", farm::isIdle);
    farm.ok(
        "sql",
        """
        SELECT count(*) AS n FROM (SELECT k, sum(v) AS s FROM '/l.csv' GROUP BY k) l
        JOIN (SELECT k, sum(v) AS s FROM '/r.csv' GROUP BY k) r ON l.s = r.s
        """,
        "--output=/joined");

    JsonObject query = explain("/joined");
    assertThat(phases(query).stream().map(phase -> phase.get("stage").getAsInt())).contains(1, 2);
    assertThat(phases(query)).allMatch(phase -> waitedFor(phase, "other_jobs") == 0);
    assertThat(findings(query)).doesNotContain("other jobs");
    assertThat(query.get("waiting_seconds").getAsDouble()).isZero();
  }

  @Test
  void theTableOfARunningJobOutlastsItsLeader() throws Exception {
    try (var job = new HeldJob(farm, folder)) {
      job.holdReducers(3);
      job.submit();
      job.awaitReducers(3);
      JsonObject before = explain(job.id());
      assertThat(phase(before, "reduce").get("last_seconds").isJsonNull()).isTrue();

      farm.peer(farm.leader()).crash();
      farm.up();
      job.finish();

      JsonObject after = explain(job.id());
      assertThat(phase(after, "map").get("pcs")).isEqualTo(phase(before, "map").get("pcs"));
      assertThat(phase(after, "map").getAsJsonArray("last")).isNotEmpty();
      assertThat(phase(after, "reduce").get("last_seconds").getAsDouble())
          .isGreaterThan(before.get("seconds").getAsDouble());
    }
  }

  private static String rows(int count, IntUnaryOperator key) {
    return IntStream.range(0, count)
        .mapToObj(row -> key.applyAsInt(row) + "," + row + "\n")
        .collect(Collectors.joining("", "k,v\n", ""));
  }

  private static void stream(String input, String output, String mapper, String... options)
      throws Exception {
    var words = Stream.of("stream", "--input=" + input, "--output=" + output, "--mapper=" + mapper);
    farm.ok(Stream.concat(words, Stream.of(options)).toArray());
  }

  /** Also checks what holds of any job. */
  private static JsonObject explain(Object which) throws Exception {
    System.out.println(farm.ok("job", "explain", which).out());
    JsonObject job =
        JsonParser.parseString(farm.ok("job", "explain", which, "--json").out()).getAsJsonObject();
    for (JsonObject phase : phases(job)) {
      assertThat(
              Stream.of("computing", "sending", "disk", "waiting")
                  .mapToDouble(use -> share(phase, use))
                  .sum())
          .isCloseTo(1, within(1e-6));
      assertThat(waits(phase).asMap().values().stream().mapToDouble(JsonElement::getAsDouble).sum())
          .isCloseTo(share(phase, "waiting"), within(1e-6));
      assertThat(waitedFor(phase, "leader")).isNotNegative();
    }
    return job;
  }

  private static List<JsonObject> phases(JsonObject job) {
    return job.getAsJsonArray("phases").asList().stream()
        .map(JsonElement::getAsJsonObject)
        .toList();
  }

  private static JsonObject phase(JsonObject job, String name) {
    return phases(job).stream()
        .filter(phase -> phase.get("name").getAsString().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private static double share(JsonObject phase, String use) {
    return phase.getAsJsonObject("shares").get(use).getAsDouble();
  }

  private static JsonObject waits(JsonObject phase) {
    return phase.getAsJsonObject("shares").getAsJsonObject("waiting_for");
  }

  private static double waitedFor(JsonObject phase, String what) {
    return waits(phase).get(what).getAsDouble();
  }

  private static String findings(JsonObject job) {
    return job.get("findings").toString();
  }
}
