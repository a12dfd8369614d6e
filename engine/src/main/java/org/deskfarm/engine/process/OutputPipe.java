package org.deskfarm.engine.process;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;

/** The standard output or error of one process. As it stands, it is the JDK's own pipe. */
public interface OutputPipe extends Closeable {
  /** By how much {@link #bytesWritten} may fall short while the pipe is being read. */
  int UNCOUNTED_BYTES = 1;

  /** The end to read from, given what the JDK offers for it. */
  default InputStream readingEnd(InputStream usual) {
    return usual;
  }

  /** Whether a process has it for its standard output or error; false if that can't be told. */
  default boolean isHeldBy(ProcessHandle process) {
    return false;
  }

  /** Read or not; 0 if that can't be told. */
  default long bytesWritten() throws IOException {
    return 0;
  }

  @Override
  default void close() throws IOException {}
}
