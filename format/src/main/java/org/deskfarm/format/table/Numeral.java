package org.deskfarm.format.table;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.scan.Words;
import org.jspecify.annotations.Nullable;

/**
 * A way of writing numbers or dates that every field of a column follows, so that the values alone
 * give the text back: {@code -12}, {@code "2024-01-31"} or {@code INV-00042}.
 *
 * @param prefix up to eight bytes that start each field; if the first is a quote, one ends it too
 * @param leastDigits shorter numbers have zeros in front; {@link #DATE} for dates
 */
record Numeral(long prefix, int prefixLength, int leastDigits) implements Form {
  private static final int DATE = 0;

  /** Each field is spelled in a slot of its own, with its digits ending at the same place. */
  private static final int SLOT = 1 + Digits.MOST + Long.BYTES + 1;

  private static final int DIGITS_END = SLOT - 1;

  /**
   * Reads a column into the first of three or more runs, or returns null if no one numeral fits all
   * its fields.
   */
  static @Nullable Numeral parse(Cells cells, int rows, long[][] runs) {
    int length = prefixLength(cells);
    if (length > Long.BYTES) {
      return null;
    }
    long prefix = Words.first(Words.at(cells.bytes, cells.start(0)), length);
    var dates = new Numeral(prefix, length, DATE);
    return dates.parseDates(cells, rows, runs[0], runs[1])
        ? dates
        : dates.parseNumbers(cells, rows, runs[0], runs);
  }

  static Numeral read(ByteBuffer in) {
    MalformedException.unless(in.remaining() >= Long.BYTES + 2, Table.CUT_SHORT);
    var numeral =
        new Numeral(in.getLong(), Byte.toUnsignedInt(in.get()), Byte.toUnsignedInt(in.get()));
    MalformedException.unless(
        numeral.prefixLength <= Long.BYTES && numeral.leastDigits <= Digits.MOST,
        "a column's numeral is impossibly long");
    return numeral;
  }

  @Override
  public byte kind() {
    return TableColumn.NUMERALS;
  }

  @Override
  public int slot() {
    return SLOT;
  }

  @Override
  public void write(ByteBuffer out) {
    out.putLong(prefix).put((byte) prefixLength).put((byte) leastDigits);
  }

  boolean isDate() {
    return leastDigits == DATE;
  }

  boolean isQuoted() {
    return quotes() == 1;
  }

  /** Whether the prefix is ASCII, and its word has zeros only after it. */
  boolean isAscii() {
    long zeros = Words.matches(prefix, 0);
    return (prefix & Words.HIGH_BITS) == 0
        && zeros == (Words.HIGH_BITS ^ Words.first(Words.HIGH_BITS, prefixLength));
  }

  /** Whether a field is its value and nothing more, quotes aside. */
  boolean isBare() {
    return prefixLength == quotes();
  }

  /** Whether numbers are padded to so many digits, and follow just this text, quotes aside. */
  boolean isPaddedAfter(byte[] text, int digits) {
    return leastDigits == digits
        && text.length == prefixLength - quotes()
        && Words.at(Arrays.copyOf(text, Long.BYTES), 0) == prefix >>> (Byte.SIZE * quotes())
        // A quote that is written inside a field is not the same as its value.
        && Words.matches(prefix >>> Byte.SIZE, Words.repeat('"')) == 0;
  }

  @Override
  public void spell(long[][] parts, int rows, Cells into) {
    long[] values = parts[0];
    byte[] bytes = into.bytes;
    long prefixAtEnd = prefix << (Long.SIZE - Byte.SIZE * prefixLength);
    int quotes = quotes();
    for (int row = 0; row < rows; row++) {
      int end = Cells.MARGIN + row * SLOT + DIGITS_END;
      int start = isDate() ? spellDate(values[row], bytes, end) : spell(values[row], bytes, end);
      Words.put(bytes, start - Long.BYTES, prefixAtEnd);
      bytes[end] = '"';
      into.starts[row] = start - prefixLength;
      into.ends[row] = end + quotes;
    }
  }

  private int spell(long value, byte[] bytes, int end) {
    int start = end - Math.max(leastDigits, Digits.spell(Math.abs(value), bytes, end));
    bytes[start - 1] = '-';
    return start - (int) (value >>> 63);
  }

  private static int spellDate(long value, byte[] bytes, int end) {
    Digits.spellDate(value, bytes, end - Digits.DATE_LENGTH);
    return end - Digits.DATE_LENGTH;
  }

