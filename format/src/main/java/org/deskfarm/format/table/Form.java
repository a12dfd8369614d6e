package org.deskfarm.format.table;

import java.nio.ByteBuffer;

/**
 * A way of writing that every field of a column follows, so that a few numbers for each row give
 * its text back. Those numbers are stored as runs, one for each part of a field.
 */
sealed interface Form permits Numeral, Decimal, Template {
  /** The kind of column that it makes. */
  byte kind();

  default int parts() {
    return 1;
  }

  /** The room that {@link #spell} takes for each row. */
  int slot();

  /** Spells the fields into cells that have room for them. */
  void spell(long[][] parts, int rows, Cells into);

  void write(ByteBuffer out);
}
