package org.deskfarm.peer.disk;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.deskfarm.transfer.LocalStore;

/**
 * Gives the disk a few syncs at a time. So it writes each object in one run, a write that is given
 * up while it waits costs it nothing, and a long queue can be told from a slow disk: only that is a
 * reason to write elsewhere what has been sent here (journal/full-disks.md).
 */
final class SyncQueue {
  interface Sync {
    void run() throws IOException;
  }

  /** The disk has the next to go on with, however large they are. */
  private static final int LEAST_AT_ONCE = 2;

  /** A small sync mostly waits for the disk's flush, which several can share. */
  private static final long MOST_BYTES_AT_ONCE = 8 << 20;

  /** It costs the others too little to be worth holding up. */
  private static final long TINY_BYTES = 256 << 10;

  /** A smaller write goes ahead of one that came up to a second earlier for each megabyte more. */
  private static final long BYTES_PER_YIELDED_MILLI = 1_000;

  private record Turn(long bytes, long rank, Condition come) {}

  private final LongSupplier millis;
  private final ReentrantLock lock = new ReentrantLock();

  // Guarded by lock.
  private final Queue<Turn> waiting = new PriorityQueue<>(Comparator.comparingLong(Turn::rank));
  private int running;
  private long runningBytes;

  /** When a sound disk will have finished all that it has been given. */
  private long dueAt;

  SyncQueue(LongSupplier millis) {
    this.millis = millis;
  }

  /** Fails without running the sync if the writer leaves while it waits. */
  void run(long bytes, LocalStore.Writer writer, Sync sync)
      throws IOException, InterruptedException {
    if (bytes <= TINY_BYTES) {
      sync.run();
      return;
    }
    awaitTurn(bytes, writer);
    try {
      sync.run();
    } finally {
      end(bytes);
    }
  }

  private void awaitTurn(long bytes, LocalStore.Writer writer)
      throws IOException, InterruptedException {
    long rank = millis.getAsLong() + bytes / BYTES_PER_YIELDED_MILLI;
    var turn = new Turn(bytes, rank, lock.newCondition());
    lock.lock();
    try {
      waiting.add(turn);
      while (!comesWithinATick(turn)) {
        boolean sound = millis.getAsLong() <= dueAt;
        lock.unlock();
        try {
          if (!writer.waits()) {
            throw new IOException("its writer has left");
          } else if (sound) {
            writer.excuse();
          }
        } finally {
          lock.lock();
        }
      }
      dueAt = (running == 0 ? millis.getAsLong() : dueAt) + LocalStore.tolerableMillis(bytes);
      running++;
      runningBytes += bytes;
    } finally {
      waiting.remove(turn);
      wakeNext();
      lock.unlock();
    }
  }

  private boolean comesWithinATick(Turn turn) throws InterruptedException {
    for (long left = MILLISECONDS.toNanos(LocalStore.Writer.TICK_MILLIS); !hasCome(turn); ) {
      if (left <= 0) {
        return false;
      }
      left = turn.come.awaitNanos(left);
    }
    return true;
  }

  private boolean hasCome(Turn turn) {
    return turn.equals(waiting.peek())
        && (running < LEAST_AT_ONCE || runningBytes + turn.bytes <= MOST_BYTES_AT_ONCE);
  }

  private void end(long bytes) {
    lock.lock();
    try {
      running--;
      runningBytes -= bytes;
      // Time that a quick disk has saved doesn't excuse it when it hangs.
      dueAt = Math.min(dueAt, millis.getAsLong() + LocalStore.tolerableMillis(runningBytes));
      wakeNext();
    } finally {
      lock.unlock();
    }
  }

  private void wakeNext() {
    Turn next = waiting.peek();
    if (next != null && hasCome(next)) {
      next.come.signal();
    }
  }
}
