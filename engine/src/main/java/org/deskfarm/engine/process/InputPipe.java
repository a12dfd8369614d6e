package org.deskfarm.engine.process;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;

/** The standard input of one process. As it stands, it is the JDK's own pipe. */
public interface InputPipe extends Closeable {
  /** The end to write to, and to close when all is written. */
  default OutputStream into(Process process) {
    return process.getOutputStream();
  }

  /** More than 0 if some bytes have been written and not read; 0 if that can't be told. */
  default int unread() throws IOException {
    return 0;
  }

  /** Whether a correct reader may take the byte 0x1A for the end, as C's does on Windows. */
  default boolean mayEndAtControlZ() {
    return false;
  }

  /** Makes writes fail, the one that is waiting too, once the process has ended. */
  @Override
  default void close() throws IOException {}
}
