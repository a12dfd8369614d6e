package org.deskfarm.peer;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.deskfarm.engine.process.Platform;
import org.deskfarm.peer.tasks.Tools;

/**
 * Gives the peer back the use of its own files. A job has the same account, and can change their
 * modes wherever it has no mounts of its own.
 */
public final class OwnModes {
  private static final Set<PosixFilePermission> OF_FILE =
      PosixFilePermissions.fromString("rw-------");
  private static final Set<PosixFilePermission> OF_FOLDER =
      PosixFilePermissions.fromString("rwx------");

  /** No file of the peer's lies deeper, and a link may lead in a circle. */
  private static final int DEPTH = 4;

  private final Path folder;
  private final List<Path> elsewhere;

  /** Of the folder, which keeps other accounts out, and of those above it, from the top down. */
  private final Map<Path, Set<PosixFilePermission>> atStart = new TreeMap<>();

  private final AtomicLong sweeps = new AtomicLong();

  /** Takes the peer's folders, and restores what a job left behind when the PC was switched off. */
  public static OwnModes restoredIn(Path folder, Path... elsewhere) {
    return new OwnModes(folder.toAbsolutePath(), List.of(elsewhere));
  }

  private OwnModes(Path folder, List<Path> elsewhere) {
    this.elsewhere = elsewhere;
    this.folder = folder;
    restore();
    for (Path step = folder; step != null && !Platform.WINDOWS; step = step.getParent()) {
      try {
        atStart.put(step, Files.getPosixFilePermissions(step));
      } catch (IOException missing) {
        // Whoever opens the folder says so.
      }
    }
  }

  /** Callers that wait together share one sweep. */
  void restore() {
    long seen = sweeps.get();
    synchronized (this) {
      if (!Platform.WINDOWS && sweeps.compareAndSet(seen, seen + 1)) {
        atStart.forEach(this::reset);
        open(folder, DEPTH);
        elsewhere.forEach(other -> open(other, 1));
        open(Tools.sealedPart(folder.resolve(Peer.SCRATCH)), 0);
      }
    }
  }

  private void open(Path path, int depth) {
    try {
      PosixFileAttributes found = Files.readAttributes(path, PosixFileAttributes.class);
      Set<PosixFilePermission> mode = found.permissions();
      if (mode.addAll(found.isDirectory() ? OF_FOLDER : OF_FILE)) {
        Files.setPosixFilePermissions(path, mode);
      }
      if (found.isDirectory() && depth > 0 && !isForJobs(path)) {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(path)) {
          entries.forEach(entry -> open(entry, depth - 1));
        }
      }
    } catch (IOException | DirectoryIteratorException gone) {
      // Copies come and go meanwhile.
    }
  }

  private boolean isForJobs(Path path) {
    return Stream.of(Peer.SCRATCH, Peer.WORKERS).map(folder::resolve).anyMatch(path::equals);
  }

  /** The owner has no fewer rights than before, and in the folder itself nobody has more. */
  private void reset(Path path, Set<PosixFilePermission> before) {
    try {
      Set<PosixFilePermission> mode = Files.getPosixFilePermissions(path);
      boolean widened = path.equals(folder) && mode.retainAll(before);
      if (mode.addAll(before.stream().filter(OF_FOLDER::contains).toList()) || widened) {
        Files.setPosixFilePermissions(path, mode);
      }
    } catch (IOException anothers) {
      // Then no job has changed it either.
    }
  }
}
