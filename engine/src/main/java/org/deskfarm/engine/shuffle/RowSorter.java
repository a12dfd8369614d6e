package org.deskfarm.engine.shuffle;

import java.util.Arrays;
import org.deskfarm.format.column.Bits;
import org.deskfarm.format.column.Sums;

/**
 * Sorts row numbers by all of their rows' fields, mostly without comparing them. Records whose keys
 * tie are thus in one order, whichever map or run they came from.
 *
 * <p>A row is read as a string of 64-bit digits: one for a number, and one for every seven bytes of
 * a text. Each digit is cut down to the bits in which the rows at hand differ, and as many as fit
 * are packed into one word, above the row's position. Those words are radix sorted. Rows that still
 * tie are sorted again, on the bits that did not fit.
 *
 * <p>Sorting many short groups of ties, each by itself, costs a mispredicted branch or two for each
 * row. So where keys mostly tie, the rows are first dealt by the top bits of their first value, and
 * only the few groups which that leaves out of order are sorted again.
 */
final class RowSorter {
  /** Working memory for each row that is sorted at once. */
  static final int BYTES_PER_ROW = 3 * Long.BYTES + Integer.BYTES;

  private static final int COMPARISON_LIMIT = 24;

  // The bits beyond so many passes would part few rows that these don't.
  private static final int NUMBER_PASSES = 3;
  private static final int TEXT_PASSES = 4;

  /** These part rows whose keys are spread evenly, as those of a small piece mostly are. */
  private static final int SHORT_PASSES = 2;

  private static final int LOOKED_AT = 128;

  /** Fewer rows than this are not dealt by their values, nor tell whether that pays. */
  private static final int FEWEST_DEALT = 512;

  private static final int TEXT_DIGIT_BYTES = 7;

  /** The low byte of a text's digit is how many bytes were left, or this if more digits follow. */
  private static final int MORE_TEXT = 8;

  private final Rows rows;
  private final RadixSort radix = new RadixSort();
  private final long[] few = new long[COMPARISON_LIMIT];
  private long[] words = new long[0];
  private long[] digits = new long[0];
  private long[] dealt = new long[0];
  private int[] unsorted = new int[0];

  /** Ranges still to sort, four ints each. Not recursion: long keys would overflow the stack. */
  private int[] pending = new int[64];

  private int pendingSize;

  // The digit that the range at hand has reached, and what the last load found there.
  private int field;
  private int textOffset;
  private long smallest;
  private long largest;
  private int rowsWithMoreText;

  /** As the last large range had it. */
  private boolean tiesAreCommon = true;

  /** Whether the last sort's rows would mostly have been parted by a short key. */
  private boolean shortKeysServe;

  /** Until its first range has been taken, the rows of the sort at hand. */
  private int wholeCount;

  /** Whether the range at hand is all the rows, as they lie. */
  private boolean inPlace;

  RowSorter(Rows rows) {
    this.rows = rows;
  }

  /** Lists all the rows in order. */
  void sortAll(int[] order) {
    for (int row = 0, size = rows.size; row < size; row++) {
      order[row] = row;
    }
    inPlace = true;
    sort(order, 0, rows.size);
    inPlace = false;
  }

  void sort(int[] order, int from, int to) {
    int count = to - from;
    if (isSorted(order, from, to)) {
      return;
    }
    if (words.length < count) {
      int capacity = count + count / 8;
      words = new long[capacity];
      digits = new long[capacity];
      unsorted = new int[capacity];
    }
    field = 0;
    textOffset = 0;
    wholeCount = count;
    schedule(order, from, to);
    while (pendingSize > 0) {
      pendingSize -= 4;
      field = pending[pendingSize + 2];
      textOffset = pending[pendingSize + 3];
      sortRange(order, pending[pendingSize], pending[pendingSize + 1]);
      inPlace = false;
    }
  }

  /** As the rows of one piece are, or of a clustered table. With others it soon gives up. */
  private boolean isSorted(int[] order, int from, int to) {
    int i = from + 1;
    while (i < to && rows.compare(order[i - 1], rows, order[i], 0, rows.width) <= 0) {
      i++;
    }
    return i >= to;
  }

  private void schedule(int[] order, int from, int to) {
    if (to - from <= COMPARISON_LIMIT) {
      insertionSort(order, from, to);
      return;
    }
    if (pendingSize == pending.length) {
      pending = Arrays.copyOf(pending, 2 * pendingSize);
    }
    pending[pendingSize++] = from;
    pending[pendingSize++] = to;
    pending[pendingSize++] = field;
    pending[pendingSize++] = textOffset;
  }

