package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The scripts and the advice in docs/nightly.md, through the days that go wrong. */
final class NightlyIT {
  private static final String FIRST = "2026-05-01";
  private static final String SECOND = "2026-05-02";
  private static final String THIRD = "2026-05-03";
  private static final String FOURTH = "2026-05-04";

  @TempDir Path folder;

  @Test
  void everyDayGetsItsOwnTotalsOfTheLatestFiles() throws Exception {
    try (Farm farm = Farm.start(folder, 3)) {
      Map<String, String> environment = install(farm);
      pay(FIRST, 1);
      assertThat(paidBy(FIRST, environment)).isEqualTo(1);
      assertThat(paidBy(FIRST, environment)).isEqualTo(1);
      assertThat(farm.ok("job", "list", "--json").json().getAsJsonArray()).hasSize(1);

      pay(FIRST, 2);
      assertThat(paidBy(FIRST, environment)).as("after a correction").isEqualTo(2);

      pay(SECOND, 10);
      assertThat(paidBy(SECOND, environment)).isEqualTo(12);
      assertThat(Files.readString(folder.resolve("risk-" + SECOND + ".json")))
          .containsPattern("\"reused_input_bytes\": *[1-9]");
      Files.delete(result(FIRST));
      assertThat(paidBy(FIRST, environment)).as("an earlier day, fetched again").isEqualTo(2);

      Files.createDirectories(folder.resolve("claims").resolve(THIRD));
      assertThat(run(THIRD, environment).expect(1).err()).contains("no claims for " + THIRD);
      assertThat(result(THIRD)).doesNotExist();
      pay(THIRD, 3_000_000_100L);
      pay(FOURTH, 1_000);
      pay(FIRST, 3);
      assertThat(paidBy(FOURTH, environment))
          .as("with a late day and a correction")
          .isEqualTo(3_000_001_113L);
      assertThat(paidBy(THIRD, environment)).isEqualTo(3_000_000_113L);

      var stages = new Deskfarm(Path.of("/bin/sh"), folder, environment, "stages.sh", THIRD);
      farm.ok("job", "wait", stages.await().expect(0).out().strip());
      assertThat(farm.lines("/totals/" + THIRD)).map(String::strip).containsExactly("3000000113");
      farm.ok(words("run risk --input /claims --output /risk/all"));
      assertThat(report(farm, "/risk/all").get("output_digest").getAsString())
          .isEqualTo(report(farm, "/risk/" + FOURTH).get("output_digest").getAsString())
          .isNotEqualTo(report(farm, "/risk/" + THIRD).get("output_digest").getAsString());

      aFailureCostsOneTask(farm);
      aSecondStageReadsTheVersionThatItNames(farm);
      priorityIsGranted(farm);
    }
  }

