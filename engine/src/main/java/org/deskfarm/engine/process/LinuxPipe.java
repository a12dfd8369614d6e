package org.deskfarm.engine.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * A pipe whose reading end stays open here too, which shows what is left in it. A named pipe would
 * be simpler, but a script that opened /dev/stdin after the last write would wait for ever.
 */
final class LinuxPipe implements InputPipe {
  private final int descriptor;
  private final FileInputStream readingEnd;
  private final FileOutputStream writingEnd;

  LinuxPipe(ProcessBuilder reader) throws IOException {
    descriptor = open();
    File name = name(descriptor);
    writingEnd = new FileOutputStream(name);
    readingEnd = new FileInputStream(name);
    reader.redirectInput(name);
  }

  /** The reading end of a new pipe that has no writer yet. */
  static int open() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment ends = arena.allocate(JAVA_INT, 2);
      if (CLibrary.call(CLibrary.PIPE, ends.address()) < 0) {
        throw new IOException("no pipe could be made");
      }
      CLibrary.call(CLibrary.CLOSE, ends.getAtIndex(JAVA_INT, 1));
      return ends.getAtIndex(JAVA_INT, 0);
    }
  }

  /** Java can only reach a descriptor by its name, under which either end can be opened. */
  static File name(int descriptor) {
    return new File("/proc/self/fd/" + descriptor);
  }

  @Override
  public OutputStream into(Process process) {
    return writingEnd;
  }

  @Override
  public int unread() throws IOException {
    return readingEnd.available();
  }

  @Override
  public void close() throws IOException {
    if (readingEnd.getFD().valid()) {
      CLibrary.call(CLibrary.CLOSE, descriptor);
      readingEnd.close();
      writingEnd.close();
    }
  }
}
