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
 * them, and so may a virus scanner: closing this tells the context what became of them. A scanner
 * that changes a small file in the same way each time can't be told from the script.
 *
 * <p>Large ones are hard links, in real folders. {@code find} and its like pass over a symbolic
 * link.
 */
public final class OwnCopies implements AutoCloseable {
  /** A folder with more files and folders than this takes too long to copy. */
  static final int MOST_COPIED = 200;

  private record Copy(Path original, Path path, FileTime modified, boolean linked) {}

  private final Inventory installed;
  private final Path workingFolder;
  private final TaskContext context;
  private final List<Copy> copies = new ArrayList<>();

  private OwnCopies(Inventory installed, Path workingFolder, TaskContext context) {
    this.installed = installed;
    this.workingFolder = workingFolder;
    this.context = context;
  }

  /** Makes the installed files appear in a working folder. */
  public static OwnCopies provide(Inventory installed, Path workingFolder, TaskContext context)
      throws IOException {
    var own = new OwnCopies(installed, workingFolder, context);
    try (Stream<Path> entries = Files.list(installed.folder())) {
      for (Path entry : entries.toList()) {
        Path target = workingFolder.resolve(entry.getFileName());
        if (!Files.exists(target, NOFOLLOW_LINKS)) {
          own.provideAll(entry, target, isSmall(entry));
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
      if (copy.linked) {
        unlink(copy);
      }
    }
  }

  private void unlink(Copy copy) {
    try {
      // The task may have put a link to somebody's folder in place of ours.
      if (copy.path.toRealPath().startsWith(workingFolder.toRealPath())
          && Files.isSameFile(copy.original, copy.path)) {
        installed.unlink(copy.original, copy.path);
      }
    } catch (IOException goneOrLocked) {
      // It goes with the working folder.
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

  private void provideAll(Path entry, Path top, boolean small) throws IOException {
    try (Stream<Path> paths = Files.walk(entry)) {
      for (Path original : paths.toList()) {
        context.alive();
        Path target = top.resolve(entry.relativize(original));
        if (Files.isDirectory(original, NOFOLLOW_LINKS)) {
          Files.createDirectory(target);
        } else if (Files.isSymbolicLink(original)) {
          Files.copy(original, target, COPY_ATTRIBUTES, NOFOLLOW_LINKS);
        } else if (small || !link(original, target)) {
          copy(original, target);
        }
      }
    }
  }

  private void copy(Path original, Path target) throws IOException {
    Files.copy(original, target, COPY_ATTRIBUTES).toFile().setWritable(true);
    note(original, target, false);
    if (Files.mismatch(original, target) >= 0) {
      throw ShippedFiles.changed(original.getFileName());
    }
  }

  private boolean link(Path original, Path target) throws IOException {
    try {
      installed.link(original, target);
    } catch (FileSystemException noHardLinksHere) {
      return false;
    }
    note(original, target, true);
    return true;
  }

  private void note(Path original, Path path, boolean linked) throws IOException {
    copies.add(new Copy(original, path, Files.getLastModifiedTime(path, NOFOLLOW_LINKS), linked));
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
