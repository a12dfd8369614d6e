package org.deskfarm.engine.shipped;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.wire.TaskFailure.Blame;

/**
 * Unpacks a zip, jar, tar or gzipped tar into a folder, and never writes outside it. Links may
 * point anywhere, as those of a Python environment do, but nothing is written through one.
 */
final class Archive {
  private static final long MAX_BYTES = 20_000_000_000L;
  private static final int MAX_ENTRIES = 500_000;
  private static final int TAR_HEADER_BYTES = 512;

  private final String name;
  private final Path root;
  private final Inventory inventory;
  private final TaskContext context;
  private final byte[] buffer = new byte[1 << 16];
  private long bytes;
  private int entries;

  Archive(String name, Path root, Inventory inventory, TaskContext context) throws IOException {
    this.inventory = inventory;
    this.name = name;
    this.root = root.toRealPath();
    this.context = context;
  }

  void unpack(Path file) {
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      byte[] start = peek(in);
      if (ZipArchiveInputStream.matches(start, start.length)) {
        unzip(file);
      } else if (GzipCompressorInputStream.matches(start, start.length)) {
        untar(new BufferedInputStream(new GzipCompressorInputStream(in, true)));
      } else {
        untar(in);
      }
    } catch (IOException | InvalidPathException e) {
      throw refusal("it can't be read (" + e.getMessage() + ")");
    }
  }

  private void unzip(Path file) throws IOException {
    try (ZipFile zip = ZipFile.builder().setPath(file).get()) {
      List<ZipArchiveEntry> listed = Collections.list(zip.getEntries());
      ZipDirectory.check(file, listed);
      for (ZipArchiveEntry entry : listed) {
        Path path = place(entry.getName());
        if (entry.isDirectory()) {
          makeFolder(path);
        } else if (entry.isUnixSymlink()) {
          requireSound(entry, checked(zip, entry));
          makeLink(path, zip.getUnixSymlink(entry));
        } else {
          try (CheckedInputStream content = checked(zip, entry)) {
            makeFile(path, content);
            requireSound(entry, content);
          }
        }
      }
    }
  }

  private static CheckedInputStream checked(ZipFile zip, ZipArchiveEntry entry) throws IOException {
    return new CheckedInputStream(zip.getInputStream(entry), new CRC32());
  }

  /** Reads what is left of an entry. The library compares no checksum. */
  private void requireSound(ZipArchiveEntry entry, CheckedInputStream content) throws IOException {
    try (content) {
      content.transferTo(OutputStream.nullOutputStream());
    }
    if (content.getChecksum().getValue() != entry.getCrc()) {
      throw refusal("its entry '" + entry.getName() + "' is damaged");
    }
  }

  private void untar(InputStream in) throws IOException {
    byte[] start = peek(in);
    if (!TarArchiveInputStream.matches(start, start.length)) {
      throw refusal("it is not a zip, jar, tar or tar.gz file");
    }
    var tar = new WholeTar(in);
    for (TarArchiveEntry entry = tar.getNextEntry(); entry != null; entry = tar.getNextEntry()) {
      Path path = place(entry.getName());
      if (entry.isDirectory()) {
        makeFolder(path);
      } else if (entry.isSymbolicLink()) {
        makeLink(path, entry.getLinkName());
      } else if (entry.isLink()) {
        try (InputStream earlier =
            Files.newInputStream(place(entry.getLinkName()), NOFOLLOW_LINKS)) {
          makeFile(path, earlier);
        }
      } else {
        makeFile(path, tar);
        // Python uses the compiled modules that came along only if their sources keep their times.
        path.toFile().setLastModified(Math.max(0, entry.getLastModifiedTime().toMillis()));
      }
    }
  }

  /** Where an entry goes. Every folder on the way there is a real one inside the root. */
  private Path place(String entry) {
    context.alive();
    if (++entries > MAX_ENTRIES) {
      throw refusal("it has more than " + MAX_ENTRIES + " entries");
    }
    Path path = root.resolve(entry).normalize();
    if (!path.startsWith(root)) {
      throw refusal("its entry '" + entry + "' lies outside it");
    }
    Path step = root;
    for (Path part : root.relativize(path)) {
      if (Files.isSymbolicLink(step)) {
        throw refusal("its entry '" + entry + "' lies behind a link");
      }
      step = step.resolve(part);
    }
    return path;
  }

  private void makeFolder(Path path) {
    onDisk(() -> Files.createDirectories(path));
  }

  private void makeLink(Path path, String target) {
    onDisk(() -> Files.createSymbolicLink(vacated(path), Path.of(target)));
    inventory.addLink(path, Path.of(target));
  }

  private void makeFile(Path path, InputStream content) throws IOException {
    var checksum = new CRC32C();
    long bytesBefore = bytes;
    try (OutputStream out =
        onDisk(() -> Files.newOutputStream(vacated(path), StandardOpenOption.CREATE_NEW))) {
      for (int read = content.read(buffer); read >= 0; read = content.read(buffer)) {
        bytes += read;
        if (bytes > MAX_BYTES) {
          throw refusal("it unpacks to more than " + MAX_BYTES / 1_000_000_000 + " GB");
        }
        int length = read;
        checksum.update(buffer, 0, length);
        onDisk(
            () -> {
              out.write(buffer, 0, length);
              return out;
            });
        context.alive();
      }
    }
    inventory.addFile(path, bytes - bytesBefore, checksum.getValue());
    onDisk(() -> ShippedFiles.mendWindowsScript(name, path, inventory));
    path.toFile().setExecutable(true);
    path.toFile().setReadOnly();
  }

  /** A later entry of the same name replaces an earlier one, as with tar itself. */
  private Path vacated(Path path) throws IOException {
    if (Files.isDirectory(path, NOFOLLOW_LINKS)) {
      throw new FileAlreadyExistsException(path.toString());
    }
    Files.createDirectories(Objects.requireNonNull(path.getParent()));
    Files.deleteIfExists(path);
    return path;
  }

  private interface DiskStep<T> {
    T run() throws IOException;
  }

  /** Trouble in writing is this PC's, where trouble in reading is the archive's. */
  private <T> T onDisk(DiskStep<T> step) {
    try {
      return step.run();
    } catch (FileAlreadyExistsException e) {
      throw refusal("it has a file and a folder of one name");
    } catch (IOException e) {
      throw TaskException.of(e);
    }
  }

  private static byte[] peek(InputStream in) throws IOException {
    in.mark(TAR_HEADER_BYTES);
    byte[] start = in.readNBytes(TAR_HEADER_BYTES);
    in.reset();
    return start;
  }

  private TaskException refusal(String why) {
    return new TaskException(Blame.INPUT, "The archive " + name + " was refused: " + why + ".");
  }
}
