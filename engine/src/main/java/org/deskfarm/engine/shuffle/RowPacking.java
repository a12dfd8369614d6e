package org.deskfarm.engine.shuffle;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.column.Bits;

/**
 * Lays the columns of one batch end to end in a few words for each row, each at the width that the
 * batch needs. Every loop here does the same to each row, so the compiler can use vectors, and only
 * the words have to be moved one by one. A text's column is its lengths. The last column is the low
 * bits of the rows' sections.
 */
final class RowPacking {
  /** The bits of a column from {@code skipped} up, which lie in a word from {@code shift} up. */
  private record Part(int column, long base, int skipped, long mask, int shift) {}

  private final List<List<Part>> words = new ArrayList<>();
  private int filled;

  RowPacking(Rows rows, int sectionBits) {
    words.add(new ArrayList<>());
    for (int field = 0; field < rows.width; field++) {
      if (rows.isText[field]) {
        add(field, 0, Bits.length(Rows.length(union(rows.columns[field], rows.size))));
      } else {
        addNumbers(field, rows.columns[field], rows.size);
      }
    }
    add(rows.width, 0, sectionBits);
  }

  int words() {
    return words.size();
  }

  /** How many of a word's bytes are used. */
  int bytes(int word) {
    return word < words.size() - 1 ? Long.BYTES : Bits.nextByte(filled);
  }

  /** Writes one word of every row. */
  void pack(int word, Rows rows, long[] sections, long[] into) {
    long kept = 0;
    for (Part part : words.get(word)) {
      long[] cells = part.column < rows.width ? rows.columns[part.column] : sections;
      pack(part, cells, rows.size, kept, into);
      kept = -1;
    }
  }

  private static void pack(Part part, long[] cells, int count, long kept, long[] words) {
    long base = part.base;
    long mask = part.mask;
    int skipped = part.skipped;
    int shift = part.shift;
    for (int row = 0; row < count; row++) {
      words[row] = (words[row] & kept) | (((cells[row] - base) >>> skipped) & mask) << shift;
    }
  }

  /** Takes one word of some rows, after all the words before it. Unused bytes may be anything. */
  void unpack(int word, long[] packed, int from, int to, Rows rows, long[] sections) {
    for (Part part : words.get(word)) {
      long[] cells = part.column < rows.width ? rows.columns[part.column] : sections;
      if (part.skipped == 0) {
        unpackStart(part, packed, from, to, cells);
      } else {
        unpackRest(part, packed, from, to, cells);
      }
    }
  }

  private void addNumbers(int field, long[] cells, int count) {
    long smallest = Long.MAX_VALUE;
    long largest = Long.MIN_VALUE;
    for (int row = 0; row < count; row++) {
      smallest = Math.min(smallest, cells[row]);
      largest = Math.max(largest, cells[row]);
    }
    add(field, smallest, Bits.length(largest - smallest));
  }

  private void add(int column, long base, int width) {
    int done = 0;
    do {
      if (filled == Long.SIZE && width > 0) {
        words.add(new ArrayList<>());
        filled = 0;
      }
      int bits = Math.min(width - done, Long.SIZE - filled);
      words.getLast().add(new Part(column, base, done, bits == 0 ? 0 : -1L >>> -bits, filled));
      filled += bits;
      done += bits;
    } while (done < width);
  }

  private static long union(long[] cells, int count) {
    long all = 0;
    for (int row = 0; row < count; row++) {
      all |= cells[row];
    }
    return all;
  }

  private static void unpackStart(Part part, long[] words, int from, int to, long[] cells) {
    long base = part.base;
    long mask = part.mask;
    int shift = part.shift;
    for (int row = from; row < to; row++) {
      cells[row] = base + ((words[row] >>> shift) & mask);
    }
  }

  private static void unpackRest(Part part, long[] words, int from, int to, long[] cells) {
    long mask = part.mask;
    int skipped = part.skipped;
    for (int row = from; row < to; row++) {
      cells[row] += (words[row] & mask) << skipped;
    }
  }
}
