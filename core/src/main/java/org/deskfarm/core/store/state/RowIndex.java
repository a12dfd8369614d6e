package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.FreeRowsFact;
import org.deskfarm.format.wire.StoreFact;

/**
 * Finds an id's row. It stores only row numbers and keeps each id once, by row, which takes half
 * the memory of a map from ids to rows.
 */
final class RowIndex {
  static final int NONE = -1;

  private static final int FREE_ROWS_PER_FACT = 150_000;

  private final LongArrayList ids = new LongArrayList();
  private final IntArrayList freeRows = new IntArrayList();

  /** Open addressing with linear probing. A slot holds a row plus one, or zero. */
  private int[] slots = new int[64];

  private int lastFound;

  int size() {
    return ids.size() - freeRows.size();
  }

  /** One more than the highest row that was ever used. */
  int rows() {
    return ids.size();
  }

  /** Zero for a free row. */
  long id(int row) {
    return ids.getLong(row);
  }

  /** Most callers want the last row again, or the next, and those cost no cache miss. */
  int find(long id) {
    if (holds(lastFound, id)) {
      return lastFound;
    }
    lastFound = holds(lastFound + 1, id) ? lastFound + 1 : slots[slotOf(id)] - 1;
    return lastFound;
  }

  int insert(long id) {
    if (size() >= slots.length / 4 * 3) {
      rebuild();
    }
    if (freeRows.isEmpty()) {
      freeRows.push(ids.size());
      ids.add(0);
    }
    int row = freeRows.popInt();
    ids.set(row, id);
    slots[slotOf(id)] = row + 1;
    return row;
  }

  void remove(int row) {
    int slot = slotOf(id(row));
    slots[slot] = 0;
    ids.set(row, 0);
    freeRows.push(row);
    // The rest of the run may have probed past the slot that is now empty.
    for (slot = next(slot); slots[slot] != 0; slot = next(slot)) {
      int entry = slots[slot];
      slots[slot] = 0;
      slots[slotOf(id(entry - 1))] = entry;
    }
  }

  /** For loading, which {@link #finishLoading} must follow. */
  void expect(int rows) {
    ids.ensureCapacity(rows);
  }

  void appendRow(long id) {
    ids.add(id);
  }

  void saveFreeRows(Snapshot.Writer out) {
    for (int from = 0; from < freeRows.size(); from += FREE_ROWS_PER_FACT) {
      var rows = freeRows.subList(from, Math.min(freeRows.size(), from + FREE_ROWS_PER_FACT));
      out.add(StoreFact.newBuilder().setFreeRows(FreeRowsFact.newBuilder().addAllRows(rows)));
    }
  }

  void finishLoading(Snapshot.Reader in) {
    while (in.at(StoreFact.KindCase.FREE_ROWS)) {
      freeRows.addAll(in.next().getFreeRows().getRowsList());
    }
    rebuild();
  }

  /** No id is there twice, so this needn't look at those that it probes past, which is slow. */
  private void rebuild() {
    int length = slots.length;
    while (size() >= length / 4 * 3) {
      length *= 2;
    }
    slots = new int[length];
    for (int row = 0; row < rows(); row++) {
      if (id(row) != 0) {
        int slot = home(id(row));
        while (slots[slot] != 0) {
          slot = next(slot);
        }
        slots[slot] = row + 1;
      }
    }
  }

  private boolean holds(int row, long id) {
    return id != 0 && row != NONE && row < rows() && id(row) == id;
  }

  private int home(long id) {
    return (int) ObjectIds.hash(id) & (slots.length - 1);
  }

  private int slotOf(long id) {
    int slot = home(id);
    while (slots[slot] != 0 && id(slots[slot] - 1) != id) {
      slot = next(slot);
    }
    return slot;
  }

  private int next(int slot) {
    return (slot + 1) & (slots.length - 1);
  }
}
