package org.deskfarm.engine.shuffle;

/**
 * How a piece stores one of a map's {@link SerialFields}. A value is a base plus some strides, and
 * its code is that base's number above that count.
 */
final class SerialTable {
  static final int MOST_IN_A_PIECE = 7;
  static final int MOST_BASES = 1024;

  final int field;
  final long stride;
  final int countBits;

  /** In rising order. */
  final long[] bases;

  SerialTable(int field, long stride, int countBits, long[] bases) {
    this.field = field;
    this.stride = stride;
    this.countBits = countBits;
    this.bases = bases;
  }

  /** Turns the codes of some rows into their values. */
  void decode(Rows rows, int from, int to) {
    long[] cells = rows.columns[field];
    long counts = (1L << countBits) - 1;
    for (int row = from; row < to; row++) {
      cells[row] = bases[(int) (cells[row] >>> countBits)] + stride * (cells[row] & counts);
    }
  }
}
