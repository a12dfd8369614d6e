package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.Progress;
import org.junit.jupiter.api.Test;

/** Commands in surroundings that are a little wrong, and at the edges of what they accept. */
final class CommandEdgesIT extends OnOneFarm {
  @Test
  void anAccentSurvivesALocaleThatIsNotInstalled() throws Throwable {
    write("zoe", "a\n");

    assertDoneOrRefused(
        bash(
            "env -u LC_ALL -u LC_CTYPE LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8 deskfarm put zoe"
                + " $'/staff/Zo\\xc3\\xab'"),
        "locale",
        () -> assertThat(farm.ok("ls", "/staff").out()).contains("Zoë"));
  }

  @Test
  void twoNamesInAnotherEncodingDoNotBecomeOne() throws Exception {
    write("first", "first\n");
    write("second", "second\n");

    Deskfarm.Result puts =
        bash(
            "deskfarm put first $'/Ren\\xe9' && deskfarm put --replace second $'/Ren\\xe8' &&"
                + " deskfarm cat $'/Ren\\xe9'");

    assertThat(puts.out() + puts.err()).contains(puts.status() == 0 ? "first\n" : "UTF-8");
  }

  @Test
  void aClosedStandardInputIsEmptyOrRefused() throws Exception {
    farm.ok("put", write("rates", "old\n"), "/rates");

    Deskfarm.Result put = bash("deskfarm put --replace - /rates <&-");

    assertThat(put.status()).as("the status").isIn(0, 1, 2);
    assertThat(Files.size(farm.ok("cat", "/rates").outFile())).as("the size").isLessThan(5);
  }

  @Test
  void whatTrashEmptyAcceptsCannotBeRestored() throws Throwable {
    farm.ok("put", write("private", "private\n"), "/cases/private");
    farm.ok("rm", "-r", "/cases");

    assertDoneOrRefused(
        farm.run("trash", "empty", "/cases/private"),
        "/cases",
        () -> {
          farm.run("trash", "restore", "/cases");
          assertThat(farm.run("cat", "/cases/private").out())
              .as("the file that was said to be discarded")
              .isEmpty();
        });
  }

  @Test
  void anInterruptedGetOfManyFilesLeavesNothing() throws Exception {
    for (int file = 0; file < 4_000; file++) {
      write("many/%02d/%d/claim".formatted(file / 100, file), "x");
    }
    farm.ok("put", "many", "/many");

    for (int turn = 1; turn <= 4; turn++) {
      assertThat(afterInterruptedGet("/many", "0" + turn).toFile().list()).isSubsetOf("copy");
    }
  }

  @Test
  void anInterruptedGetOfManyFoldersIsWholeOrAbsent() throws Exception {
    for (int leaf = 0; leaf < 10_000; leaf++) {
      Files.createDirectories(folder.resolve("bare/%02d/%d".formatted(leaf / 100, leaf)));
    }
    farm.ok("put", "bare", "/bare");

    for (int turn = 0; turn < 4; turn++) {
      Path copy = afterInterruptedGet("/bare", "9" + turn).resolve("copy");
      if (Files.exists(copy)) {
        assertThat(Samples.contents(copy).size())
            .as("entries under the final name")
            .isEqualTo(10_101);
      }
    }
  }

  @Test
  void anOutputThatIsAcceptedCanBeRestored() throws Throwable {
    farm.ok("put", write("line", "a\n"), "/line");
    String output = "/d".repeat(64);

    assertDoneOrRefused(
        farm.run("stream", "--mapper=cat", "--input=/line", "--output", output),
        "/d/d",
        () -> {
          farm.ok("rm", "-r", output);
          farm.ok("trash", "restore", output);
        });
  }

  @Test
  void aProfileThatCannotBeWrittenLeavesTheNameFree() throws Exception {
    // No file may grow past half a kilobyte.
    bash("prlimit --fsize=512 deskfarm user add carla 2>/dev/null").expect(1);

    farm.ok("user", "add", "carla");
  }

  @Test
  void theSignForAnUndecodableByteMayItselfBeTyped() throws Exception {
    write("sign", "a\n");
    bash("deskfarm put sign $'/\\xef\\xbf\\xbd' --timeout 30s").expect(0);
  }

  @Test
  void aGetInAFolderWhoseNameIsNotUtf8LandsNowhereElse() throws Exception {
    farm.ok("put", write("lost", "a\n"), "/lost");
    Deskfarm.Result get =
        bash(
            "mkdir $'Ren\\xe9'; (cd $'Ren\\xe9'; deskfarm get /lost here); rmdir $'Ren\\xe9'; echo"
                + " Ren*");
    assertThat(get.err()).contains("the working folder", "UTF-8");
    assertThat(get.out()).isEqualTo("Ren*\n");
  }

  @Test
  void aClosedStandardOutputIsAFailure() throws Exception {
    farm.ok("put", write("unseen", "a\n"), "/unseen");
    bash("deskfarm cat /unseen >&- 2>&-").expect(1);
  }

  @Test
  void uninviteRevokesNobody() throws Exception {
    farm.ok("user", "add", "dora");
    assertThat(farm.run("admin", "uninvite", "dora").expect(1).err()).contains("user revoke");
    farm.ok("ls", "--profile", "dora.profile");
  }

  /** Linux may tell a descriptor nothing of a write that failed before it was opened. */
  @Test
  void getSyncsEveryChunkThatItWrites() throws Exception {
    farm.ok(
        "put", Samples.random(folder.resolve("tenths"), 10_000), "/tenths", "--chunk-size=1000");
    Path events = folder.resolve("syncs.jfr");
    try (var recording = new Recording();
        Cluster cluster = Cluster.connect(farm.profile(), Duration.ofSeconds(30))) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      cluster.store().get("/tenths", folder.resolve("synced"), Progress.IGNORED);
      recording.dump(events);
    }
    assertThat(RecordingFile.readAllEvents(events))
        .filteredOn(event -> String.valueOf(event.getString("path")).endsWith("/draft"))
        .hasSizeGreaterThanOrEqualTo(10);
  }

  /** Ends a get as soon as its draft has a folder of this name, and returns the target's parent. */
  private Path afterInterruptedGet(String remote, String name) throws Exception {
    Path parent = Files.createTempDirectory(folder, "get");
    Process get = begin("get", remote, parent.resolve("copy")).process;
    while (get.isAlive()
        && Stream.of(parent.toFile().listFiles())
            .noneMatch(hidden -> new File(hidden, "draft/" + name).exists())) {
      Thread.sleep(1);
    }
    get.destroy();
    get.waitFor();
    return parent;
  }
}
