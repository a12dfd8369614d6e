package org.deskfarm.format.table;

import org.deskfarm.format.scan.Words;

/**
 * Sets a column's blanks aside, so that its other fields can follow a {@link Form}. A blank is a
 * short field with no digit, such as nothing at all or NULL. A column may have one spelling of it.
 */
final class Blanks {
  /** The fields that aren't blank. */
  final Cells filled = new Cells();

  int filledCount;

  /** For each row, 1 if it is blank. */
  long[] flags = {};

  long spelling;
  int length;

  /** Returns false unless some fields are blank, all in one way, and some are not. */
  boolean separate(Cells cells, int rows) {
    if (!hasAny(cells, rows)) {
      return false;
    }
    filled.bytes = cells.bytes;
    filled.reserveRows(rows);
    flags = flags.length < rows ? new long[rows + rows / 8] : flags;
    filledCount = 0;
    for (int row = 0; row < rows; row++) {
      boolean blank = isBlank(cells, row);
      flags[row] = blank ? 1 : 0;
      if (blank) {
        long word = Words.first(Words.at(cells.bytes, cells.start(row)), cells.length(row));
        if (row > filledCount && (word != spelling || cells.length(row) != length)) {
          return false;
        }
        spelling = word;
        length = cells.length(row);
      } else {
        filled.starts[filledCount] = cells.start(row);
        filled.ends[filledCount++] = cells.end(row);
      }
    }
    return filledCount > 0 && filledCount < rows;
  }

  private static boolean hasAny(Cells cells, int rows) {
    for (int row = 0; row < rows; row++) {
      if (isBlank(cells, row)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isBlank(Cells cells, int row) {
    int length = cells.length(row);
    return length <= Long.BYTES
        && Words.digits(Words.first(Words.at(cells.bytes, cells.start(row)), length)) == 0;
  }
}
