package org.deskfarm.engine.process;

import java.io.IOException;

/** Starts a process, perhaps with fewer rights than this one has. */
public interface Launcher {
  Launcher PLAIN = ProcessBuilder::start;

  Launcher NONE =
      _ -> {
        throw new IOException("this PC runs no tasks");
      };

  Process start(ProcessBuilder command) throws IOException;
}
