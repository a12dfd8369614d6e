package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Declared tables while peers crash and sleep, and after the loss of every catalogue. */
final class TableFaultsIT {
  private static final int PEERS = 7;
  private static final int ACCOUNTS = 20_000;

  /** Its receipt is a row of the same table, with no money and the number of the transfer. */
  private static String transfer(int from, int to, int amount, int number) {
    return """
    MERGE INTO '/bank' a
    USING (VALUES (%d, -%3$d), (%2$d, %3$d), (-%4$d, 0)) moved(id, amount) ON a.id = moved.id AND a.id >= 0
    WHEN MATCHED THEN UPDATE SET balance = balance + amount
    WHEN NOT MATCHED THEN INSERT VALUES (id, 0)\
    """
        .formatted(from, to, amount, number);
  }

  private static final String TOTAL =
      "SELECT sum(balance) AS total, count(*) FILTER (id >= 0) AS accounts FROM '/bank'";

  @TempDir Path folder;

  @Test
  void commitsAreSerialAndWhole() throws Exception {
    try (Farm farm = Farm.start(folder, PEERS);
        var twins = new SqlTwins(farm, folder)) {
      String create =
          "CREATE TABLE '/bank' %s AS SELECT i AS id, 100 AS balance FROM range(%d) t(i)";
      twins.sql(create.formatted("CLUSTER BY id", ACCOUNTS));
      twins.plain.run(create.formatted("", ACCOUNTS));
      String total = twins.sql(TOTAL);
      var over = new AtomicBoolean();
      var made = new AtomicInteger();
      var numbers = new AtomicInteger();
      List<Future<?>> users = new ArrayList<>();
      try (var threads = Executors.newCachedThreadPool()) {
        try {
          for (int writer = 0; writer < 3; writer++) {
            var random = new Random(writer);
            Callable<?> transfer =
                () -> {
                  // Few accounts, so that a lost update would show.
                  int from = random.nextInt(5);
                  String statement =
                      transfer(
                          from,
                          from + 1 + random.nextInt(5),
                          random.nextInt(50),
                          numbers.incrementAndGet());
                  assertThat(twins.sql(statement)).isEqualTo("3\n");
                  twins.plain.run(statement);
                  return made.incrementAndGet();
                };
            users.add(threads.submit(() -> repeat(transfer, over)));
          }
          users.add(
              threads.submit(
                  () -> repeat(() -> assertThat(twins.sql(TOTAL)).isEqualTo(total), over)));
          users.add(
              threads.submit(
                  () ->
                      repeat(
                          () -> twins.ok(List.of("table", "compact", "/bank", "--share=30%")),
                          over)));
          var random = new Random(1);
          for (int wave = 0; wave < 4; wave++) {
            int crashed = wave % 2 == 0 ? farm.leader() : random.nextInt(PEERS);
            int asleep = (crashed + 1 + random.nextInt(PEERS - 1)) % PEERS;
            farm.awaitQuorumWithout(Set.of(crashed, asleep));
            int before = made.get();
            farm.peer(crashed).crash();
            farm.peer(asleep).sleep();
            try {
              Farm.eventually(
                  "two more transfers are made",
                  () -> made.get() > before + 1 || users.stream().anyMatch(Future::isDone));
            } finally {
              farm.peer(asleep).wake();
              farm.up();
            }
          }
        } finally {
          over.set(true);
        }
      }
      for (Future<?> user : users) {
        user.get();
      }
      twins.assertEqual("FROM '/bank'", false, List.of());
    }
  }

  @Test
  void upkeepChangesNoAnswer() throws Exception {
    Path backup = folder.resolve("backup");
    Path old = Files.createDirectory(folder.resolve("old"));
    var changes = new RandomChanges(5, "/kept", 6_000, true);
    String whole;
    try (Farm farm = Farm.start(old, 4);
        var twins = new SqlTwins(farm, old)) {
      change(twins, "CREATE TABLE '/kept' (" + RandomChanges.COLUMNS + ")");
      change(twins, "INSERT INTO '/kept' " + changes.rows(0, 6_000));
      change(twins, "DELETE FROM '/kept' WHERE id % 7 = 0");
      farm.ok("snapshot", "create", "/kept", "q1");
      twins.plain.run("CREATE TABLE '/kept@q1' AS FROM '/kept'");
      twins.sql("UPDATE '/kept' SET n = 99 WHERE id % 5 = 0");
      farm.ok("table", "compact", "/kept", "--share=100%");
      farm.ok("trash", "empty");
      twins.assertSameRows("/kept@q1", List.of());
      farm.ok("snapshot", "restore", "/kept", "q1");
      twins.assertSameRows("/kept", List.of());

      // This one keeps the tags of versions that have gone.
      farm.awaitProtection();
      int stale = (farm.leader() + 1) % 4;
      farm.awaitQuorumWithout(Set.of(stale));
      farm.peer(stale).crash();
      change(twins, "UPDATE '/kept' SET note = 'later' WHERE id % 3 = 0");
      change(twins, "DELETE FROM '/kept' WHERE id % 11 = 0");
      twins.assertSameRows("/kept@q1", List.of());
      whole = twins.sql("FROM '/kept' ORDER BY id");
      farm.ok("admin", "backup", backup);

      farm.recoverFromTags();
      Farm.eventually(
          "every peer is back",
          () -> farm.run("admin", "recover").err().contains("nothing to recover"));
      assertThat(twins.sql("FROM '/recovered/kept' ORDER BY id")).isEqualTo(whole);
      farm.ok("mv", "/recovered/kept", "/kept");
      change(twins, "DELETE FROM '/kept' WHERE id % 13 = 0");
      twins.assertSameRows("/kept", List.of());
    }
    try (Farm next = Farm.start(Files.createDirectory(folder.resolve("next")), 3)) {
      next.ok("admin", "restore", backup, "--authority", old.resolve("cluster/authority.pem"));
      assertThat(next.ok("sql", "FROM '/kept' ORDER BY id").out()).isEqualTo(whole);
      assertThat(next.ok("sql", "DELETE FROM '/kept' WHERE id < 12").out()).isEqualTo("9\n");
      next.ok("fsck");
    }
  }

  private static void change(SqlTwins twins, String statement) throws SQLException {
    twins.sql(statement);
    twins.plain.run(statement);
  }

  private static boolean repeat(Callable<?> step, AtomicBoolean over) throws Exception {
    while (!over.get()) {
      var _ = step.call();
    }
    return true;
  }
}
