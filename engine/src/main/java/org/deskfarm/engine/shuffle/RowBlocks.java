package org.deskfarm.engine.shuffle;

/** A trial, for layouts of numbers alone: rows of zigzag varints, left to zstd to compress. */
final class RowBlocks {
  static final boolean ON = Boolean.getBoolean("shuffle.rows");

  private RowBlocks() {}

  static int encode(Rows rows, int[] order, int from, int count, byte[] out) {
    int at = 0;
    for (int i = from; i < from + count; i++) {
      for (int field = 0; field < rows.width; field++) {
        long value = rows.cell(order[i], field);
        value = (value << 1) ^ (value >> 63);
        for (; value >>> 7 != 0; value >>>= 7) {
          out[at++] = (byte) (value | 0x80);
        }
        out[at++] = (byte) value;
      }
    }
    return at;
  }

  static void decode(byte[] in, int count, Rows block) {
    int at = 0;
    for (int cell = 0; cell < count * block.width; cell++) {
      long value = 0;
      int shift = 0;
      byte next;
      do {
        next = in[at++];
        value |= (next & 0x7fL) << shift;
        shift += 7;
      } while (next < 0);
      block.cells[cell] = (value >>> 1) ^ -(value & 1);
    }
  }
}
