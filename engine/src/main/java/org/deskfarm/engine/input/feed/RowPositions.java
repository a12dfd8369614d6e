package org.deskfarm.engine.input.feed;

import org.deskfarm.engine.input.scan.TableRows;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.wire.TablePart;

/** Feeds {@link TableNames#ROW}, by which a change says which rows die. */
record RowPositions(TablePart part, FedColumn target) {
  void add(long line) {
    target.add((long) part.getNumber() << TableNames.LINE_BITS | line);
  }

  void add(TableRows rows, int from, int count) {
    for (int row = from; row < from + count; row++) {
      add(rows.moveTo(row).lineNumber());
    }
  }
}
