package org.deskfarm.format.table;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.scan.Words;
import org.jspecify.annotations.Nullable;

/**
 * Decimal fractions: with a fixed number of decimals as in {@code 1234.00}, or with as few as they
 * need, as in {@code 12,5} and {@code 13}.
 *
 * @param scale a field's value is its stored number over ten to this
 * @param leastDecimals zeros at the end are written up to so many decimals, and no further
 */
record Decimal(boolean quoted, byte mark, int scale, int leastDecimals) implements Form {
  private static final int MOST_DECIMALS = Digits.MOST - 1;

  /** A quote and a minus, the digits and the mark, and a word that a copy may spill into. */
  private static final int SLOT = 2 + Digits.MOST + 1 + Long.BYTES;

  private static final long[] TENS = new long[Digits.MOST + 1];

  static {
    Arrays.setAll(TENS, power -> Math.powExact(10L, power));
  }

  /**
   * Reads a column into {@code values}, or returns null if no one form fits all its fields.
   *
   * @param decimals room for a number for each row
   */
  static @Nullable Decimal parse(Cells cells, int rows, long[] values, long[] decimals) {
    byte[] bytes = cells.bytes;
    int quotes = bytes[cells.start(0)] == '"' ? 1 : 0;
    byte mark = 0;
    int least = MOST_DECIMALS;
    int most = 0;
    int longestPadded = 0;
    int widest = 0;
    for (int row = 0; row < rows; row++) {
      int start = cells.start(row) + quotes;
      int end = cells.end(row) - quotes;
      int minus = Digits.minus(bytes[start]);
      int at = end - 1;
      while (at >= start + minus && bytes[at] >= '0' && bytes[at] <= '9') {
        at--;
      }
      int markAt = at < start + minus ? end : at;
      int count = markAt == end ? 0 : end - markAt - 1;
      if (mark == 0 && markAt < end) {
        mark = (byte) (bytes[markAt] == ',' ? ',' : '.');
      }
      long whole = Digits.number(bytes, start + minus, markAt);
      long fraction = markAt == end ? 0 : Digits.number(bytes, markAt + 1, end);
      widest = Math.max(widest, markAt - start - minus);
      most = Math.max(most, count);
      // Zeros in front would be lost, and so would the sign of a zero.
      if ((whole | fraction) < 0
          || widest + most > Digits.MOST
          || bytes[start + minus] == '-'
          || (markAt < end && bytes[markAt] != mark)
          || (bytes[start + minus] == '0' && markAt - start - minus > 1)
          || (minus == 1 && whole + fraction == 0)
          || (bytes[cells.start(row)] == '"') != (quotes == 1)) {
        return null;
      }
      values[row] = ((whole * TENS[count] + fraction) ^ -minus) + minus;
      decimals[row] = count;
      least = Math.min(least, count);
      longestPadded = Math.max(longestPadded, bytes[end - 1] == '0' ? count : 0);
    }
    if (mark == 0 || longestPadded > least) {
      return null;
    }
    for (int row = 0; row < rows && least < most; row++) {
      values[row] *= TENS[most - (int) decimals[row]];
    }
    int scale = most;
    while (scale > 0 && divideByTen(values, rows)) {
      scale--;
    }
    return new Decimal(quotes == 1, mark, scale, least);
  }

  static Decimal read(ByteBuffer in) {
    MalformedException.unless(in.remaining() >= Integer.BYTES, Table.CUT_SHORT);
    var form =
        new Decimal(
            in.get() == 1, in.get(), Byte.toUnsignedInt(in.get()), Byte.toUnsignedInt(in.get()));
    MalformedException.unless(
        Math.max(form.scale, form.leastDecimals) <= MOST_DECIMALS,
        "a column has too many decimals");
    return form;
  }

  @Override
  public byte kind() {
    return TableColumn.DECIMALS;
  }

  @Override
  public int slot() {
    return SLOT;
  }

  @Override
  public void write(ByteBuffer out) {
    out.put((byte) (quoted ? 1 : 0)).put(mark).put((byte) scale).put((byte) leastDecimals);
  }

  @Override
  public void spell(long[][] parts, int rows, Cells into) {
    long[] values = parts[0];
    byte[] bytes = into.bytes;
    int most = Math.max(scale, leastDecimals);
    long factor = TENS[most - scale];
    int quotes = quoted ? 1 : 0;
    for (int row = 0; row < rows; row++) {
      int end = Cells.MARGIN + row * SLOT + 2 + Digits.MOST;
      int digits = Digits.spell(Math.abs(values[row]) * factor, bytes, end);
      int start = end - Math.max(most + 1, digits);
      int markAt = end - most;
      if (most <= Long.BYTES) {
        Words.put(bytes, markAt + 1, Words.at(bytes, markAt));
      } else {
        System.arraycopy(bytes, markAt, bytes, markAt + 1, most);
      }
      bytes[markAt] = mark;
      int decimals = most;
      while (decimals > leastDecimals && bytes[markAt + decimals] == '0') {
        decimals--;
      }
      end = markAt + decimals + Integer.signum(decimals);
      bytes[start - 1] = '-';
      start -= (int) (values[row] >>> 63);
      bytes[start - 1] = '"';
      bytes[end] = '"';
      into.starts[row] = start - quotes;
      into.ends[row] = end + quotes;
    }
  }

  /** Divides every value by ten, or none. */
  private static boolean divideByTen(long[] values, int rows) {
    for (int row = 0; row < rows; row++) {
      if (values[row] % 10 != 0) {
        return false;
      }
    }
    for (int row = 0; row < rows; row++) {
      values[row] /= 10;
    }
    return true;
  }
}
