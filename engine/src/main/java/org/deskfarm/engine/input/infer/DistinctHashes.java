package org.deskfarm.engine.input.infer;

import java.util.Arrays;

/** A set of well-mixed hashes. */
final class DistinctHashes {
  private long[] slots = new long[1 << 10];
  private int size;
  private boolean hasZero;

  void add(long hash) {
    hasZero |= hash == 0;
    int at = (int) (hash >>> Integer.SIZE) & (slots.length - 1);
    while (slots[at] != 0 && slots[at] != hash) {
      at = (at + 1) & (slots.length - 1);
    }
    size += slots[at] == hash ? 0 : 1;
    slots[at] = hash;
    if (size > slots.length / 2) {
      long[] all = take();
      slots = new long[2 * slots.length];
      for (long each : all) {
        add(each);
      }
    }
  }

  /** Leaves it empty. */
  long[] take() {
    long[] all = new long[size + (hasZero ? 1 : 0)];
    for (int at = 0, next = 0; next < size; at++) {
      all[next] = slots[at];
      next += slots[at] != 0 ? 1 : 0;
    }
    Arrays.fill(slots, 0);
    size = 0;
    hasZero = false;
    return all;
  }
}
