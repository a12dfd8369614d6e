package org.deskfarm.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
  @TempDir Path folder;

  @Test
  void aFileThatRootRewritesKeepsItsOwner() throws IOException {
    assumeTrue(System.getProperty("user.name").equals("root"));
    Path profile = Files.writeString(folder.resolve("profile"), "old");
    var analyst =
        folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody");
    Files.setOwner(profile, analyst);

    PrivateFiles.write(profile, "renewed");

    assertThat(Files.getOwner(profile)).isEqualTo(analyst);
  }
}
