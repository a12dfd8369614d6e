package org.deskfarm.format.table;

import java.util.Arrays;
import org.deskfarm.format.scan.Words;

/** Numbers the distinct fields of a column that has few. */
final class Dictionary {
  private static final int MOST_ENTRIES = 255;
  private static final int SLOT_BITS = 10;
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** The distinct fields, in the order of their codes. */
  final Cells entries = new Cells();

  int size;

  /** A code plus one; zero if empty. */
  private final byte[] slots = new byte[1 << SLOT_BITS];

  // The first and the last eight bytes of each entry, which for most are all of it.
  private final long[] fronts = new long[MOST_ENTRIES];
  private final long[] backs = new long[MOST_ENTRIES];

  Dictionary() {
    entries.reserveRows(MOST_ENTRIES);
  }

  /** Gives each row its code, or returns false if too many differ. */
  boolean encode(Cells cells, int rows, long[] codes) {
    Arrays.fill(slots, (byte) 0);
    entries.bytes = cells.bytes;
    size = 0;
    int most = Math.min(MOST_ENTRIES, rows / 2);
    for (int row = 0; row < rows; row++) {
      codes[row] = codeOf(cells.bytes, cells.start(row), cells.end(row));
      if (size >= most) {
        return false;
      }
    }
    return true;
  }

  private int codeOf(byte[] bytes, int start, int end) {
    int length = end - start;
    long front = Words.first(Words.at(bytes, start), length);
    long back = Words.at(bytes, end - Long.BYTES) & (Long.BYTES - length) >> 31;
    int slot = (int) (((front + Long.rotateLeft(back, 29)) * MULTIPLIER) >>> -SLOT_BITS);
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      int code = (slots[slot] & 0xff) - 1;
      if (fronts[code] == front
          && backs[code] == back
          && entries.length(code) == length
          && (length <= 2 * Long.BYTES
              || Arrays.equals(bytes, start, end, bytes, entries.start(code), entries.end(code)))) {
        return code;
      }
    }
    fronts[size] = front;
    backs[size] = back;
    entries.starts[size] = start;
    entries.ends[size] = end;
    slots[slot] = (byte) (size + 1);
    return size++;
  }
}
