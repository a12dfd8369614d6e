package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The package's launcher, with a stand-in for Java that prints its arguments. */
class PackageCacheTest {
  @TempDir Path home;

  @Test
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
    Files.copy(root.resolve("tools/surroundings.sh"), home.resolve("lib/surroundings.sh"));
    new Deskfarm(launcher, home, Map.of(), "ls").await().expect(0);
    assertThat(new Deskfarm(launcher, home, Map.of(), "ls").await().expect(0).err()).isEmpty();

    // tar gives a file the date on which it was packed.
    Files.setLastModifiedTime(
        Samples.text(jar, "a newer release, packed last week"),
        FileTime.from(Instant.now().minus(Duration.ofDays(7))));

    assertThat(new Deskfarm(launcher, home, Map.of(), "ls").await().expect(0).err())
        .contains("Making deskfarm's start-up cache");
  }
}
