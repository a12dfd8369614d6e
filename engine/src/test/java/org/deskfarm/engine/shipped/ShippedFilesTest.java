package org.deskfarm.engine.shipped;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.ShippedFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShippedFilesTest {
  private static final byte[] CONTENT = "rates".getBytes(UTF_8);

  @TempDir Path folder;

  @Test
  void zipsAndTarsUnpackUnderTheirNames() throws IOException {
    Path work = Files.createDirectory(folder.resolve("work"));
    OwnCopies.provide(new Inventory(install("zipped", zip("lib/a.txt"))), work, new TaskContext(0));
    OwnCopies.provide(
        new Inventory(install("tarred", tar("alias", "lib/a.txt", "./lib/a.txt"))),
        work,
        new TaskContext(0));

    assertThat(work.resolve("zipped/lib/a.txt")).hasContent("rates");
    assertThat(work.resolve("tarred/alias")).hasContent("rates");
  }

  @Test
  void aTasksChangeOfALinkedFilesModeDoesNotReachTheNext() throws IOException {
    Path installed = Files.createDirectory(folder.resolve("installed"));
    Path shared =
        Files.write(installed.resolve("big"), new byte[(int) ShippedFiles.COPY_LIMIT + 1]);
    var mode = Files.getPosixFilePermissions(shared);
    var inventory = new Inventory(installed);
    for (String task : List.of("first", "second")) {
      Path work = Files.createDirectory(folder.resolve(task));
      try (var _ = OwnCopies.provide(inventory, work, new TaskContext(0))) {
        assertThat(Files.getPosixFilePermissions(work.resolve("big"))).isEqualTo(mode);
        assertThat(work.resolve("big").toFile().setExecutable(true)).isTrue();
      }
    }
  }

  @Test
  void nothingIsWrittenOutsideTheArchivesFolder() throws IOException {
    Path outside = Files.createDirectory(folder.resolve("outside"));
    assertThatThrownBy(() -> install("a", zip("../../outside/x")))
        .hasMessageContaining("outside it");
    assertThatThrownBy(() -> install("a", zip(outside + "/x"))).hasMessageContaining("outside it");
    assertThatThrownBy(() -> install("a", tar("link", outside.toString(), "link/x")))
        .hasMessageContaining("behind a link");
    assertThat(install("a", tar("link", outside + "/x", "link")).resolve("a/link"))
        .hasContent("rates");
    assertThat(outside).isEmptyDirectory();
  }

  @Test
  void whatIsNoArchiveOrIsCutShortIsRefused() throws IOException {
    byte[] whole = tar("alias", "a", "a");
    assertThatThrownBy(() -> install("a", CONTENT)).hasMessageContaining("not a zip");
    assertThatThrownBy(() -> install("a", Arrays.copyOf(whole, whole.length / 2)))
        .hasMessageContaining("can't be read");
  }

  @ParameterizedTest
  @ValueSource(strings = {"zip", "tar.gz", "tar"})
  void anArchiveThatIsDamagedOrCutAnywhereIsRefusedOrGivesAllItsFiles(String kind)
      throws IOException {
    byte[] sound = twoFiles(kind);
    var random = new Random(kind.length());
    int refused = 0;
    for (int trial = 0; trial < 200; trial++) {
      int at = random.nextInt(sound.length);
      byte[] damaged = trial % 2 == 0 ? Arrays.copyOf(sound, at) : sound.clone();
      if (trial % 2 == 1) {
        // Nothing guards the contents of a plain tar, whose headers are its blocks 0 and 2.
        damaged[kind.equals("tar") ? at % 512 + 1024 * random.nextInt(2) : at] ^= 1;
      }
      try {
        Path unpacked = install("a", damaged).resolve("a");
        assertThat(unpacked.toFile().list()).containsExactlyInAnyOrder("one", "two");
        assertThat(unpacked.resolve("one")).hasBinaryContent(CONTENT);
        assertThat(unpacked.resolve("two")).hasBinaryContent(CONTENT);
      } catch (TaskException refusal) {
        assertThat(refusal).hasMessageContaining("was refused");
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(100);
    assertThat(install("a", sound).resolve("a/two")).hasBinaryContent(CONTENT);
  }

  @Test
  void aScriptInAFolderLosesItsWindowsLineEndsAndOtherFilesDoNot() throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(bytes)) {
      zip.putNextEntry(new ZipEntry("bin/run"));
      zip.write("\ufeff#!/bin/sh\r\ncat\r\n".getBytes(UTF_8));
      zip.putNextEntry(new ZipEntry("rates"));
      zip.write("4%\r\n".getBytes(UTF_8));
    }
    var inventory = new Inventory(Files.createDirectory(folder.resolve("installed")));
    Path content = Files.write(folder.resolve("content"), bytes.toByteArray());
    inventory.addAsItIs(content);
    var archive = ShippedFile.newBuilder().setName("job").setArchive(true).build();
    ShippedFiles.install(archive, content, inventory, new TaskContext(0));
    Path job = inventory.folder().resolve("job");

    assertThat(inventory.changed(new TaskContext(0))).isEmpty();
    assertThat(Files.readString(job.resolve("bin/run"))).isEqualTo("#!/bin/sh\ncat\n");
    assertThat(Files.readString(job.resolve("rates"))).isEqualTo("4%\r\n");
  }

  @Test
  void theInventoryNoticesAChangeToAnyEntryOfAnArchive() throws IOException {
    var context = new TaskContext(0);
    var inventory = new Inventory(Files.createDirectory(folder.resolve("installed")));
    Path content = Files.write(folder.resolve("content"), tar("alias", "a.txt", "a.txt"));
    inventory.addAsItIs(content);
    var archive = ShippedFile.newBuilder().setName("lib").setArchive(true).build();
    ShippedFiles.install(archive, content, inventory, context);
    Path lib = inventory.folder().resolve("lib");
    assertThat(Files.getPosixFilePermissions(lib)).doesNotContain(OWNER_WRITE);
    lib.toFile().setWritable(true);
    Files.createFile(Files.createDirectory(lib.resolve("__pycache__")).resolve("a.pyc"));
    assertThat(inventory.changed(context)).isEmpty();
    assertThat(inventory.writtenFolder()).isEmpty();

    Files.delete(lib.resolve("a.txt"));
    Files.writeString(lib.resolve("a.txt"), "dates");
    assertThat(inventory.changed(context)).contains(Path.of("lib/a.txt"));
    Files.delete(lib.resolve("alias"));
    assertThat(inventory.changed(context)).contains(Path.of("lib/alias"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".", "..", "../a", "a/b", "a\\b", "c:a"})
  void aNameThatIsAPathIsRefused(String name) {
    assertThatThrownBy(() -> install(name, zip("a"))).hasMessageContaining("not a plain name");
  }

  private Path install(String name, byte[] archive) throws IOException {
    Path installed = Files.createTempDirectory(folder, "installed");
    ShippedFiles.install(
        ShippedFile.newBuilder().setName(name).setArchive(true).build(),
        Files.write(folder.resolve("content"), archive),
        installed,
        new TaskContext(0));
    return installed;
  }

  private static byte[] zip(String entry) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
      zip.putNextEntry(new ZipEntry(entry));
      zip.write(CONTENT);
    }
    return bytes.toByteArray();
  }

  private static byte[] twoFiles(String kind) throws IOException {
    var bytes = new ByteArrayOutputStream();
    if (kind.equals("zip")) {
      try (var zip = new ZipOutputStream(bytes)) {
        for (String name : List.of("one", "two")) {
          var file = new ZipEntry(name);
          file.setTimeLocal(LocalDateTime.of(2020, 1, 1, 0, 0));
          zip.putNextEntry(file);
          zip.write(CONTENT);
        }
      }
      return bytes.toByteArray();
    }
    try (var tar =
        new TarArchiveOutputStream(kind.equals("tar") ? bytes : new GZIPOutputStream(bytes))) {
      for (String name : List.of("one", "two")) {
        var file = new TarArchiveEntry(name);
        file.setSize(CONTENT.length);
        file.setModTime(0);
        tar.putArchiveEntry(file);
        tar.write(CONTENT);
        tar.closeArchiveEntry();
      }
    }
    return bytes.toByteArray();
  }

  /** A gzipped tar of a link and then a file. */
  private static byte[] tar(String linkName, String target, String fileName) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (TarArchiveOutputStream tar = new TarArchiveOutputStream(new GZIPOutputStream(bytes))) {
      tar.setLongFileMode(TarArchiveOutputStream.LONGFILE_POSIX);
      TarArchiveEntry link = new TarArchiveEntry(linkName, TarConstants.LF_SYMLINK);
      link.setLinkName(target);
      tar.putArchiveEntry(link);
      tar.closeArchiveEntry();
      TarArchiveEntry file = new TarArchiveEntry(fileName);
      file.setSize(CONTENT.length);
      tar.putArchiveEntry(file);
      tar.write(CONTENT);
      tar.closeArchiveEntry();
    }
    return bytes.toByteArray();
  }
}
