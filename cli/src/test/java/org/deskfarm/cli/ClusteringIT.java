package org.deskfarm.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A clustered table gives the same answers as any, and reads and moves less for them. */
final class ClusteringIT extends WithTwins {
  /** No side is broadcast, and the other side of a join is cut into many slices. */
  private static final List<String> LARGE = List.of("--broadcast=0", "--one-task=100kB");

  /** It has three chunks in a part, a key that fills most of one, and rows of several lines. */
  @Test
  void aLookUpReadsOnlyTheChunksThatHaveItsKey() throws Exception {
    String rows =
        "SELECT i AS id, CASE WHEN i % 3 = 0 THEN 'busy' ELSE 'p' || i % 5000 END AS policy,"
            + " repeat('x', 990) || chr(10) || i AS note FROM range(60000) t(i)";
    both("CREATE TABLE '/wide' %s AS " + rows.replace("%", "%%"), "CLUSTER BY policy");
    for (int night = 0; night < 4; night++) {
      twins.change(
          "UPDATE '/wide' SET id = -id WHERE policy LIKE 'p%%%d7'".formatted(night), List.of());
    }
    for (String policy : List.of("p1", "p2", "p3", "p4", "p5", "p117", "busy", "none")) {
      String query =
          "SELECT count(*) AS n, sum(id) AS ids FROM '/wide' WHERE policy = '" + policy + "'";
      JsonObject figures = run(query, List.of());
      long read = figures.get("scanned_bytes").getAsLong();
      assertThat(read)
          .as(policy)
          .isLessThan(
              switch (policy) {
                case "none" -> 10_000L;
                case "busy" -> 45_000_000L;
                default -> 23_000_000L;
              });
    }
    String some =
        IntStream.range(0, 5000)
            .filter(n -> n % 7 == 0)
            .mapToObj("'p%d'"::formatted)
            .collect(joining(", "));
    twins.assertEqual(
        "SELECT count(*), sum(id) FROM '/wide' WHERE policy IN (" + some + ")", true, List.of());
    twins.put(
        "wanted", "SELECT 'p' || i AS policy, i FROM range(5000) t(i) UNION ALL SELECT 'busy', -1");
    twins.assertEqual(
        "SELECT count(*), sum(id * i), max(note) FROM '/wide' JOIN '/wanted' USING (policy)",
        true,
        List.of("--broadcast=0", "--one-task=2kB"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(i - 50)::INTEGER",
        "(i / 10 - 5)::DECIMAL(9,2)",
        "(i / 100)::DECIMAL(2,2)",
        "DATE '1969-12-01' + i::INTEGER",
        "' é' || i",
        "i::SMALLINT",
        "TIMESTAMP '2020-01-01' + to_hours(i)"
      })
  void aLookUpFindsAKeyOfAnyType(String key) throws Exception {
    both(
        "CREATE OR REPLACE TABLE '/typed' %s AS SELECT " + key + " AS k, i FROM range(100) t(i)",
        "CLUSTER BY k");
    for (int i : List.of(0, 49, 50, 77)) {
      twins.assertEqual(
          "FROM '/typed' WHERE k = " + key.replaceAll("\\bi\\b", "" + i), false, List.of());
    }
  }

  @Test
  void aJoinOnTheKeyLeavesTheTableInPlace() throws Exception {
    String rows =
        "SELECT i AS id, CASE WHEN i % 1000 > 0 THEN hash(i) % 40000 END::BIGINT AS policy,"
            + " md5(i::VARCHAR) AS note FROM range(400000) t(i)";
    both(
        "CREATE TABLE '/claims' %s AS " + rows.replace("%", "%%"),
        "CLUSTER BY policy",
        "--one-task=100kB",
        "--reducers=8");
    twins.put(
        "policies", "SELECT nullif(i % 30000 * 2, 10) AS policy, i AS rate FROM range(31000) t(i)");
    String sums = "SELECT count(*), sum(hash(t)) FROM (%s) t";
    List<String> joins =
        List.of(
            "SELECT id, note, rate FROM '/claims' JOIN '/policies' USING (policy)",
            "SELECT id, note, rate FROM '/policies' JOIN '/claims' USING (policy) WHERE id % 3 = 0",
            "SELECT id, note, rate FROM '/claims' c LEFT JOIN '/policies' p ON c.policy IS NOT"
                + " DISTINCT FROM p.policy AND rate < id",
            "FROM '/claims' ANTI JOIN '/policies' USING (policy)",
            "SELECT id, note, a.rate, b.rate FROM '/claims' c LEFT JOIN '/policies' a USING"
                + " (policy) LEFT JOIN '/policies' b ON b.rate = c.policy");
    for (int night = 0; night < 2; night++) {
      for (String join : joins) {
        assertThat(run(sums.formatted(join), LARGE).get("shuffle_bytes").getAsLong())
            .as(join)
            .isLessThan(1_500_000);
      }
      twins.change("UPDATE '/claims' SET note = 'fixed' WHERE id % 500 = " + night, List.of());
    }
    for (String join : List.of("FULL JOIN", "RIGHT JOIN")) {
      twins.assertEqual(
          sums.formatted(
              "SELECT id, note, rate FROM '/claims' " + join + " '/policies' USING (policy)"),
          true,
          LARGE);
    }
    twins.assertEqual(
        sums.formatted("SELECT id, policy IN (SELECT policy FROM '/policies') FROM '/claims'"),
        true,
        LARGE);

    twins.put(
        "fixes",
        "SELECT id + id % 2 * 400000 AS id, policy, 'merged' AS note FROM ("
            + rows
            + ") WHERE id % 101 = 0");
    String merge =
        "MERGE INTO '/claims' USING '/fixes' USING (id, policy) WHEN MATCHED THEN UPDATE WHEN NOT"
            + " MATCHED THEN INSERT";
    twins.plain.run(merge);
    assertThat(figures(merge, LARGE).get("shuffle_bytes").getAsLong()).isLessThan(1_000_000);
    twins.assertSameRows("/claims", List.of());
  }

  @Test
  void theRiskJobFoldsAClusteredTableInItsMaps() throws Exception {
    farm.ok("gen", "claims", "/raw", "--remote", "--size=30MB");
    twins.sql("CREATE TABLE '/book' CLUSTER BY policy_id AS FROM '/raw'");
    twins.sql("UPDATE '/book' SET note = '' WHERE txn_id % 100 = 0");
    JsonObject raw = risk("/raw");
    JsonObject clustered = risk("/book");
    assertThat(clustered.get("output_digest")).isEqualTo(raw.get("output_digest"));
    assertThat(clustered.get("shuffle_bytes").getAsLong())
        .isLessThan(raw.get("shuffle_bytes").getAsLong() / 2);
    for (int night = 0; night < 2; night++) {
      assertThat(risk("/book", "--incremental=/state").get("output_digest"))
          .isEqualTo(raw.get("output_digest"));
    }
  }

  private JsonObject risk(String input, String... options) throws Exception {
    Stream<String> words =
        Stream.of("run", "risk", "--input=" + input, "--output=/risk", "--replace");
    farm.ok(Stream.concat(words, Stream.of(reporting(List.of(options)))).toArray());
    return report();
  }

  private void both(String create, String clustering, String... options) throws SQLException {
    twins.sql(create.formatted(clustering), options);
    twins.plain.run(create.formatted(""));
  }

  /** Checks the answer too. */
  private JsonObject run(String query, List<String> options) throws Exception {
    twins.plain.requireAnswer(query, twins.sql(query, reporting(options)), false);
    return report();
  }

  private JsonObject figures(String statement, List<String> options) throws IOException {
    twins.sql(statement, reporting(options));
    return report();
  }

  private static String[] reporting(List<String> options) {
    return Stream.concat(options.stream(), Stream.of("--report=" + folder.resolve("report")))
        .toArray(String[]::new);
  }

  private static JsonObject report() throws IOException {
    return JsonParser.parseString(Files.readString(folder.resolve("report"))).getAsJsonObject();
  }
}
