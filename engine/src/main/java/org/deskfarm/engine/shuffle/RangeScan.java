package org.deskfarm.engine.shuffle;

import java.io.IOException;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.wire.ReduceTask;

/**
 * Takes a cursor through a merge, and checks that it saw what the pieces' writers sealed: as many
 * records, with the same hashes, in order, and inside the range. If not, a {@link
 * MalformedException} comes in place of the end.
 */
final class RangeScan {
  private final SortedBatches merger;
  private final GroupKey key;
  private final byte[] from;
  private final byte[] to;

  RangeScan(RecordLayout layout, ReduceTask range, SortedBatches merger) {
    this.merger = merger;
    key = new GroupKey(layout, range.getSplitGroupsCount() > 0);
    from = range.getFrom().toByteArray();
    to = range.getTo().toByteArray();
  }

  /** Shows the next batch, or returns false if all is read and sound. */
  boolean next(RecordCursor cursor) throws IOException {
    MalformedException.unless(cursor.inOrder(), "its records are out of order");
    if (!merger.nextBatch()) {
      MalformedException.unless(
          cursor.count() == merger.header().rows() && cursor.hash() == merger.sealedHash(),
          "its records are not those that were sealed");
      return false;
    }
    MalformedException.unless(
        merger.count == 0 || (isInside(0) && isInside(merger.count - 1)),
        "it has a key outside its range");
    cursor.show(merger.order, 0, merger.count);
    return true;
  }

  private boolean isInside(int position) {
    key.of(merger.rows, merger.order[position]);
    return !key.isBelow(from) && (to.length == 0 || key.isBelow(to));
  }
}
