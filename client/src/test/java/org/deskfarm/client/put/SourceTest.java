package org.deskfarm.client.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SourceTest {
  @TempDir Path folder;

  @Test
  void aTimeOfChangeThatOnlyEchoesTheModificationTimeProvesNothing() {
    String second = "1777593600000000000";
    String finer = "1777593600123456789";
    assertThat(Stream.of(second + " " + second, second + " " + finer, finer + " " + finer))
        .map(times -> new SourceFile.Regular("a", Path.of("a"), 1, times, 1).mayChangeUnseen())
        .containsExactly(true, false, false);
  }

  @Test
  void listsFilesInNameOrderAndOnlyTheFoldersWithNothingInThem() throws IOException {
    Files.createDirectories(folder.resolve("a/b/hollow"));
    Files.writeString(folder.resolve("z"), "12");
    Files.createSymbolicLink(folder.resolve("a/link"), folder.resolve("z"));

    PutSource source = PutSource.of(folder, Links.FOLLOW);

    assertThat(source.files).extracting(SourceFile::name).containsExactly("a/link", "z");
    assertThat(source.emptyFolders).containsExactly("a/b/hollow");
    assertThat(source.bytes()).isEqualTo(4);
  }

  @Test
  void aLinkThatWouldStoreFilesTwiceIsRefusedOrSkipped() throws IOException {
    Path put = Files.createDirectories(folder.resolve("put"));
    Files.writeString(Files.createDirectories(put.resolve("may")).resolve("claims"), "1");
    Path outside = Files.createDirectories(folder.resolve("outside"));
    Files.writeString(outside.resolve("a"), "2");
    Files.writeString(outside.resolve("b"), "3");
    Files.createSymbolicLink(put.resolve("first"), outside.resolve("a"));
    assertThat(PutSource.of(put).files)
        .extracting(SourceFile::name)
        .containsExactly("first", "may/claims");

    Files.createSymbolicLink(put.resolve("second"), outside);
    assertThatThrownBy(() -> PutSource.of(put))
        .hasMessageContainingAll("second", "first", "--links");
    Files.createSymbolicLink(put.resolve("latest"), Path.of("may"));
    assertThatThrownBy(() -> PutSource.of(put)).hasMessageContaining("latest");
    assertThat(PutSource.of(put, Links.FOLLOW).files).hasSize(5);

    Files.createSymbolicLink(put.resolve("may/up"), Path.of(".."));
    PutSource skipping = PutSource.of(put, Links.SKIP);
    assertThat(skipping.files)
        .extracting(SourceFile::name)
        .containsExactly("first", "may/claims", "second/b");
    assertThat(skipping.emptyFolders).isEmpty();
    assertThat(skipping.skippedLinks()).contains(put.resolve("latest"), put.resolve("may/up"));
  }

  @Test
  void refusesABrokenLinkRatherThanLeaveItOut() throws IOException {
    Files.createSymbolicLink(folder.resolve("link"), folder.resolve("gone"));

    assertThatThrownBy(() -> PutSource.of(folder)).hasMessageContaining("broken link");
  }

  @Test
  void refusesANameThatTheStoreWouldBeforeAnythingIsSent() throws IOException {
    Files.createFile(folder.resolve("two\nlines"));

    assertThatThrownBy(() -> PutSource.of(folder).requireStorableAt("/in"))
        .hasMessageContaining("line break");
  }

  @Test
  void noticesAnEditThatKeptTheSizeAndTheTime() throws Exception {
    Path file = Files.writeString(folder.resolve("file"), "old");
    FileTime time = Files.getLastModifiedTime(file);
    PutSource before = PutSource.of(file);
    assertThat(PutSource.of(file).fingerprint(10)).isEqualTo(before.fingerprint(10));
    assertThat(before.fingerprint(11)).isNotEqualTo(before.fingerprint(10));

    // File systems keep time in ticks of a few milliseconds.
    Thread.sleep(50);
    Files.setLastModifiedTime(Files.writeString(file, "new"), time);

    assertThat(PutSource.of(file).fingerprint(10)).isNotEqualTo(before.fingerprint(10));
    assertThatThrownBy(() -> before.files.getFirst().requireUnchanged(3))
        .hasMessageContaining("changed");
  }

  /** A zip's files have no time of last change to the inode, like those on Windows. */
  @Test
  void anotherFileOfTheSameSizeAndAgeResumesNothing() throws IOException {
    try (FileSystem zip =
        FileSystems.newFileSystem(folder.resolve("months.zip"), Map.of("create", "true"))) {
      Path may = Files.writeString(zip.getPath("may"), "5");
      Path june = Files.writeString(zip.getPath("june"), "6");
      Files.setLastModifiedTime(may, FileTime.fromMillis(0));
      Files.setLastModifiedTime(june, FileTime.fromMillis(0));

      assertThat(PutSource.of(june).fingerprint(100))
          .isNotEqualTo(PutSource.of(may).fingerprint(100));
    }
  }

  @Test
  void skippingLinksStoresEachFileThatCanBeReachedOnceAndUnderNoSkippedName() throws IOException {
    var random = new Random(1);
    for (int trial = 0; trial < 300; trial++) {
      Path top = Files.createDirectory(folder.resolve("trial" + trial));
      Path put = Files.createDirectory(top.resolve("put"));
      List<Path> folders = new ArrayList<>(List.of(put, Files.createDirectory(top.resolve("out"))));
      List<Path> targets = new ArrayList<>(folders);
      for (int step = 0; step < 12; step++) {
        Path path =
            folders.get(random.nextInt(folders.size())).resolve(random.nextInt(9) + "-" + step);
        switch (random.nextInt(3)) {
          case 0 -> targets.add(Files.createFile(path));
          case 1 -> Files.createSymbolicLink(path, targets.get(random.nextInt(targets.size())));
          default -> {
            folders.add(Files.createDirectory(path));
            targets.add(path);
          }
        }
      }
      PutSource source = PutSource.of(put, Links.SKIP);
      List<Path> stored = new ArrayList<>();
      for (SourceFile file : source.files) {
        Path path = put.resolve(file.name());
        assertThat(source.skippedLinks()).noneMatch(path::startsWith);
        stored.add(path.toRealPath());
      }
      assertThat(stored)
          .containsExactlyInAnyOrderElementsOf(
              reachable(put, new HashSet<>()).stream().filter(Files::isRegularFile).toList());
    }
  }

  @Test
  void aLinkToAHiddenCopyIsFollowedOnlyOnRequest() throws IOException {
    Path snapshot = Files.createDirectories(folder.resolve(".snapshot/0"));
    Files.createFile(snapshot.resolve("2026-05-01.csv"));
    Files.createFile(folder.resolve("2026-05-01.csv"));
    Path link = Files.createSymbolicLink(folder.resolve("yesterday"), snapshot);

    assertThat(PutSource.of(folder, Links.SKIP).skippedLinks()).containsExactly(link);
    assertThatThrownBy(() -> PutSource.of(folder, Links.REFUSE))
        .hasMessageContaining("jobs leave out");
    assertThat(PutSource.of(folder, Links.FOLLOW).files)
        .extracting(SourceFile::name)
        .contains("yesterday/2026-05-01.csv");
  }

  @Test
  void ofSeveralLinksToOneFolderTheDatedOneIsKept() throws IOException {
    Path put = Files.createDirectories(folder.resolve("put/days")).getParent();
    for (String place : List.of("put/_versions/1", "outside/2")) {
      Path version = Files.createDirectories(folder.resolve(place));
      Files.createFile(version.resolve("claims.csv"));
      for (String name : List.of(".last-", "current-", "days/2026-05-0")) {
        Files.createSymbolicLink(put.resolve(name + version.getFileName()), version);
      }
    }
    assertThat(PutSource.of(put, Links.SKIP).files)
        .extracting(SourceFile::name)
        .containsExactly(
            "_versions/1/claims.csv", "days/2026-05-01/claims.csv", "days/2026-05-02/claims.csv");
  }

  @Test
  void aSlashMeansAFolder() throws IOException {
    PutSource file = PutSource.of(Files.createFile(folder.resolve("may")));
    assertThat(file.nameAt("/claims/", true)).isEqualTo("/claims/may");
    assertThat(file.nameAt("/claims", true)).isEqualTo("/claims");
    assertThat(PutSource.of(folder).nameAt("/claims/", false)).isEqualTo("/claims/");
    assertThatThrownBy(() -> PutSource.of(folder).nameAt("/claims/", true))
        .hasMessageContaining("all of");
    assertThatThrownBy(() -> file.requireStorableAt("/half\uD83D")).hasMessageContaining("Unicode");
  }

  private static Set<Path> reachable(Path path, Set<Path> found) throws IOException {
    if (found.add(path.toRealPath()) && Files.isDirectory(path)) {
      for (String name : path.toFile().list()) {
        reachable(path.toRealPath().resolve(name), found);
      }
    }
    return found;
  }
}
