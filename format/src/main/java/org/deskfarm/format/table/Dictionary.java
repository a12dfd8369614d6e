package org.deskfarm.format.table;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.deskfarm.format.scan.Words;

/** Numbers the distinct fields of a column that has few. */
final class Dictionary {
  private static final int MOST_ENTRIES = 255;
  private static final int SLOT_BITS = 10;
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** By a length of up to a word, which of its bytes are the field's. */
  private static final long[] FRONTS =
      LongStream.range(0, 16).map(n -> Words.first(-1, (int) n)).toArray();

  /** The distinct fields, in the order of their codes. */
  final Cells entries = new Cells();

  int size;

  /** A code plus one; zero if empty. */
  private final byte[] slots = new byte[1 << SLOT_BITS];

  // The first and the last eight bytes of each entry, which for most are all of it.
  private final long[] fronts = new long[MOST_ENTRIES + 1];
  private final long[] backs = new long[MOST_ENTRIES + 1];

  /** -1 where those aren't all of it, and for the code that an empty slot gives. */
  private final int[] shortLengths = new int[MOST_ENTRIES + 1];

  Dictionary() {
    entries.reserveRows(MOST_ENTRIES);
    shortLengths[MOST_ENTRIES] = -1;
  }

  /** Gives each row its code, or returns false if too many differ. */
  boolean encode(Cells cells, int rows, long[] codes) {
    Arrays.fill(slots, (byte) 0);
    entries.bytes = cells.bytes;
    size = 0;
    int most = Math.min(MOST_ENTRIES, rows / 2);
    byte[] bytes = cells.bytes;
    int[] starts = cells.starts;
    int[] ends = cells.ends;
    for (int row = 0; row < rows; row++) {
      int length = ends[row] - starts[row];
      long front = Words.at(bytes, starts[row]) & FRONTS[Math.min(length, Long.BYTES) & 15];
      long back = Words.at(bytes, ends[row] - Long.BYTES) & (Long.BYTES - length) >> 31;
      int code = (slots[slotOf(front, back)] - 1) & 0xff;
      // Most rows have a short text that lies in its first slot.
      if (((fronts[code] ^ front) | (backs[code] ^ back) | (shortLengths[code] ^ length)) != 0) {
        code = codeOf(bytes, starts[row], ends[row], front, back);
        if (size >= most) {
          return false;
        }
      }
      codes[row] = code;
    }
    return true;
  }

  private static int slotOf(long front, long back) {
    return (int) (((front + Long.rotateLeft(back, 29)) * MULTIPLIER) >>> -SLOT_BITS);
  }

  private int codeOf(byte[] bytes, int start, int end, long front, long back) {
    int length = end - start;
    int slot = slotOf(front, back);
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
    shortLengths[size] = length <= 2 * Long.BYTES ? length : -1;
    entries.starts[size] = start;
    entries.ends[size] = end;
    slots[slot] = (byte) (size + 1);
    return size++;
  }
}
