package org.deskfarm.sql.run;

import java.io.IOException;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.TreeMap;
import org.deskfarm.sql.block.BlockColumn;
import org.deskfarm.sql.block.RowBlock;

/** Numbered ranges of sort keys, each of which lasts from its start until the next. */
final class SortedStarts {
  private static final long NONE = -1;

  private final byte[][] starts;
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
  }

  /** Adds the number of each key's range. */
  void find(BlockColumn keys, LongBuffer found) {
    for (int at = 0; at < keys.count; at++) {
      int from = (int) keys.high[at];
      int to = from + (int) keys.low[at];
      int low = 0;
      for (int high = starts.length; low < high; ) {
        int middle = (low + high) >>> 1;
        byte[] start = starts[middle];
        if (Arrays.compareUnsigned(start, 0, start.length, keys.text, from, to) <= 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      found.put(low == 0 ? NONE : numbers[low - 1]);
    }
  }
}
