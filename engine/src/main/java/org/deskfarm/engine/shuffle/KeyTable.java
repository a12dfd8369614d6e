package org.deskfarm.engine.shuffle;

/** Finds the row that has a key. Open addressing, at most half full. */
final class KeyTable {
  static final int BYTES_PER_ROW = 4 * Long.BYTES;

  private static final int FIRST_SLOTS = 64;

  private final Rows rows;

  /** The upper half of the key's hash, then the row's number plus one; zero if empty. */
  private long[] slots = new long[FIRST_SLOTS];

  KeyTable(Rows rows) {
    this.rows = rows;
  }

  /**
   * Returns the earlier row with this row's key. If there is none, adds this row and returns it.
   */
  int findOrAdd(int row, long keyHash) {
    long tag = keyHash & 0xffffffff00000000L;
    int mask = slots.length - 1;
    int at = home(tag, mask);
    for (long slot = slots[at]; slot != 0; slot = slots[at]) {
      int earlier = (int) slot - 1;
      if ((slot ^ tag) >>> 32 == 0 && rows.compare(earlier, rows, row, 0, rows.keyFields) == 0) {
        return earlier;
      }
      at = (at + 1) & mask;
    }
    slots[at] = tag | (row + 1);
    if (2 * (row + 1) > slots.length) {
      grow();
    }
    return row;
  }

  void clear() {
    slots = new long[FIRST_SLOTS];
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    int mask = slots.length - 1;
    for (long slot : old) {
      if (slot != 0) {
        int at = home(slot, mask);
        while (slots[at] != 0) {
          at = (at + 1) & mask;
        }
        slots[at] = slot;
      }
    }
  }

  /** The top bits of the hash, which a product mixes best. */
  private static int home(long slot, int mask) {
    return (int) (slot >>> Long.numberOfLeadingZeros(mask));
  }
}
