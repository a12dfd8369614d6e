package org.deskfarm.engine.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class FoldersTest {
  @TempDir Path folder;

  /** Permissions stop only users other than root. */
  @Test
  void whatAScriptLockedIsDeletedToo() throws IOException {
    Path scratch = Files.createDirectory(folder.resolve("scratch"));
    for (String mode : new String[] {"r-x------", "---------"}) {
      Path locked = Files.createDirectory(scratch.resolve(mode));
      Files.createFile(locked.resolve("file"));
      Files.setPosixFilePermissions(locked, PosixFilePermissions.fromString(mode));
    }

    Folders.delete(scratch);

    assertThat(scratch).doesNotExist();
  }

  @Test
  void linksAreNotFollowed() throws IOException {
    Path kept = Files.createFile(Files.createDirectory(folder.resolve("owner")).resolve("file"));
    Path scratch = Files.createDirectory(folder.resolve("scratch"));
    Files.createSymbolicLink(scratch.resolve("link"), folder.resolve("owner"));

    Folders.delete(scratch);

    assertThat(scratch).doesNotExist();
    assertThat(kept).exists();
  }

  /** Only NTFS has junctions, so these are the attributes that JDK 25 gives for one. */
  @Test
  void aJunctionIsNotEntered() {
    assertThat(Folders.isRealFolder(attributesThatSay("isDirectory"))).isTrue();
    assertThat(Folders.isRealFolder(attributesThatSay("isDirectory", "isOther"))).isFalse();
  }

  private static BasicFileAttributes attributesThatSay(String... yes) {
    return (BasicFileAttributes)
        Proxy.newProxyInstance(
            FoldersTest.class.getClassLoader(),
            new Class<?>[] {BasicFileAttributes.class},
            (_, question, _) -> List.of(yes).contains(question.getName()));
  }

  @Test
  void aLinkInPlaceOfTheFolderItselfIsNotFollowed() throws IOException {
    Path kept = Files.createFile(Files.createDirectory(folder.resolve("owner")).resolve("file"));
    Path link = Files.createSymbolicLink(folder.resolve("scratch"), folder.resolve("owner"));

    Folders.empty(link);
    assertThatThrownBy(() -> Folders.emptyExcept(link, "work")).isInstanceOf(IOException.class);

    assertThat(kept).exists();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void norIsOneThatTakesAFoldersPlaceWhileItIsEmptied() throws Exception {
    int files = 2_000;
    Path owner = Files.createDirectory(folder.resolve("owner"));
    Path scratch = Files.createDirectory(folder.resolve("scratch"));
    for (int number = 0; number < files; number++) {
      Files.createLink(scratch.resolve("" + number), Files.createFile(owner.resolve("" + number)));
    }
    Path first = scratch.resolve(scratch.toFile().list()[0]);

    Thread peer = Thread.ofPlatform().start(() -> Folders.delete(scratch));
    while (Files.exists(first) && peer.isAlive()) {
      Thread.onSpinWait();
    }
    if (scratch.toFile().renameTo(folder.resolve("moved").toFile())) {
      Files.createSymbolicLink(scratch, owner);
    }
    peer.join();

    assertThat(owner.toFile().list().length).isEqualTo(files);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFolderWhoseNameIsNotTextIsDeleted() throws Exception {
    String make = "mkdir -p \"scratch/$(printf '\\377 +%%41')/deep\"";
    assertThat(new ProcessBuilder("sh", "-c", make).directory(folder.toFile()).start().waitFor())
        .isZero();

    Folders.delete(folder.resolve("scratch"));

    assertThat(folder).isEmptyDirectory();
  }
}
