package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Short runs of the history checker. */
final class AuditIT {
  @TempDir Path folder;

  @Test
  void everyPromiseIsKeptWhileFaultsPlay() throws Exception {
    var audit = new Deskfarm(folder, Map.of(), "audit", "--peers", 5, "--time", 45, "--seed", 1);

    Deskfarm.Result result = audit.await();

    assertThat(result.out()).as(result.err()).containsPattern("violations +0").contains("faults");
    result.expect(0);
  }

  @Test
  void aGivenClusterIsLeftAsItWasFound() throws Exception {
    try (Farm farm = Farm.start(folder, 3)) {
      farm.ok("put", Samples.text(folder.resolve("mine"), "mine\n"), "/mine");
      String before = farm.ok("ls").out();

      String said = farm.ok("audit", "--time", 10).out();

      assertThat(said).containsPattern("files +[1-9]").containsPattern("jobs +[1-9]");
      assertThat(farm.ok("ls").out()).isEqualTo(before);
    }
  }
}
