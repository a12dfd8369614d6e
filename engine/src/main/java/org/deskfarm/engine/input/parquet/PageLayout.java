package org.deskfarm.engine.input.parquet;

import dev.hardwood.metadata.Encoding;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import org.deskfarm.format.scan.Words;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a page which the library is to decode has all its values. The library makes up any
 * that are missing.
 */
final class PageLayout {
  private static final int BLOCK_UNIT = 128;
  private static final int MINIBLOCK_UNIT = 32;
  private static final int AT_ONCE = 4_096;

  private final byte[] bytes;
  private final int end;
  private long at;

  /** The values lie between those places. The array has a word to spare after the end. */
  PageLayout(byte[] bytes, int from, int end) {
    this.bytes = bytes;
    this.end = end;
    at = from;
  }

  void require(ColumnSchema column, Encoding encoding, int values, @Nullable HybridRuns nulls)
      throws IOException {
    int present = nulls == null ? values : onesAmong(nulls, values);
    if (present == 0) {
      return;
    }
    int bits =
        switch (column.type()) {
          case BOOLEAN -> 1;
          case INT64, DOUBLE -> Long.SIZE;
          case FIXED_LEN_BYTE_ARRAY -> Byte.SIZE * column.typeLength();
          default -> Integer.SIZE;
        };
    switch (encoding) {
      case PLAIN -> skip(Math.ceilDiv((long) present * bits, Byte.SIZE));
      case BYTE_STREAM_SPLIT -> requireThat(end - at == (long) present * bits / Byte.SIZE);
      case RLE -> {
        int length = (int) Words.at(bytes, (int) at);
        skip(Integer.BYTES + Integer.toUnsignedLong(length));
        var _ = onesAmong(new HybridRuns(bytes, (int) at - length, (int) at, 1), present);
      }
      case DELTA_BINARY_PACKED -> {
        // Some writers give the differences of 32-bit numbers more bits than that, or add zeros.
        deltas(present, Long.SIZE);
        for (; at < end; at++) {
          requireThat(bytes[(int) at] == 0);
        }
      }
      case DELTA_LENGTH_BYTE_ARRAY -> deltas(present, Integer.SIZE);
      case DELTA_BYTE_ARRAY -> {
        deltas(present, Integer.SIZE);
        deltas(present, Integer.SIZE);
      }
      default -> {}
    }
  }

  private static int onesAmong(HybridRuns runs, int count) throws IOException {
    int[] some = new int[Math.min(count, AT_ONCE)];
    int ones = 0;
    for (int left = count; left > 0; left -= AT_ONCE) {
      int taken = Math.min(left, AT_ONCE);
      runs.read(some, taken);
      for (int each = 0; each < taken; each++) {
        ones += some[each];
      }
    }
    return ones;
  }

  private void deltas(int count, int mostBits) throws IOException {
    long block = number();
    long miniblocks = number();
    requireThat(
        block > 0
            && block <= Integer.MAX_VALUE
            && block % BLOCK_UNIT == 0
            && miniblocks > 0
            && miniblocks <= block
            && block % (miniblocks * MINIBLOCK_UNIT) == 0
            && number() == count);
    var _ = number();
    long size = block / miniblocks;
    for (long left = count - 1L; left > 0; ) {
      var _ = number();
      long widths = at;
      skip(miniblocks);
      for (int each = 0; each < miniblocks && left > 0; each++, left -= size) {
        int width = Byte.toUnsignedInt(bytes[(int) widths + each]);
        // The last may lack its padding.
        requireThat(
            width <= mostBits && at + Math.ceilDiv(Math.min(left, size) * width, Byte.SIZE) <= end);
        at += size * width / Byte.SIZE;
      }
    }
  }

  private long number() throws IOException {
    long number = 0;
    for (int shift = 0; ; shift += 7) {
      skip(1);
      byte next = bytes[(int) at - 1];
      number |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return number;
      }
    }
  }

  private void skip(long count) throws IOException {
    at += count;
    requireThat(at <= end);
  }

  private static void requireThat(boolean sound) throws IOException {
    if (!sound) {
      throw new IOException("a page's values don't fit its header");
    }
  }
}
