package org.deskfarm.cli;

import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.deskfarm.client.Cluster;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.testing.TpcH;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries on real processes that crash, sleep and return, against plain DuckDB. */
final class SqlFaultsIT {
  private static final int PEERS = 7;

  /** Many stages, of which only the last reads {@code /late}. */
  private static final String LONG =
      IntStream.rangeClosed(1, 20)
          .mapToObj(
              step ->
                  ", s%d AS (SELECT k + 1 AS k, sum(n) AS n FROM s%d GROUP BY k + 1)"
                      .formatted(step, step - 1))
          .collect(
              joining(
                  "",
                  "WITH s0 AS (SELECT l_suppkey AS k, l_quantity AS n FROM '/lineitem')",
                  " SELECT k, n::BIGINT AS n FROM s20 UNION ALL FROM '/late'"));

  @TempDir static Path folder;
  private static Farm farm;
  private static SqlTwins twins;
  private static String risk;

  @BeforeAll
  static void start() throws Exception {
    farm = Farm.start(folder, PEERS);
    twins = new SqlTwins(farm, folder);
    twins.putTpcH();
    risk = twins.putClaims();
    farm.awaitProtection();
  }

  @AfterEach
  void bringAllBack() throws Exception {
    farm.up();
  }

  @AfterAll
  static void stop() throws Exception {
    try (Farm _ = farm) {
      twins.close();
    }
  }

  @Test
  void tpcHAndTheRiskQueryAreRightInAStorm() throws Exception {
    List<Future<?>> answers = new ArrayList<>();
    try (var analysts = Executors.newFixedThreadPool(3)) {
      for (int query = 0; query <= TpcH.QUERIES; query++) {
        String statement = query == 0 ? risk : TpcH.query(query);
        List<String> options = query % 2 == 0 ? SqlTwins.SHUFFLED : SqlTwins.BROADCAST;
        answers.add(
            analysts.submit(
                () -> {
                  twins.assertEqual(statement, !statement.equals(risk), options);
                  return statement;
                }));
      }
      var random = new Random(1);
      for (int wave = 0; wave < 6; wave++) {
        strike(random, () -> answers.stream().allMatch(Future::isDone));
      }
    }
    for (Future<?> answer : answers) {
      answer.get();
    }
  }

  @Test
  void aQueryOutlivesItsClientItsLeaderAndItsInputAndLeavesNothingBehind() throws Exception {

    twins.put("late", "SELECT -i AS k, i AS n FROM range(1000) t(i)");
    farm.awaitProtection();
    Set<Long> before = farm.objects();
    List<String> options = new ArrayList<>(SqlTwins.SHUFFLED);
    options.addAll(List.of("--output=/long", "--detach"));
    String id = twins.sql(LONG, options.toArray(String[]::new)).strip();
    try (Cluster cluster = farm.connect()) {

      Farm.eventually(
          "a stage is done",
          () -> cluster.jobs().status(Long.parseLong(id)).getQuery().getStagesDone() > 0);
    }

    Set<Long> written = farm.objects();
    written.removeAll(before);

    twins.ok(List.of("rm", "--purge", "/late"));
    farm.peer(farm.leader()).crash();
    farm.ok("put", Samples.text(folder.resolve("other.csv"), "k,n\n1,2\n"), "/late");

    twins.ok(List.of("job", "wait", id));
    twins.plain.requireAnswer(LONG, twins.sql("FROM '/long'"), false);
    farm.up();
    farm.ok("rm", "-r", "--purge", "/long");
    Farm.eventually(
        "its objects have left the disks", () -> Collections.disjoint(written, farm.objects()));
  }

  /** One peer crashes and another sleeps, until a query has ended without them. */
  private static void strike(Random random, BooleanSupplier over) throws Exception {
    int crashed = random.nextBoolean() ? farm.leader() : random.nextInt(PEERS);
    int asleep = (crashed + 1 + random.nextInt(PEERS - 1)) % PEERS;
    farm.awaitQuorumWithout(Set.of(crashed, asleep));
    try (Cluster cluster = farm.connect()) {
      long ended = ended(cluster);
      farm.peer(crashed).crash();
      farm.peer(asleep).sleep();
      Farm.eventually("a query ends", () -> over.getAsBoolean() || ended(cluster) > ended);
    } finally {
      farm.peer(asleep).wake();
      farm.up();
    }
  }

  private static long ended(Cluster cluster) throws Exception {
    return cluster.jobs().list().stream().filter(job -> job.getState() != JobState.RUNNING).count();
  }
}
