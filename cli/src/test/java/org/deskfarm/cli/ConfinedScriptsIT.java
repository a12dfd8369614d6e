package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.deskfarm.net.PeerConfig;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scripts on PCs that confine their jobs. */
final class ConfinedScriptsIT {
  @TempDir Path folder;
  private Rollout office;

  @BeforeEach
  void start() throws Exception {
    office = new Rollout(Deskfarm.LAUNCHER, folder);
    office.found("a");
    assumeTrue(Rollout.kernelConfines(), "this kernel has Landlock");
    assertThat(folder.resolve("a").resolve(PeerConfig.FILE)).content().contains("jobs = true");
    String token = office.invite("--uses=2");
    office.add("b", token, "--laptop");
    office.add("c", token, "--laptop");
    office.awaitPresent(3);
    office.ok("put", Samples.text(folder.resolve("in"), "a\n"), "/in");
  }

  @AfterEach
  void stop() throws InterruptedException {
    office.close();
  }

  @Test
  void aConfinedWorkerRunsAQuery() throws Exception {
    assertThat(
            office
                .ok(
                    "sql",
                    "SELECT count(DISTINCT i % 9) AS n FROM range(9999) t(i)",
                    "--one-task=20kB")
                .out())
        .isEqualTo("n\n9\n");
  }

  @Test
  void aScriptCanMakeASocketInItsTemporaryFolder() throws Exception {
    Samples.text(
        folder.resolve("map.py"),
        "import multiprocessing, sys\nsys.stdin.read()\nmultiprocessing.Manager().shutdown()\n");

    office.ok(
        "stream",
        "--files=map.py",
        "--mapper=python3 map.py",
        "--reducers=0",
        "--input=/in",
        "--output=/out");
  }

  @Test
  void aJobCannotReadWhatAnotherUsersLeftInSharedMemory() throws Exception {
    Path left = Path.of("/dev/shm").resolve(folder.getFileName());
    office.ok("user", "add", "bob");
    office.ok("share", "/in", "--with=bob");
    try {
      office.run(
          "stream",
          "--mapper=sh -c 'cat; echo private >%s'".formatted(left),
          "--reducers=0",
          "--input=/in",
          "--output=/first");

      office.ok(
          "--profile=bob.profile",
          "stream",
          "--mapper=sh -c 'cat - %s; true'".formatted(left),
          "--allow=errors",
          "--reducers=0",
          "--input=/in",
          "--output=/second");

      assertThat(office.ok("cat", "/second").out()).doesNotContain("private");
    } finally {
      Files.deleteIfExists(left);
    }
  }
}
