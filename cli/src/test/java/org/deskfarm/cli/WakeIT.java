package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import org.deskfarm.net.PeerConfig;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Waking by a site's own command. {@code tools/wake-check} tries the packets. */
final class WakeIT {
  private static final List<String> SLEEPERS = List.of("b", "c");

  @TempDir Path folder;
  @AutoClose private Rollout office;

  @Test
  void aJobOrAPutHasThePcsThatItLacksWoken() throws Exception {
    office = new Rollout(Deskfarm.LAUNCHER, folder);
    office.found("a");
    office.kill("a");
    Files.writeString(
        folder.resolve("a").resolve(PeerConfig.FILE),
        "wake_command = sh -c 'touch " + folder + "/called-$DESKFARM_WAKE_NAME'\n",
        StandardOpenOption.APPEND);
    office.start("a");
    String token = office.invite("--uses=2");
    for (String name : SLEEPERS) {
      office.add(name, token, "--laptop");
    }
    office.awaitPresent(3);
    Files.writeString(folder.resolve("claims"), "one\n");
    office.ok("put", "claims", "/claims");
    office.ok("admin", "policy", "wake=true");

    withSleepers(
        Duration.ZERO,
        "stream",
        "--mapper=cat",
        "--reducer=cat",
        "--input=/claims",
        "--output=/copy");
    assertThat(office.ok("cat", "/copy").out().strip()).isEqualTo("one");

    // Longer than a client waits for PCs that nobody wakes.
    withSleepers(Duration.ofSeconds(8), "put", "claims", "/more");

    forgetOnA(objectsOnA());
    withSleepers(Duration.ofSeconds(8), "admin", "backup", folder.resolve("offsite"));
    aTablesDeletedRowsAreAwaited();
  }

  private void aTablesDeletedRowsAreAwaited() throws Exception {
    office.ok("sql", "CREATE TABLE '/t' AS SELECT range id FROM range(1000)");
    List<Path> before = objectsOnA();
    office.ok("sql", "DELETE FROM '/t' WHERE id = 7");
    List<Path> vector = objectsOnA().stream().filter(each -> !before.contains(each)).toList();

    forgetOnA(vector);
    withSleepers(Duration.ofSeconds(8), "get", "--table", "/t", "t.parquet");

    forgetOnA(vector);
    String job =
        office.ok("sql", "SELECT sum(id) FROM '/t'", "--output=/sum", "--detach").out().strip();
    Farm.eventually(
        "the query names the table",
        () -> office.ok("job", "status", job).out().matches("(?s).*stalled[^\n]*/t\\b.*"));
  }

  private List<Path> objectsOnA() throws Exception {
    try (var files = Files.list(folder.resolve("a/store/objects"))) {
      return files.toList();
    }
  }

  /** So that only the sleepers have them. */
  private void forgetOnA(List<Path> objects) throws Exception {
    office.awaitPresent(3);
    for (String name : List.of("b", "c", "a")) {
      office.kill(name);
    }
    for (Path object : objects) {
      Files.deleteIfExists(object);
    }
    office.start("a");
    office.awaitPresent(1);
  }

  private void withSleepers(Duration rising, Object... command) throws Exception {
    for (String name : SLEEPERS) {
      Files.deleteIfExists(folder.resolve("called-" + name));
      if (office.process(name) != null) {
        office.kill(name);
      }
    }
    Deskfarm running = office.begin(command);
    for (String name : SLEEPERS) {
      Farm.eventually(name + " is called", () -> Files.exists(folder.resolve("called-" + name)));
    }
    Thread.sleep(rising);
    for (String name : SLEEPERS) {
      office.start(name);
    }
    running.await().expect(0);
  }
}
