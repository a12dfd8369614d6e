package org.deskfarm.engine.input.parquet;

import dev.hardwood.metadata.PhysicalType;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.deskfarm.format.scan.Words;

/** Some consecutive values of one column, which may come from several pages. */
public final class ParquetBatch {
  private static final long ODD = 0x9e3779b97f4a7c15L;

  private final boolean binary;
  private final boolean[] nulls;

  /** Whole numbers, 0 and 1 for booleans, and the bits of floats and doubles. */
  final long[] numbers;

  final int[] starts;
  final int[] lengths;
  private byte[] text = new byte[Long.BYTES];
  private int textBytes;
  private int size;
  private boolean hasNulls;

  /** Of the batches that have been passed, each taken after its last use. */
  private final CRC32C passedStrings = new CRC32C();

  private long passedNumbers;

  ParquetBatch(PhysicalType type, int capacity) {
    binary = isBinary(type);
    nulls = new boolean[capacity];
    numbers = new long[binary ? 0 : capacity];
    starts = new int[binary ? capacity : 0];
    lengths = new int[starts.length];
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
    textBytes = 0;
  }

  boolean hasNulls() {
    return hasNulls;
  }

  /** A copy. */
  byte[] bytes(int at) {
    return Arrays.copyOfRange(text, starts[at], starts[at] + lengths[at]);
  }

  /** Strings may share their bytes here, or have others between them. */
  public byte[] text() {
    return text;
  }

  public int start(int at) {
    return starts[at];
  }

  /** 0 for a null. */
  public int length(int at) {
    return lengths[at];
  }

  boolean isAllAscii() {
    if (Words.areAscii(text, 0, textBytes)) {
      return true;
    }
    // That has seen other bytes too.
    for (int at = 0; at < size; at++) {
      for (int each = starts[at]; each < starts[at] + lengths[at]; each++) {
        if (text[each] < 0) {
          return false;
        }
      }
    }
    return true;
  }

  /** How many more values fit. */
  int room() {
    return nulls.length - size;
  }

  /** Gives the place of these bytes in the {@link #text}. */
  int keep(byte[] bytes, int from, int length) {
    int at = textBytes;
    textBytes = Math.addExact(at, length);
    if (text.length - Long.BYTES < textBytes) {
      text = Arrays.copyOf(text, Math.addExact(textBytes, at / 2 + Long.BYTES));
    }
    System.arraycopy(bytes, from, text, at, length);
    return at;
  }

  /** Writes the values of a dictionary that has them at these places, after the last. */
  void lookUp(ParquetBatch dictionary, int[] codes, int count) {
    if (!binary) {
      for (int each = 0; each < count; each++) {
        numbers[size + each] = dictionary.numbers[codes[each]];
      }
      return;
    }
    long total = 0;
    for (int each = 0; each < count; each++) {
      starts[size + each] = textBytes + dictionary.starts[codes[each]];
      lengths[size + each] = dictionary.lengths[codes[each]];
      total += lengths[size + each];
    }
    if (dictionary.textBytes <= total + (long) Long.BYTES * count) {
      var _ = keep(dictionary.text, 0, dictionary.textBytes);
      return;
    }
    for (int each = 0; each < count; each++) {
      starts[size + each] =
          keep(dictionary.text, dictionary.starts[codes[each]], lengths[size + each]);
    }
  }

  /**
   * Adds so many rows, of which those that aren't null have been written after the last.
   *
   * @param levels for each row, 0 if it is null. Unread if all are {@code present}
   */
  void add(int count, int present, int[] levels) {
    Arrays.fill(nulls, size, size + count, false);
    for (int at = size + count - 1, from = size + present - 1; from < at; at--) {
      boolean isNull = levels[at - size] == 0;
      nulls[at] = isNull;
      if (binary) {
        starts[at] = isNull ? 0 : starts[from];
        lengths[at] = isNull ? 0 : lengths[from];
      } else {
        numbers[at] = isNull ? 0 : numbers[from];
      }
      from -= isNull ? 0 : 1;
    }
    hasNulls = (size > 0 && hasNulls) || present < count;
    size += count;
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
        passedStrings.update(text, starts[at], lengths[at]);
      }
      passedNumbers =
          Long.rotateLeft((passedNumbers ^ (binary ? lengths[at] : numbers[at])) * ODD, 29);
    }
    clear();
    return passedNumbers ^ passedStrings.getValue();
  }
}
