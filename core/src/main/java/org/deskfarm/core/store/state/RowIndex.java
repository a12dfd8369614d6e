package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import org.deskfarm.format.ObjectIds;

/**
 * Finds an id's row. Nearly all ids come in long runs, so rows are given out in blocks, each for 16
 * neighbouring ids. That takes about a byte for an object, and a run's rows lie together.
 */
final class RowIndex {
  static final int NONE = -1;
  static final int BLOCK_BITS = 4;
  private static final int BLOCK_ROWS = 1 << BLOCK_BITS;

  // By block: its first id, and a bit for each row that is used.
  private final LongArrayList ids = new LongArrayList();
  private final IntArrayList used = new IntArrayList();

  private final BitSet taken = new BitSet();

  /** Open addressing with linear probing. A slot holds a block plus one, or zero. */
  private int[] slots = new int[64];

  private int size;
  private int lastBlock;

  /** No block before this one is free. */
  private int firstFree;

  int size() {
    return size;
  }

  /** More than any row that was ever used. */
  int rows() {
    return ids.size() << BLOCK_BITS;
  }

  /** Zero for a free row. */
  long id(int row) {
    return isUsed(row) ? ids.elements()[row >> BLOCK_BITS] + (row & (BLOCK_ROWS - 1)) : 0;
  }

  /** The first row in use from this one on, or else {@link #rows}. */
  int next(int row) {
    for (int from = row; from < rows(); from = (from | (BLOCK_ROWS - 1)) + 1) {
      int ahead = used.getInt(from >> BLOCK_BITS) >> (from & (BLOCK_ROWS - 1));
      if (ahead != 0) {
        return from + Integer.numberOfTrailingZeros(ahead);
      }
    }
    return rows();
  }

  int find(long id) {
    int block = blockOf(id & -BLOCK_ROWS);
    int row = rowOf(id, block);
    return block != NONE && isUsed(row) ? row : NONE;
  }

  int insert(long id) {
    int block = blockOf(id & -BLOCK_ROWS);
    int row = rowOf(id, block == NONE ? open(id & -BLOCK_ROWS) : block);
    flip(row);
    size++;
    return row;
  }

  void remove(int row) {
    flip(row);
    size--;
    int block = row >> BLOCK_BITS;
    if (used.getInt(block) != 0) {
      return;
    }
    int slot = slotOf(ids.getLong(block));
    slots[slot] = 0;
    ids.set(block, 0);
    taken.clear(block);
    firstFree = Math.min(firstFree, block);
    // The rest of the run may have probed past the slot that is now empty.
    for (slot = after(slot); slots[slot] != 0; slot = after(slot)) {
      int entry = slots[slot];
      slots[slot] = 0;
      slots[slotOf(ids.getLong(entry - 1))] = entry;
    }
  }

  /** Copies, for a snapshot. */
  long[] firstIds() {
    return ids.toLongArray();
  }

  int[] usedRows() {
    return used.toIntArray();
  }

  /** For loading, which {@link #rebuild} must follow. */
  void appendBlock(long firstId, int usedRows) {
    taken.set(ids.size(), usedRows != 0);
    ids.add(firstId);
    used.add(usedRows);
    size += Integer.bitCount(usedRows);
  }

  /** No id is there twice, so this needn't look at those that it probes past, which is slow. */
  void rebuild() {
    slots = new int[HashCommon.arraySize(ids.size() + 1, Hash.DEFAULT_LOAD_FACTOR)];
    for (int block = 0; block < ids.size(); block++) {
      if (used.getInt(block) != 0) {
        int slot = home(ids.getLong(block));
        while (slots[slot] != 0) {
          slot = after(slot);
        }
        slots[slot] = block + 1;
      }
    }
  }

  /** The lowest free block is taken, so that every seat takes the same. */
  private int open(long firstId) {
    if (ids.size() >= slots.length / 4 * 3) {
      rebuild();
    }
    int block = taken.nextClearBit(firstFree);
    if (block == ids.size()) {
      appendBlock(0, 0);
    }
    taken.set(block);
    firstFree = block;
    ids.set(block, firstId);
    slots[slotOf(firstId)] = block + 1;
    return block;
  }

  /** Most callers stay within a run, whose blocks are in order, and that costs no cache miss. */
  private int blockOf(long firstId) {
    long[] firsts = ids.elements();
    if (ids.isEmpty()) {
      return NONE;
    }
    long guess = lastBlock + ((firstId - firsts[lastBlock]) >> BLOCK_BITS);
    boolean hit =
        guess >= 0 && guess < ids.size() && firsts[(int) guess] == firstId && firstId != 0;
    int block = hit ? (int) guess : slots[slotOf(firstId)] - 1;
    lastBlock = Math.max(0, block);
    return block;
  }

  private static int rowOf(long id, int block) {
    return block << BLOCK_BITS | ((int) id & (BLOCK_ROWS - 1));
  }

  private boolean isUsed(int row) {
    return (used.elements()[row >> BLOCK_BITS] >> (row & (BLOCK_ROWS - 1)) & 1) != 0;
  }

  private void flip(int row) {
    used.elements()[row >> BLOCK_BITS] ^= 1 << (row & (BLOCK_ROWS - 1));
  }

  private int home(long firstId) {
    return (int) ObjectIds.hash(firstId) & (slots.length - 1);
  }

  private int slotOf(long firstId) {
    int slot = home(firstId);
    while (slots[slot] != 0 && ids.getLong(slots[slot] - 1) != firstId) {
      slot = after(slot);
    }
    return slot;
  }

  private int after(int slot) {
    return (slot + 1) & (slots.length - 1);
  }
}
