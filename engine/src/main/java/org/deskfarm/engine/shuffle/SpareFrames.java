package org.deskfarm.engine.shuffle;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Buffers that a worker's merges pass on to each other. A merge holds a frame of each piece from
 * start to end, so the collector would copy new ones, into memory that the system has yet to
 * provide.
 */
final class SpareFrames {
  private static final int STEP_BYTES = 512;

  /** By size. Weakly held, so that they never count against a task's memory cap. */
  private static final Map<Integer, Deque<WeakReference<byte[]>>> FREE = new HashMap<>();

  private SpareFrames() {}

  /** It may hold anything. */
  static synchronized byte[] take(int leastBytes) {
    int size = Math.ceilDiv(leastBytes, STEP_BYTES) * STEP_BYTES;
    for (var free = FREE.get(size); free != null && !free.isEmpty(); ) {
      byte[] frame = free.removeLast().get();
      if (frame != null) {
        return frame;
      }
    }
    return new byte[size];
  }

  static synchronized void giveBack(byte[] frame) {
    if (frame.length > 0) {
      FREE.computeIfAbsent(frame.length, _ -> new ArrayDeque<>()).add(new WeakReference<>(frame));
    }
  }
}
