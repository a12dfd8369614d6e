package org.deskfarm.engine.shuffle;

import org.deskfarm.format.ObjectIds;

/**
 * Hashes fields by their content alone, so every PC agrees. It is part of the shuffle's format:
 * maps that hashed differently would send one key to two reducers.
 */
final class RowHash {
  static final long SEED = 0x243f6a8885a308d3L;

  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  private RowHash() {}

  /**
   * Carries on the hashes of the first rows, over fields from {@code firstField} to {@code end}.
   */
  static void extend(long[] hashes, Rows rows, int count, int firstField, int end) {
    for (int field = firstField; field < end; field++) {
      if (rows.isText[field]) {
        extendByTexts(hashes, rows, count, field);
      } else {
        extendByNumbers(hashes, rows.cells, count, field, rows.width);
      }
    }
  }

  static long finish(long hash) {
    return ObjectIds.hash(hash);
  }

  static int partition(long hash, int partitions) {
    return (int) (((finish(hash) >>> 32) * partitions) >>> 32);
  }

  private static void extendByNumbers(
      long[] hashes, long[] cells, int count, int field, int width) {
    for (int row = 0, at = field; row < count; row++, at += width) {
      hashes[row] = mix(hashes[row], cells[at]);
    }
  }

  private static void extendByTexts(long[] hashes, Rows rows, int count, int field) {
    for (int row = 0; row < count; row++) {
      hashes[row] = extendByText(hashes[row], rows, rows.cell(row, field));
    }
  }

  private static long extendByText(long hash, Rows rows, long cell) {
    int offset = Rows.offset(cell);
    int length = Rows.length(cell);
    for (int done = 0; done < length; done += Long.BYTES) {
      hash = mix(hash, rows.word(offset + done, length - done));
    }
    return mix(hash, length);
  }

  /** Shifts on both sides of the product, so a change in the top bit can't be cancelled next. */
  private static long mix(long hash, long value) {
    long mixed = hash ^ value;
    mixed = (mixed ^ (mixed >>> 32)) * MULTIPLIER;
    return mixed ^ (mixed >>> 29);
  }
}
