package org.deskfarm.engine.process;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * A pipe that ends when its last writer does. The JDK closes its own pipes as soon as the process
 * exits, and so loses what the children of that process have yet to write.
 */
final class LinuxOutputPipe implements OutputPipe {
  private final int descriptor;
  private final FileInputStream file;
  private final InputStream readingEnd = new Counted();

  /** As in "pipe:[4711]". */
  private final Path identity;

  private long bytesRead;

  LinuxOutputPipe(Consumer<File> redirection) throws IOException {
    int[] ends = UnixPipe.open();
    CLibrary.call(CLibrary.CLOSE, ends[1]);
    descriptor = ends[0];
    File name = UnixPipe.name(descriptor);
    identity = Files.readSymbolicLink(name.toPath());
    file = new FileInputStream(name);
    redirection.accept(name);
  }

  @Override
  public InputStream readingEnd(InputStream usual) {
    return readingEnd;
  }

  /** Other descriptors don't count: any process that is being started has all of ours briefly. */
  @Override
  public boolean isHeldBy(ProcessHandle process) {
    return isAt(process, "fd/1") || isAt(process, "fd/2");
  }

  private boolean isAt(ProcessHandle process, String entry) {
    try {
      return Files.readSymbolicLink(LinuxPlatform.proc(process, entry)).equals(identity);
    } catch (IOException closedOrEnded) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    if (file.getFD().valid()) {
      CLibrary.call(CLibrary.CLOSE, descriptor);
      file.close();
    }
  }

  @Override
  public synchronized long bytesWritten() throws IOException {
    return bytesRead + file.available();
  }

  /** Counts a byte that was waited for, and takes what has come with it. */
  private synchronized int readOn(byte[] into, int offset, int most) throws IOException {
    int count = file.readNBytes(into, offset, Math.min(most, file.available()));
    bytesRead += 1 + count;
    return count;
  }

  /** Only a wait for one byte is outside the lock, so no more can be out of the pipe uncounted. */
  private final class Counted extends InputStream {
    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int first = file.read(into, offset, Math.min(1, length));
      return first <= 0 ? first : 1 + readOn(into, offset + 1, length - 1);
    }
  }
}
