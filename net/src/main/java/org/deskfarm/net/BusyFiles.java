package org.deskfarm.net;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;

/** Windows won't rename or delete a file that a reader or a virus scanner has open. */
public final class BusyFiles {
  /** A rename or a deletion. */
  public interface Step {
    void run() throws IOException;
  }

  private static final int RETRIES = 8;

  private BusyFiles() {}

  /** Tries for two and a half seconds. */
  public static void retrying(Step step) throws IOException, InterruptedException {
    for (int retry = 0; ; retry++) {
      try {
        step.run();
        return;
      } catch (FileSystemException e) {
        if (retry == RETRIES || e instanceof NoSuchFileException) {
          throw e;
        }
        Thread.sleep(10L << retry);
      }
    }
  }
}
