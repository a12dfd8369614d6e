package org.deskfarm.cli.windows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServiceSetupTest {
  @Test
  void aServicesAccountIsTheOneThatWindowsDerives() {
    assertThat(FolderRights.accountOf("TrustedInstaller"))
        .isEqualTo("S-1-5-80-956008885-3418522649-1831038044-1853292631-2271478464");
  }

  @Test
  void theServiceHasItsOwnAccountAndNeverStartsWithItsPrivilegesUncut() {
    List<List<String>> run = new ArrayList<>();
    var setup =
        new ServiceSetup(
            (_, command) -> {
              run.add(command);
              if (command.contains("privs")) {
                throw new IOException("refused");
              }
            });
    assertThatThrownBy(() -> setup.install(Path.of("peer"), 7420)).hasMessage("refused");
    assertThat(run.getFirst()).containsSequence("obj=", "NT SERVICE\\deskfarm");
    assertThat(run).noneMatch(command -> command.contains("start") || command.contains("auto"));
  }
}
