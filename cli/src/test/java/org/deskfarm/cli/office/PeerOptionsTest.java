package org.deskfarm.cli.office;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.deskfarm.cli.command.Size;
import org.deskfarm.net.PeerConfig;
import org.deskfarm.net.Settings;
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

  private void join(String name) throws IOException {
    var options = new PeerOptions();
    new CommandLine(options)
        .registerConverter(Size.class, _ -> new Size(1))
        .parseArgs("--folder", folder.toString(), "--name", name, "--disk", "1GB");
    options.write(List.of(), true, true, false);
  }
}
