package org.deskfarm.engine.input.parquet;

import dev.hardwood.internal.reader.Page;
import dev.hardwood.metadata.PhysicalType;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.zip.CRC32C;

/** Some consecutive values of one column, which may come from several pages. */
public final class ParquetBatch {
  private static final long ODD = 0x9e3779b97f4a7c15L;

  private final boolean binary;
  private final boolean[] nulls;

  /** Whole numbers, 0 and 1 for booleans, and the bits of floats and doubles. */
  private final long[] numbers;

  private final byte[][] strings;
  private int size;
  private boolean hasNulls;

  /** Of the batches that have been passed, each taken after its last use. */
  private final CRC32C passedStrings = new CRC32C();

  private long passedNumbers;

  ParquetBatch(PhysicalType type, int capacity) {
    binary = isBinary(type);
    nulls = new boolean[capacity];
    numbers = new long[binary ? 0 : capacity];
    strings = new byte[binary ? capacity : 0][];
  }

  static boolean isBinary(PhysicalType type) {
    return type == PhysicalType.BYTE_ARRAY
        || type == PhysicalType.FIXED_LEN_BYTE_ARRAY
        || type == PhysicalType.INT96;
  }

  int size() {
    return size;
  }

  boolean isFull() {
    return size == nulls.length;
  }

  public boolean isNull(int at) {
    return nulls[at];
  }

  long number(int at) {
    return numbers[at];
  }

  /** What lies in a null's place means nothing. */
  public long[] numbers() {
    return numbers;
  }

  void clear() {
    size = 0;
  }

  boolean hasNulls() {
    return hasNulls;
  }

  public byte[] bytes(int at) {
    return strings[at];
  }

  boolean isAllAscii() {
    for (int at = 0; at < size; at++) {
      for (int each = 0; !nulls[at] && each < strings[at].length; each++) {
        if (strings[at][each] < 0) {
          return false;
        }
      }
    }
    return true;
  }

  /** Takes as many of a page's values as fit, from a place on, and returns how many. */
  int add(Page page, int from) {
    int count = Math.min(nulls.length - size, page.size() - from);
    switch (page) {
      case Page.ByteArrayPage arrays ->
          System.arraycopy(arrays.values(), from, strings, size, count);
      case Page.LongPage longs -> System.arraycopy(longs.values(), from, numbers, size, count);
      case Page.IntPage ints -> {
        for (int each = 0; each < count; each++) {
          numbers[size + each] = ints.get(from + each);
        }
      }
      case Page.DoublePage doubles -> {
        for (int each = 0; each < count; each++) {
          numbers[size + each] = Double.doubleToRawLongBits(doubles.get(from + each));
        }
      }
      case Page.FloatPage floats ->
          take(count, each -> Float.floatToRawIntBits(floats.get(from + each)));
      case Page.BooleanPage booleans -> take(count, each -> booleans.get(from + each) ? 1 : 0);
    }
    int[] levels = page.definitionLevels();
    int least = 1;
    for (int each = from; levels != null && each < from + count; each++) {
      least = Math.min(least, levels[each]);
    }
    Arrays.fill(nulls, size, size + count, false);
    for (int each = 0; levels != null && least == 0 && each < count; each++) {
      nulls[size + each] = levels[from + each] == 0;
    }
    hasNulls = (size > 0 && hasNulls) || least == 0;
    size += count;
    return count;
  }

  /**
   * Empties it, and returns a digest of all that it has held. What lies in a null's place is left
   * out.
   */
  long pass() {
    for (int at = 0; at < size; at++) {
      if (nulls[at]) {
        passedNumbers++;
        continue;
      } else if (binary) {
        passedStrings.update(strings[at]);
      }
      passedNumbers =
          Long.rotateLeft((passedNumbers ^ (binary ? strings[at].length : numbers[at])) * ODD, 29);
    }
    size = 0;
    return passedNumbers ^ passedStrings.getValue();
  }

  private void take(int count, IntToLongFunction values) {
    for (int each = 0; each < count; each++) {
      numbers[size + each] = values.applyAsLong(each);
    }
  }
}
