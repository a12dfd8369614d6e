package org.deskfarm.engine.process;

import java.io.IOException;
import java.nio.file.Path;

/** Starts a process, perhaps with fewer rights than this one has. */
public interface Launcher {
  Launcher PLAIN = ProcessBuilder::start;

  Launcher NONE =
      _ -> {
        throw new IOException("this PC runs no tasks");
      };

  Process start(ProcessBuilder command) throws IOException;

  /** Whether a process must be started {@link #forUser for its user}, and can serve no other. */
  default boolean keepsUsersApart() {
    return false;
  }

  /** Starts processes that have only this user's {@link #partOf part} of each writable folder. */
  default Launcher forUser(String user) {
    return this;
  }

  default Path partOf(Path writable, String user) {
    return writable;
  }
}
