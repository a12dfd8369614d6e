package org.deskfarm.engine.shuffle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.deskfarm.format.column.Bits;

/**
 * Lays columns end to end in a few words for each row, so that rows sort as their words do: by the
 * last column, which is no field, and then by the others. Every loop here does the same to each
 * row, so the compiler can use vectors, and only the words have to be moved one by one.
 */
final class RowPacking {
  /** The bits of a column from {@code skipped} up, which lie in a word from {@code shift} up. */
  private record Part(int column, int word, int skipped, long mask, int shift, boolean first) {}

  /** The top bit of each word is inverted, which turns its unsigned order into the signed one. */
  private static final long SIGN = Long.MIN_VALUE;

  private final List<Part> parts = new ArrayList<>();
  private final long[] bases;
  private final long[] limits;
  private int words = 1;
  private int free = Long.SIZE;

  /** Each column gets its width, and the range of that width which is centred on its values. */
  RowPacking(long[] smallest, long[] largest, int[] widths) {
    bases = new long[widths.length];
    limits = new long[widths.length];
    for (int column = 0; column < widths.length; column++) {
      long span = mask(widths[column]);
      long room = (span - (largest[column] - smallest[column])) >>> 1;
      long base =
          smallest[column] < Long.MIN_VALUE + room ? Long.MIN_VALUE : smallest[column] - room;
      bases[column] = Math.min(base, Long.MAX_VALUE - span);
      limits[column] = bases[column] + span;
    }
    for (int i = 0; i < widths.length; i++) {
      int column = Math.floorMod(i - 1, widths.length);
      add(column, widths[column]);
    }
  }

  /** The bits that values need, from one up to another. */
  static int width(long smallest, long largest) {
    return Bits.length(largest - smallest);
  }

  int words() {
    return words;
  }

  boolean covers(int column, long smallest, long largest) {
    return smallest >= bases[column] && largest <= limits[column];
  }

  /** Writes one word of the first so many rows. */
  void pack(int word, long[][] columns, int count, long[] into) {
    Arrays.fill(into, 0, count, SIGN);
    for (int i = 0; i < parts.size(); i++) {
      Part part = parts.get(i);
      if (part.word == word && part.mask != 0) {
        pack(part, bases[part.column], columns[part.column], count, into);
      }
    }
  }

  /** Writes some columns of the first so many rows: from one up to, but not including, another. */
  void unpack(long[][] packed, int count, int from, int to, long[][] columns) {
    for (int i = 0; i < parts.size(); i++) {
      Part part = parts.get(i);
      if (part.column < from || part.column >= to) {
        continue;
      }
      if (part.mask == 0) {
        Arrays.fill(columns[part.column], 0, count, bases[part.column]);
      } else {
        unpack(part, bases[part.column], packed[part.word], count, columns[part.column]);
      }
    }
  }

  private void add(int column, int width) {
    int left = width;
    do {
      if (free == 0 && left > 0) {
        words++;
        free = Long.SIZE;
      }
      int bits = Math.min(left, free);
      free -= bits;
      parts.add(new Part(column, words - 1, left - bits, mask(bits), free, left == width));
      left -= bits;
    } while (left > 0);
  }

  private static long mask(int bits) {
    return bits == 0 ? 0 : -1L >>> -bits;
  }

  private static void pack(Part part, long base, long[] cells, int count, long[] words) {
    long mask = part.mask;
    int skipped = part.skipped;
    int shift = part.shift;
    for (int row = 0; row < count; row++) {
      words[row] ^= (((cells[row] - base) >>> skipped) & mask) << shift;
    }
  }

  private static void unpack(Part part, long base, long[] words, int count, long[] cells) {
    long mask = part.mask;
    int skipped = part.skipped;
    int shift = part.shift;
    long kept = part.first ? 0 : -1;
    long added = base & ~kept;
    for (int row = 0; row < count; row++) {
      cells[row] =
          (cells[row] & kept) + added + ((((words[row] ^ SIGN) >>> shift) & mask) << skipped);
    }
  }
}
