package org.deskfarm.engine.shuffle;

import org.deskfarm.format.column.Bits;

/**
 * Orders many short groups of tied rows at once, by the numbers in their next fields. Sorting each
 * group by itself costs a mispredicted branch or two for each row; here no branch depends on a
 * group's size or order.
 *
 * <p>Each row becomes a word: where its group starts, the bits in which rows of a group differ, and
 * its place in the group. Those words are nearly in order already.
 */
final class TieSorter {
  /** Takes positions in the order whose rows are still to be sorted. */
  interface Unsorted {
    void accept(int from, int to);
  }

  private static final int SAMPLE = 256;
  private static final int PLACE_BITS = 5;
  private static final int LARGEST_GROUP = 24;
  private static final int ROWS_AT_ONCE = 512;
  private static final int CAPACITY = ROWS_AT_ONCE + LARGEST_GROUP + 1;
  private static final int KEY_BITS = Long.SIZE - 1 - Bits.length(CAPACITY) - PLACE_BITS;

  /** Another field is read only while fewer bits than this tell the rows apart. */
  private static final int ENOUGH_BITS = 32;

  /** How many words {@link #sortNearby} holds back. */
  private static final int WINDOW = 6;

  private final Rows rows;

  // For each row that has been collected: its position in the order, its number, and where its
  // group starts in these arrays.
  private final int[] positions = new int[CAPACITY];
  private final int[] members = new int[CAPACITY];
  private final int[] groupStarts = new int[CAPACITY];

  private final long[] digits = new long[CAPACITY];
  private final long[] words = new long[CAPACITY + WINDOW];

  TieSorter(Rows rows) {
    this.rows = rows;
  }

  /** Whether enough of some sorted keys tie to repay a pass that takes no short cut. */
  static boolean areCommon(long[] keys, int count, int shift) {
    int sample = Math.min(count, SAMPLE);
    int tied = 0;
    for (int i = 1; i < sample; i++) {
      tied += (int) ((((keys[i] ^ keys[i - 1]) >>> shift) - 1) >>> 63);
    }
    return tied > sample / 8;
  }

  /**
   * Sorts the rows whose keys tie, and hands on long groups and those that numbers don't decide.
   *
   * @param keys in order, above {@code shift} bits, for the rows from position {@code from} on
   * @param field the first in which rows with one key may differ
   */
  void sort(long[] keys, int count, int shift, int[] order, int from, int field, Unsorted rest) {
    int collected = 0;
    int place = 0;
    for (int i = 0; i < count; i++) {
      long difference = i + 1 < count ? (keys[i] ^ keys[i + 1]) >>> shift : 1;
      int tiesWithNext = (int) ((difference - 1) >> 63);
      positions[collected] = from + i;
      groupStarts[collected] = collected - place;
      collected -= tiesWithNext | -place >> 31;
      place = (place + 1) & tiesWithNext;
      if (place == LARGEST_GROUP) {
        int start = i + 1 - place;
        i = lastTie(keys, count, shift, i);
        rest.accept(from + start, from + i + 1);
        collected -= place;
        place = 0;
      }
      if (collected - place >= ROWS_AT_ONCE) {
        sortCollected(collected, order, field, rest);
        collected = 0;
      }
    }
    sortCollected(collected, order, field, rest);
  }

  private static int lastTie(long[] keys, int count, int shift, int first) {
    int last = first;
    while (last + 1 < count && (keys[last + 1] ^ keys[first]) >>> shift == 0) {
      last++;
    }
    return last;
  }

  private void sortCollected(int count, int[] order, int firstField, Unsorted rest) {
    startWords(count, order);
    int used = 0;
    int field = firstField;
    for (; field < rows.width && !rows.isText[field] && used < ENOUGH_BITS; field++) {
      int differing = Bits.length(loadDigits(rows.columns[field], count));
      int taken = Math.min(differing, KEY_BITS - used);
      if (taken > 0) {
        appendDigits(count, differing, taken);
        used += taken;
      }
      if (taken < differing) {
        break;
      }
    }
    if (used > 0) {
      appendPlaces(count);
      sortNearby(count);
      sortStragglers(count);
      reorder(count, order);
    }
    if (field < rows.width) {
      handOnTies(count, used > 0 ? PLACE_BITS : 0, rest);
    }
  }

  private void startWords(int count, int[] order) {
    for (int i = 0; i < count; i++) {
      members[i] = order[positions[i]];
      words[i] = groupStarts[i];
    }
  }

  /** Returns the bits in which some row differs from the first of its group. */
  private long loadDigits(long[] column, int count) {
    long differences = 0;
    for (int i = 0; i < count; i++) {
      // Flipping the top bit turns signed order into unsigned.
      digits[i] = column[members[i]] ^ Long.MIN_VALUE;
    }
    for (int i = 0; i < count; i++) {
      differences |= digits[i] ^ digits[groupStarts[i]];
    }
    return differences;
  }

  private void appendDigits(int count, int differing, int taken) {
    for (int i = 0; i < count; i++) {
      words[i] = words[i] << taken | digits[i] << -differing >>> -taken;
    }
  }

  private void appendPlaces(int count) {
    for (int i = 0; i < count; i++) {
      words[i] = words[i] << PLACE_BITS | (i - groupStarts[i]);
    }
  }

  /** Passes the words through a sorted window, which sorts any group that fits in it. */
  private void sortNearby(int count) {
    long[] words = this.words;
    for (int i = count; i < count + WINDOW; i++) {
      words[i] = Long.MAX_VALUE;
    }
    long first = 0;
    long second = 0;
    long third = 0;
    long fourth = 0;
    long fifth = 0;
    long sixth = 0;
    for (int i = 0; i < count + WINDOW; i++) {
      long word = words[i];
      // The zeros that the window starts with come out first, and are overwritten.
      words[Math.max(0, i - WINDOW)] = Math.min(first, word);
      first = Math.min(second, Math.max(first, word));
      second = Math.min(third, Math.max(second, word));
      third = Math.min(fourth, Math.max(third, word));
      fourth = Math.min(fifth, Math.max(fourth, word));
      fifth = Math.min(sixth, Math.max(fifth, word));
      sixth = Math.max(sixth, word);
    }
  }

  private void sortStragglers(int count) {
    for (int i = 1; i < count; i++) {
      long word = words[i];
      if (words[i - 1] > word) {
        int at = i;
        for (; at > 0 && words[at - 1] > word; at--) {
          words[at] = words[at - 1];
        }
        words[at] = word;
      }
    }
  }

  private void reorder(int count, int[] order) {
    for (int i = 0; i < count; i++) {
      order[positions[i]] = members[groupStarts[i] + ((int) words[i] & ((1 << PLACE_BITS) - 1))];
    }
  }

  private void handOnTies(int count, int shift, Unsorted rest) {
    for (int i = 0; i + 1 < count; i++) {
      if ((words[i] ^ words[i + 1]) >>> shift == 0) {
        int start = i;
        i = lastTie(words, count, shift, i);
        rest.accept(positions[start], positions[i] + 1);
      }
    }
  }
}
