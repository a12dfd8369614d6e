package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;
import org.deskfarm.api.Combiner;
import org.deskfarm.api.CombinerField;
import org.deskfarm.api.Emitter;
import org.deskfarm.api.Group;
import org.deskfarm.api.IndependentKeys;
import org.deskfarm.api.Line;
import org.deskfarm.api.LineJob;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Output;
import org.deskfarm.api.TextField;
import org.deskfarm.api.Total;
import org.deskfarm.api.Tuple;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Progress;
import org.deskfarm.client.put.PutOptions;
import org.deskfarm.client.put.PutSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Jobs that keep their work between runs, on one cluster. */
final class IncrementalIT {
  private static final int PEERS = 4;

  @TempDir static Path folder;
  private static Farm farm;

  @BeforeAll
  static void start() throws Exception {
    farm = Farm.start(folder, PEERS);
  }

  @AfterAll
  static void stop() throws Exception {
    farm.close();
  }

  @Test
  void theRiskJobAgreesWithDuckDbAsDaysComeChangeAndGo() throws Exception {
    farm.ok("gen", "claims", "generated", "--size", "8MB");
    List<String> rows = records(Files.readString(folder.resolve("generated/claims-00000.csv")));
    int day = (rows.size() - 1) / 40;
    putClaims("history", rows, 1 + 4 * day, rows.size());
    long first = putClaims("day1", rows, 1, 1 + day);
    assertThat(risk().get("full_run_reason").getAsString()).contains("no kept state");

    long second = putClaims("day2", rows, 1 + day, 1 + 2 * day);
    assertThat(mapped(risk())).isEqualTo(second);
    long corrected = putClaims("day1", rows, 2, 1 + day);
    assertThat(mapped(risk())).as("last week, corrected").isEqualTo(corrected).isLessThan(first);

    farm.ok("mv", "/claims/day2.csv", "/claims/late.csv");
    Files.move(claims("day2"), claims("late"));
    assertThat(mapped(risk())).isEqualTo(second);

    long before = size("/risk-state");
    farm.ok("rm", "--purge", "/claims/late.csv");
    Files.delete(claims("late"));
    assertThat(size("/risk-state")).as("with no job run since the purge").isLessThan(before);
    JsonObject after = risk();
    assertThat(mapped(after)).isZero();
    assertThat(after.get("full_run_reason").isJsonNull()).isTrue();
    assertThat(farm.ok("job", "explain", after.get("id")).out())
        .contains("100.0% of the input reused");

    assertThat(risk("--full").get("full_run_reason").getAsString()).contains("--full");
    putClaims("history", rows, 1 + 3 * day, rows.size());
    assertThat(mapped(risk()))
        .as("the recent day outlasts the base")
        .isEqualTo(Files.size(claims("history")));
    assertThat(farm.ok("df", "--json").json().getAsJsonObject().get("kept_state_bytes").getAsLong())
        .isGreaterThanOrEqualTo(size("/risk-state"));
    farm.ok("fsck", "/risk-state");
  }

  @Test
  void aParameterOfTheReduceAloneLeavesTheStateGood() throws Exception {
    pack(Weigh.class, "weigh.jar");
    farm.ok("put", Samples.text(folder.resolve("old"), "a\nb\na\n".repeat(100)), "/letters/old");
    weigh("--param", "weight=2");
    farm.ok("put", Samples.text(folder.resolve("new"), "b\nc\n"), "/letters/new");

    JsonObject job = weigh("--param", "weight=3");

    assertThat(farm.lines("/weights")).containsExactly("a 600", "b 303", "c 3");
    assertThat(mapped(job)).isEqualTo(4);
    assertThat(job.get("input_records").getAsLong()).isEqualTo(302);
    assertThat(job.getAsJsonObject("counters").get("lines").getAsLong()).isEqualTo(302);
    assertThat(
            weigh("--param", "weight=3", "--param", "other=1").get("full_run_reason").getAsString())
        .contains("parameters");
    for (String asker : List.of("map", "combine")) {
      assertThat(farm.refused(weighing("--param", "weight=3", "--param", "asks=" + asker)))
          .contains("'weight' is the reduce's alone");
    }
    assertThat(mapped(weigh("--param", "weight=1", "--param", "other=1")))
        .as("failed jobs leave the state")
        .isZero();
  }

