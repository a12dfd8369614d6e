package org.deskfarm.engine.process;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** Starts a process, perhaps with fewer rights than this one has. */
public interface Launcher {
  Launcher PLAIN = ProcessBuilder::start;

  Launcher NONE =
      _ -> {
        throw new IOException("this PC runs no tasks");
      };

  Process start(ProcessBuilder command) throws IOException;

  /** Whether a process must be started {@link #forOwner for its owner}, and can serve no other. */
  default boolean keepsApart() {
    return false;
  }

  /** Starts processes that have only this owner's {@link #partOf part} of each writable folder. */
  default Launcher forOwner(String owner) {
    return this;
  }

  /** Starts processes that can't open these files either, if it confines at all. */
  default Launcher hiding(List<Path> secrets) {
    return this;
  }

  default Path partOf(Path writable, String owner) {
    return writable;
  }

  /** Tidies up. A process is bound to the very folder that it started with, so name its owner. */
  default void removeEmptyPartsExcept(Set<String> owners) {}
}
