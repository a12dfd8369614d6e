package org.deskfarm.engine.input.scan;

import org.deskfarm.format.scan.Marker;
import org.deskfarm.format.wire.Quoting;

/** How a file's rows are split into fields. */
public record Dialect(byte delimiter, Quoting quoting) {
  /** No byte has this value. */
  private static final int NO_QUOTE = 0x100;

  public Marker marker() {
    return quoting == Quoting.UNQUOTED
        ? Marker.forUnquotedRows(delimiter)
        : Marker.forRows(delimiter);
  }

  /** The byte that starts a quoted field. */
  int quote() {
    return quoting == Quoting.UNQUOTED ? NO_QUOTE : '"';
  }

  /** Many exports quote nothing, and the user has not said that this one does. */
  public boolean mayHaveStrayQuotes() {
    return quoting == Quoting.UNDECLARED;
  }
}
