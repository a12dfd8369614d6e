package org.deskfarm.client.get;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.deskfarm.client.Cleanup;
import org.deskfarm.engine.process.Folders;
import org.jspecify.annotations.Nullable;

/** A temporary folder that is deleted when it is closed, and also on Ctrl-C. */
public final class Scratch implements AutoCloseable {
  /** Makes a name, or moves one, and returns it. */
  interface Change {
    Path make() throws IOException;
  }

  private final Cleanup cleanup;
  private final Path path;
  private @Nullable Path made;
  private volatile boolean deleted;

  Scratch(Path parent, String prefix) throws IOException {
    cleanup = new Cleanup(this::delete);
    try {
      path = change(() -> made = Files.createTempDirectory(parent, prefix));
    } catch (IOException e) {
      cleanup.close();
      throw e;
    }
  }

  /** In the system's folder for such things. Only its owner can enter it. */
  public static Scratch temporary(String prefix) throws IOException {
    return new Scratch(Path.of(System.getProperty("java.io.tmpdir")), prefix);
  }

  public Path path() {
    return path;
  }

  /**
   * Threads run on after Ctrl-C. So every name is made or moved out through this, which neither
   * overlaps with the deleting nor follows it.
   */
  synchronized Path change(Change change) throws IOException {
    if (deleted) {
      throw new InterruptedIOException("interrupted");
    }
    return change.make();
  }

  private void delete() throws IOException {
    deleted = true;
    synchronized (this) {
      if (made != null) {
        Folders.empty(made);
        Files.delete(made);
      }
    }
  }

  @Override
  public void close() throws IOException {
    cleanup.close();
  }
}
