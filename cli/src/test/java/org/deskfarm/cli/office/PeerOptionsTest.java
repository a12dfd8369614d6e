package org.deskfarm.cli.office;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.deskfarm.cli.command.Size;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.Settings;
import org.deskfarm.peer.Compilers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class PeerOptionsTest {
  @TempDir Path folder;

  @Test
  void joiningAgainKeepsWhatWasSetByHand() throws IOException {
    join("before");
    Path file = folder.resolve(PeerConfig.FILE);
    Files.writeString(
        file, Files.readString(file) + "owner_command = C:\\\\free.cmd\ndisk_reserve_bytes = 77\n");

    join("after");

    Settings settings = Settings.read(file);
    assertThat(settings.string("owner_command")).isEqualTo("C:\\free.cmd");
    assertThat(settings.string("disk_reserve_bytes")).isEqualTo("77");
    assertThat(List.of(settings.string("name"), settings.string("machine"))).containsOnly("after");
  }

  @Test
  void theFounderAndAFewOthersHaveBothCompilersUnderEitherLauncher() throws Exception {
    options("founder").writeFounder(true);
    options("founder").writeFounder(false);
    assertThat(optimised()).isTrue();

    int drawn = 0;
    for (int pc = 0; pc < 160; pc++) {
      Files.delete(folder.resolve(PeerConfig.FILE));
      join("pc" + pc);
      drawn += optimised() ? 1 : 0;
    }
    assertThat(drawn).isBetween(3, 20);
  }

  /** By the caretaker's options, which must be the launcher's too. */
  private boolean optimised() throws Exception {
    String script =
        "source $0; choose_compiler peer run --folder \"$1\"; echo ${compiler_options[*]}";
    Process launcher =
        new ProcessBuilder("bash", "-c", script, "../tools/compiler.sh", folder.toString()).start();
    List<String> options = Compilers.options(folder);
    assertThat(launcher.inputReader().readLine()).isEqualTo(String.join(" ", options));
    return options.contains("-XX:TieredStopAtLevel=4");
  }

  private void join(String name) throws IOException {
    options(name).write(List.of(), true, true, false);
  }

  private PeerOptions options(String name) {
    var options = new PeerOptions();
    new CommandLine(options)
        .registerConverter(Size.class, _ -> new Size(1))
        .parseArgs("--folder", folder.toString(), "--name", name, "--disk", "1GB");
    return options;
  }
}
