package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The {@code stream} and {@code job} commands, on a calm cluster. */
final class StreamIT {
  @TempDir static Path folder;
  private static Farm farm;

  @BeforeAll
  static void start() throws Exception {
    farm = Farm.start(folder, 3);
    farm.ok("put", Samples.text(folder.resolve("words"), "b\na\nb\n"), "/words");
  }

  @AfterAll
  static void stop() throws Exception {
    farm.close();
  }

  @Test
  void scriptsGetTheirFilesAndSettingsOnTheClusterAndLocally() throws Exception {
    Samples.text(
        folder.resolve("scripts/tag.sh"),
        "echo reporter:counter:tags,runs,1 >&2; sed \"s/$/\t$TAG$my_setting/\"\n");
    List<Object> job =
        List.of(
            "stream",
            "--mapper",
            "sh m.sh",
            "--reducer",
            "uniq",
            "--files",
            "scripts/tag.sh#m.sh",
            "--cmdenv",
            "TAG=x=",
            "-D",
            "my.setting=y",
            "--input",
            "wor[a-d]?");

    Deskfarm.Result local = farm.ok(with(job, "--local"));
    Deskfarm.Result remote = farm.ok(with(job, "--output", "/tagged"));

    assertThat(local.out().lines()).containsExactly("a\tx=y", "b\tx=y");
    assertThat(farm.lines("/tagged")).containsExactly("a\tx=y", "b\tx=y");
    assertThat(remote.err()).contains("runs");
    assertThat(remote.out()).isEmpty();
  }

  @Test
  void smallFilesThatShareObjectsAreEachReadOnceAndOutliveEachOther() throws Exception {
    List<String> lines = new ArrayList<>();
    for (int file = 0; file < 300; file++) {
      String line = "%03d\t%s".formatted(file, "x".repeat(file % 50 == 0 ? 70_000 : file * 20));
      Samples.text(folder.resolve("small/%03d".formatted(file)), line + "\n");
      lines.add(line);
    }
    farm.ok("put", "small", "/small");

    farm.ok(
        "stream", "--mapper", "cat", "--combine-files", "--input", "/small", "--output", "/all");
    farm.ok("mv", "/small/123", "/survivor");
    assertThat(farm.ok("cat", "/small").out().lines()).hasSize(299).isSubsetOf(lines);
    farm.ok("rm", "-r", "--purge", "/small");

    assertThat(farm.lines("/all")).containsExactlyInAnyOrderElementsOf(lines);
    assertThat(farm.ok("cat", "/survivor").out()).isEqualTo(lines.get(123) + "\n");
  }

  @Test
  void aFileWithinTheLeastSplitSizeGoesToOneMapper() throws Exception {
    Samples.text(folder.resolve("titled"), "title\n" + "row\t1\n".repeat(1_000));
    farm.ok("put", "titled", "/titled", "--chunk-size", 1_000);

    farm.ok(
        "stream",
        "--mapper",
        "sed 1d",
        "-D",
        "mapred.min.split.size=" + Long.MAX_VALUE,
        "--maps",
        6,
        "--input",
        "/titled",
        "--output",
        "/untitled");

    assertThat(farm.lines("/untitled")).hasSize(1_000).containsOnly("row\t1");
  }

  @Test
  void aBrokenScriptExplainsItselfAndLeavesTheOldResult() throws Exception {
    List<Object> job =
        List.of("stream", "--input", "/words", "--output", "/nightly", "--reducers", 0);
    farm.ok(with(job, "--mapper", "sed s/$/\\\\t1/"));
    List<String> old = farm.lines("/nightly");
    assertThat(farm.refused(with(job, "--mapper", "cat"))).contains("/nightly");
    Samples.text(folder.resolve("broken.sh"), "printf '\\033[2Jno such table\\n' >&2; exit 7\n");

    Deskfarm.Result failed =
        farm.run(
                with(
                    job, "--mapper", "sh broken.sh", "--files", "broken.sh", "--replace", "--json"))
            .expect(1);

    assertThat(failed.err()).contains("no such table", "/words", "7").doesNotContain("\033");
    assertThat(farm.ok("job", "logs", failed.number("id")).out())
        .contains("no such table", "on PC")
        .doesNotContain("\033");
    assertThat(farm.lines("/nightly")).hasSize(3).isEqualTo(old);
    farm.ok(with(job, "--mapper", "grep a", "--replace"));
    assertThat(farm.lines("/nightly")).hasSize(1);
  }

  @Test
  void aDetachedJobIsFoundAgainByItsTokenAndCanBeCancelled() throws Exception {
    Object[] submit = {
      "stream",
      "--mapper",
      "sleep 600",
      "--input",
      "/words",
      "--output",
      "/never",
      "--token",
      "monday",
      "--detach"
    };
    String id = farm.ok(submit).out().strip();

    assertThat(farm.ok(submit).out().strip()).isEqualTo(id);
    assertThat(farm.ok("job", "list").out())
        .containsPattern("(?m)^ *" + id + " +running .*/never$");
    assertThat(
            farm.refused(
                "stream",
                "--mapper",
                "cat",
                "--input",
                "/words",
                "--output",
                "/other",
                "--token",
                "monday"))
        .contains("job " + id);
    Deskfarm waiter = farm.begin("job", "wait", id);
    farm.ok("job", "cancel", id);

    assertThat(waiter.await().expect(1).err()).contains("cancelled");
    assertThat(farm.ok("job", "status", id).out()).contains("cancelled");
    assertThat(farm.ok("job", "explain", id).out()).contains("PHASE");
    farm.refused("ls", "/never");
    farm.refused("job", "status", 999_999);
  }

  private static Object[] with(List<Object> common, Object... more) {
    return Stream.concat(common.stream(), Stream.of(more)).toArray();
  }
}
