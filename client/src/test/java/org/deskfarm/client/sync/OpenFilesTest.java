package org.deskfarm.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
final class OpenFilesTest {
  @TempDir Path folder;

  @Test
  void aWriterIsSeenUnderEveryNameOfItsFile() throws Exception {
    Path written = Files.createFile(folder.resolve("written"));
    Path read = Files.createFile(folder.resolve("read"));
    Path hard = Files.createLink(folder.resolve("hard"), written);
    Path soft = Files.createSymbolicLink(folder.resolve("soft"), written);
    try (var _ = Files.newOutputStream(written, StandardOpenOption.APPEND);
        var _ = Files.newInputStream(read)) {
      var open = new OpenFiles(OpenFiles.PROCESSES);
      assertThat(new Path[] {written, hard, soft}).allMatch(open::has);
      assertThat(new Path[] {read, folder.resolve("gone")}).noneMatch(open::has);
    }
  }

  /** Only by following this link could one learn that it leads to the file. */
  @Test
  void aLinkToAnotherPlaceAndInodeIsNotFollowed() throws Exception {
    Path file = Files.createFile(folder.resolve("may.csv"));
    Path share = Files.createSymbolicLink(folder.resolve("share"), folder);
    Path process = folder.resolve("processes/7");
    Files.createSymbolicLink(
        Files.createDirectories(process.resolve("fd")).resolve("1"), share.resolve("may.csv"));
    Path details = Files.createDirectories(process.resolve("fdinfo")).resolve("1");
    long inode = (Long) Files.getAttribute(file, "unix:ino");

    Files.writeString(details, "pos:\t0\nino:\t" + (inode + 1) + "\n");
    assertThat(new OpenFiles(process.getParent()).has(file)).isFalse();
    Files.writeString(details, "pos:\t0\nino:\t" + inode + "\n");
    assertThat(new OpenFiles(process.getParent()).has(file)).isTrue();
  }
}
