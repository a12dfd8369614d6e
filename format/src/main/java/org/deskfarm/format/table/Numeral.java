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

  /** Reads a column into {@code values}, or returns null if no one numeral fits all its fields. */
  static @Nullable Numeral parse(Cells cells, int rows, long[] values) {
    int length = prefixLength(cells);
    if (length > Long.BYTES) {
      return null;
    }
    long prefix = Words.first(Words.at(cells.bytes, cells.start(0)), length);
    var dates = new Numeral(prefix, length, DATE);
    return dates.parseDates(cells, rows, values) ? dates : dates.parseNumbers(cells, rows, values);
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

  private boolean parseDates(Cells cells, int rows, long[] values) {
    int quotes = quotes();
    for (int row = 0; row < rows; row++) {
      int start = cells.start(row);
      values[row] = Digits.date(cells.bytes, start + prefixLength, cells.end(row) - quotes);
      if (values[row] == Digits.NOT_PLAIN || !startsAt(cells.bytes, start)) {
        return false;
      }
    }
    return true;
  }

  private @Nullable Numeral parseNumbers(Cells cells, int rows, long[] values) {
    byte[] bytes = cells.bytes;
    int quotes = quotes();
    int shortest = Digits.MOST;
    int longestPadded = 0;
    for (int row = 0; row < rows; row++) {
      int start = cells.start(row) + prefixLength;
      int end = cells.end(row) - quotes;
      long value = Digits.numberInColumn(bytes, start, end);
      int minus = Digits.minus(bytes[start]);
      // Minus zero would come back as zero.
      if (value == Digits.NOT_PLAIN
          || minus != value >>> 63
          || (prefixLength > 0 && !startsAt(bytes, cells.start(row)))) {
        return null;
      }
      values[row] = value;
      int digits = end - start - minus;
      shortest = Math.min(shortest, digits);
      longestPadded = Math.max(longestPadded, digits & (bytes[start + minus] - '1') >> 31);
    }
    return longestPadded <= shortest ? new Numeral(prefix, prefixLength, shortest) : null;
  }

  private boolean startsAt(byte[] bytes, int start) {
    return Words.first(Words.at(bytes, start), prefixLength) == prefix;
  }

  private int quotes() {
    return (byte) prefix == '"' ? 1 : 0;
  }
}
