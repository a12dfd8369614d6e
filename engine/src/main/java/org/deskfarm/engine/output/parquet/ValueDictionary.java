package org.deskfarm.engine.output.parquet;

import java.util.Arrays;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.scan.Words;

/** The distinct values of a column in one row group, in their plain encoding. */
final class ValueDictionary {
  final PageBytes values = new PageBytes();

  /** Each value's start, and then their end. */
  private int[] starts = new int[16];

  /** A value's number plus one, or 0. */
  private int[] slots = new int[32];

  private int count;

  int count() {
    return count;
  }

  /** The number of the value that has just been added to the end. A repeat is taken off again. */
  int intern() {
    int slot = find(starts[count], values.size());
    if (slots[slot] != 0) {
      values.truncate(starts[count]);
      return slots[slot] - 1;
    }
    slots[slot] = ++count;
    if (count == starts.length) {
      starts = Arrays.copyOf(starts, 2 * count);
      slots = new int[4 * count];
      starts[count] = values.size();
      for (int value = 0; value < count; value++) {
        slots[find(starts[value], starts[value + 1])] = value + 1;
      }
    }
    starts[count] = values.size();
    return count - 1;
  }

  /** The slot that has these bytes' value, or else a free one. */
  private int find(int from, int to) {
    byte[] bytes = values.array();
    long hash = 0;
    for (int at = from; at < to; at += Long.BYTES) {
      int spare = Math.max(0, at + Long.BYTES - to);
      hash = ObjectIds.hash(hash + (Words.at(bytes, at) << (Byte.SIZE * spare)));
    }
    int slot = (int) hash & (slots.length - 1);
    for (int known; (known = slots[slot]) != 0; slot = (slot + 1) & (slots.length - 1)) {
      if (Arrays.equals(bytes, starts[known - 1], starts[known], bytes, from, to)) {
        break;
      }
    }
    return slot;
  }
}
