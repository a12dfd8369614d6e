package org.deskfarm.sql.block;

import java.io.IOException;
import java.io.OutputStream;

/** Writes blocks of text as CSV rows. NULL is an empty field, and empty text is quoted. */
public final class BlockCsv {
  /** That of a byte order mark, which a reader would drop from the start of a file. */
  private static final byte MARK_START = (byte) 0xef;

  private byte[] rows = {};
  private int length;
  private int[] ends = {};

  public void write(RowBlock block, OutputStream out) throws IOException {
    spell(block);
    writeTo(out);
  }

  /** Where a row of the last block that was spelled ends, from that block's start. */
  public int endOf(int row) {
    return ends[row];
  }

  public void writeTo(OutputStream out) throws IOException {
    out.write(rows, 0, length);
  }

  public void spell(RowBlock block) {
    ends = ends.length < block.rows() ? new int[block.rows()] : ends;
    int most = block.columns().stream().mapToInt(each -> 2 * each.textBytes + 3 * each.count).sum();
    if (rows.length < most) {
      rows = new byte[most];
    }
    length = 0;
    for (int row = 0; row < block.rows(); row++) {
      for (BlockColumn column : block.columns()) {
        if (column.nulls[row] == 0) {
          add(column.text, (int) column.high[row], (int) (column.high[row] + column.low[row]));
        }
        rows[length++] = ',';
      }
      rows[length - 1] = '\n';
      ends[row] = length;
    }
  }

  private void add(byte[] text, int from, int to) {
    boolean quoted = from == to || text[from] == MARK_START;
    for (int at = from; at < to; at++) {
      quoted |= text[at] == ',' || text[at] == '"' || text[at] == '\n' || text[at] == '\r';
    }
    if (!quoted) {
      System.arraycopy(text, from, rows, length, to - from);
      length += to - from;
      return;
    }
    rows[length++] = '"';
    for (int at = from; at < to; at++) {
      rows[length++] = text[at];
      if (text[at] == '"') {
        rows[length++] = '"';
      }
    }
    rows[length++] = '"';
  }
}