  /** What the first field has before its first digit. A minus with nothing before it is a sign. */
  private static int prefixLength(Cells cells) {
    byte[] bytes = cells.bytes;
    int start = cells.start(0);
    int length = 0;
    while (length < cells.length(0)
        && (bytes[start + length] < '0' || bytes[start + length] > '9')) {
      length++;
    }
    int quotes = bytes[start] == '"' ? 1 : 0;
    return length == quotes + 1 && bytes[start + quotes] == '-' ? quotes : length;
  }

  private boolean parseDates(Cells cells, int rows, long[] values, long[] days) {
    byte[] bytes = cells.bytes;
    int length = prefixLength + Digits.DATE_LENGTH + quotes();
    if (Digits.date(bytes, cells.start(0) + prefixLength, cells.end(0) - quotes())
            == Digits.NOT_PLAIN
        || cells.longest(rows) != length
        || cells.shortest(rows) != length) {
      return false;
    }
    int[] starts = cells.starts;
    for (int row = 0; row < rows; row++) {
      values[row] = Words.at(bytes, starts[row] + prefixLength);
      days[row] = Words.at(bytes, starts[row] + prefixLength + 2);
    }
    return Digits.joinDates(values, days, rows) && allHavePrefix(cells, rows);
  }

  /** One loop gathers the digits into words, which vector code then checks and joins. */
  private @Nullable Numeral parseNumbers(Cells cells, int rows, long[] values, long[][] scratch) {
    int others = prefixLength + quotes();
    if (Digits.number(cells.bytes, cells.start(0) + prefixLength, cells.end(0) - quotes())
            == Digits.NOT_PLAIN
        || cells.shortest(rows) <= others) {
      return null;
    }
    int longest = cells.longest(rows) - others;
    long[] signs = scratch[1];
    long[] upper = scratch[2];
    int leastDigits = longest > Digits.MOST + 1 ? 0 : gatherDigits(cells, rows, values, signs);
    if (leastDigits == 0 || !Digits.joinAll(values, rows) || !allHavePrefix(cells, rows)) {
      return null;
    } else if (longest > Long.BYTES) {
      if (!gatherUpperDigits(cells, rows, signs, upper) || !Digits.joinAll(upper, rows)) {
        return null;
      }
      for (int row = 0; row < rows; row++) {
        values[row] += upper[row] * Digits.WORD_LIMIT;
      }
    }
    return applySigns(values, signs, rows) ? new Numeral(prefix, prefixLength, leastDigits) : null;
  }

  /** Returns the fewest digits, or 0 if a number with more than those has a zero in front. */
  private int gatherDigits(Cells cells, int rows, long[] words, long[] signs) {
    byte[] bytes = cells.bytes;
    int[] starts = cells.starts;
    int[] ends = cells.ends;
    int quotes = quotes();
    int shortest = Digits.MOST;
    int longestPadded = 0;
    for (int row = 0; row < rows; row++) {
      int start = starts[row] + prefixLength;
      int end = ends[row] - quotes;
      int minus = Digits.minus(bytes[start]);
      int digits = end - start - minus;
      words[row] = Digits.lastWord(bytes, end, digits);
      signs[row] = -minus;
      shortest = Math.min(shortest, digits);
      longestPadded = Math.max(longestPadded, digits & (bytes[start + minus] - '1') >> 31);
    }
    return longestPadded <= shortest ? shortest : 0;
  }

  /** Returns false if any has too many. */
  private boolean gatherUpperDigits(Cells cells, int rows, long[] signs, long[] words) {
    byte[] bytes = cells.bytes;
    int[] starts = cells.starts;
    int[] ends = cells.ends;
    int quotes = quotes();
    int room = 0;
    for (int row = 0; row < rows; row++) {
      int end = ends[row] - quotes;
      int digits = end - starts[row] - prefixLength + (int) signs[row];
      words[row] = Digits.wordBefore(bytes, end, digits);
      room |= Digits.MOST - digits;
    }
    return room >= 0;
  }

  /** Returns false for a minus zero, which would come back as zero. */
  private static boolean applySigns(long[] values, long[] signs, int rows) {
    long lost = 0;
    for (int row = 0; row < rows; row++) {
      long value = (values[row] ^ signs[row]) - signs[row];
      values[row] = value;
      lost |= value ^ signs[row];
    }
    return lost >= 0;
  }

  private boolean allHavePrefix(Cells cells, int rows) {
    long differences = 0;
    for (int row = 0, count = prefixLength == 0 ? 0 : rows; row < count; row++) {
      differences |= Words.at(cells.bytes, cells.start(row)) ^ prefix;
    }
    return Words.first(differences, prefixLength) == 0;
  }

  private int quotes() {
    return (byte) prefix == '"' ? 1 : 0;
  }
}
