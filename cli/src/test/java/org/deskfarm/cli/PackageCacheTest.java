package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The package's launcher, with a stand-in for Java that prints its arguments. */
class PackageCacheTest {
  @TempDir Path home;

  @Test
  @KnownBug(
      slug = "unpacked_package_keeps_stale_cache",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "Unpacking a package over an old one can leave the old start-up cache, so each command"
              + " prints errors.",
      failsWith = "Making deskfarm")
  void anotherJarGetsANewCacheWhateverItsDate() throws Exception {
    Path root = Deskfarm.LAUNCHER.getParent();
    Samples.text(home.resolve("runtime/bin/java"), "#!/bin/sh\necho \"$@\"\n")
        .toFile()
        .setExecutable(true);
    Path launcher =
        Files.copy(
            root.resolve("packaging/bin/deskfarm"),
            Files.createDirectory(home.resolve("bin")).resolve("deskfarm"),
            StandardCopyOption.COPY_ATTRIBUTES);
    Path jar = Samples.text(home.resolve("lib/deskfarm.jar"), "the old release");
    Files.copy(root.resolve("tools/compiler.sh"), home.resolve("lib/compiler.sh"));
    new Deskfarm(launcher, home, Map.of(), "ls").await().expect(0);

    // tar gives a file the date on which it was packed.
    Files.setLastModifiedTime(
        Samples.text(jar, "a newer release, packed last week"),
        FileTime.from(Instant.now().minus(Duration.ofDays(7))));

    assertThat(new Deskfarm(launcher, home, Map.of(), "ls").await().expect(0).err())
        .contains("Making deskfarm's start-up cache");
  }
}
