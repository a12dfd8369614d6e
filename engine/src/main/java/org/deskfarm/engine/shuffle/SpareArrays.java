package org.deskfarm.engine.shuffle;

import java.lang.ref.SoftReference;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Keeps a finished map's arrays for the next one, which would otherwise spend a fifth of its time
 * on growing, clearing and collecting its own. The collector takes them if memory runs short.
 */
final class SpareArrays {
  private static final Deque<SoftReference<Spare>> SPARES = new ConcurrentLinkedDeque<>();

  private static final class Spare {
    final long[] cells;
    final byte[] text;

    Spare(Rows rows) {
      cells = rows.cells;
      text = rows.text;
    }
  }

  private SpareArrays() {}

  /** Gives empty rows spare arrays, if there are any that fit in {@code memoryBytes}. */
  static void lend(Rows rows, long memoryBytes) {
    SoftReference<Spare> reference = SPARES.pollFirst();
    Spare spare = reference == null ? null : reference.get();
    if (spare != null
        && spare.cells.length >= rows.width
        && (long) spare.cells.length * Long.BYTES + spare.text.length <= memoryBytes) {
      rows.cells = spare.cells;
      rows.text = spare.text;
    }
  }

  static void takeBack(Rows rows) {
    if (rows.cells.length > rows.width) {
      SPARES.addFirst(new SoftReference<>(new Spare(rows)));
    }
    rows.release();
  }
}
