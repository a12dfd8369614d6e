package org.deskfarm.format.table;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.scan.Digits;

/**
 * Writes tables' rows as text. A block of rows at a time, it adds one column after another to their
 * {@link RowSlots}, in loops with no branch on a field's length, and then moves the rows together.
 */
final class RowSpeller {
  /** Each row in a block takes a line of the processor's first cache. */
  private static final int MOST_ROWS = 256;

  private static final int MOST_BLOCK_BYTES = 512 << 10;

  /** A number is cut into limbs of a word of digits. */
  private static final int MOST_LIMBS = 3;

  /** Adds a part of each of the block's rows, given the first of them. */
  private interface Step {
    void add(int from);
  }

  private final RowSlots slots = new RowSlots();
  private final List<Step> steps = new ArrayList<>();
  private final long[][] limbs = new long[MOST_LIMBS][MOST_ROWS];
  private final long[] above = new long[MOST_ROWS];

  /** The most bytes that a row can take. */
  private int width;

  /** Writes nothing beyond the table's stated length. */
  void spell(Table table, boolean returns, byte[] into, int offset) {
    MalformedException.unless(table.delimiter() > 0, "a table has an impossible delimiter");
    steps.clear();
    width = 0;
    for (int column = 0; column < table.columnCount(); column++) {
      boolean last = column == table.columnCount() - 1;
      byte ending = !last ? table.delimiter() : (byte) (returns ? '\r' : '\n');
      addColumn(table.column(column), table.rows(), ending);
    }
    addLiteral('\n', returns ? 1 : 0);
    int block = Math.clamp(MOST_BLOCK_BYTES / width, 1, MOST_ROWS);
    int end = offset + table.textLength();
    int at = offset;
    for (int from = 0; from < table.rows(); from += block) {
      slots.start(Math.min(block, table.rows() - from), width);
      for (Step step : steps) {
        step.add(from);
      }
      at = slots.join(into, at, end);
    }
    MalformedException.unless(at == end, Table.WRONG_LENGTH);
  }

  private void addColumn(TableColumn stored, int rows, byte ending) {
    Numeral numeral = stored.numeral();
    if (numeral == null) {
      addTexts(stored, rows, ending);
      return;
    }
    long[] values = stored.part(0);
    if (stored.hasBlanks()) {
      steps.add(_ -> slots.mark());
    }
    addLiteral(numeral.prefix(), numeral.prefixLength());
    byte closing = numeral.isQuoted() ? (byte) '"' : ending;
    if (numeral.isDate()) {
      width += Digits.DATE_LENGTH + 1;
      steps.add(from -> slots.addDates(values, from, limbs[0], closing));
    } else {
      addNumbers(values, rows, stored.hasBlanks(), numeral.leastDigits(), closing);
    }
    addLiteral(ending, numeral.isQuoted() ? 1 : 0);
    if (stored.hasBlanks()) {
      width += Long.BYTES;
      steps.add(from -> slots.putBlanks(stored, from, ending));
    }
  }

  private void addTexts(TableColumn stored, int rows, byte ending) {
    long[] codes = stored.codes();
    int longest =
        codes == null ? Integer.MAX_VALUE : stored.entries().longest(stored.distinctTexts());
    if (codes != null && longest < RowSlots.SHORT_FIELD) {
      long[] words = RowSlots.asWords(stored.entries(), stored.distinctTexts(), ending);
      width += longest + 1;
      steps.add(from -> slots.addCodes(codes, from, words));
      return;
    }
    Cells cells = stored.cells();
    int most = cells.longest(rows);
    width += most + 1;
    steps.add(from -> slots.addCells(cells, from, most, ending));
  }

  private void addLiteral(long word, int length) {
    if (length > 0) {
      width += length;
      steps.add(_ -> slots.addLiteral(word, length));
    }
  }

  private void addNumbers(long[] values, int rows, boolean blanks, int leastDigits, byte ending) {
    long signs = 0;
    long magnitudes = 0;
    for (int row = 0; row < rows; row++) {
      signs |= values[row] & (values[row] - 1); // A blank is the least long.
      magnitudes |= Math.abs(values[row]);
    }
    MalformedException.unless(blanks || magnitudes >= 0, "a column has an impossible number");
    if (signs < 0) {
      width++;
      steps.add(from -> slots.addSigns(values, from));
    }
    long largest = magnitudes & Long.MAX_VALUE;
    long limit = Digits.WORD_LIMIT;
    int needed = largest < limit ? 1 : largest < limit * limit ? 2 : MOST_LIMBS;
    int count = Math.max(needed, Math.ceilDiv(leastDigits, Long.BYTES));
    width += count * Long.BYTES + 1;
    steps.add(from -> addLimbs(values, from, count, leastDigits, ending));
  }

  private void addLimbs(long[] values, int from, int count, int leastDigits, byte ending) {
    int rows = slots.rows();
    takeMagnitudes(values, from, rows);
    for (int limb = 1; limb < count; limb++) {
      carry(limbs[limb - 1], limbs[limb], rows);
    }
    for (int limb = count - 1; limb >= 0; limb--) {
      Digits.splitAll(limbs[limb], rows);
      int least = Math.clamp(leastDigits - (long) limb * Long.BYTES, 0, Long.BYTES);
      if (count == 1) {
        slots.addDigits(limbs[0], least, ending);
      } else {
        slots.addLimb(limbs[limb], least, limb == count - 1, above);
      }
    }
    if (count > 1) {
      slots.addLiteral(ending, 1);
    }
  }

  /** A blank's is 0. */
  private void takeMagnitudes(long[] values, int from, int rows) {
    long[] lowest = limbs[0];
    System.arraycopy(values, from, lowest, 0, rows);
    for (int i = 0; i < rows; i++) {
      lowest[i] = Math.abs(lowest[i]) & Long.MAX_VALUE;
    }
  }

  private static void carry(long[] lower, long[] upper, int rows) {
    for (int i = 0; i < rows; i++) {
      long rest = lower[i] / Digits.WORD_LIMIT;
      upper[i] = rest;
      lower[i] -= rest * Digits.WORD_LIMIT;
    }
  }
}