  @Test
  void noDayIsDroppedOrLeftStaleInSilence() throws Exception {
    try (Farm farm = Farm.start(folder, 3)) {
      Map<String, String> environment = install(farm);
      Path claims = folder.resolve("claims");
      pay(FIRST, 2);
      Path approved = Files.move(claims.resolve(FIRST), folder.resolve("approved"));
      pay(FIRST, 1);
      Path draft = Files.move(claims.resolve(FIRST), folder.resolve("draft"));
      Files.createSymbolicLink(claims.resolve(FIRST), draft);
      pay(SECOND, 20);
      Files.move(claims.resolve(SECOND + "/claims.csv"), claims.resolve(SECOND + "/early.csv"));
      pay(SECOND, 10);
      pay(THIRD, 100);
      for (int copy = 1; copy <= 7; copy++) {
        Samples.text(folder.resolve("signed/" + FOURTH + "-signed-" + copy), "x");
        Samples.text(folder.resolve("signed/2026-04-0" + copy + "/part-00000"), "x");
      }
      farm.ok("put", "signed", "/risk");
      assertThat(paidBy(THIRD, environment)).isEqualTo(131);
      assertThat(farm.ok("ls", "/risk").out())
          .as("the seven latest, beside seven names like dates")
          .hasLineCount(14)
          .contains("/risk/2026-04-02")
          .doesNotContain("/risk/2026-04-01");

      Files.delete(claims.resolve(FIRST));
      Files.createSymbolicLink(claims.resolve(FIRST), approved);
      farm.ok("rm", "/claims/" + SECOND + "/early.csv");
      var repeat = new Deskfarm(Path.of("/bin/sh"), folder, environment, "nightly.sh", THIRD);
      assertThat(paidBy(THIRD, environment))
          .as("with a link to older files, a file gone from the store, and a second run beside it")
          .isEqualTo(132);
      repeat.await().expect(0);

      Path extra = Samples.text(claims.resolve(THIRD + "/extra.csv"), "");
      farm.ok("put", extra, "/claims/" + THIRD + "/");
      Files.delete(extra);
      assertThat(run(THIRD, environment).expect(1).err()).contains("extra.csv was stored");
      farm.ok("rm", "/claims/" + THIRD + "/extra.csv");

      Files.delete(claims.resolve(SECOND + "/early.csv"));
      Samples.text(claims.resolve(SECOND + "/.DS_Store"), "litter");
      assertThat(run(THIRD, environment).expect(1).err()).contains("early.csv was stored");
      Files.delete(claims.resolve(SECOND + "/claims.csv"));
      assertThat(paidBy(THIRD, environment)).as("with only litter left of a day").isEqualTo(132);
      Samples.text(claims.resolve(FOURTH + "/Thumbs.db"), "litter");
      assertThat(run(FOURTH, environment).expect(1).err()).contains("no claims for " + FOURTH);

      Files.delete(claims.resolve(FIRST));
      Files.move(claims.resolve(THIRD), folder.resolve("archived"));
      for (String cleared : List.of(FIRST, THIRD)) {
        Path late = Samples.text(claims.resolve(cleared + "/late.csv"), "late");
        assertThat(run(cleared, environment).expect(1).err()).contains("claims.csv was stored");
        Files.delete(late);
      }

      pay(FIRST, 3);
      Files.move(claims.resolve(FIRST + "/claims.csv"), claims.resolve(FIRST + "/late.csv"));
      assertThat(run(THIRD, environment).expect(1).err())
          .as("for a day that this PC didn't store")
          .contains("claims.csv was stored");
      farm.ok("rm", "/claims/" + FIRST + "/claims.csv");
      Files.delete(folder.resolve("files"));
      assertThat(paidBy(THIRD, environment)).as("once that is meant").isEqualTo(133);

      farm.ok("rm", "/claims/" + SECOND + "/early.csv");
      assertThat(run(THIRD, environment).expect(1).err()).contains("early.csv", "has lost");
      farm.ok("rm", "-r", "/claims/" + SECOND);
      assertThat(run(THIRD, environment).expect(1).err())
          .contains(SECOND + "/claims.csv", "has lost");
    }
  }

  /** Saves the page's scripts, and returns what they need of their surroundings. */
  private Map<String, String> install(Farm farm) throws Exception {
    Path root = Deskfarm.LAUNCHER.resolveSibling(".");
    String page = Files.readString(root.resolve("docs/nightly.md"));
    Samples.text(folder.resolve("nightly.sh"), script(page, 1));
    Samples.text(folder.resolve("stages.sh"), script(page, 2));
    return Map.of(
        "PATH", root + ":" + System.getenv("PATH"),
        "DESKFARM_PROFILE", farm.profile().toString(),
        "RISK_DATA", folder.toString());
  }

  /** Each map notes that it ran. That of the last line fails for as long as a file exists. */
  private void aFailureCostsOneTask(Farm farm) throws Exception {
    Path broken = Files.createFile(folder.resolve("broken"));
    Path ran = folder.resolve("ran");
    Samples.text(folder.resolve("seeds"), "1\n2\n3\n4\n5\nlast\n");
    Samples.text(
        folder.resolve("map.sh"),
        """
        read -r line
        case $line in *last) until [ $(sort -u '%2$s' | wc -l) -ge 5 ]; do sleep 0.1; done
          sleep 1; [ -e '%1$s' ] && exit 1;; esac
        echo "$line" | tee -a '%2$s'
        """
            .formatted(broken, ran));
    farm.ok("put", "seeds", "/seeds");
    Deskfarm.Result failed =
        farm.run(
            words(
                "stream --input /seeds --output /paths --lines-per-map 1 --files map.sh --json"
                    + " -D scenario=7 --deadline 1s --mapper",
                "sh map.sh"));
    long job = failed.expect(1).number("id");
    assertThat(failed.err()).contains("job retry " + job);
    List<String> before = Files.readAllLines(ran);

    Files.delete(broken);
    farm.ok("rm", "/seeds");
    JsonObject report =
        farm.ok("job", "retry", job, "--memory", "200MB", "--json").json().getAsJsonObject();
    assertThat(Files.readAllLines(ran).stream().skip(before.size()))
        .isNotEmpty()
        .allMatch(line -> line.endsWith("last"));
    assertThat(farm.lines("/paths")).hasSize(6);
    assertThat(report.get("late").getAsBoolean()).isTrue();
    assertThat(report.get("inputs").toString()).isEqualTo("[\"/seeds\"]");
    assertThat(report.getAsJsonObject("parameters").get("scenario").getAsString()).isEqualTo("7");
    assertThat(farm.refused("job", "retry", job)).contains("it is committed");

    farm.ok("mv", "/paths", "/moved");
    assertThat(report(farm, "/moved")).isEqualTo(report);
    assertThat(farm.ok("job", "list", "--output", "/moved", "--json").json().getAsJsonArray())
        .containsExactly(report);
  }

