package org.deskfarm.peer.disk;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Reads on other threads, so that a disk that hangs gives an error as a dead one does. A reading
 * may take any time while bytes keep coming. One that has stalled can't be stopped, so what it
 * waits for is not asked again until it returns, or until it has been silent for as long again.
 */
final class Readings {
  /** One reading of a file. */
  interface Reading {
    /** {@code gotBytes} is to be run for each block. */
    void read(Runnable gotBytes) throws IOException;
  }

  /**
   * The disk as a whole is hung after this many stalls, one after another, with no byte between.
   */
  static final int STALLS_OF_A_HUNG_DISK = 4;

  /** Patience is counted in these, so that a PC that was asleep doesn't blame its disk. */
  private static final int TICKS = 15;

  private record Silence(long since, long askAgainAt) {
    static Silence continued(@Nullable Silence earlier, long began) {
      long since = earlier == null ? began : earlier.since;
      long now = System.nanoTime();
      return new Silence(since, now + (now - since));
    }

    static boolean lasts(@Nullable Silence silence) {
      return silence != null && System.nanoTime() - silence.askAgainAt < 0;
    }
  }

  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("reading-", 0).daemon().factory());

  private final Volume volume;

  // Guarded by this.
  private final Map<Path, Silence> silentFiles = new HashMap<>();
  private @Nullable Silence silentDisk;
  private int stalls;
  private long stalledAt = System.nanoTime();

  Readings(Volume volume) {
    this.volume = volume;
  }

  synchronized boolean diskIsHung() {
    return stalls >= STALLS_OF_A_HUNG_DISK;
  }

  /** Fails as the reading does, or once it has stalled. */
  void await(Path file, Reading reading) throws IOException, InterruptedException {
    requireWorthAsking(file);
    long began = System.nanoTime();
    var moved = new AtomicBoolean();
    Future<?> result =
        THREADS.submit(
            () -> {
              try {
                reading.read(
                    () -> {
                      moved.set(true);
                      answered();
                    });
                return null;
              } finally {
                forget(file);
              }
            });
    for (int ticks = 0; ticks < TICKS; ticks = moved.getAndSet(false) ? 0 : ticks + 1) {
      try {
        result.get(volume.patience().toNanos() / TICKS, NANOSECONDS);
        return;
      } catch (TimeoutException _) {
        // It is only slow, so far.
      } catch (ExecutionException e) {
        throw e.getCause() instanceof IOException fault ? fault : new IOException(e.getCause());
      }
    }
    stalled(file, began);
    throw noAnswer();
  }

  /** For a file that has answered, or has been replaced. */
  synchronized void forget(Path file) {
    silentFiles.remove(file);
  }

  private synchronized void requireWorthAsking(Path file) throws IOException {
    if (Silence.lasts(silentFiles.get(file)) || (diskIsHung() && Silence.lasts(silentDisk))) {
      throw noAnswer();
    }
  }

  private synchronized void answered() {
    stalls = 0;
    silentDisk = null;
  }

  private synchronized void stalled(Path file, long began) {
    boolean known = silentFiles.containsKey(file);
    silentFiles.put(file, Silence.continued(silentFiles.get(file), began));
    // Readings that stall together show one pause, and a known bad file nothing about the rest.
    if (diskIsHung() || (!known && began - stalledAt > 0)) {
      stalls++;
      stalledAt = System.nanoTime();
      silentDisk = Silence.continued(silentDisk, began);
    }
  }

  private static IOException noAnswer() {
    return new IOException("the disk doesn't answer");
  }
}
