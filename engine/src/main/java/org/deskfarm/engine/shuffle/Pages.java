package org.deskfarm.engine.shuffle;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Arrays of one size, which a worker's tasks pass on to each other. A new array has to be cleared,
 * lies outside the cache, and may be memory that the system has yet to provide.
 */
final class Pages {
  static final int WORDS = 1024;

  /** Enough for a few maps of one chunk each. */
  private static final int MOST_KEPT = (16 << 20) / (WORDS * Long.BYTES);

  private static final Deque<long[]> FREE = new ArrayDeque<>();

  /** Weakly held, so that they never count against a task's memory cap. */
  private static final Deque<WeakReference<long[]>> MORE = new ArrayDeque<>();

  private Pages() {}

  /** It may hold anything. */
  static long[] take() {
    long[] free;
    synchronized (FREE) {
      free = FREE.pollLast();
      while (free == null && !MORE.isEmpty()) {
        free = MORE.removeLast().get();
      }
    }
    return free != null ? free : new long[WORDS];
  }

  static void giveBack(long[] page) {
    synchronized (FREE) {
      if (FREE.size() < MOST_KEPT) {
        FREE.add(page);
      } else {
        MORE.add(new WeakReference<>(page));
      }
    }
  }
}
