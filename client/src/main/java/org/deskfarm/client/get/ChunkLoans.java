package org.deskfarm.client.get;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the chunks in readers' hands, which stay in memory even if the cache drops them. A reader
 * may pause for any time, so one who finds no room takes chunks back from those who are slow.
 */
final class ChunkLoans {
  private final int budget;
  private final Duration term;
  private final Semaphore free;
  private final Set<Loan> filled = ConcurrentHashMap.newKeySet();

  /** A chunk is safe in a reader's hands for the {@code term}. */
  ChunkLoans(int budget, Duration term) {
    this.budget = budget;
    this.term = term;
    free = new Semaphore(budget, true);
  }

  /** Waits for room for a chunk. One that is larger than the budget has it all. */
  Loan take(int length) throws InterruptedException {
    int weight = Math.min(budget, length);
    while (!free.tryAcquire(weight, term.toNanos() / 2, TimeUnit.NANOSECONDS)) {
      filled.stream().filter(Loan::isOverdue).forEach(Loan::close);
    }
    return new Loan(weight);
  }

  /** Room for one chunk, and then the chunk. */
  final class Loan implements AutoCloseable {
    private final AtomicInteger weight;
    private final AtomicReference<byte @Nullable []> bytes = new AtomicReference<>();
    private long filledNanos;

    private Loan(int weight) {
      this.weight = new AtomicInteger(weight);
    }

    void fill(byte[] chunk) {
      bytes.set(chunk);
      filledNanos = System.nanoTime();
      filled.add(this);
    }

    /** Copies some of the chunk, or returns false if it has been taken back. */
    boolean copy(int from, byte[] slice, int count) {
      byte[] chunk = bytes.get();
      if (chunk != null) {
        System.arraycopy(chunk, from, slice, 0, count);
      }
      return chunk != null;
    }

    private boolean isOverdue() {
      return System.nanoTime() - filledNanos >= term.toNanos();
    }

    @Override
    public void close() {
      filled.remove(this);
      bytes.set(null);
      free.release(weight.getAndSet(0));
    }
  }
}
