package org.deskfarm.sql.run;

import java.io.IOException;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.TreeMap;
import org.deskfarm.format.scan.Words;
import org.deskfarm.sql.block.BlockColumn;
import org.deskfarm.sql.block.RowBlock;

/** Numbered ranges of sort keys, each of which lasts from its start until the next. */
final class SortedStarts {
  private static final long NONE = -1;

  /** So many words of a key nearly always decide. */
  private static final int WORDS = 4;

  private final byte[][] starts;
  private final long[] fronts;
  private final long[] numbers;

  /** Of a source whose last columns are starts and numbers, in any order. */
  SortedStarts(BlockSource source, RowBlock block) throws IOException {
    TreeMap<byte[], Long> ranges = new TreeMap<>(Arrays::compareUnsigned);
    while (source.next(block)) {
      BlockColumn keys = block.columns().get(block.columns().size() - 2);
      for (int at = 0; at < block.rows(); at++) {
        int from = (int) keys.high[at];
        ranges.put(
            Arrays.copyOfRange(keys.text, from, from + (int) keys.low[at]),
            block.columns().getLast().low[at]);
      }
    }
    starts = ranges.keySet().toArray(byte[][]::new);
    numbers = ranges.values().stream().mapToLong(Long::longValue).toArray();
    fronts = new long[WORDS * starts.length];
    for (int at = 0; at < fronts.length; at++) {
      byte[] start = starts[at / WORDS];
      fronts[at] =
          word(Arrays.copyOf(start, start.length + Long.BYTES), 0, start.length, at % WORDS);
    }
  }

  /** Adds the number of each key's range. An empty key is in none. */
  void find(BlockColumn keys, LongBuffer found) {
    for (int at = 0; at < keys.count; at++) {
      int from = (int) keys.high[at];
      int length = (int) keys.low[at];
      int passed = length == 0 ? 0 : startsUpTo(keys.text, from, length);
      found.put(passed == 0 ? NONE : numbers[passed - 1]);
    }
  }

  private int startsUpTo(byte[] text, int from, int length) {
    long first = word(text, from, length, 0);
    long second = word(text, from, length, 1);
    long third = word(text, from, length, 2);
    long fourth = word(text, from, length, 3);
    int low = 0;
    for (int high = starts.length; low < high; ) {
      int middle = (low + high) >>> 1;
      int at = WORDS * middle;
      int order =
          fronts[at] != first
              ? Long.compare(fronts[at], first)
              : fronts[at + 1] != second
                  ? Long.compare(fronts[at + 1], second)
                  : fronts[at + 2] != third
                      ? Long.compare(fronts[at + 2], third)
                      : Long.compare(fronts[at + 3], fourth);
      if (order == 0) {
        order =
            Arrays.compareUnsigned(
                starts[middle], 0, starts[middle].length, text, from, from + length);
      }
      // With no branch, since each is as likely as not.
      int greater = -order >> 31;
      low = (low & greater) | ((middle + 1) & ~greater);
      high = (middle & greater) | (high & ~greater);
    }
    return low;
  }

  /** One of a key's words, padded with zeros, as a number that sorts as its bytes do. */
  private static long word(byte[] text, int from, int length, int place) {
    int count = Math.min(length - Long.BYTES * place, Long.BYTES);
    long word = count <= 0 ? 0 : Words.first(Words.at(text, from + Long.BYTES * place), count);
    return Long.reverseBytes(word) ^ Long.MIN_VALUE;
  }
}