  private void aSecondStageReadsTheVersionThatItNames(Farm farm) throws Exception {
    Path go = folder.resolve("go");
    Samples.text(
        folder.resolve("slow.sh"),
        "until [ -e '%s' ]; do sleep 0.1; done; echo new\n".formatted(go));
    String first =
        farm.ok(
                words(
                    "stream --input /totals/"
                        + THIRD
                        + " --output /moved --replace --files slow.sh"
                        + " --detach --mapper",
                    "sh slow.sh"))
            .out()
            .strip();
    String second = "stream --mapper cat --input /moved --detach --output ";
    assertThat(farm.refused(words(second + "/a"))).contains("--after " + first);
    assertThat(farm.refused(words(second + "/a --files store:/moved --after " + first)))
        .contains("at the submit");
    String old = farm.ok(words(second + "/old --current-input")).out().strip();
    String next = farm.ok(words(second + "/new --after " + first)).out().strip();
    assertThat(farm.ok("job", "list", "--state", "waiting").out()).contains("/new").hasLineCount(2);

    farm.peer(farm.leader()).crash();
    farm.launchAll();
    Files.createFile(go);
    farm.ok("job", "wait", next);
    farm.ok("job", "wait", old);
    assertThat(farm.lines("/new")).map(String::strip).containsExactly("new");
    assertThat(farm.lines("/old")).hasSize(6);
  }

  private void priorityIsGranted(Farm farm) throws Exception {
    farm.ok("user", "add", "ann");
    Samples.text(folder.resolve("one"), "1\n");
    farm.ok(words("--profile ann.profile put one /ann/one"));
    String submit = "--profile ann.profile stream --input /ann/one --output /ann/out --detach";
    assertThat(farm.refused(words(submit + " --priority high --mapper", "sleep 60")))
        .contains("user priority ann 1");
    String job = farm.ok(words(submit + " --mapper", "sleep 60")).out().strip();
    Object[] raise = words("--profile ann.profile job priority " + job + " high");
    farm.refused(raise);
    farm.refused(words("--profile ann.profile user priority ann high"));
    farm.ok("user", "priority", "ann", "high");
    farm.ok(raise);
    assertThat(farm.ok("job", "status", job, "--json").number("priority")).isEqualTo(1);
    farm.ok("job", "cancel", job);
  }

  private static String script(String page, int number) {
    return page.split("```sh\n", -1)[number].split("```", -1)[0];
  }

  private static JsonObject report(Farm farm, String output) throws Exception {
    return farm.ok("job", "status", output, "--json").json().getAsJsonObject();
  }

  private static Object[] words(String line, String... more) {
    return Stream.concat(Stream.of(line.split(" ")), Stream.of(more)).toArray();
  }

  private void pay(String day, long cents) throws Exception {
    Samples.text(
        folder.resolve("claims").resolve(day).resolve("claims.csv"),
        "txn_id,policy_id,claim_id,loss_date,txn_date,paid_cents,reserve_cents,note\n"
            + "%d,P0000000001,1,2026-04-01,%s,%d,0,\n".formatted(cents, day, cents));
  }

  private long paidBy(String day, Map<String, String> environment) throws Exception {
    run(day, environment).expect(0);
    return Long.parseLong(Files.readAllLines(result(day)).get(1).split(",", -1)[4]);
  }

  private Deskfarm.Result run(String day, Map<String, String> environment) throws Exception {
    return new Deskfarm(Path.of("/bin/sh"), folder, environment, "nightly.sh", day).await();
  }

  private Path result(String day) {
    return folder.resolve("risk-" + day + ".csv");
  }
}
