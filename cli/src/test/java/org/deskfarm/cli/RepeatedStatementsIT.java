package org.deskfarm.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.client.Cluster;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that are repeated, or that meet one another: each acts once, on one version. */
final class RepeatedStatementsIT extends WithTwins {
  private static final List<List<String>> STEPS =
      List.of(
          List.of("CREATE OR REPLACE TABLE @ AS SELECT # AS n"),
          List.of("CREATE OR REPLACE TABLE @ AS SELECT n + 1 AS n FROM @"),
          List.of("CREATE TABLE IF NOT EXISTS @ AS SELECT -# AS n"),
          List.of("DROP TABLE IF EXISTS @", "DROP TABLE IF EXISTS @", "CREATE TABLE @ (n INTEGER)"),
          List.of("DROP TABLE @", "CREATE TABLE IF NOT EXISTS @ (n INTEGER)"),
          List.of("DELETE FROM @ WHERE n > 1000", "INSERT INTO @ VALUES (1000 + #)"),
          List.of("INSERT INTO @ VALUES (#)", "UPDATE @ SET n = n * 2"));

  /** Plain DuckDB runs the script once. Here it is cut off, undone and run again. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aScriptGivesOneRunsRowsHoweverOftenItBegins(int seed) throws Exception {
    var random = new Random(seed);
    String table = "/script" + seed + "/t";
    String create = "CREATE TABLE '" + table + "' AS SELECT 1 AS n";
    twins.plain.run(create);
    twins.sql(create);
    List<String> script = new ArrayList<>();
    var steps = new ArrayList<>(STEPS);
    Collections.shuffle(steps, random);
    for (String step : steps.stream().limit(4).flatMap(List::stream).toList()) {
      script.add(step.replace("@", "'" + table + "'").replace("#", "" + (2 + random.nextInt(90))));
      twins.plain.run(script.getLast());
    }
    twins.ok(List.of("snapshot", "create", "/script" + seed, "before"));
    for (int attempt = 0; attempt < 2; attempt++) {
      run(script.subList(0, 1 + random.nextInt(script.size())));
      run(script);
      twins.assertEqual("FROM '" + table + "'", false, List.of());
      run(script);
      twins.assertEqual("FROM '" + table + "'", false, List.of());
      twins.ok(List.of("snapshot", "restore", "/script" + seed, "before"));
    }
  }

  @Test
  void soDoesOneThatDropsItsOwnInput() {
    twins.sql("CREATE TABLE '/staged/all' (n INTEGER)");
    List<String> script =
        List.of(
            "CREATE TABLE '/staged/new' (n INTEGER)",
            "INSERT INTO '/staged/new' VALUES (1)",
            "INSERT INTO '/staged/all' FROM '/staged/new'",
            "DROP TABLE '/staged/new'");
    run(script);
    run(script);
    assertThat(twins.sql("FROM '/staged/all'")).isEqualTo("n\n1\n");
    assertThat(twins.refused("FROM '/staged/new'")).contains("does not exist");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM @", "DROP TABLE @;CREATE TABLE @ (n INTEGER)"})
  void anUndoneStatementIsRefusedIfItsScriptHasEmptiedItsInput(String emptying) {
    String folder = "/undone" + emptying.length();
    String stage = "'" + folder + "/stage'";
    String book = "'" + folder + "/book'";
    List<String> script = new ArrayList<>();
    script.add("INSERT INTO " + stage + " VALUES (1)");
    script.add("INSERT INTO " + book + " FROM " + stage);
    script.addAll(List.of(emptying.replace("@", stage).split(";")));
    twins.sql("CREATE TABLE " + stage + " (n INTEGER)");
    twins.sql("CREATE TABLE " + book + " (n INTEGER)");
    twins.ok(List.of("snapshot", "create", folder, "both"));
    twins.ok(List.of("snapshot", "create", folder + "/book", "one"));
    for (int attempt = 0; attempt < 2; attempt++) {
      run(script);
      assertThat(twins.sql("FROM " + book)).isEqualTo("n\n1\n");
      twins.ok(List.of("snapshot", "restore", folder + "/book", "one"));
      run(script.subList(0, 1));
      assertThat(twins.refused(script.get(1), "--token=1" + script.get(1)))
          .contains(folder + "/stage", "new tokens");
      twins.ok(List.of("snapshot", "restore", folder, "both"));
    }
  }

  @Test
  void anUndoneStatementTakesACorrectedFile() throws Exception {
    twins.sql("CREATE TABLE '/mended' (n INTEGER)");
    twins.ok(List.of("snapshot", "create", "/mended", "before"));
    for (int n = 1; n <= 2; n++) {
      twins.put("mending", "SELECT " + n + " AS n");
      run(List.of("INSERT INTO '/mended' FROM '/mending'"));
      assertThat(twins.sql("FROM '/mended'")).isEqualTo("n\n" + n + "\n");
      twins.ok(List.of("snapshot", "restore", "/mended", "before"));
    }
  }

  @Test
  void aStatementIsNotSkippedOnceItsTableHasBeenMadeAgain() {
    String create = "CREATE OR REPLACE TABLE '/again' AS SELECT 1 AS n";
    String update = "UPDATE '/again' SET n = n * 2";
    twins.sql(create, "--token=a");
    twins.sql(update, "--token=b");
    twins.sql(create, "--token=a2");
    assertThat(twins.refused(update, "--token=b")).contains("made anew", "new token");
    for (int attempt = 0; attempt < 2; attempt++) {
      twins.sql(create, "--token=a2");
      twins.sql(update, "--token=b2");
    }
    twins.sql(create, "--token=a");
    assertThat(twins.sql("FROM '/again'")).isEqualTo("n\n2\n");
  }

  @Test
  @KnownBug(
      slug = "reworded_create_skips_rest_of_script",
      rank = Rank.LOST_DATA,
      summary =
          "If a script's `CREATE OR REPLACE` is reworded and alone gets a new token, the table's"
              + " later statements are skipped.",
      failsWith = "the UPDATE was skipped")
  void norOnceItHasBeenMadeAgainInOtherWords() {
    String update = "UPDATE '/reworded' SET n = n * 2";
    twins.sql("CREATE OR REPLACE TABLE '/reworded' AS SELECT 1 AS n", "--token=a");
    twins.sql(update, "--token=b");
    twins.sql("CREATE OR REPLACE TABLE '/reworded' AS SELECT 5 AS n", "--token=a2");
    String said = twins.run(List.of("sql", update, "--token=b")).err();
    assertThat(said.contains("made anew") || twins.sql("FROM '/reworded'").equals("n\n10\n"))
        .as("the UPDATE was skipped")
        .isTrue();
  }

  @Test
  void aRepeatSaysSoAndIsRefusedIfItsInputHasChanged() throws Exception {
    twins.put("fixes", "SELECT 1 AS n");
    twins.sql("CREATE TABLE '/fixed' (n INTEGER)");
    String insert = "INSERT INTO '/fixed' FROM '/fixes'";
    String job = twins.sql(insert, "--token=fix", "--detach").strip();
    twins.sql("INSERT INTO '/fixed' VALUES (10)", "--after=" + job);

    SqlTwins.Said again = twins.run(List.of("sql", insert, "--token=fix", "--after=" + job));
    assertThat(again.out()).as(again.err()).isEqualTo("1\n");
    assertThat(again.err()).contains("already", "job " + job).doesNotContain("committed");
    twins.put("fixes", "SELECT 2 AS n");
    assertThat(twins.refused(insert, "--token=fix")).contains("has changed", "new token");
    twins.put("fixes", "SELECT 2 AS n, 3 AS m");
    assertThat(twins.refused(insert, "--token=fix")).contains("new token");
    assertThat(twins.refused("DROP TABLE '/fixed'", "--token=fix")).contains("another statement");
    assertThat(twins.sql("SELECT sum(n) AS n FROM '/fixed'")).isEqualTo("n\n11\n");
  }

  @Test
  void tokensGoWithTheRows() {
    Runnable insert = () -> twins.sql("INSERT INTO '/rows' VALUES (1)", "--token=one");
    for (String remake :
        List.of("AS SELECT 0 AS n WHERE false", "CLUSTER BY n AS FROM '/rows'", "(n INTEGER)")) {
      twins.sql("CREATE OR REPLACE TABLE '/rows' " + remake);
      insert.run();
      assertThat(twins.sql("FROM '/rows'")).as(remake).isEqualTo("n\n1\n");
    }
    twins.sql("DROP TABLE '/rows'", "--token=drop");
    twins.ok(List.of("trash", "restore", "/rows"));
    insert.run();
    assertThat(twins.sql("FROM '/rows'")).isEqualTo("n\n1\n");

    twins.sql("DROP TABLE '/rows'", "--token=drop");
    twins.sql("CREATE TABLE '/rows' AS SELECT 2 AS n");
    twins.sql("DROP TABLE '/rows'", "--token=drop");
    insert.run();
    assertThat(twins.sql("FROM '/rows' ORDER BY n")).isEqualTo("n\n1\n2\n");
  }

  @Test
  void aDropFollowsOnlyAJobThatHasCommitted() {
    twins.sql("CREATE TABLE '/kept' AS SELECT 'n/a' AS paid");
    String copy =
        twins.sql("CREATE TABLE '/copy' AS SELECT paid::INTEGER FROM '/kept'", "--detach").strip();
    assertThat(twins.refused("DROP TABLE '/kept'", "--after=" + copy)).contains("won't commit");
    assertThat(twins.sql("FROM '/kept'")).isEqualTo("paid\nn/a\n");
  }

  @Test
  void aTableThatIsBeingReplacedStaysDroppedOrRemoved() throws Exception {
    String replace = "CREATE OR REPLACE TABLE '/%s' CLUSTER BY n AS FROM '/%1$s'";
    twins.sql("CREATE TABLE '/dropped' AS SELECT 1 AS n");
    twins.sql("CREATE TABLE '/removed' AS SELECT 1 AS n");
    twins.ok(List.of("admin", "policy", "paused=true"));
    String first;
    String second;
    Deskfarm drop;
    try {
      Farm.eventually(
          "no PC has slots",
          () ->
              farm.status().getPeersList().stream()
                  .allMatch(peer -> peer.getInfo().getSlots() == 0));
      first = twins.sql(replace.formatted("dropped"), "--detach").strip();
      second = twins.sql(replace.formatted("removed"), "--detach").strip();
      twins.ok(List.of("rm", "-r", "/removed"));
      drop = begin("sql", "DROP TABLE '/dropped'");
      Farm.eventually(
          "the DROP is refused its turn, or done",
          () -> twins.ok(List.of("admin", "changes")).contains("remove /dropped"));
    } finally {
      twins.ok(List.of("admin", "policy", "paused="));
    }
    drop.await().expect(0);
    twins.ok(List.of("job", "wait", first));
    assertThat(twins.run(List.of("job", "wait", second)).err()).contains("moved or removed");
    assertThat(twins.refused("FROM '/dropped'")).contains("does not exist");
    assertThat(twins.refused("FROM '/removed'")).contains("does not exist");
  }

  @Test
  void anErasureThatFollowsAChangeReachesTheSnapshots() throws Exception {
    twins.sql("CREATE TABLE '/people' CLUSTER BY name AS SELECT 'Quill' AS name");
    twins.sql("SELECT 'Quill' AS name", "--output=/request");
    twins.ok(List.of("snapshot", "create", "/people", "q4"));
    String job = twins.sql("INSERT INTO '/people' VALUES ('Other')", "--detach").strip();
    twins.ok(List.of("table", "erase", "/people", "--keys=/request", "--after=" + job));
    assertThat(twins.sql("FROM '/people@q4'")).isEqualTo("name\n");
  }

  @Test
  void aWaitingQueryNeverReadsAViewThatHasBeenReplaced() throws Exception {
    twins.sql("CREATE VIEW '/waits/view' AS SELECT 1 AS n");
    twins.sql("CREATE VIEW '/waits/same' AS SELECT 1 AS n");
    Path gate = write("gate", "");
    twins.put("line", "SELECT 1 AS n");
    String night =
        twins
            .ok(
                List.of(
                    "stream",
                    "--input=/line",
                    "--output=/waits/night",
                    "--reducers=0",
                    "--detach",
                    "--mapper=bash -c 'while [ -e " + gate + " ]; do sleep 0.1; done; cat'"))
            .strip();
    List<String> reports =
        Stream.of("view", "same")
            .map(
                view ->
                    twins
                        .sql(
                            "FROM '/waits/" + view + "'",
                            "--output=/waits/of-" + view,
                            "--after=" + night,
                            "--detach")
                        .strip())
            .toList();
    try {
      twins.sql("CREATE OR REPLACE VIEW '/waits/view' AS SELECT 2 AS n");
    } finally {
      Files.delete(gate);
    }
    assertThat(twins.run(List.of("job", "wait", reports.getFirst())).err())
        .contains("the view /waits/view was replaced");
    twins.ok(List.of("job", "wait", reports.getLast()));
  }

  @Test
  void anEmptyAnswerWithOtherColumnsIsAnotherVersion() throws Exception {
    List<Long> versions = new ArrayList<>();
    try (Cluster cluster = farm.connect()) {
      for (String column : List.of("a", "b")) {
        twins.sql("SELECT 1 AS " + column + " WHERE false", "--output=/empty/none", "--replace");
        versions.add(cluster.names().versionOf("/empty"));
      }
    }
    assertThat(versions).doesNotHaveDuplicates();
  }

  /** The writer commits as often as it can, and these statements take far longer to plan. */
  @Test
  void aBusyWriterFailsNoReader() throws Exception {
    twins.sql("CREATE TABLE '/busy' AS SELECT 0 AS n");
    twins.sql("CREATE TABLE '/busy-copy' (n BIGINT)");
    var stop = new AtomicBoolean();
    var writer =
        CompletableFuture.runAsync(
            () -> {
              while (!stop.get()) {
                twins.sql("INSERT INTO '/busy' VALUES (1)");
              }
            });
    String slow =
        IntStream.range(1, 1500)
            .mapToObj(each -> "(n * " + each + " = -1)::INTEGER")
            .collect(joining(", ", "SELECT max(greatest(", ")) AS n FROM '/busy'"));
    try {
      assertThat(twins.sql(slow)).isEqualTo("n\n0\n");
      assertThat(twins.sql("INSERT INTO '/busy-copy' " + slow)).isEqualTo("1\n");
    } finally {
      stop.set(true);
      writer.get();
    }
  }

  private void run(List<String> script) {
    IntStream.range(0, script.size())
        .forEach(step -> twins.sql(script.get(step), "--token=" + step + script.get(step)));
  }
}
