package org.deskfarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Programs that write files, need licences, or come in large archives. */
final class VendorsProgramsIT extends InOwnFolders {
  @ParameterizedTest
  @ValueSource(strings = {"0", "1"})
  void theWinnersFilesAppearBesideTheLines(String reducers) throws Exception {
    byte[] table = new byte[20_000_000];
    new Random(1).nextBytes(table);
    Path shipped = file("table.out", table);
    String model =
        """
        read scenario
        mkdir -p logs/deep
        echo "$scenario" >logs/deep/note; : >empty.out; echo no >scratch.tmp
        if [ "$scenario" = 1 ]; then cat table.out >copy.out; fi
        if mkdir "%s/failed$scenario" 2>/dev/null; then echo lost >loser.out; exit 1; fi
        echo "$scenario"
        """
            .formatted(local(""));
    Object[] options = {
      "--keep-files",
      "*.out",
      "--keep-files",
      "logs",
      "--files",
      shipped,
      "--reducers",
      reducers,
      "--replace"
    };

    stream(model, 2, options);
    stream(model, 2, options);

    run("get", "~/out", local("got"));
    assertThat(files(local("got/_files")))
        .containsExactly(
            "map-00000/empty.out",
            "map-00000/logs/deep/note",
            "map-00001/copy.out",
            "map-00001/empty.out",
            "map-00001/logs/deep/note");
    assertThat(local("got/_files/map-00001/logs/deep/note")).hasContent("1");
    assertThat(local("got/_files/map-00001/copy.out")).hasSameBinaryContentAs(shipped);
    assertThat(run("cat", "~/out").lines().limit(3).map(String::strip)).containsExactly("0", "1");
  }

  @Test
  void aReducersFilesAreKeptToo() throws Exception {
    stream("cat", 3, "--keep-files", "all", "--reducer", "tee all");

    assertThat(run("cat", "~/out/_files/reduce-00000/all").lines()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"../*", "/etc/passwd", "a/../../b", "{a,../b}", "C:\\x", ""})
  void aPatternThatLeavesTheFolderIsRefused(String pattern) {
    assertThatThrownBy(() -> stream("cat", 1, "--keep-files", pattern))
        .hasMessageContaining("inside the task's working folder");
  }

  @Test
  void soIsALink() throws Exception {
    Path other = file("other/notes", "not the task's");

    assertThatThrownBy(
            () -> stream("cat; ln -s " + other.getParent() + " out", 1, "--keep-files", "**"))
        .hasMessageContaining("out can't be kept: it is a link");
  }

  @Test
  void noMoreTasksRunThanThereAreLicences() throws Exception {
    Path held = Files.createDirectories(local("held"));
    String model = "cat >/dev/null; cd %s; touch $$; sleep 0.3; ls | wc -l; rm $$".formatted(held);

    stream(model, 10, "--at-once", 2, "--reducers", 0);

    assertThat(run("cat", "~/out").lines().map(String::strip)).hasSize(10).isSubsetOf("1", "2");
  }

  private void stream(String script, int scenarios, Object... options) throws Exception {
    if (!Files.exists(local("model.sh"))) {
      file("model.sh", "#!/bin/bash\nset -eo pipefail\n" + script);
      put("scenarios", lines(scenarios, Integer::toString));
    }
    List<Object> words = new ArrayList<>(List.of("stream", "--mapper", "model.sh"));
    words.addAll(List.of("--files", local("model.sh"), "--lines-per-map", 1));
    words.addAll(List.of("--input", "~/scenarios", "--output", "~/out"));
    words.addAll(List.of(options));
    run(words.toArray());
  }

  private static List<String> files(Path top) throws Exception {
    try (Stream<Path> paths = Files.walk(top)) {
      return paths
          .filter(Files::isRegularFile)
          .map(file -> top.relativize(file).toString())
          .sorted()
          .toList();
    }
  }
}
