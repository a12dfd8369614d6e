package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What each release left on a cluster's disks, kept by {@code tools/keep-state}, opens whole. */
final class KeptStateIT {
  /** These read some input by other rules, so nothing that their maps made may be used. */
  private static final List<String> READ_BY_OTHER_RULES =
      List.of("deskfarm-0.1.0.tar.gz", "deskfarm-0.2.0.tar.gz");

  @TempDir Path folder;

  static List<Path> archives() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/kept").toAbsolutePath())) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("archives")
  void filesTrashUsersAndJobsAreAllThere(Path archive) throws Exception {
    boolean mapsAreVoid = READ_BY_OTHER_RULES.contains(archive.getFileName().toString());
    tool("tar", "-xzf", archive);
    try (Farm farm = Farm.start(folder, 6)) {
      farm.ok("trash", "restore", "/trashed.txt");
      for (String name : List.of("files", "risk", "trashed.txt")) {
        farm.ok("get", "/" + name, name);
        tool("diff", "-r", "expected/" + name, name);
      }
      assertThat(farm.ok("fsck", "--json").number("corrupt")).isZero();
      assertThat(farm.ok("user", "list").out()).contains("analyst").doesNotContain("former");
      assertThat(farm.ok("admin", "changes").out()).containsPattern("revoke.*former");
      assertThat(farm.ok("job", "list").out()).containsPattern("committed.*nightly");

      Deskfarm.Result resumed = farm.ok("job", "wait", expected("unfinished-job"), "--json");
      if (mapsAreVoid) {
        assertThat(resumed.number("finished_maps_rerun")).isPositive();
      }
      assertThat(farm.ok("cat", "/lines").out().strip()).isEqualTo(expected("lines"));

      if (Files.exists(folder.resolve("expected/failed-job"))) {
        farm.ok("job", "retry", expected("failed-job"));
        assertThat(farm.ok("cat", "/retried").out().strip()).isEqualTo(expected("lines"));
        assertThat(farm.ok("ls", "/state").out()).startsWith("state");
      }

      Deskfarm.Result again =
          farm.ok(
              "run",
              "risk",
              "--input",
              "/files/claims",
              "--output",
              "/again",
              "--reducers",
              2,
              "--incremental",
              "/state",
              "--json");
      if (mapsAreVoid) {
        assertThat(again.number("reused_input_bytes")).isZero();
      }
      farm.ok("run", "risk", "--input", "/files/claims", "--output", "/plain", "--reducers", 2);
      assertThat(farm.lines("/plain")).isEqualTo(farm.lines("/risk"));
      assertThat(farm.lines("/again")).isEqualTo(farm.lines("/risk"));
    }
  }

  private String expected(String name) throws IOException {
    return Files.readString(folder.resolve("expected").resolve(name)).strip();
  }

  private void tool(String program, Object... arguments) throws Exception {
    new Deskfarm(Path.of(program), folder, Map.of(), arguments).await().expect(0);
  }
}
