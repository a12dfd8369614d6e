package org.deskfarm.peer.tasks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.deskfarm.engine.process.Folders;
import org.deskfarm.format.ObjectIds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class AttemptFoldersTest {
  private static final long ID = 7;
  private static final String NAME = ObjectIds.name(ID);

  @TempDir Path root;

  /** Whichever name a job swaps for a link, and whenever, what the link leads to is left alone. */
  @ParameterizedTest
  @ValueSource(strings = {"", "work", "fold", "work/0000000000000007"})
  void noLinkLeadsThePeerOutOfAJobsFolder(String swapped) throws Exception {
    var folders = new AttemptFolders(root.resolve("own"), root.resolve("part/a1"));
    Path store = root.resolve("store");
    for (String step : List.of(AttemptFolders.WORK, AttemptFolders.FOLD)) {
      Files.writeString(Files.createDirectories(store.resolve(step)).resolve(NAME), "a copy");
    }
    List<Path> before = allIn(store);
    var random = new Random(1);

    for (int round = 0; round < 50; round++) {
      folders.delete();
      var _ = folders.prepare(AttemptFolders.WORK);
      Folders.delete(folders.lent().resolve(swapped));
      Files.createSymbolicLink(folders.lent().resolve(swapped), store.resolve(swapped));
      String step = random.nextBoolean() ? AttemptFolders.WORK : AttemptFolders.FOLD;
      for (int action = 0; action < 3; action++) {
        switch (random.nextInt(3)) {
          case 0 ->
              assertThatThrownBy(() -> folders.takeOut(step, ID)).isInstanceOf(IOException.class);
          case 1 -> {
            var _ = catchThrowable(() -> folders.prepare("another"));
          }
          default -> {
            var _ = catchThrowable(folders::empty);
          }
        }
      }
      assertThat(allIn(store)).isEqualTo(before);
    }
  }

  @Test
  void anObjectIsTakenOutOnceAndTheFoldersServeAgain() throws Exception {
    var folders = new AttemptFolders(root.resolve("own"), root.resolve("part/a1"));
    Path written = folders.prepare(AttemptFolders.WORK).resolve(NAME);

    for (String content : List.of("first", "second")) {
      Files.writeString(written, content);
      assertThat(folders.takeOut(AttemptFolders.WORK, ID))
          .startsWith(folders.own())
          .hasContent("first");
    }
    folders.empty();

    assertThat(allIn(root)).allMatch(Files::isDirectory);
  }

  private static List<Path> allIn(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.sorted().toList();
    }
  }
}
