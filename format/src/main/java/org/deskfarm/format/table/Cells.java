package org.deskfarm.format.table;

import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.scan.Words;

/** One column's fields as they were written, quotes included: a range of bytes for each row. */
public final class Cells {
  /** So many bytes can be read before and after any field. */
  static final int MARGIN = Digits.MOST;

  byte[] bytes = {};
  int[] starts = {};
  int[] ends = {};

  Cells() {}

  public byte[] bytes() {
    return bytes;
  }

  public int start(int row) {
    return starts[row];
  }

  public int end(int row) {
    return ends[row];
  }

  /** False if any of the rows' fields may have a byte beyond ASCII. */
  public boolean areAscii(int rows) {
    int end = MARGIN;
    for (int row = 0; row < rows; row++) {
      end = Math.max(end, ends[row]);
    }
    return Words.areAscii(bytes, MARGIN, end);
  }

  int length(int row) {
    return ends[row] - starts[row];
  }

  int longest(int rows) {
    int longest = 0;
    for (int row = 0; row < rows; row++) {
      longest = Math.max(longest, length(row));
    }
    return longest;
  }

  int shortest(int rows) {
    int shortest = Integer.MAX_VALUE;
    for (int row = 0; row < rows; row++) {
      shortest = Math.min(shortest, length(row));
    }
    return shortest;
  }

  public long totalLength(int rows) {
    long total = 0;
    for (int row = 0; row < rows; row++) {
      total += length(row);
    }
    return total;
  }

  void reserveRows(int rows) {
    if (starts.length < rows) {
      starts = new int[rows + rows / 8];
      ends = new int[starts.length];
    }
  }

  /** Makes room for text from {@link #MARGIN} on. What was there is lost. */
  void reserveBytes(int length) {
    if (bytes.length < length + 2 * MARGIN) {
      bytes = new byte[length + length / 8 + 2 * MARGIN];
    }
  }
}
