package org.deskfarm.api;

import java.util.Arrays;
import java.util.Objects;

/** A read-only column of whole numbers. */
public final class Longs {
  final long[] values;
  private final int size;

  Longs(long[] values, int size) {
    this.values = values;
    this.size = size;
  }

  /** A view of the array, which is not copied. */
  public static Longs of(long... values) {
    return new Longs(values, values.length);
  }

  public int size() {
    return size;
  }

  public long get(int index) {
    return values[Objects.checkIndex(index, size)];
  }

  /** A copy, which is the job's to change or keep. */
  public long[] toArray() {
    return Arrays.copyOf(values, size);
  }
}
