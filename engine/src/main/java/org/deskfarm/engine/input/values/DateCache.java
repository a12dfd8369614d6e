package org.deskfarm.engine.input.values;

import org.deskfarm.format.scan.Digits;

/**
 * Remembers what date each spelling stands for. Ten years have only 3,650 days, so any spelling can
 * be read once by the JDK, and after that at the price of a look-up. A key is any three numbers.
 */
public final class DateCache {
  private static final int ENTRY = 4;
  private static final int FIRST_BITS = 3;
  private static final int MOST_BITS = 17;
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** The key and then the date, which is never zero: it has a year. */
  private long[] entries = new long[ENTRY << FIRST_BITS];

  private int bits = FIRST_BITS;
  private int size;

  /** {@link Digits#NOT_PLAIN} if it is new. */
  public long get(long first, long second, long third) {
    long date = entries[find(first, second, third) + ENTRY - 1];
    return date == 0 ? Digits.NOT_PLAIN : date;
  }

  public void put(long first, long second, long third, long date) {
    if (++size > 1 << (bits - 1)) {
      grow();
    }
    int at = find(first, second, third);
    entries[at] = first;
    entries[at + 1] = second;
    entries[at + 2] = third;
    entries[at + 3] = date;
  }

  /** At its largest it starts afresh, since what is still in use soon comes back. */
  private void grow() {
    long[] old = bits < MOST_BITS ? entries : new long[0];
    bits = Math.min(bits + 1, MOST_BITS);
    entries = new long[ENTRY << bits];
    size = old.length == 0 ? 1 : size;
    for (int at = 0; at < old.length; at += ENTRY) {
      if (old[at + 3] != 0) {
        System.arraycopy(old, at, entries, find(old[at], old[at + 1], old[at + 2]), ENTRY);
      }
    }
  }

  private int find(long first, long second, long third) {
    long[] table = entries;
    long hash = ((first * MULTIPLIER + second) * MULTIPLIER + third) * MULTIPLIER;
    int at = ENTRY * (int) (((hash ^ hash >>> 32) * MULTIPLIER) >>> -bits);
    while (((table[at] ^ first) | (table[at + 1] ^ second) | (table[at + 2] ^ third)) != 0
        && table[at + 3] != 0) {
      at = (at + ENTRY) & (table.length - 1);
    }
    return at;
  }
}
