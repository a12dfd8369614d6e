package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.deskfarm.core.env.Releases;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/**
 * Unpacks what {@code tools/keep-state} kept of an earlier release, and knows what it must hold.
 */
abstract class KeptCluster {
  private static final Path KEPT = Path.of("src/test/kept").toAbsolutePath();
  private static final String OWN = "deskfarm-" + Releases.own().getVersion();

  @TempDir Path folder;

  /** Two clusters from one archive have the same keys and addresses, and would join each other. */
  private FileChannel turn;

  @AfterEach
  void endTurn() throws IOException {
    if (turn != null) {
      turn.close();
    }
  }

  /**
   * What this release kept is for later ones: its office has switched, and its maps still count.
   */
  static List<Path> archives() throws IOException {
    try (Stream<Path> files = Files.list(KEPT)) {
      return files.filter(each -> !each.getFileName().toString().startsWith(OWN)).sorted().toList();
    }
  }

  static Path ownPowerCut() {
    return KEPT.resolve(OWN + "-power-cut.tar.gz");
  }

  /** Returns the number of peers. */
  int unpack(Path archive) throws Exception {
    Path lock = Path.of(System.getProperty("java.io.tmpdir"), archive.getFileName() + ".lock");
    turn = FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    var _ = turn.lock();
    tool("tar", "-xzf", archive);
    try (Stream<Path> peers = Files.list(folder.resolve("cluster/peers"))) {
      return (int) peers.count();
    }
  }

  void requireLastChange(Farm farm) throws Exception {
    if (Files.exists(folder.resolve("expected/last-change"))) {
      assertThat(farm.ok("cat", "/last-change").out().strip()).isEqualTo(expected("last-change"));
    }
  }

  void requireFiles(Farm farm) throws Exception {
    farm.ok("trash", "restore", "/trashed.txt");
    for (String name : List.of("files", "risk", "trashed.txt")) {
      farm.ok("get", "/" + name, name);
      tool("diff", "-r", "expected/" + name, name);
    }
    assertThat(farm.ok("fsck", "--json").number("corrupt")).isZero();
    assertThat(farm.ok("user", "list").out()).contains("analyst").doesNotContain("former");
    assertThat(farm.ok("admin", "changes").out()).containsPattern("revoke.*former");
    assertThat(farm.ok("job", "list").out()).containsPattern("committed.*nightly");
  }

  String expected(String name) throws IOException {
    return Files.readString(folder.resolve("expected").resolve(name)).strip();
  }

  void tool(String program, Object... arguments) throws Exception {
    new Deskfarm(Path.of(program), folder, Map.of(), arguments).await().expect(0);
  }
}
