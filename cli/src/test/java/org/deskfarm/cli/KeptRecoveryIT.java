package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What each release left after a power cut can be recovered, with most of its seats destroyed. */
final class KeptRecoveryIT extends KeptCluster {
  /** Their seats' logs differ in length, and that of peer 0 ends with entries that no other has. */
  static List<Path> powerCuts() throws IOException {
    return archives().stream()
        .filter(each -> each.toString().endsWith("-power-cut.tar.gz"))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("powerCuts")
  void aRecoveryOpensTheOneLogThatIsLeft(Path archive) throws Exception {
    try (var farm = new Farm(folder, unpack(archive))) {
      recoverWithout(farm, "[1-7]/seat 0/seat/catalogue-copy");
      requireFiles(farm);
      requireLastChange(farm);
    }
  }

  /** The keeper was made a member before the last change. Those of 0.1.0 lagged much further. */
  @ParameterizedTest
  @MethodSource("powerCuts")
  void aRecoveryOpensAKeepersCopy(Path archive) throws Exception {
    assumeThat(archive.toString()).doesNotContain("0.1.0");
    try (var farm = new Farm(folder, unpack(archive))) {
      recoverWithout(farm, "*/seat/log");

      if (!archive.toString().contains("0.2.0")) {
        var found = new StringBuilder();
        for (String name : List.of("/last-change", "/moved-*")) {
          found
              .append(farm.run("cat", name).out())
              .append(farm.run("cat", "/recovered" + name).out());
        }
        assertThat(found.toString().strip())
            .as("the last put, which has tags")
            .isEqualTo(expected("last-change"));
      }
      requireFiles(farm);
    }
  }

  private void recoverWithout(Farm farm, String destroyed) throws Exception {
    tool("sh", "-c", "cd cluster/peers && rm -rf " + destroyed);
    farm.launchAll();
    Farm.eventually(
        "all answer",
        () -> farm.run("admin", "recover", "--dry-run").out().contains("8 peers answered"));
    farm.ok("admin", "recover");
  }
}
