package org.deskfarm.client;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.deskfarm.engine.process.Folders;

/** A temporary folder that is deleted when it is closed, and also on Ctrl-C. */
public final class Scratch implements AutoCloseable {
  private final Path path;
  private final Cleanup cleanup;

  public Scratch(Path parent, String prefix) throws IOException {
    this.path = Files.createTempDirectory(parent, prefix);
    this.cleanup = new Cleanup(this::delete);
  }

  public Path path() {
    return path;
  }

  /** Never overlaps with deleting, so a half-deleted folder can't be moved out. */
  public synchronized void moveOut(Path inside, Path target) throws IOException {
    Files.move(inside, target);
  }

  /** Renames it first, so that threads which still write by the old name add nothing. */
  private synchronized void delete() throws IOException {
    Path doomed;
    try {
      doomed = Files.move(path, path.resolveSibling(path.getFileName() + "-deleted"));
    } catch (AccessDeniedException windowsHasAFileInItOpen) {
      doomed = path;
    }
    Folders.empty(doomed);
    Files.delete(doomed);
  }

  @Override
  public void close() throws IOException {
    cleanup.close();
  }
}
