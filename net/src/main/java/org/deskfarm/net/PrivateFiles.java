package org.deskfarm.net;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes keys and settings: whole or not at all, and for their owner's eyes only. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Creates the folder if need be, and closes it to other accounts where the system can. */
  public static void makeFolder(Path folder) throws IOException {
    Files.createDirectories(folder);
    if (folder.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    }
  }

  /** Creates or replaces {@code file}. On Windows it gets the access rights of its folder. */
  public static void write(Path file, String text) throws IOException {
    Path folder = Files.createDirectories(file.toAbsolutePath().resolveSibling("."));
    // The JDK makes a temporary file readable by its owner alone.
    Path draft = Files.createTempFile(folder, ".", ".tmp");
    try {
      Files.writeString(draft, text, WRITE, SYNC);
      keepOwner(file, draft);
      BusyFiles.retrying(() -> Files.move(draft, file, ATOMIC_MOVE));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(file + " was in use");
    } finally {
      Files.deleteIfExists(draft);
    }
    FolderSync.sync(folder);
  }

  /** Root may run a command with somebody's profile, which must stay theirs. */
  private static void keepOwner(Path file, Path draft) throws IOException {
    if (file.getFileSystem().supportedFileAttributeViews().contains("unix")
        && Files.exists(file)
        && Files.getAttribute(draft, "unix:uid").equals(0)) {
      Files.setAttribute(
          draft, "unix:uid", Files.getAttribute(file, "unix:uid", NOFOLLOW_LINKS), NOFOLLOW_LINKS);
    }
  }
}
