package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.deskfarm.cli.jobs.JobWatch;
import org.deskfarm.cli.text.Terminal;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.direct.DirectQueries;
import org.deskfarm.client.direct.ScannedFile;
import org.deskfarm.client.table.Queries;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.net.EventLoop;
import org.deskfarm.net.Profile;
import org.deskfarm.net.Transport;
import org.deskfarm.query.Cutter;
import org.deskfarm.sql.block.BlockCsv;
import org.deskfarm.sql.block.RowBlock;
import org.deskfarm.sql.plan.QueryPlanner;
import org.deskfarm.sql.run.DuckDbDatabase;
import org.deskfarm.sql.run.DuckDbLibrary;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Small queries, which are no jobs, from clients that stay and so remember their tables. */
final class DirectQueriesIT {
  private static final int PEERS = 5;
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private record Answer(String rows, boolean direct) {}

  @TempDir static Path folder;
  private static Farm farm;
  private static SqlTwins twins;
  private static QueryPlanner planner;

  @BeforeAll
  static void start() throws Exception {
    farm = Farm.start(folder, PEERS);
    twins = new SqlTwins(farm, folder);
    planner = new QueryPlanner(new DuckDbDatabase(DuckDbLibrary.load()));
  }

  @AfterAll
  static void stop() throws Exception {
    try (Farm _ = farm;
        QueryPlanner _ = planner) {
      twins.close();
    }
  }

  @Test
  void eachAnswerIsWholeAndOfOneMomentWhilePcsAndLeadersGo() throws Exception {
    var begun = new AtomicInteger();
    var stored = new AtomicInteger();
    var direct = new AtomicInteger();
    var over = new AtomicBoolean();
    putBook(0);
    List<Future<?>> analysts = new ArrayList<>();
    try (Cluster cluster = Cluster.connect(farm.profile(), PATIENCE);
        var threads = Executors.newFixedThreadPool(2)) {
      for (int analyst = 0; analyst < 2; analyst++) {
        analysts.add(
            threads.submit(
                () -> {
                  while (!over.get()) {
                    int least = stored.get();
                    Answer answer =
                        ask(
                            cluster,
                            "SELECT edition, count(*), sum(n) FROM (FROM '/book/debits.csv' WHERE"
                                + " n >= 20000 UNION ALL FROM '/book/credits.csv') GROUP BY 1");
                    int edition = Integer.parseInt(answer.rows.split(",", 2)[0]);
                    assertThat(edition).isBetween(least, begun.get());
                    assertThat(answer.rows).isEqualTo(edition + ",40000,699980000\n");
                    direct.addAndGet(answer.direct ? 1 : 0);
                    Thread.sleep(50);
                  }
                  return null;
                }));
      }
      var random = new Random(1);
      try {
        for (int wave = 0; wave < 4; wave++) {
          int crashed = wave % 2 == 0 ? farm.leader() : random.nextInt(PEERS);
          int asleep = (crashed + 1 + random.nextInt(PEERS - 1)) % PEERS;
          farm.awaitQuorumWithout(Set.of(crashed, asleep));
          farm.peer(crashed).crash();
          farm.peer(asleep).sleep();
          try {
            putBook(begun.incrementAndGet());
            stored.incrementAndGet();
            farm.ok("trash", "empty", "/book");
            int before = direct.get();
            Farm.eventually(
                "queries are direct without those two",
                () -> direct.get() >= before + 10 || analysts.stream().anyMatch(Future::isDone));
          } finally {
            farm.peer(asleep).wake();
            farm.up();
          }
        }
      } finally {
        over.set(true);
      }
    }
    for (Future<?> analyst : analysts) {
      analyst.get();
    }
  }

  @Test
  void stagesOfManyTasksGiveDuckDbsAnswers() throws Exception {
    twins.put(
        "sales",
        "SELECT i AS id, i % 1009 AS shop, 'item ' || i % 37 AS item, i * 7919 % 10007 AS cents"
            + " FROM range(1300000) t(i)");
    twins.put("shops.csv.gz", "SELECT i AS shop, 'town ' || i % 11 AS town FROM range(1000) t(i)");
    twins.put("items.parquet", "SELECT 'item ' || i AS item, i AS size FROM range(30) t(i)");
    try (Cluster cluster = farm.connect()) {
      for (String statement :
          List.of(
              "SELECT count(*), sum(cents) FROM '/sales'",
              "SELECT item, sum(cents), max(shop) FROM '/sales' GROUP BY 1 ORDER BY 1",
              "SELECT id, cents FROM '/sales' ORDER BY cents DESC, id LIMIT 20",
              "SELECT id, item FROM '/sales' WHERE id BETWEEN 500000 AND 530000 ORDER BY id DESC",
              "SELECT id % 2, shop % 2, count(*) FROM '/sales' GROUP BY ALL EXCEPT SELECT 0, 0, 0"
                  + " ORDER BY 1, 2",
              "SELECT count(*), max(item) FROM '/sales' WHERE id < 0",
              "SELECT town, size, sum(cents) FROM '/sales' JOIN '/shops.csv.gz' USING (shop) LEFT"
                  + " JOIN '/items.parquet' USING (item) WHERE id < 90000 GROUP BY ALL ORDER BY 1,"
                  + " 2",
              "SELECT id, rank() OVER (PARTITION BY shop ORDER BY cents) FROM '/sales' WHERE id >"
                  + " 1290000 ORDER BY 1")) {
        Answer answer = askUntilDirect(cluster, statement);
        String header = answer.rows.lines().findFirst().orElseThrow();
        twins.plain.requireAnswer(statement, header + "\n" + answer.rows, true);
      }

      Answer large = ask(cluster, "SELECT md5(i::VARCHAR) FROM range(1000000) t(i)");
      assertThat(large.direct).isFalse();
      assertThat(large.rows.lines().distinct().count()).isEqualTo(1_000_000);
    }
  }

