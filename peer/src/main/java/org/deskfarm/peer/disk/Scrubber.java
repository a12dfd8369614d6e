package org.deskfarm.peer.disk;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Reads every copy now and then, slowly, so that rot is found while other copies are good. */
final class Scrubber implements Runnable {
  private static final long BYTES_PER_SECOND = 8_000_000;

  /** What a file's seek costs a spinning disk, in bytes that it could have read instead. */
  private static final long BYTES_PER_FILE = 100_000;

  /** So 15 GB takes half an hour, and is read twice a day. */
  private static final int REST_PER_WORK = 20;

  /** Peers start in crowds, to jobs and repairs that need the cores and the disks. */
  private static final int RESTS_AFTER_START = 10;

  private final ObjectStore store;
  private final Idleness idleness;
  private final Duration shortestRest;

  Scrubber(ObjectStore store, Duration shortestRest) {
    this.store = store;
    idleness = new Idleness(store::uses, shortestRest);
    this.shortestRest = shortestRest;
  }

  /** Runs until it is interrupted. */
  @Override
  public void run() {
    try {
      Thread.sleep(RESTS_AFTER_START * shortestRest.toMillis());
      while (true) {
        long start = System.nanoTime();
        Duration waited = scrub();
        Duration worked = Duration.ofNanos(System.nanoTime() - start).minus(waited);
        Thread.sleep(Collections.max(List.of(shortestRest, worked.multipliedBy(REST_PER_WORK))));
      }
    } catch (InterruptedException | InterruptedIOException _) {
      // The peer is stopping.
    }
  }

  /**
   * In random order, so that a PC that is never on for a whole pass still reaches every copy.
   * Returns the time for which it gave way to jobs and other users of the disk.
   */
  private Duration scrub() throws InterruptedException, InterruptedIOException {
    List<Long> ids = new ArrayList<>(store.objects());
    Collections.shuffle(ids);
    Duration waited = Duration.ZERO;
    for (long id : ids) {
      waited = waited.plus(idleness.await());
      var pace = new Pace(BYTES_PER_SECOND);
      long size = store.sizeOf(id);
      store.check(id);
      pace.spend(size + BYTES_PER_FILE);
    }
    return waited;
  }
}
