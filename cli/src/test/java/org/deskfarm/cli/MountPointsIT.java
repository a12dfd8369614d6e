package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * {@code sync --delete} with real mounts. Each lasts for one command, in a namespace of its own, so
 * this process always finds the share away.
 */
final class MountPointsIT extends InOwnFolders {
  private static final String ROW = "policy,premium\nP1,640\n";

  @BeforeEach
  void needsNamespaces() throws Exception {
    var trial =
        new ProcessBuilder(
            "sh", "-c", "unshare -Urm mount --bind \"$0\" \"$0\"", folder.toString());
    assumeTrue(trial.start().waitFor() == 0, "this user can't mount in a namespace");
  }

  @Test
  void nothingThatIsWrittenIntoAMountPointStandsForItsShare() throws Exception {
    file("export/south/2023-03-01/a.csv", ROW);
    file("share/2023-03-01/a.csv", ROW);
    file("share/2023-03-02/a.csv", ROW);
    syncMounted("export/north", "export");
    for (int day = 2; day <= 5; day++) {
      file("export/north/2023-03-0" + day + "/a.csv", ROW);
    }
    assertRefused("export", "north", 3);

    run("sync", local("export/north/2023-03-05"), "~/t/north/2023-03-05", "--settle=0s");
    assertRefused("export", "north", 4);
    assertThatThrownBy(() -> run("sync", local("export"), "~/t", "--settle=0s"))
        .hasMessageContaining("north/2023-03-02/a.csv");
    assertRefused("export", "north", 6);

    syncMounted("export/north", "export");
    assertAnswer("SELECT count(*) FROM '~/t'", "3");
  }

  @Test
  void norDoesItReplaceTheSharesFiles() throws Exception {
    file("export/south/claims.csv", ROW);
    file("share/claims.csv", ROW + "P2,85\n");
    syncMounted("export/north", "export");
    file("export/north/claims.csv", ROW);
    assertRefused("export", "north", 3);
    assertThatThrownBy(() -> run("sync", local("export"), "~/t", "--settle=0s"))
        .hasMessageContaining("`--mounted north`");
    assertThatThrownBy(() -> run("sync", local("export/north"), "~/t/north", "--settle=0s"))
        .hasMessageContaining("`--mounted .`");
    assertThatThrownBy(
            () ->
                run(
                    "sync",
                    local("export"),
                    "~/t",
                    "--settle=0s",
                    "--delete",
                    "--together=folders"))
        .hasMessageContaining("`--mounted north`");
    assertAnswer("SELECT count(*) FROM '~/t'", "3");

    run("sync", local("export"), "~/t", "--settle=0s", "--mounted=north");
    file("export/north/claims.csv", ROW + "P2,85\nP3,7\n");
    sync("export");
    assertAnswer("SELECT count(*) FROM '~/t'", "4");
  }

  @Test
  void aMonthThatIsStillAMountPointMayHaveLostItsShare() throws Exception {
    file("export/2023/05/01/a.csv", ROW);
    file("share/30/a.csv", ROW);
    syncMounted("export/2023/04", "export");
    Files.move(local("share"), local("away"));
    Files.createDirectory(local("share"));
    assertThatThrownBy(() -> syncMounted("export/2023/04", "export"))
        .hasMessageContaining("`--mounted 2023/04`");
    assertAnswer("SELECT count(*) FROM '~/t'", "2");
  }

  @Test
  void aMountPointMayVanishWithItsShare() throws Exception {
    file("export/south/a.csv", ROW);
    file("share/a.csv", ROW);
    syncMounted("export/branches/north pole", "export");
    Files.delete(local("export/branches/north pole"));
    Files.delete(local("export/branches"));
    assertRefused("export", "branches/north pole", 2);

    sync("export", "--mounted=branches/north pole");
    sync("export");
    assertAnswer("SELECT count(*) FROM '~/t'", "1");
  }

  @Test
  void theShareMayBeMountedAboveTheSource() throws Exception {
    file("share/claims/2023-03-01.csv", ROW);
    syncMounted("mount", "mount/claims");
    file("mount/claims/2023-03-02.csv", ROW);
    assertRefused("mount/claims", ".", 1);
  }

