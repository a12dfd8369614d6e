package org.deskfarm.core.store;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.wire.StoreFact;

/**
 * Finds an id's row. It stores only row numbers and keeps each id once, by row, which takes half
 * the memory of a map from ids to rows.
 */
final class RowIndex {
  static final int NONE = -1;

  private static final int FREE_ROWS_PER_FACT = 200_000;

  private final LongArrayList ids = new LongArrayList();
  private final IntArrayList freeRows = new IntArrayList();

  /** Open addressing with linear probing. A slot holds a row plus one, or zero. */
  private int[] slots = new int[64];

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

  int find(long id) {
    return slots[slotOf(id)] - 1;
  }

  int insert(long id) {
    makeRoom();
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

  ByteString packIds(int from, int count) {
    return Snapshot.pack(
        count * Long.BYTES, to -> to.asLongBuffer().put(ids.elements(), from, count));
  }

  /** For loading. The free ones among these rows are known only from {@link #loadFreeRows}. */
  void appendRows(LongBuffer more) {
    while (more.hasRemaining()) {
      makeRoom();
      long id = more.get();
      ids.add(id);
      if (id != 0) {
        slots[slotOf(id)] = ids.size();
      }
    }
  }

  void saveFreeRows(Snapshot.Writer out) {
    for (int from = 0; from < freeRows.size(); from += FREE_ROWS_PER_FACT) {
      int[] rows =
          freeRows.subList(from, Math.min(freeRows.size(), from + FREE_ROWS_PER_FACT)).toIntArray();
      ByteString packed =
          Snapshot.pack(rows.length * Integer.BYTES, to -> to.asIntBuffer().put(rows));
      out.add(StoreFact.newBuilder().setFreeRows(packed));
    }
  }

  void loadFreeRows(Snapshot.Reader in) {
    while (in.at(StoreFact.KindCase.FREE_ROWS)) {
      IntBuffer rows = Snapshot.unpack(in.next().getFreeRows()).asIntBuffer();
      while (rows.hasRemaining()) {
        freeRows.add(rows.get());
      }
    }
  }

  private void makeRoom() {
    if (size() >= slots.length / 4 * 3) {
      int[] old = slots;
      slots = new int[old.length * 2];
      for (int entry : old) {
        if (entry != 0) {
          slots[slotOf(id(entry - 1))] = entry;
        }
      }
    }
  }

  private int slotOf(long id) {
    int slot = (int) ObjectIds.hash(id) & (slots.length - 1);
    while (slots[slot] != 0 && id(slots[slot] - 1) != id) {
      slot = next(slot);
    }
    return slot;
  }

  private int next(int slot) {
    return (slot + 1) & (slots.length - 1);
  }
}
