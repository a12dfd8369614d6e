package org.deskfarm.format.table;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.scan.Words;

/**
 * Writes a table's rows as text. A few rows at a time, each column becomes fragments, which one
 * loop then joins with no branch on their lengths.
 *
 * <p>A fragment is a word of up to eight ASCII characters, with zeros after them. If it is
 * negative, it stands for a field that is copied from its column's cells, and the byte after that.
 */
final class RowSpeller {
  private static final int FRAGMENTS_AT_ONCE = 2048;

  /** A number is cut into limbs of so many digits, which leaves a word room for a delimiter. */
  private static final int LIMB_DIGITS = 7;

  private static final long LIMB_LIMIT = 10_000_000;
  private static final int LAST_BYTE = Long.SIZE - Byte.SIZE;
  private static final long LIMB_ZEROS = Words.repeat('0') >>> Byte.SIZE;

  // A negative fragment has its row, and then its last byte and its column.
  private static final int ENDING_SHIFT = 32;
  private static final int COLUMN_SHIFT = 40;

  /** Fields up to this long are copied as two words, whatever follows them. */
  private static final int SHORT_FIELD = 2 * Long.BYTES;

  /** Fills its places in each of some rows' fragments. */
  private interface Filler {
    void fill(int from, int count);
  }

  private final Table table;
  private final Cells[] cells;
  private final List<Filler> fillers = new ArrayList<>();
  private final long[] fragments;
  private final long[] rests;
  private final long[] limbs;

  /** The fragments in a row. */
  private int width;

  RowSpeller(Table table, boolean returns) {
    MalformedException.unless(table.delimiter() > 0, "a table has an impossible delimiter");
    this.table = table;
    cells = new Cells[table.columnCount()];
    for (int column = 0; column < cells.length; column++) {
      boolean last = column == cells.length - 1;
      addColumn(column, !last ? table.delimiter() : returns ? '\r' : '\n');
    }
    if (returns) {
      addConstant('\n');
    }
    rests = new long[Math.ceilDiv(FRAGMENTS_AT_ONCE, width)];
    limbs = new long[rests.length];
    fragments = new long[rests.length * width];
  }

  /** Writes nothing beyond the table's stated length. */
  void spell(byte[] into, int offset) {
    int end = offset + table.textLength();
    int at = offset;
    for (int from = 0; from < table.rows(); from += rests.length) {
      int count = Math.min(rests.length, table.rows() - from);
      for (Filler filler : fillers) {
        filler.fill(from, count);
      }
      at = join(count * width, into, at, end);
    }
    MalformedException.unless(at == end, Table.WRONG_LENGTH);
  }

  private void addColumn(int column, int ending) {
    TableColumn stored = table.column(column);
    Numeral numeral = stored.asciiNumeral();
    if (numeral == null) {
      cells[column] = stored.cells();
      long first = Long.MIN_VALUE | (long) column << COLUMN_SHIFT | (long) ending << ENDING_SHIFT;
      int place = width++;
      fillers.add((from, count) -> fillRising(place, count, first + from, 1));
      return;
    }
    addConstant(numeral.prefix());
    addNumbers(stored.part(0), numeral.leastDigits(), numeral.isQuoted() ? '"' : ending);
    addConstant(numeral.isQuoted() ? ending : 0);
  }

  private void addConstant(long fragment) {
    if (fragment != 0) {
      int place = width++;
      fillers.add((_, count) -> fillRising(place, count, fragment, 0));
    }
  }

