package org.deskfarm.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
  @TempDir Path folder;

  @Test
  @KnownBug(
      slug = "renewal_by_root_takes_profile",
      rank = Rank.BROKEN_PROMISE,
      summary =
          "A command that root runs with an analyst's profile can renew it as root's, so that the"
              + " analyst can't read it.",
      failsWith = "expected: nobody")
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
