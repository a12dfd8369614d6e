package org.deskfarm.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.deskfarm.engine.process.Launcher;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.net.PeerConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfinementTest {

  @Test
  void aSystemThatCantConfineJobsRunsThemOnlyIfToldTo(@TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve(PeerConfig.FILE), "version = 1\nconfine_jobs = true\n");
    assertThat(Confinement.of(folder, _ -> Optional.empty())).isEmpty();

    Files.writeString(folder.resolve(PeerConfig.FILE), "version = 1\nconfine_jobs = false\n");
    assertThat(Confinement.of(folder, _ -> Optional.empty())).contains(Launcher.PLAIN);
  }

  @Test
  void aSystemThatOnlyClaimsToConfineJobsRunsNone(@TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve(PeerConfig.FILE), "version = 1\nconfine_jobs = true\n");
    assertThat(Confinement.of(folder, _ -> Optional.of(Launcher.PLAIN))).isEmpty();
  }

  @Test
  void localSystemRunsNoJobsEvenIfTheyMayBeUnconfined(@TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve(PeerConfig.FILE), "version = 1\nconfine_jobs = false\n");
    assertThat(Confinement.on(windows(false), folder)).contains(Launcher.PLAIN);
    assertThat(Confinement.on(windows(true), folder)).isEmpty();
  }

  private static Platform windows(boolean asLocalSystem) {
    return (Platform)
        Proxy.newProxyInstance(
            Platform.class.getClassLoader(),
            new Class<?>[] {Platform.class},
            (_, call, _) -> call.getName().equals("runsAsLocalSystem") && asLocalSystem);
  }
}
