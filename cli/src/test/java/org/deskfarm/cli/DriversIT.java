package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.gson.JsonParser;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Real clients on the gateway's PostgreSQL port. Each lists the tables and columns, says that it is
 * ready, and reads on once the leader has been killed. {@link PostgresIT} has JDBC.
 */
final class DriversIT {
  private static final String PYTHON = "python \"$SCRIPTS/drivers.py\" ";
  private static final Map<String, String> CLIENTS =
      Map.of(
          "psql", "psql -X -A \"$DATABASE_URL\" -f \"$SCRIPTS/drivers.psql\"",
          "r", "/usr/bin/Rscript \"$SCRIPTS/drivers.R\"",
          "odbc", PYTHON + "odbc",
          "psycopg", PYTHON + "psycopg",
          "psycopg2", PYTHON + "psycopg2",
          "pandas", PYTHON + "pandas");

  @Test
  void eachClientReadsATableThroughAKilledLeader(@TempDir Path folder) throws Exception {
    AnalystTools.assumeInstalled();
    Optional<Path> odbc = RealPostgres.odbcDriver();
    assumeTrue(
        odbc.isPresent()
            && Files.exists(Path.of("/usr/bin/psql"))
            && Files.exists(Path.of("/usr/lib/R/site-library/RPostgreSQL"))
            && AnalystTools.has("isql"),
        "Skipped for want of PostgreSQL's clients: see CONTRIBUTING.md");
    try (Farm farm = Farm.start(folder, 4)) {
      Deskfarm gateway = farm.begin("gateway", "--json", "--postgres-port", 0);
      try {
        farm.ok(
            "sql",
            """
            CREATE TABLE '/paid' AS SELECT i AS id, DATE '2024-01-01' + i::INT AS day,
              (i + 0.25)::DECIMAL(12,2) AS amount,
              CASE WHEN i > 0 THEN 'caf' || chr(233) || '''s; ' || i END AS note
            FROM range(5000) t(i)\
            """);
        farm.ok("sql", "CREATE VIEW '/large' AS FROM '/paid' WHERE id >= 4000");
        Farm.eventually("the gateway is up", () -> gateway.out().endsWith("\n"));
        String url =
            JsonParser.parseString(gateway.out()).getAsJsonObject().get("postgres").getAsString();
        var variables = Map.of("DATABASE_URL", url, "ODBC_DRIVER", odbc.get().toString());

        assertThat(runThroughKill(farm, folder, variables).get("psql"))
            .contains("public|/paid|table|", "public|/large|view|", "amount|numeric(12,2)|")
            .contains("\n0|2024-01-01|0.25|\n1|2024-01-02|1.25|caf\u00e9's; 1\n")
            .endsWith("(5000 rows)\n");
      } finally {
        gateway.process.destroy();
      }
    }
  }

  /** Gives what each printed. A client's own checks fail it. */
  private static Map<String, String> runThroughKill(
      Farm farm, Path folder, Map<String, String> variables) throws Exception {
    Path ready = Files.createDirectory(folder.resolve("ready"));
    Map<String, Future<Deskfarm.Result>> running = new HashMap<>();
    try (var threads = Executors.newCachedThreadPool()) {
      CLIENTS.forEach(
          (name, script) ->
              running.put(
                  name, threads.submit(() -> AnalystTools.bash(folder, variables, script))));
      try {
        Farm.eventually(
            "each is ready",
            () ->
                running.keySet().stream()
                    .allMatch(
                        name -> running.get(name).isDone() || Files.exists(ready.resolve(name))));
        int leader = farm.leader();
        farm.awaitQuorumWithout(Set.of(leader));
        farm.peer(leader).crash();
      } finally {
        Files.createFile(folder.resolve("killed"));
      }
    }
    Map<String, String> printed = new HashMap<>();
    for (var client : running.entrySet()) {
      printed.put(client.getKey(), client.getValue().get().out());
    }
    return printed;
  }
}
