package org.deskfarm.engine.shuffle;

import java.util.Arrays;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.text.ReadBack;

/**
 * Hashes fields by their content alone, so every PC agrees. It is part of the shuffle's format:
 * maps that hashed differently would send one key to two reducers.
 */
final class RowHash {
  static final long SEED = 0x243f6a8885a308d3L;

  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** The processor has an instruction for CRC32C, which is much quicker on a longer text. */
  private static final int LONGEST_MIXED = 32;

  private RowHash() {}

  /** Carries on the hashes of some rows, over fields from {@code firstField} to {@code end}. */
  static void extend(long[] hashes, Rows rows, int from, int to, int firstField, int end) {
    for (int field = firstField; field < end; field++) {
      if (rows.isText[field]) {
        extendByTexts(hashes, rows, from, to, field);
      } else {
        extendByNumbers(hashes, rows.columns[field], from, to);
      }
    }
  }

  /** Starts the hashes of some rows with a number of each, shifted right. */
  static void start(long[] hashes, long[] column, int shift, int from, int to) {
    for (int row = from; row < to; row++) {
      hashes[row] = mix(SEED, column[row] >> shift);
    }
  }

  /** Carries on the hash of one row, from a field to its last. */
  static long extend(long start, Rows rows, int row, int firstField) {
    long hash = start;
    for (int field = firstField; field < rows.width; field++) {
      long cell = rows.cell(row, field);
      hash = rows.isText[field] ? extendByText(hash, rows, cell) : mix(hash, cell);
    }
    return hash;
  }

  /** The sum of the hashes of all the rows. {@code hashes} is working memory. */
  static long sum(Rows rows, long[] hashes) {
    Arrays.fill(hashes, 0, rows.size, SEED);
    extend(hashes, rows, 0, rows.size, 0, rows.width);
    return sum(hashes, 0, rows.size);
  }

  static long sum(long[] hashes, int from, int to) {
    long sum = 0;
    for (int row = from; row < to; row++) {
      sum += hashes[row];
    }
    return sum;
  }

  static long finish(long hash) {
    return ObjectIds.hash(hash);
  }

  private static void extendByNumbers(long[] hashes, long[] column, int from, int to) {
    for (int row = from; row < to; row++) {
      hashes[row] = mix(hashes[row], column[row]);
    }
  }

  private static void extendByTexts(long[] hashes, Rows rows, int from, int to, int field) {
    for (int row = from; row < to; row++) {
      hashes[row] = extendByText(hashes[row], rows, rows.cell(row, field));
    }
  }

  private static long extendByText(long hash, Rows rows, long cell) {
    int offset = Rows.offset(cell);
    int length = Rows.length(cell);
    if (length <= Rows.COPY_SLACK) {
      // As the loop below, with no branch on a length that varies from word to word.
      long one = mix(hash, rows.word(offset, length));
      long two = mix(one, rows.word(offset + Long.BYTES, length - Long.BYTES));
      long mixed =
          hash ^ ((hash ^ one) & -length >> 31) ^ ((one ^ two) & (Long.BYTES - length) >> 31);
      return mix(mixed, length);
    } else if (length > LONGEST_MIXED) {
      return mix(mix(hash, ReadBack.checksum(rows.text, offset, length) & 0xffffffffL), length);
    }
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
