package org.deskfarm.engine.process;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.File;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;

/** Clears up after programs, which may be swapping their folders for links all the while. */
public final class Folders {
  /** Each level takes a descriptor and some stack. What lies deeper is left. */
  private static final int DEEPEST = 500;

  private Folders() {}

  /** Deletes what it can, without following links. The rest goes when the peer next starts. */
  public static void delete(Path folder) {
    try {
      remove(folder, 0);
    } catch (IOException inUseOrGone) {
      // Nothing depends on it.
    }
  }

  /**
   * Deletes all that is in a folder, read-only or not, without following links. What can't be
   * deleted is reported once the rest has been.
   */
  public static void empty(Path folder) throws IOException {
    empty(folder, 0);
  }

  private static void empty(Path folder, int depth) throws IOException {
    if (depth > DEEPEST || !isRealFolder(folder) || looksEmpty(folder)) {
      return;
    }
    IOException failure = null;
    try (Alias held = hold(folder)) {
      for (Path entry : unlockAndList(held.path())) {
        try {
          remove(entry, depth + 1);
        } catch (IOException e) {
          failure = e;
        }
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** Spares a command its first foreign call, which is slow. */
  private static boolean looksEmpty(Path folder) {
    String[] names = folder.toFile().list();
    return names != null && names.length == 0;
  }

  /** Deletes all that is in a folder but one folder, which it empties. */
  public static void emptyExcept(Path folder, String kept) throws IOException {
    try (Alias held = hold(folder)) {
      for (Path entry : unlockAndList(held.path())) {
        if (entry.endsWith(kept) && isRealFolder(entry)) {
          empty(entry);
        } else {
          remove(entry, 0);
        }
      }
    }
  }

  /**
   * {@link Platform#hold} for what must be a folder. Only its last name may be a job's to change.
   */
  public static Alias hold(Path folder) throws IOException {
    return Platform.CURRENT
        .hold(folder)
        .orElseThrow(() -> new NotDirectoryException(folder.toString()));
  }

  private static void remove(Path path, int depth) throws IOException {
    empty(path, depth);
    try {
      Files.deleteIfExists(path);
    } catch (AccessDeniedException e) {
      // Windows won't delete a read-only file.
      if (isLink(attributes(path)) || !path.toFile().setWritable(true)) {
        throw e;
      }
      Files.delete(path);
    }
  }

  static boolean isRealFolder(Path path) {
    try {
      return isRealFolder(attributes(path));
    } catch (IOException gone) {
      return false;
    }
  }

  static boolean isRealFolder(BasicFileAttributes attributes) {
    return attributes.isDirectory() && !isLink(attributes);
  }

  /** The JDK calls an NTFS junction a directory and "other", not a symbolic link. */
  private static boolean isLink(BasicFileAttributes attributes) {
    return attributes.isSymbolicLink() || attributes.isOther();
  }

  private static BasicFileAttributes attributes(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS);
  }

  private static List<Path> unlockAndList(Path folder) throws IOException {
    File permissions = folder.toFile();
    if (!permissions.canRead() || !permissions.canWrite() || !permissions.canExecute()) {
      permissions.setReadable(true);
      permissions.setWritable(true);
      permissions.setExecutable(true);
    }
    List<Path> entries = new ArrayList<>();
    try (DirectoryStream<Path> listing = Files.newDirectoryStream(folder)) {
      listing.forEach(entries::add);
      return entries;
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
  }
}