  private void sortRange(int[] order, int from, int to) {
    int count = to - from;
    boolean isWhole = count == wholeCount;
    wholeCount = 0;
    int positionBits = Bits.length(count - 1);
    System.arraycopy(order, from, unsorted, 0, count);
    int room = (rows.isText[field] ? TEXT_PASSES : NUMBER_PASSES) * RadixSort.MAX_DIGIT_BITS;
    int shortRoom = SHORT_PASSES * RadixSort.digitBits(count);
    boolean isShort = isWhole && shortKeysServe;
    int keyBits =
        packKeys(count, Math.min(isShort ? shortRoom : room, Long.SIZE - 1 - positionBits));
    if (keyBits == 0) {
      return;
    }
    addPositions(count, positionBits);
    boolean mayDeal = count >= FEWEST_DEALT && onlyNumbersUpToFirstValue();
    boolean wasDealt = mayDeal && tiesAreCommon && dealByFirstValue(count);
    long[] sorted = radix.sort(words, digits, count, positionBits, keyBits);
    reorder(sorted, count, (1 << positionBits) - 1, order, from);
    if (isWhole) {
      int looked = Math.min(count, LOOKED_AT);
      int ignored = positionBits + Math.max(0, keyBits - shortRoom);
      shortKeysServe = tiesIn(sorted, (count - looked) / 2, looked, ignored) <= looked / 4;
    }
    if (mayDeal) {
      tiesAreCommon =
          tiesIn(sorted, count / 2 - FEWEST_DEALT / 2, FEWEST_DEALT, positionBits)
              > FEWEST_DEALT / 8;
    }
    if (wasDealt) {
      scheduleDisorder(sorted, count, positionBits, order, from);
    } else if (field < rows.width) {
      scheduleTies(sorted, count, positionBits, order, from);
    }
  }

  /** Whether the words hold all of the key but perhaps some low bits, and a number follows. */
  private boolean onlyNumbersUpToFirstValue() {
    int value = rows.keyFields;
    return value > 0
        && (field == value || field == value - 1)
        && value < rows.width
        && !rows.isText[field]
        && !rows.isText[value];
  }

  /** Returns false if all the rows have the same, or their differences would overflow. */
  private boolean dealByFirstValue(int count) {
    loadNumbers(rows.columns[rows.keyFields], count);
    int differing = Bits.length(largest - smallest);
    int taken = differing < Long.SIZE ? Math.min(differing, RadixSort.digitBits(count)) : 0;
    if (taken > 0) {
      for (int i = 0; i < count; i++) {
        digits[i] -= smallest;
      }
      dealt = dealt.length < words.length ? new long[words.length] : dealt;
      radix.sortByDigit(digits, words, dealt, count, differing - taken, taken);
      long[] free = words;
      words = dealt;
      dealt = free;
    }
    return taken > 0;
  }

  private static int tiesIn(long[] sorted, int start, int count, int positionBits) {
    int ties = 0;
    for (int i = start + 1; i < start + count; i++) {
      ties += (int) ((((sorted[i] ^ sorted[i - 1]) >>> positionBits) - 1) >>> 63);
    }
    return ties;
  }

  /** Schedules each group of ties in which the field differs, or the first value doesn't rise. */
  private void scheduleDisorder(long[] sorted, int count, int positionBits, int[] order, int from) {
    for (int i = nextDisorder(sorted, 1, count, positionBits, order, from); i < count; ) {
      long key = sorted[i] >>> positionBits;
      int start = i - 1;
      while (start > 0 && sorted[start - 1] >>> positionBits == key) {
        start--;
      }
      do {
        i++;
      } while (i < count && sorted[i] >>> positionBits == key);
      schedule(order, from + start, from + i);
      i = nextDisorder(sorted, i, count, positionBits, order, from);
    }
  }

  /** Its one branch is seldom taken. */
  private int nextDisorder(
      long[] sorted, int start, int count, int positionBits, int[] order, int from) {
    long[] keys = rows.columns[rows.keyFields - 1];
    long[] values = rows.columns[rows.keyFields];
    boolean checksKeys = field < rows.keyFields;
    long word = sorted[start - 1];
    long key = checksKeys ? keys[order[from + start - 1]] : 0;
    long value = values[order[from + start - 1]];
    for (int i = start; i < count; i++) {
      int row = order[from + i];
      long nextKey = checksKeys ? keys[row] : 0;
      long nextValue = values[row];
      long tied = ((sorted[i] ^ word) >>> positionBits) - 1;
      // The values span less than a word's sign, so their difference can't overflow.
      if ((tied & ((key - nextKey) | (nextKey - key) | (nextValue - value - 1))) < 0) {
        return i;
      }
      word = sorted[i];
      key = nextKey;
      value = nextValue;
    }
    return count;
  }

