package org.deskfarm.engine.process;

import java.nio.file.Path;

/** A name of a folder that this process and its children can use until it is closed. */
public record Alias(Path path, Runnable release) implements AutoCloseable {
  @Override
  public void close() {
    release.run();
  }
}
