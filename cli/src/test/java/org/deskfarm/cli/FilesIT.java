package org.deskfarm.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import org.deskfarm.client.Cluster;
import org.deskfarm.client.put.PutOptions;
import org.deskfarm.client.put.PutSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The file commands, on a calm cluster. */
final class FilesIT {
  @TempDir static Path folder;
  private static Farm farm;

  @BeforeAll
  static void start() throws Exception {
    farm = Farm.start(folder, 3);
  }

  @AfterAll
  static void stop() throws Exception {
    farm.close();
  }

  @Test
  void aFolderComesBackAsItWas() throws Exception {
    Path tree = folder.resolve("tree");
    Samples.random(tree.resolve("large.bin"), 5_000_001);
    Samples.text(tree.resolve("a/b/empty.csv"), "");
    Samples.text(tree.resolve("a/.hidden and spaced"), "\uFEFFone\r\ntwo");
    Files.createDirectories(tree.resolve("a/hollow"));
    for (int i = 0; i < 1_000; i++) {
      Samples.random(tree.resolve("tiny/" + i), i);
    }

    farm.ok("put", "tree", "/deep/new/tree", "--chunk-size", "1MB");
    farm.ok("get", "deep/new/tree/", "copies/tree");

    assertThat(Samples.contents(folder.resolve("copies/tree"))).isEqualTo(Samples.contents(tree));
    assertThat(folder.resolve("copies").toFile().list()).containsExactly("tree");
    Deskfarm.Result fsck = farm.ok("fsck", "/deep", "--json");
    assertThat(fsck.number("objects")).isGreaterThan(1_000);
    assertThat(fsck.number("under_replicated")).isZero();
  }

  @Test
  void aNameThatEndsInASlashIsAFolder() throws Exception {
    Path may = Samples.text(folder.resolve("slash/may.csv"), "may");
    farm.ok("put", may, "/slash/claims/");
    farm.ok("mv", "/slash/claims/may.csv", "/slash/archive/");
    farm.ok("mv", "/slash/archive", "/slash/claims/");
    farm.ok("rm", "/slash/claims/archive/may.csv");
    farm.ok("trash", "restore", "/slash/claims/archive/may.csv", "/slash/back/");
    farm.ok("get", "/slash/back/may.csv", "slash/out/");

    assertThat(folder.resolve("slash/out/may.csv")).hasContent("may");
    assertThat(farm.refused("put", "slash", "/slash/claims/")).contains("exists");
    farm.run("put", "slash", "/slash/claims/", "--replace").expect(2);
  }

  @Test
  void aSharedPartThatIsMissingChangesNothingForLaterPuts() throws Exception {
    Samples.text(folder.resolve("lacking/motor/a.csv"), "motor");
    Samples.text(folder.resolve("late/a.csv"), "medical");
    farm.ok("put", "lacking", "/lacking");
    farm.ok("put", "late", "/lacking/medical");
    farm.ok("share", "/lacking/medical", "--with", "everyone");
    Object[] load = {"put", "lacking", "/lacking", "--replace"};
    farm.ok(load);
    assertThat(farm.ok(load).err()).contains("stored already");

    Path empty = Files.createDirectory(folder.resolve("lacking/empty"));
    assertThat(farm.ok(load).err()).doesNotContain("stored already");
    assertThat(farm.ok(load).err()).contains("stored already");
    Files.delete(empty);
    assertThat(farm.ok(load).err()).doesNotContain("stored already");

    assertThat(farm.refused("put", "late/a.csv", "/lacking/medical")).contains("exists");
    farm.ok("put", "late", "/lacking/medical");
    assertThat(farm.ok("cat", "/lacking/medical").out()).isEqualTo("medical");
  }

  @Test
  void aReplacedFileGoesToTheTrashUnlessItIsTheSame() throws Exception {
    Path day = Samples.text(folder.resolve("day/claims.csv"), "old");
    farm.ok("put", "day", "/swapped", "--replace");
    assertThat(farm.ok("put", "day", "/swapped", "--replace").err()).contains("stored already");
    var written = Files.getLastModifiedTime(day);
    Files.setLastModifiedTime(Samples.text(day, "new"), written);
    farm.ok("put", "day", "/swapped", "--replace");
    farm.ok("trash", "restore", "/swapped", "/swapped-before");

    assertThat(farm.ok("cat", "/swapped", "/swapped-before").out()).isEqualTo("newold");
    farm.refused("trash", "restore", "/swapped", "/no-other");
    assertThat(farm.refused("put", day, "/swapped", "--replace")).contains("is a folder");
  }

