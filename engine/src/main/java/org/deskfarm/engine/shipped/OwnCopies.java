package org.deskfarm.engine.shipped;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.deskfarm.engine.TaskContext;

/**
 * The shipped files as one script or Java task finds them in its working folder. It may change
 * them, and so may a virus scanner: closing this tells the context what became of them.
 */
public final class OwnCopies implements AutoCloseable {
  /** A folder with more files and folders than this takes too long to copy. */
  static final int MOST_COPIED = 200;

  private record Copy(Path original, Path path, FileTime modified) {}

  private final Path workingFolder;
  private final TaskContext context;
  private final List<Copy> copies = new ArrayList<>();

  private OwnCopies(Path workingFolder, TaskContext context) {
    this.workingFolder = workingFolder;
    this.context = context;
  }

  /** Makes the installed files appear in a working folder. */
  public static OwnCopies provide(Path installed, Path workingFolder, TaskContext context)
      throws IOException {
    var own = new OwnCopies(workingFolder, context);
    try (Stream<Path> entries = Files.list(installed)) {
      for (Path entry : entries.toList()) {
        Path target = workingFolder.resolve(entry.getFileName());
        if (Files.exists(target, NOFOLLOW_LINKS) || SharedDatabases.isLeftByReader(entry)) {
          continue;
        }
        if (isSmall(entry)) {
          own.copyAll(entry, target);
        } else {
          own.link(entry, target);
        }
      }
    }
    return own;
  }

  @Override
  public void close() {
    for (Copy copy : copies) {
      fate(copy)
          .ifPresent(
              fate -> context.copyChanged(workingFolder.relativize(copy.path) + " was " + fate));
    }
  }

  private static boolean isSmall(Path entry) throws IOException {
    try (Stream<Path> paths = Files.walk(entry)) {
      List<Path> first =
          paths.skip(Files.isDirectory(entry) ? 1 : 0).limit(MOST_COPIED + 1L).toList();
      long bytes = 0;
      for (Path path : first) {
        bytes += Files.isRegularFile(path, NOFOLLOW_LINKS) ? Files.size(path) : 0;
      }
      return first.size() <= MOST_COPIED && bytes <= ShippedFiles.COPY_LIMIT;
    }
  }

  private void copyAll(Path entry, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(entry)) {
      for (Path path : paths.toList()) {
        copy(path, target.resolve(entry.relativize(path)));
      }
    }
  }

  private void copy(Path original, Path target) throws IOException {
    if (Files.isDirectory(original, NOFOLLOW_LINKS)) {
      Files.createDirectory(target);
      return;
    }
    Files.copy(original, target, COPY_ATTRIBUTES, NOFOLLOW_LINKS);
    if (!Files.isSymbolicLink(original)) {
      target.toFile().setWritable(true);
      note(original, target);
      if (Files.mismatch(original, target) >= 0) {
        throw ShippedFiles.changed(original.getFileName());
      }
    }
  }

  private void link(Path entry, Path target) throws IOException {
    try {
      Files.createSymbolicLink(target, entry);
    } catch (FileSystemException windowsWantsAPrivilege) {
      copyAll(entry, target);
      return;
    }
    note(entry, target);
  }

  private void note(Path original, Path path) throws IOException {
    copies.add(new Copy(original, path, Files.getLastModifiedTime(path, NOFOLLOW_LINKS)));
  }

  /** Empty if it is as it was provided. */
  private static Optional<String> fate(Copy copy) {
    try {
      if (Files.getLastModifiedTime(copy.path, NOFOLLOW_LINKS).equals(copy.modified)
          && Files.mismatch(copy.original, copy.path) < 0) {
        return Optional.empty();
      }
      return Optional.of(Files.size(copy.path) == 0 ? "emptied" : "changed");
    } catch (IOException goneOrLocked) {
      return Optional.of("removed");
    }
  }
}
