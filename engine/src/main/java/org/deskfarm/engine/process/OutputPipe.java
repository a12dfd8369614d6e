package org.deskfarm.engine.process;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;

/** The standard output or error of one process. As it stands, it is the JDK's own pipe. */
public interface OutputPipe extends Closeable {
  /** The end to read from, given what the JDK offers for it. */
  default InputStream readingEnd(InputStream usual) {
    return usual;
  }

  /** Whether a process has it for its standard output or error; false if that can't be told. */
  default boolean isHeldBy(ProcessHandle process) {
    return false;
  }

  @Override
  default void close() throws IOException {}
}