  @Test
  void aMonthThatIsAwayKeepsItsDaysAsTheyWere() throws Exception {
    file("export/2023/04/30/first.csv", ROW);
    file("share/01/first.csv", ROW);
    syncMounted("export/2023/05", "export");
    file("export/2023/05/01/second.csv", ROW);
    assertRefused("export", "2023/05", 2);
  }

  @Test
  void theShareMayLieBehindALink() throws Exception {
    file("export/south/2023-03-01.csv", ROW);
    file("share/claims/2023-03-01.csv", ROW);
    Files.createSymbolicLink(local("export/north"), local("mount/claims"));
    syncMounted("mount", "export");
    file("mount/claims/2023-03-02.csv", ROW);
    assertRefused("export", "north", 2);
  }

  @Test
  void soMayOneFile() throws Exception {
    file("export/south.csv", ROW);
    file("share/claims.csv", ROW + "P2,85\n");
    Files.createSymbolicLink(local("export/north.csv"), local("mount/claims.csv"));
    syncMounted("mount", "export");
    file("mount/claims.csv", ROW);
    assertRefused("export", ".", 3);
    assertThatThrownBy(() -> run("sync", local("export"), "~/t", "--settle=0s"))
        .hasMessageContaining("north.csv");
    assertAnswer("SELECT count(*) FROM '~/t'", "3");

    sync("export", "--mounted=.");
    assertAnswer("SELECT count(*) FROM '~/t'", "2");
  }

  @Test
  void aLinkMayBePointedAtAnotherDayOrShare() throws Exception {
    // Its own folder is named like the mount point.
    Path link = Files.createDirectories(local("export/north")).resolve("latest.csv");
    int day = 0;
    for (String point : List.of("mount/north", "mount/north", "mount/south")) {
      day++;
      file("share/day" + day + ".csv", ROW + "P2,85\n".repeat(day));
      Files.deleteIfExists(link);
      Files.createSymbolicLink(link, local(point + "/day" + day + ".csv"));
      syncMounted(point, "export");
      assertAnswer("SELECT count(*) FROM '~/t'", Integer.toString(1 + day));
    }
  }

  @Test
  void anotherPcKnowsTheMountPointUnderItsOwnPath() throws Exception {
    file("share/2023-03-01.csv", ROW);
    syncMounted("export/north", "export");
    Files.delete(local("share/2023-03-01.csv"));
    file("share/2023-03-02.csv", ROW);
    file("other/pc/north/2023-03-03.csv", ROW);
    assertRefused("other/pc", "north", 1);

    syncMounted("other/pc/north", "other/pc");
    assertThat(run("ls", "~/t/north")).contains("2023-03-02").doesNotContain("2023-03-01");
  }

  @Test
  void theFileServerItselfNeedsNoMount() throws Exception {
    Path old = file("share/2023-03-01.csv", ROW);
    file("share/2023-03-02.csv", ROW);
    syncMounted("pc/share", "pc/share");
    Files.delete(old);
    sync("share");
    assertAnswer("SELECT count(*) FROM '~/t'", "1");
  }

  @Test
  void aMountPointIsLearntFromComparedFilesAndOutlastsARestart() throws Exception {
    run("put", file("share/2023-03-01.csv", ROW), "~/t/north/2023-03-01.csv");
    syncMounted("export/north", "export");
    farm.ok("local", "down", "cluster");
    farm.up();
    file("export/north/2023-03-02.csv", ROW);
    assertRefused("export", "north", 1);
  }

  private void assertRefused(String source, String doubted, int rows) {
    assertThatThrownBy(() -> sync(source)).hasMessageContaining("`--mounted " + doubted + "`");
    assertAnswer("SELECT count(*) FROM '~/t'", Integer.toString(rows));
  }

  private void sync(String source, String... options) {
    run("sync", local(source), "~/t", "--settle=0s", "--delete", options);
  }

  /** With the folder "share" mounted at that point. */
  private void syncMounted(String point, String source) throws Exception {
    new Deskfarm(
            Path.of("unshare"),
            folder,
            Map.of("DESKFARM_PROFILE", farm.profile().toString()),
            "-Urm",
            "sh",
            "-c",
            "mount --bind \"$1\" \"$2\" && \"$0\" sync \"$3\" \"$4\" --settle=0s --delete",
            Deskfarm.LAUNCHER,
            local("share"),
            Files.createDirectories(local(point)),
            local(source),
            "/" + own + "/t")
        .await()
        .expect(0);
  }
}