  /** Packs digits into words while they fit, and stops at the first that is not used up. */
  private int packKeys(int count, int room) {
    Arrays.fill(words, 0, count, 0);
    int used = 0;
    // Values are looked at only where keys tie.
    while (field < (used > 0 && field <= rows.keyFields ? rows.keyFields : rows.width)
        && used < room) {
      if (rows.isText[field]) {
        loadTextDigits(count);
      } else {
        loadNumbers(rows.columns[field], count);
      }
      int differing = Bits.length(largest - smallest);
      int taken = Math.min(differing, room - used);
      if (taken > 0) {
        appendDigits(count, taken, differing - taken);
        used += taken;
      }
      if (taken < differing || (rowsWithMoreText > 0 && rowsWithMoreText < count)) {
        break;
      }
      if (rowsWithMoreText > 0) {
        textOffset += TEXT_DIGIT_BYTES;
      } else {
        field++;
        textOffset = 0;
      }
    }
    return used;
  }

  private void loadNumbers(long[] column, int count) {
    if (inPlace) {
      System.arraycopy(column, 0, digits, 0, count);
    } else {
      Rows.gather(column, unsorted, 0, count, digits);
    }
    smallest = Sums.smallest(digits, count);
    largest = Sums.largest(digits, count);
    rowsWithMoreText = 0;
  }

  private void loadTextDigits(int count) {
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    int more = 0;
    for (int i = 0; i < count; i++) {
      long digit = textDigit(rows.cell(unsorted[i], field), textOffset);
      digits[i] = digit;
      low = Math.min(low, digit);
      high = Math.max(high, digit);
      more += ((int) digit & MORE_TEXT) / MORE_TEXT;
    }
    smallest = low;
    largest = high;
    rowsWithMoreText = more;
  }

  private void appendDigits(int count, int taken, int dropped) {
    for (int i = 0; i < count; i++) {
      words[i] = words[i] << taken | (digits[i] - smallest) >>> dropped;
    }
  }

  private void addPositions(int count, int positionBits) {
    for (int i = 0; i < count; i++) {
      words[i] = words[i] << positionBits | i;
    }
  }

  private void reorder(long[] sorted, int count, int positionMask, int[] order, int from) {
    for (int i = 0; i < count; i++) {
      order[from + i] = unsorted[(int) sorted[i] & positionMask];
    }
  }

  private void scheduleTies(long[] sorted, int count, int positionBits, int[] order, int from) {
    for (int i = 1; i < count; i++) {
      long key = sorted[i] >>> positionBits;
      if (key == sorted[i - 1] >>> positionBits) {
        int start = i - 1;
        do {
          i++;
        } while (i < count && sorted[i] >>> positionBits == key);
        schedule(order, from + start, from + i);
      }
    }
  }

  /** Compares digits of the first field in which the rows may differ, and else whole rows. */
  private void insertionSort(int[] order, int from, int to) {
    int first = field;
    while (first < rows.width && !loadFew(order, from, to, first)) {
      first++;
    }
    for (int i = 1; i < to - from && first < rows.width; i++) {
      int row = order[from + i];
      long digit = few[i];
      int at = i;
      while (at > 0
          && (few[at - 1] > digit
              || (few[at - 1] == digit
                  && rows.compare(order[from + at - 1], rows, row, first, rows.width) > 0))) {
        order[from + at] = order[from + at - 1];
        few[at] = few[at - 1];
        at--;
      }
      order[from + at] = row;
      few[at] = digit;
    }
  }

  /** Returns false if the rows are all equal in this field. */
  private boolean loadFew(int[] order, int from, int to, int loaded) {
    long[] column = rows.columns[loaded];
    long differences = 0;
    if (rows.isText[loaded]) {
      int offset = loaded == field ? textOffset : 0;
      for (int i = from; i < to; i++) {
        few[i - from] = textDigit(column[order[i]], offset);
        differences |= (few[i - from] ^ few[0]) | (few[i - from] & MORE_TEXT);
      }
    } else {
      for (int i = from; i < to; i++) {
        few[i - from] = column[order[i]];
        differences |= few[i - from] ^ few[0];
      }
    }
    return differences != 0;
  }

  private long textDigit(long cell, int offset) {
    int left = Math.min(Rows.length(cell) - offset, MORE_TEXT);
    long bytes = rows.word(Rows.offset(cell) + offset, Math.min(left, TEXT_DIGIT_BYTES));
    // Flipping the top bit turns the bytes' unsigned order into the signed order of numbers.
    return (bytes | left) ^ Long.MIN_VALUE;
  }
}
