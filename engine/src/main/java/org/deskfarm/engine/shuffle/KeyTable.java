package org.deskfarm.engine.shuffle;

/** Finds the row that has a key. Open addressing, at most half full. */
final class KeyTable {
  static final int BYTES_PER_ROW = 4 * Long.BYTES;
  static final int ABSENT = -1;

  private static final int FIRST_SLOTS = 64;

  private final Rows rows;

  /** The upper half of the key's hash, then one more than the row's number; zero if empty. */
  private long[] slots = new long[FIRST_SLOTS];

  private final long[] found = new long[RecordSink.MAX_WAITING];
  private int size;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
  private long prefetched;

  KeyTable(Rows rows) {
    this.rows = rows;
  }

  /** The row that was added with the same key as this one, or {@link #ABSENT}. */
  int find(int row, long keyHash) {
    for (int at = home(keyHash); slots[at] != 0; at = after(at)) {
      int earlier = (int) slots[at] - 1;
      if ((slots[at] ^ keyHash) >>> 32 == 0 && rows.same(earlier, rows, row, rows.keyFields)) {
        return earlier;
      }
    }
    return ABSENT;
  }

  /**
   * Reads what {@link #find} will for these hashes. Here no branch depends on what is read, so the
   * processor waits for all of it at once, and not for one cache line after another.
   */
  void prefetch(long[] keyHashes, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      found[i] = slots[home(keyHashes[i])];
    }
    for (int field = 1; field < rows.width; field++) {
      sum += sum(rows.columns[field], count);
    }
    for (int i = 0; i < count; i++) {
      found[i] = rows.cell(Math.max(0, (int) found[i] - 1), 0);
    }
    for (int i = 0; i < count && rows.isText[0]; i++) {
      sum += rows.text[Rows.offset(found[i])];
    }
    prefetched = sum;
  }

  void add(int row, long keyHash) {
    put((keyHash & 0xffffffff00000000L) | (row + 1));
    if (2 * ++size > slots.length) {
      long[] old = slots;
      slots = new long[2 * old.length];
      for (long slot : old) {
        if (slot != 0) {
          put(slot);
        }
      }
    }
  }

  void clear() {
    slots = new long[FIRST_SLOTS];
    size = 0;
  }

  private long sum(long[] column, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += column[Math.max(0, (int) found[i] - 1)];
    }
    return sum;
  }

  private void put(long slot) {
    int at = home(slot);
    while (slots[at] != 0) {
      at = after(at);
    }
    slots[at] = slot;
  }

  /** The top bits of the hash, which a product mixes best. */
  private int home(long hash) {
    return (int) (hash >>> Long.numberOfLeadingZeros(slots.length - 1));
  }

  private int after(int at) {
    return (at + 1) & (slots.length - 1);
  }
}