  @Test
  void patternsAndAccentsMeanTheSameToEveryCommand() throws Exception {
    Samples.text(folder.resolve("globs/2025/a.csv"), "1");
    Samples.text(folder.resolve("globs/2026/a.csv"), "2");
    Path other = Samples.text(folder.resolve("globs/2026/b.txt"), "3");
    farm.ok("put", "globs", "/globs");
    farm.ok("put", other, "/globs/He\u0301ro");

    assertThat(farm.ok("cat", "/globs/H\u00e9ro").out()).isEqualTo("3");
    assertThat(farm.ok("ls", "/globs/*/*.csv").out().lines()).hasSize(2);
    farm.ok("get", "/globs/*/*.csv", "globbed");
    assertThat(folder.resolve("globbed/2026").toFile().list()).containsExactly("a.csv");
    assertThat(farm.refused("rm", "/globs/*")).contains("use -r");
    farm.ok("rm", "/globs/*/*.csv");
    assertThat(farm.ok("cat", "/globs").out()).isEqualTo("33");
    assertThat(farm.refused("rm", "/globs/*/*.csv")).contains("matches nothing");
  }

  @Test
  void aFolderOfMoreFilesThanOnePageHoldsIsListedReadAndCheckedWhole() throws Exception {
    Path paged = folder.resolve("paged");
    for (int i = 0; i < 12_000; i++) {
      Samples.text(paged.resolve("%05d".formatted(i)), i + "\n");
    }
    farm.ok("put", paged, "/paged");

    assertThat(farm.ok("ls", "/paged").out().lines()).hasSize(12_000);
    assertThat(farm.ok("cat", "/paged").out().lines().map(Integer::valueOf))
        .isSorted()
        .doesNotHaveDuplicates()
        .hasSize(12_000);
    assertThat(farm.ok("fsck", "/paged", "--quick", "--json").number("objects")).isEqualTo(12_000);
  }

  @Test
  void emptyThingsAreKept() throws Exception {
    farm.ok("put", Files.createDirectory(folder.resolve("hollow")), "/hollow");
    farm.ok("put", Files.createFile(folder.resolve("nothing")), "/nothing");
    farm.ok("get", "/hollow", "hollow-again");
    farm.ok("get", "/nothing", "nothing-again");

    assertThat(folder.resolve("hollow-again")).isEmptyDirectory();
    assertThat(folder.resolve("nothing-again")).isEmptyFile();
  }

  @Test
  void aNameThatExistsIsRefusedAtBothEnds() throws Exception {
    Path first = Samples.text(folder.resolve("first"), "first");
    Path second = Samples.text(folder.resolve("second"), "second");
    farm.ok("put", first, "/taken/name");

    assertThat(farm.refused("put", second, "/taken/name")).contains("/taken/name");
    assertThat(farm.refused("put", second, "/taken")).contains("/taken");
    assertThat(farm.refused("get", "/taken/name", second)).contains("already exists");
    assertThat(farm.refused("cat", "/taken/name", "/absent")).contains("/absent");
    assertThat(second).hasContent("second");
    assertThat(farm.ok("cat", "/taken").out()).isEqualTo("first");
  }

  @Test
  void catAndMergeJoinFilesInNameOrder() throws Exception {
    Samples.text(folder.resolve("parts/b"), "2\r\n3");
    Samples.text(folder.resolve("parts/a"), "1\n");
    Samples.text(folder.resolve("parts/c"), "4\n");
    farm.ok("put", "parts", "/parts", "--chunk-size", 1);

    farm.ok("get", "/parts", "merged", "--merge", "--header", "n");

    assertThat(Files.readString(folder.resolve("merged"))).isEqualTo("n\n1\n2\r\n34\n");
    assertThat(farm.ok("cat", "/parts/c", "/parts").out()).isEqualTo("4\n1\n2\r\n34\n");
    assertThat(farm.ok("cat", "/par*/[c-z]").out()).isEqualTo("4\n");
    assertThat(farm.refused("cat", "/parts/c/*")).contains("/parts/c/*");
  }