  @Test
  void aScriptsRunsAreMergedButNeverFolded() throws Exception {
    // This combiner changes keys.
    Object[] job = {
      "stream", "--mapper=cat", "--combiner=sed s/^x/y/", "--reducer=uniq -c", "--reducers=3",
      "--input=/names", "--output=/counted", "--replace", "--incremental=/names-state", "--json"
    };
    List<String> expected = new ArrayList<>();
    List<Long> sizes = new ArrayList<>();
    try (Cluster cluster = farm.connect()) {
      for (int put = 0; put < 30; put++) {
        Path file = Samples.text(folder.resolve("name"), "x%02d\n".formatted(put));
        cluster
            .store()
            .put(PutSource.of(file), "/names/" + put, PutOptions.DEFAULT, Progress.IGNORED);
        expected.add("1 y%02d".formatted(put));
        // Ten puts are recent, and the third night finds enough older ones to merge.
        if (put % 10 == 9) {
          farm.ok(job);
          sizes.add(size("/names-state"));
        }
      }
    }

    assertThat(sizes.get(2)).as("merged").isLessThan(sizes.get(1));
    assertThat(mapped(farm.ok(job).json().getAsJsonObject())).isZero();
    assertThat(farm.lines("/counted").stream().map(String::strip))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void aMapThatReadsWhatChangesGetsAFullRunAndKeepsNothing() throws Exception {
    Path outside = Samples.text(folder.resolve("outside"), "monday\n");
    farm.ok("put", Samples.text(folder.resolve("ids"), "1\n2\n"), "/ids");
    Object[] job = {
      "stream",
      "--mapper=sed 'r " + outside + "'",
      "--reducer=uniq",
      "--input=/ids",
      "--output=/stamped",
      "--replace",
      "--incremental=/ids-state",
      "--json"
    };
    farm.ok(job);
    Samples.text(outside, "tuesday\n");

    JsonObject second = farm.ok(job).json().getAsJsonObject();

    assertThat(farm.lines("/stamped").stream().map(String::strip))
        .containsExactly("1", "2", "tuesday");
    assertThat(second.get("full_run_reason").getAsString()).contains("not pure");
    assertThat(second.get("input_records").getAsLong()).isEqualTo(2);
    farm.refused("ls", "/ids-state");
  }

  @Test
  void aStateServesOneJobAtATimeAndIsNoFileToRead() throws Exception {
    Path hold = folder.resolve("hold");
    Path script =
        Samples.text(
            folder.resolve("wait.sh"), "while [ -e " + hold + " ]; do sleep 0.1; done; cat\n");
    farm.ok("put", Samples.text(folder.resolve("few"), "1\n2\n"), "/team/few");
    List<Object> job =
        List.of(
            "stream",
            "--mapper=cat",
            "--reducer=sh wait.sh",
            "--files=" + script,
            "--input=/team/few");
    farm.ok(with(job, "--output=/few1", "--incremental=/team/state"));
    Files.createFile(hold);
    String held =
        farm.ok(with(job, "--output=/few2", "--incremental=/team/state", "--detach")).out().strip();

    assertThat(farm.refused(with(job, "--output=/few3", "--incremental=/team/state")))
        .contains("in use by job " + held);
    farm.ok("job", "cancel", held);
    Files.delete(hold);
    assertThat(farm.refused(with(job, "--output=/few3", "--incremental=/team/few")))
        .contains("inside the input");
    assertThat(farm.refused(with(job, "--output=/few3", "--incremental=/few1")))
        .contains("no kept state");
    assertThat(farm.refused("cat", "/team/state")).contains("kept state");
    assertThat(farm.lines("/team")).containsExactly("1", "2");
    assertThat(farm.ok("ls", "/team").out()).containsPattern("state .* /team/state");

    farm.ok("rm", "/team/state");
    farm.ok("trash", "restore", "/team/state");
    Object[] again =
        with(job, "--output=/few3", "--replace", "--incremental=/team/state", "--json");
    assertThat(mapped(farm.ok(again).json().getAsJsonObject())).isZero();
  }

  /** Counts lines, and multiplies the counts by a weight. */
  public static final class Weigh extends LineJob implements Combiner, IndependentKeys {
    private final TextField word = groupBy().textField();
    private final LongField count = value().longField();
    private final CombinerField folded = combinerField();
    private long weight;

    @Override
    public Set<String> reduceParameters() {
      return Set.of("weight");
    }

    @Override
    public void setUpReduce() {
      weight = longParameter("weight", 1);
    }

    @Override
    public void map(Line line, Emitter out) {
      askIn("map");
      counter("lines").add(1);
      out.set(word, line.text()).set(count, 1).emit();
    }

    @Override
    public void combine(Total total, Tuple next) {
      askIn("combine");
      total.set(folded, total.get(folded) + next.get(folded) + next.get(count));
    }

    @Override
    public void reduce(Group group, Output out) {
      long sum = 0;
      while (group.next()) {
        sum += group.get(count) + group.get(folded);
      }
      out.append(group.get(word)).append(' ').append(sum * weight).endLine();
    }

    private void askIn(String step) {
      if (parameter("asks", "").equals(step)) {
        weight = longParameter("weight", 1);
      }
    }
  }

  private static Object[] weighing(Object... options) {
    return with(
        List.of(
            "run",
            "--jar=weigh.jar",
            "--class=" + Weigh.class.getName(),
            "--input=/letters",
            "--output=/weights",
            "--replace",
            "--incremental=/letters-state",
            "--json"),
        options);
  }

  private static JsonObject weigh(Object... options) throws Exception {
    return farm.ok(weighing(options)).json().getAsJsonObject();
  }

  private static JsonObject risk(Object... options) throws Exception {
    List<Object> job =
        List.of(
            "run",
            "risk",
            "--input=/claims",
            "--output=/risk",
            "--replace",
            "--reducers=3",
            "--incremental=/risk-state",
            "--json");
    JsonObject report = farm.ok(with(job, options)).json().getAsJsonObject();
    List<String> expected = RiskOracle.answer(folder.resolve("claims"));
    assertThat(farm.lines("/risk")).isEqualTo(expected);
    assertThat(report.get("input_records").getAsLong())
        .isEqualTo(
            expected.stream().mapToLong(line -> Long.parseLong(line.split(",", -1)[3])).sum());
    return report;
  }

  private static long mapped(JsonObject report) {
    return report.get("input_bytes").getAsLong() - report.get("reused_input_bytes").getAsLong();
  }

  private static long size(String remote) throws Exception {
    return farm.ok("ls", remote, "--json")
        .json()
        .getAsJsonArray()
        .get(0)
        .getAsJsonObject()
        .get("size")
        .getAsLong();
  }

  private static Path claims(String name) {
    return folder.resolve("claims").resolve(name + ".csv");
  }

  /** Stores the header and some rows, and returns the file's size. */
  private static long putClaims(String name, List<String> rows, int from, int to) throws Exception {
    Samples.text(claims(name), rows.getFirst() + String.join("", rows.subList(from, to)));
    farm.ok("put", claims(name), "/claims/" + name + ".csv", "--replace", "--chunk-size=1MB");
    return Files.size(claims(name));
  }

  /** Each with its line feed. A note may have line feeds of its own, in quotes. */
  private static List<String> records(String csv) {
    List<String> records = new ArrayList<>();
    boolean quoted = false;
    for (int start = 0, at = 0; at < csv.length(); at++) {
      quoted ^= csv.charAt(at) == '"';
      if (csv.charAt(at) == '\n' && !quoted) {
        records.add(csv.substring(start, at + 1));
        start = at + 1;
      }
    }
    return records;
  }

  private static Object[] with(List<Object> words, Object... more) {
    return Stream.concat(words.stream(), Stream.of(more)).toArray();
  }

  private static void pack(Class<?> job, String name) throws IOException {
    String entry = job.getName().replace('.', '/') + ".class";
    try (var jar = new JarOutputStream(Files.newOutputStream(folder.resolve(name)));
        var code = job.getClassLoader().getResourceAsStream(entry)) {
      jar.putNextEntry(new JarEntry(entry));
      code.transferTo(jar);
    }
  }
}
