package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The launcher of a release that has its mark, but a file cut short. */
class CutReleaseTest {
  /** Once the office has switched, 0.4.0 hands over to any release that has its mark. */
  private static final String OLD_RELEASE =
      """
      #!/bin/sh
      echo round >>rounds
      [ "$(wc -l <rounds)" -lt 5 ] && exec releases/0.5.0/bin/deskfarm "$@"
      """;

  @TempDir Path home;

  @Test
  void doesNotFallBackOnTheReleaseThatHandedOverToIt() throws Exception {
    Path old = home.resolve("releases/0.4.0");
    Samples.text(old.resolve("bin/deskfarm"), OLD_RELEASE).toFile().setExecutable(true);
    Samples.text(old.resolve("installed"), "");
    Path cut = home.resolve("releases/0.5.0");
    Samples.text(cut.resolve("sizes"), "9 lib/deskfarm.jar\n9 total\n");
    Samples.text(cut.resolve("lib/deskfarm.jar"), "cut");
    Samples.text(cut.resolve("installed"), "");
    Path launcher =
        Files.copy(
            Deskfarm.LAUNCHER.resolveSibling("packaging/bin/deskfarm"),
            Files.createDirectory(cut.resolve("bin")).resolve("deskfarm"),
            StandardCopyOption.COPY_ATTRIBUTES);
    Path rounds = Samples.text(home.resolve("rounds"), "");

    assertThat(new Deskfarm(launcher, home, Map.of(), "ls").await().expect(1).err())
        .contains("is not whole");

    assertThat(Files.readAllLines(rounds)).as("starts of the old release").hasSizeLessThan(2);
  }
}
