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
  private final Merger merger;
  private final GroupKey key;
  private final byte[] from;
  private final byte[] to;
  private final boolean loose;
  private final Rows outside;
  private long outsideCount;
  private long outsideHash;

  RangeScan(Layout layout, ReduceTask range, Merger merger, boolean loose) {
    this.merger = merger;
    this.loose = loose;
    key = new GroupKey(layout);
    from = range.getFrom().toByteArray();
    to = range.getTo().toByteArray();
    outside = new Rows(layout);
  }

  long outsideCount() {
    return outsideCount;
  }

  /** Shows the next batch, or returns false if all is read and sound. */
  boolean next(RecordCursor cursor) throws IOException {
    MalformedException.unless(cursor.inOrder(), "its records are out of order");
    if (!merger.nextBatch()) {
      MalformedException.unless(
          cursor.count() + outsideCount == merger.header().rows()
              && cursor.hash() + outsideHash == merger.sealedHash(),
          "its records are not those that were sealed");
      return false;
    }
    int start = 0;
    int end = merger.count;
    while (start < end && key.of(merger.rows, merger.order[start]).isBelow(from)) {
      leaveOut(start++);
    }
    while (start < end
        && to.length > 0
        && !key.of(merger.rows, merger.order[end - 1]).isBelow(to)) {
      leaveOut(--end);
    }
    cursor.show(merger.order, start, end);
    return true;
  }

  private void leaveOut(int position) {
    MalformedException.unless(loose, "it has a key outside its range");
    outside.gather(merger.rows, merger.order, position, 1);
    outsideHash += RowHash.extend(RowHash.SEED, outside, 0, 0);
    outsideCount++;
  }
}
