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

  /** As in "pipe:[4711]". */
  private final Path identity;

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
    return file;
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
}
