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
  }

  private void withSleepers(Duration rising, Object... command) throws Exception {
    for (String name : SLEEPERS) {
      Files.deleteIfExists(folder.resolve("called-" + name));
      office.kill(name);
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
