package org.deskfarm.engine.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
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
}
