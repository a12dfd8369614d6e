package org.deskfarm.peer.release;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InstallationTest {
  private static final String SIZES = " 3 launcher\n 9 the jar\n12 total\n";

  @TempDir Path releases;

  @Test
  void aReleaseCountsOnlyIfNoFileOfItIsCutShort() throws IOException {
    var installation = new Installation(releases);
    Path release = Files.createDirectory(releases.resolve("9.0.0"));
    Map<String, String> files = Map.of("launcher", "run", "the jar", "some code", "sizes", SIZES);
    for (var file : files.entrySet()) {
      Files.writeString(release.resolve(file.getKey()), file.getValue());
    }
    assertThat(installation.has("9.0.0")).isFalse();
    Files.createFile(release.resolve("installed"));

    for (var file : files.entrySet()) {
      for (int length = 0; length < file.getValue().length() - 1; length++) {
        Files.writeString(release.resolve(file.getKey()), file.getValue().substring(0, length));
        assertThat(installation.has("9.0.0")).as("%d bytes of %s", length, file.getKey()).isFalse();
      }
      Files.writeString(release.resolve(file.getKey()), file.getValue());
      assertThat(installation.after("1.0.0")).containsExactly("9.0.0");
    }
  }

  @Test
  void anEarlierPackageHasOnlyItsMark() throws IOException {
    Files.createFile(Files.createDirectory(releases.resolve("0.4.0")).resolve("installed"));

    assertThat(new Installation(releases).has("0.4.0")).isTrue();
  }
}