  @Test
  void aRememberedTableObeysRightsAndEachQueryIsOnRecord() throws Exception {
    twins.put("wages", "SELECT i AS clerk, 100 + i AS wage FROM range(10) t(i)");
    farm.ok("user", "add", "bob");
    farm.ok("share", "/wages", "--with", "bob");
    String total = "SELECT sum(wage) FROM '/wages'";
    try (Cluster bob = Cluster.connect(folder.resolve("bob.profile"), PATIENCE)) {
      assertThat(askUntilDirect(bob, total).rows).isEqualTo("1045\n");
      long before = readsBy("bob");
      for (int again = 0; again < 5; again++) {
        assertThat(ask(bob, total)).isEqualTo(new Answer("1045\n", true));
      }
      int leader = farm.leader();
      farm.awaitQuorumWithout(Set.of(leader));
      assertThat(ask(bob, total).direct).isTrue();
      farm.peer(leader).crash();
      assertThat(readsBy("bob")).isEqualTo(before + 6);
      farm.up();

      twins.put("wages", "SELECT i AS clerk, 1 AS wage, 2 AS bonus FROM range(10) t(i)");
      assertThat(ask(bob, "SELECT sum(bonus) FROM '/wages'").rows).isEqualTo("20\n");

      farm.ok("unshare", "/wages", "--with", "bob");
      for (String statement : List.of(total, "SELECT nothing FROM '/wages'")) {
        assertThatThrownBy(() -> ask(bob, statement))
            .isInstanceOf(Refused.class)
            .hasMessageContaining("not shared with bob");
      }
    }
  }

  /** No job follows here, since its attempts would find the damage too. */
  @Test
  void theDamagedCopyThatASmallQueryMeetsIsGivenUp() throws Exception {
    twins.put("notes", "SELECT i AS k, md5(i::VARCHAR) AS note FROM range(500) t(i)");
    farm.awaitProtection();
    SubmitJob job = Jobs.newSubmit("small").build();
    var statement =
        new Queries.Statement(
            "SELECT min(note), sum(k) FROM '/notes'",
            Map.of(),
            Cutter.usualLimits(job.getProgram().getMemoryBytes()));
    var unread = new ByteArrayOutputStream();
    try (Cluster cluster = farm.connect();
        var loop = new EventLoop();
        var transport = new Transport(Profile.read(farm.profile()).credentials(), loop);
        var watch = new JobWatch(new Terminal(unread, unread, false))) {
      SubmitJob query = cluster.queries().plan(planner, statement, job, watch);
      NamedFile file = cluster.names().openWithColumns("/notes").getFiles(0);
      long chunk = file.getManifest().getChunks(0).getObject().getId();
      var tables = List.of(List.of(ScannedFile.of(file, new BitSet())));
      var direct = new DirectQueries(cluster.requests(), transport.streams());
      Farm.eventually("it is answered", () -> direct.answer(query, tables).isPresent());
      List<Integer> holders = farm.holders(chunk);
      for (int holder : holders) {
        byte[] bytes = Files.readAllBytes(farm.copy(holder, chunk));
        bytes[bytes.length / 2] ^= 4;
        Files.write(farm.copy(holder, chunk), bytes);
      }

      for (int tries = 0; tries < 5 && farm.holders(chunk).containsAll(holders); tries++) {
        assertThat(direct.answer(query, tables)).isEmpty();
      }

      Farm.eventually("a copy is given up", () -> !farm.holders(chunk).containsAll(holders));
    } finally {
      farm.ok("rm", "--purge", "/notes");
    }
  }

  private static long readsBy(String user) throws Exception {
    return farm.ok("admin", "reads").out().lines().filter(line -> line.contains(user)).count();
  }

  /** Both tables change in one step. The query skips some of the first's chunks. */
  private static void putBook(int edition) throws Exception {
    Path book = Files.createDirectories(folder.resolve("book"));
    for (String name : List.of("debits.csv", "credits.csv")) {
      twins.plain.run(
          "COPY (SELECT %d AS edition, i AS n FROM range(30000) t(i)) TO '%s'"
              .formatted(edition, book.resolve(name)));
    }
    twins.ok(List.of("put", book.toString(), "/book", "--replace", "--chunk-size=64kB"));
  }

  /** A worker that starts too slowly leaves its first query to a job. */
  private static Answer askUntilDirect(Cluster cluster, String statement) throws Exception {
    List<Answer> answers = new ArrayList<>();
    Farm.eventually(
        statement + " is direct",
        () -> answers.add(ask(cluster, statement)) && answers.getLast().direct);
    return answers.getLast();
  }

  private static Answer ask(Cluster cluster, String text) throws Exception {
    SubmitJob job = Jobs.newSubmit("small").build();
    var statement =
        new Queries.Statement(
            text, Map.of(), Cutter.usualLimits(job.getProgram().getMemoryBytes()));
    var rows = new ByteArrayOutputStream();
    var csv = new BlockCsv();
    var sink =
        new Queries.AnswerSink() {
          @Override
          public void start(List<SqlColumn> columns) {}

          @Override
          public void accept(RowBlock block) throws IOException {
            csv.write(block, rows);
          }
        };
    var unread = new ByteArrayOutputStream();
    try (var watch = new JobWatch(new Terminal(unread, unread, false))) {
      JobStatus ended = cluster.queries().ask(planner, statement, job, watch, sink);
      assertThat(ended.getState()).as(ended.getFailure()).isEqualTo(JobState.COMMITTED);
      return new Answer(rows.toString(UTF_8), ended.getJob() == 0);
    }
  }
}