  @Test
  void aPipeIsStoredUnderANonAsciiNameInAnAsciiLocale() throws Exception {
    // The names are spelled in octal so that this process's own locale plays no part.
    String script =
        """
        name=$(printf 'M\\303\\274ller')
        printf piped | "$0" put - "/pipes/$name" && "$0" get /pipes pipes 2>/dev/null &&
          cat "pipes/$name" && "$0" ls /pipes
        """;

    assertThat(shell(script)).startsWith("pipedfile").endsWith("/pipes/Müller\n");
  }

  @Test
  void catEndsQuietlyWhenItsReaderDoes() throws Exception {
    farm.ok("put", Samples.text(folder.resolve("long"), "line\n".repeat(2_000_000)), "/long");

    assertThat(shell("set -o pipefail; \"$0\" cat /long | head -1")).isEqualTo("line\n");
  }

  @Test
  void aResultThatCannotBeWrittenIsAFailure() throws Exception {
    assertThat(shell("\"$0\" status >/dev/full; echo $?")).startsWith("deskfarm: ").endsWith("1\n");
  }

  @Test
  void whatIsRemovedCanBeRestoredUntilTheTrashIsEmptied() throws Exception {
    farm.ok("put", Samples.text(folder.resolve("kept"), "kept"), "/old/kept");
    farm.ok("mv", "/old", "/archive/2026");
    assertThat(farm.refused("rm", "/archive")).contains("-r");
    farm.ok("rm", "-r", "/archive");
    farm.refused("ls", "/archive");

    JsonObject entry =
        farm.ok("trash", "list", "--json").json().getAsJsonArray().get(0).getAsJsonObject();
    assertThat(entry.get("path").getAsString()).isEqualTo("/archive");
    farm.ok("trash", "restore", "/archive");
    assertThat(farm.ok("cat", "/archive/2026/kept").out()).isEqualTo("kept");

    farm.ok("rm", "-r", "/archive");
    farm.ok("trash", "empty");
    farm.refused("trash", "restore", "/archive");
  }

  @Test
  void aFileThatChangesWhileItIsReadIsRefused() throws Exception {
    Path file = Samples.text(folder.resolve("growing"), "row\n");
    PutSource source = PutSource.of(file);
    Files.writeString(file, "more\n", StandardOpenOption.APPEND);

    try (Cluster cluster = farm.connect()) {
      assertThatThrownBy(
              () -> cluster.store().put(source, "/growing", PutOptions.DEFAULT, (_, _) -> {}))
          .hasMessageContaining("changed while it was being read");
    }
    farm.refused("ls", "/growing");
  }

  @Test
  void aKilledPutLeavesNoNameAndCanBeResumed() throws Exception {
    Path file = Samples.random(folder.resolve("resumed"), 20_000_000);
    try (Cluster cluster = farm.connect()) {
      long before = cluster.status().getObjects();
      Deskfarm put = farm.begin("put", file, "/resumed", "--chunk-size", "4kB");
      Farm.eventually("chunks arrive", () -> cluster.status().getObjects() > before + 100);
      put.process.destroyForcibly().waitFor();
    }
    farm.refused("ls", "/resumed");

    String said = farm.ok("put", file, "/resumed", "--chunk-size", "4kB", "--resume").err();

    assertThat(said).contains("had already arrived");
    assertThat(farm.ok("cat", "/resumed").outFile()).hasSameBinaryContentAs(file);
  }

  @Test
  void statusHasTheFieldsThatScriptsUse() throws Exception {
    JsonObject status =
        farm.ok("--profile", farm.profile(), "status", "--json").json().getAsJsonObject();

    assertThat(status.get("peers_present").getAsInt()).isEqualTo(3);
    assertThat(status.get("peers_away").getAsInt()).isZero();
    assertThat(status.getAsJsonArray("seats")).hasSize(3).contains(status.get("leader"));
    assertThat(status.get("repair_bytes").getAsLong()).isNotNegative();
  }

  /** Runs a script in which $0 is the launcher, and returns what it printed but for put's line. */
  private static String shell(String script) throws Exception {
    var builder = new ProcessBuilder("bash", "-c", script, Deskfarm.LAUNCHER.toString());
    builder
        .environment()
        .putAll(Map.of("LC_ALL", "C", "DESKFARM_PROFILE", farm.profile().toString()));
    Process shell = builder.directory(folder.toFile()).redirectErrorStream(true).start();
    String output = new String(shell.getInputStream().readAllBytes(), UTF_8);
    assertThat(shell.waitFor()).as(output).isZero();
    return output.replaceFirst("^put .*\n", "");
  }
}
