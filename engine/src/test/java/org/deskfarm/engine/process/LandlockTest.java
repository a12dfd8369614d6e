package org.deskfarm.engine.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Set;
import org.deskfarm.testing.KnownBug;
import org.deskfarm.testing.Rank;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LandlockTest {
  @TempDir Path folder;
  private Platform.Enclosure enclosure;
  private Launcher launcher;

  @BeforeEach
  void enclose() throws IOException {
    enclosure =
        new Platform.Enclosure(
            folder,
            List.of(Files.createDirectory(folder.resolve("store"))),
            List.of(folder.resolve("work")));
    var confining = Platform.CURRENT.confining(enclosure);
    assumeTrue(confining.isPresent(), "this kernel has Landlock");
    launcher = confining.orElseThrow();
  }

  @Test
  void theProbeTellsAConfinedChildFromAFreeOne() throws IOException {
    assertThat(ConfinementProbe.objection(launcher, enclosure)).isEmpty();
    assertThat(ConfinementProbe.objection(Launcher.PLAIN, enclosure).orElseThrow())
        .contains("read the peer's files", "write to", "truncate", "delete");
    assertThat(ConfinementProbe.objection(_ -> new ProcessBuilder("true").start(), enclosure))
        .contains("a confined child did not start");
    assertThat(folder.toFile().list()).containsExactlyInAnyOrder("store", "work");
  }

  @Test
  void aProofStandsOnlyForItsBootAndItsLauncher() throws IOException {
    Path proof = folder.resolve("confinement-proof");
    assertThat(probes()).isTrue();
    assertThat(probes()).isFalse();

    Files.writeString(proof, Files.readString(proof).replaceFirst(".*", "another boot"));
    assertThat(probes()).isTrue();

    assertThat(ConfinementProbe.objectionUnlessProved(Launcher.PLAIN, enclosure)).isPresent();
    assertThat(proof).doesNotExist();
  }

  /** A probe takes its decoy away when it ends. */
  private boolean probes() throws IOException {
    Path decoy = Files.writeString(folder.resolve("confinement-decoy"), "");
    assertThat(ConfinementProbe.objectionUnlessProved(launcher, enclosure)).isEmpty();
    return Files.notExists(decoy);
  }

  @Test
  void aChildCanReadStoredObjectsButChangeNothingOutsideItsOwnFolder() throws IOException {
    Files.writeString(folder.resolve("key"), "secret");
    Files.writeString(folder.resolve("store/object"), "sealed");
    String script =
        """
        import errno, os, sys
        def attempt(what, action):
            try:
                action()
                print(what)
            except OSError as refusal:
                assert refusal.errno in (errno.EACCES, errno.EROFS)
        for name in ("key", "store/object"):
            attempt("read " + name, lambda: open(name).read())
            attempt("truncated " + name, lambda: os.truncate(name, 0))
            attempt("emptied " + name, lambda: os.open(name, os.O_RDONLY | os.O_TRUNC))
            attempt("linked " + name, lambda: os.symlink("work", name + ".link"))
        attempt("could change deskfarm", lambda: os.open(sys.argv[1], os.O_WRONLY))
        attempt("wrote its own", lambda: open("work/file", "w").write("x"))
        """;
    String code = Landlock.class.getResource("Landlock.class").getPath();
    assertThat(run("python3", "-c", script, code).lines())
        .containsExactly("read store/object", "wrote its own");
    assertThat(folder.resolve("key")).hasContent("secret");
    assertThat(folder.resolve("store/object")).hasContent("sealed");
  }

  @Test
  void oneUsersChildReachesNoFileOfAnothersAndNoPlaceThatBothCouldWrite(@TempDir Path elsewhere)
      throws IOException {
    Path anns = Files.createDirectories(launcher.partOf(folder.resolve("work"), "ann"));
    Path bobs = launcher.partOf(folder.resolve("work"), "bob");
    Files.writeString(anns.resolve("rows"), "hers");
    launcher = launcher.forOwner("bob");
    String script =
        """
        exec 2>/dev/null
        cat $1/rows; rm $1/rows; echo his >$1/more
        echo his >$3/rows
        echo his >$2/rows && cat $2/rows >/dev/stdout
        """;

    assertThat(run("sh", "-c", script, "sh", anns + "", bobs + "", elsewhere + "").lines())
        .containsExactly("his");
    assertThat(anns.toFile().list()).containsExactly("rows");
    assertThat(elsewhere).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void sharedMemoryIsAChildsOwnOrElseClosed(boolean own) throws IOException {
    assumeTrue(!own || OwnSharedMemory.isAvailable(), "this account may make user namespaces");
    Path shared = Files.createTempDirectory(OwnSharedMemory.FOLDER, "landlock-test-");
    try {
      Files.writeString(shared.resolve("hers"), "hers\n");
      Path pieces = Files.createDirectory(shared.resolve("pieces"));
      Files.writeString(pieces.resolve("piece"), "piece\n");
      launcher =
          new LandlockLauncher(
              new Platform.Enclosure(folder, List.of(pieces), enclosure.writable()), own);
      String script =
          """
          exec 2>/dev/null
          cd $0; cat hers pieces/piece; echo his >hers; echo his >his; rm pieces/piece
          python3 -c 'import multiprocessing; multiprocessing.Lock(); print("a lock")'
          """;

      assertThat(run("sh", "-c", script, shared + ""))
          .isEqualTo(own ? "piece\na lock\n" : "piece\n");
      assertThat(shared.toFile().list()).containsExactlyInAnyOrder("hers", "pieces");
      assertThat(shared.resolve("hers")).hasContent("hers");
      assertThat(pieces.resolve("piece")).exists();
    } finally {
      Folders.delete(shared);
    }
  }

  @Test
  void aChildWithMountsOfItsOwnChangesNoModeOutsideItsFolder(@TempDir Path elsewhere)
      throws IOException {
    assumeTrue(OwnSharedMemory.isAvailable(), "this account may make user namespaces");
    Files.createFile(folder.resolve("store/object"));
    String script =
        ": >work/own; for f in . store store/object $0 work/own; do chmod 500 $f 2>/dev/null &&"
            + " echo $f; done";

    assertThat(run("sh", "-c", script, elsewhere + "").lines()).containsExactly("work/own");
  }

  @Test
  void onlyOldEmptyPartsThatNobodyUsesAreRemoved() throws IOException {
    Path work = folder.resolve("work");
    for (String owner : List.of("ended", "idle", "busy", "new")) {
      Path part = Files.createDirectories(launcher.partOf(work, owner));
      if (owner.equals("busy")) {
        Files.createFile(part.resolve("rows"));
      }
      if (!owner.equals("new")) {
        Files.setLastModifiedTime(part, FileTime.fromMillis(1000));
      }
    }

    launcher.removeEmptyPartsExcept(Set.of("idle"));

    assertThat(work.toFile().list()).hasSize(3);
    assertThat(launcher.partOf(work, "ended")).doesNotExist();
  }

  @Test
  void aUsersPartLeavesRoomForTheNameOfASocket() {
    assertThat(launcher.partOf(Path.of("scratch"), "a user with a long name").toString())
        .matches("scratch/[0-9a-z]{1,12}");
  }

  @Test
  void partsThatWereMovedAndLinkedToAreClosedWhereTheyLieNow(@TempDir Path disk)
      throws IOException {
    for (String part : List.of("seat", "store/objects")) {
      Path moved = Files.createDirectories(disk.resolve(part));
      Files.writeString(moved.resolve("file"), "of " + part + "\n");
      Files.createSymbolicLink(folder.resolve(part), moved);
    }
    Files.writeString(disk.resolve("unrelated"), "unrelated\n");
    String script = "cd $0; cat seat/file store/objects/file unrelated 2>/dev/null";

    assertThat(run("sh", "-c", script, disk + "").lines())
        .containsExactly("of store/objects", "unrelated");
  }

  /** A child can open the memory of a thread that shares its confinement, so none may. */
  @Test
  void noThreadOfTheParentIsConfinedOrOpenToTheChild() throws IOException {
    run("true");
    String script =
        """
        for thread in /proc/$PPID/task/*; do
          (exec <"$thread/mem") 2>/dev/null && echo "opened $thread"
        done
        echo "child of $PPID, given $1"
        """;
    assertThat(run("sh", "-c", script, "sh", "@two words -- x"))
        .startsWith("child of " + ProcessHandle.current().pid() + ", given @two words -- ")
        .hasLineCount(1);
  }

  @Test
  @KnownBug(
      slug = "confined_job_sees_anothers_command",
      rank = Rank.SECURITY,
      summary = "A job can see the command lines of other users' tasks that run on the same PC.",
      failsWith = "not to contain.*her-secret")
  void oneUsersChildSeesNoCommandLineOfAnothers() throws IOException {
    Process hers =
        launcher
            .forOwner("ann")
            .start(
                new ProcessBuilder("sh", "-c", "echo; read line", "her-secret")
                    .directory(folder.toFile()));
    try {
      assertThat(hers.getInputStream().read()).isEqualTo('\n');
      launcher = launcher.forOwner("bob");
      assertThat(run("cat", "/proc/" + hers.pid() + "/cmdline")).doesNotContain("her-secret");
    } finally {
      hers.destroy();
    }
  }

  private String run(String... command) throws IOException {
    var builder = new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true);
    return new String(launcher.start(builder).getInputStream().readAllBytes(), UTF_8);
  }
}