  private void addNumbers(long[] values, int leastDigits, long ending) {
    long signs = 0;
    long magnitudes = 0;
    for (int row = 0, rows = table.rows(); row < rows; row++) {
      signs |= values[row];
      magnitudes |= Math.abs(values[row]);
    }
    MalformedException.unless(magnitudes >= 0, "a column has an impossible number");
    if (signs < 0) {
      int place = width++;
      fillers.add((from, count) -> fillSigns(place, values, from, count));
    }
    int needed = magnitudes < LIMB_LIMIT ? 1 : magnitudes < LIMB_LIMIT * LIMB_LIMIT ? 2 : 3;
    int limbCount = Math.max(needed, Math.ceilDiv(leastDigits, LIMB_DIGITS));
    width += limbCount;
    int last = width - 1;
    fillers.add(
        (from, count) -> {
          System.arraycopy(values, from, rests, 0, count);
          for (int limb = 0; limb < limbCount; limb++) {
            if (limb < limbCount - 1) {
              takeLimbs(count);
            } else {
              takeLastLimbs(count);
            }
            Digits.splitAll(limbs, count);
            int least = Math.clamp(leastDigits - (long) limb * LIMB_DIGITS, 0, LIMB_DIGITS);
            fillLimbs(last - limb, count, least, limb == 0 ? ending : 0);
          }
        });
  }

  private void fillRising(int place, int count, long first, int step) {
    for (int i = 0, at = place; i < count; i++, at += width) {
      fragments[at] = first + (long) i * step;
    }
  }

  private void fillSigns(int place, long[] values, int from, int count) {
    for (int i = 0, at = place; i < count; i++, at += width) {
      fragments[at] = values[from + i] >> 63 & '-';
    }
  }

  private void takeLimbs(int count) {
    for (int i = 0; i < count; i++) {
      long magnitude = Math.abs(rests[i]);
      long rest = magnitude / LIMB_LIMIT;
      rests[i] = rest;
      limbs[i] = magnitude - rest * LIMB_LIMIT;
    }
  }

  private void takeLastLimbs(int count) {
    for (int i = 0; i < count; i++) {
      limbs[i] = Math.abs(rests[i]);
      rests[i] = 0;
    }
  }

  /** A limb keeps its zeros if any digit comes before it. */
  private void fillLimbs(int place, int count, int leastDigits, long ending) {
    long firstKept = 1L << (Byte.SIZE * (LIMB_DIGITS - leastDigits));
    long characters = LIMB_ZEROS | ending << LAST_BYTE;
    for (int i = 0, at = place; i < count; i++, at += width) {
      long digits = limbs[i] >>> Byte.SIZE;
      int zeros = Long.numberOfTrailingZeros(digits | firstKept | -rests[i] >>> 63);
      fragments[at] = (digits | characters) >>> (zeros & LAST_BYTE);
    }
  }

  private int join(int count, byte[] into, int start, int end) {
    int at = start;
    for (int i = 0; i < count; i++) {
      long fragment = fragments[i];
      if (fragment < 0) {
        at = copyField(fragment, into, at, end);
      } else if (at <= end - Long.BYTES) {
        Words.put(into, at, fragment);
        at += Long.BYTES - (Long.numberOfLeadingZeros(fragment) >>> 3);
      } else {
        at = putNearEnd(fragment, into, at, end);
      }
    }
    return at;
  }

  private int copyField(long fragment, byte[] into, int at, int end) {
    Cells field = cells[(int) (fragment << 1 >>> (COLUMN_SHIFT + 1))];
    int start = field.start((int) fragment);
    int length = field.length((int) fragment);
    if (length <= SHORT_FIELD && at < end - SHORT_FIELD) {
      Words.put(into, at, Words.at(field.bytes, start));
      Words.put(into, at + Long.BYTES, Words.at(field.bytes, start + Long.BYTES));
    } else {
      MalformedException.unless(length < end - at, Table.WRONG_LENGTH);
      System.arraycopy(field.bytes, start, into, at, length);
    }
    into[at + length] = (byte) (fragment >>> ENDING_SHIFT);
    return at + length + 1;
  }

  private static int putNearEnd(long fragment, byte[] into, int start, int end) {
    int at = start;
    for (long rest = fragment; rest != 0; rest >>>= Byte.SIZE) {
      MalformedException.unless(at < end, Table.WRONG_LENGTH);
      into[at++] = (byte) rest;
    }
    return at;
  }
}
