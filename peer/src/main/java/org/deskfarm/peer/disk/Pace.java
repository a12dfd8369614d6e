package org.deskfarm.peer.disk;

import java.io.InterruptedIOException;
import java.util.concurrent.TimeUnit;

/** Holds work to a number of bytes a second, averaged since its start. */
final class Pace {
  private final long bytesPerSecond;
  private final long start = System.nanoTime();
  private long bytes;

  /** 0 is no limit. */
  Pace(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Waits until {@code count} more bytes are due. */
  void spend(long count) throws InterruptedIOException {
    bytes += count;
    if (bytesPerSecond > 0) {
      long due = (long) (1e9 * bytes / bytesPerSecond);
      try {
        TimeUnit.NANOSECONDS.sleep(due - (System.nanoTime() - start));
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
  }
}
