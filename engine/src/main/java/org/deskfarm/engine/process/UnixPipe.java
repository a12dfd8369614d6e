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
final class UnixPipe implements InputPipe {
  private final int descriptor;
  private final FileInputStream readingEnd;
  private final FileOutputStream writingEnd;

  UnixPipe(ProcessBuilder reader) throws IOException {
    int[] ends = open();
    descriptor = ends[0];
    try {
      writingEnd = new FileOutputStream(name(ends[1]));
    } finally {
      CLibrary.call(CLibrary.CLOSE, ends[1]);
    }
    readingEnd = new FileInputStream(name(descriptor));
    reader.redirectInput(name(descriptor));
  }

  /** The reading end of a new pipe, and its writing end. */
  static int[] open() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment ends = arena.allocate(JAVA_INT, 2);
      if (CLibrary.call(CLibrary.PIPE, ends.address()) < 0) {
        throw new IOException("no pipe could be made");
      }
      return ends.toArray(JAVA_INT);
    }
  }

  /** Java can only reach a descriptor by its name, under which Linux opens either end. */
  static File name(int descriptor) {
    return new File(Platform.LINUX ? "/proc/self/fd" : "/dev/fd", Integer.toString(descriptor));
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
