package org.deskfarm.engine.shuffle;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.column.Bits;

/**
 * Lays columns end to end in a few words for each row. Every loop here does the same to each row,
 * so the compiler can use vectors, and only the words have to be moved one by one.
 */
final class RowPacking {
  /** The bits of a column from {@code skipped} up, which lie in a word from {@code shift} up. */
  private record Part(int column, int word, int skipped, int bits, int shift) {}

  private final Part[] parts;
  private final long[] bases;
  private final int[] widths;
  private final int words;

  /** Each column gets its width, and the range of that width which is centred on its values. */
  RowPacking(long[] smallest, long[] largest, int[] widths) {
    this.widths = widths;
    bases = new long[widths.length];
    List<Part> found = new ArrayList<>();
    int used = 0;
    for (int column = 0; column < widths.length; column++) {
      // The arithmetic wraps, so the range may too.
      long room = mask(widths[column]) - (largest[column] - smallest[column]);
      bases[column] = smallest[column] - (room >>> 1);
      for (int done = 0; done < widths[column]; ) {
        int bits = Math.min(widths[column] - done, Long.SIZE - used % Long.SIZE);
        found.add(new Part(column, used / Long.SIZE, done, bits, used % Long.SIZE));
        done += bits;
        used += bits;
      }
    }
    parts = found.toArray(new Part[0]);
    words = Math.ceilDiv(used, Long.SIZE);
  }

  /** The bits that values need, from one up to another: at least one. */
  static int width(long smallest, long largest) {
    return Bits.length((largest - smallest) | 1);
  }

  int words() {
    return words;
  }

  /** Writes the first so many rows. Returns a column that doesn't fit, or -1. */
  int pack(long[][] columns, int count, long[][] into) {
    for (Part part : parts) {
      long all = pack(part, bases[part.column], columns[part.column], count, into[part.word]);
      if (Bits.length(all) > widths[part.column]) {
        return part.column;
      }
    }
    return -1;
  }

  /** Writes the rows from one up to another into the same places of their columns. */
  void unpack(long[][] packed, int from, int to, long[][] columns) {
    for (Part part : parts) {
      unpack(part, bases[part.column], packed[part.word], from, to, columns[part.column]);
    }
  }

  private static long mask(int bits) {
    return -1L >>> -bits;
  }

  /** Returns all the bits that any cell has, less the base. */
  private static long pack(Part part, long base, long[] cells, int count, long[] words) {
    int skipped = part.skipped;
    int shift = part.shift;
    long kept = shift == 0 ? 0 : -1;
    long all = 0;
    for (int row = 0; row < count; row++) {
      long code = cells[row] - base;
      all |= code;
      words[row] = (words[row] & kept) | code >>> skipped << shift;
    }
    return all;
  }

  private static void unpack(Part part, long base, long[] words, int from, int to, long[] cells) {
    long mask = mask(part.bits);
    int skipped = part.skipped;
    int shift = part.shift;
    long kept = skipped == 0 ? 0 : -1;
    long added = base & ~kept;
    for (int row = from; row < to; row++) {
      cells[row] = (cells[row] & kept) + added + (((words[row] >>> shift) & mask) << skipped);
    }
  }
}
