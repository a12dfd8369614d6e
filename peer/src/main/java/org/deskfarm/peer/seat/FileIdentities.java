package org.deskfarm.peer.seat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.TimeUnit;
import org.deskfarm.format.wire.FileIdentity;

/** Tells a file from a copy of it, as a backup program makes. An image of a whole disk passes. */
final class FileIdentities {
  private static final long TOUCH_MILLIS = 2_000;

  private FileIdentities() {}

  static FileIdentity of(Path file) throws IOException {
    // Windows has no inode to offer, and gives a file the creation time of the one it replaces.
    if (!hasInode(file)) {
      return FileIdentity.getDefaultInstance();
    }
    return FileIdentity.newBuilder()
        .setInode((Long) Files.getAttribute(file, "unix:ino"))
        .setCreatedNanos(
            ((FileTime) Files.getAttribute(file, "creationTime")).to(TimeUnit.NANOSECONDS))
        .build();
  }

  static boolean isCopy(Path file, FileIdentity written) throws IOException {
    FileIdentity found = of(file);
    // A file system that keeps no creation time gives that of the last write.
    boolean dated =
        found.getCreatedNanos() != Files.getLastModifiedTime(file).to(TimeUnit.NANOSECONDS);
    return written.getInode() != 0
        && found.getInode() != 0
        && (found.getInode() != written.getInode()
            || (dated && found.getCreatedNanos() != written.getCreatedNanos())
            || isBackdated(file));
  }

  /** When anything last changed the file. No program can set this. It is 0 on Windows. */
  static long changedNanos(Path file) throws IOException {
    return hasInode(file)
        ? ((FileTime) Files.getAttribute(file, "unix:ctime")).to(TimeUnit.NANOSECONDS)
        : 0;
  }

  private static boolean hasInode(Path file) {
    return file.getFileSystem().supportedFileAttributeViews().contains("unix");
  }

  /** A restore that overwrites a file gives it the backup's date, but can't set when it changed. */
  private static boolean isBackdated(Path file) throws IOException {
    long changed = TimeUnit.NANOSECONDS.toMillis(changedNanos(file));
    return changed - Files.getLastModifiedTime(file).toMillis() > TOUCH_MILLIS;
  }
}
