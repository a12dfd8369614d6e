package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the {@link ObjectTable}, in small pages, so that growing copies next to nothing. A
 * page has room for as many holders as any of its rows has had. Neighbours are mostly alike, and
 * half of all rows are parity with one holder.
 */
final class ObjectRows {
  static final int NOBODY = -1;

  private static final int PAGE_BITS = 8;
  static final int PAGE_ROWS = 1 << PAGE_BITS;

  // A row's cells. The kind has the top bits of the second. Holders are numbers plus one, then 0.
  private static final int SIZE_LOW = 0;
  private static final int SIZE_HIGH = 1;
  private static final int HOLDS = 2;
  private static final int HOLDERS = 3;

  private static final int KIND_SHIFT = 13;
  private static final int SIZE_HIGH_MASK = (1 << KIND_SHIFT) - 1;

  // These stand for values that don't fit their cells, and are kept apart.
  private static final int ODD_SIZE = (1 << (KIND_SHIFT + Character.SIZE)) - 1;
  private static final int ODD_HOLDS = Character.MAX_VALUE;

  private final Int2LongMap oddSizes = new Int2LongOpenHashMap();
  private final Int2IntMap oddHolds = new Int2IntOpenHashMap();

  /** The pages that a snapshot refers to. Each is copied before it is changed. */
  private final BitSet frozen = new BitSet();

  private char[][] pages = {};
  private GroupColumn[] groups = {};
  private int pageCount;

  void makeRoom(int rows) {
    while (pageCount * PAGE_ROWS < rows) {
      append(new char[PAGE_ROWS * (HOLDERS + 1)]);
    }
  }

  void append(char[] page) {
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount + 1);
      groups = Arrays.copyOf(groups, pages.length);
    }
    pages[pageCount] = page;
    groups[pageCount++] = new GroupColumn();
  }

  /** The cells as they are now. No later change reaches them. */
  char[][] freeze() {
    frozen.set(0, pageCount);
    return Arrays.copyOf(pages, pageCount);
  }

  /** Those whose size or holds are not in their cells. */
  IntStream oddRows() {
    return IntStream.concat(oddSizes.keySet().intStream(), oddHolds.keySet().intStream());
  }

  long size(int row) {
    int size = (get(row, SIZE_HIGH) & SIZE_HIGH_MASK) << Character.SIZE | get(row, SIZE_LOW);
    return size == ODD_SIZE ? oddSizes.get(row) : size;
  }

  void setSize(int row, long size) {
    int cells = size >= 0 && size < ODD_SIZE ? (int) size : ODD_SIZE;
    if (cells == ODD_SIZE) {
      oddSizes.put(row, size);
    } else {
      oddSizes.remove(row);
    }
    set(row, SIZE_LOW, cells);
    set(row, SIZE_HIGH, kind(row) << KIND_SHIFT | cells >> Character.SIZE);
  }

  /** An {@link ObjectPurpose#code}. */
  byte kind(int row) {
    return (byte) (get(row, SIZE_HIGH) >> KIND_SHIFT);
  }

  void setKind(int row, int code) {
    if (code >> (Character.SIZE - KIND_SHIFT) != 0) {
      throw new IllegalArgumentException("no kind of object has the code " + code);
    }
    set(row, SIZE_HIGH, code << KIND_SHIFT | (get(row, SIZE_HIGH) & SIZE_HIGH_MASK));
  }

  int holds(int row) {
    int holds = get(row, HOLDS);
    return holds == ODD_HOLDS ? oddHolds.get(row) : holds;
  }

  void setHolds(int row, int holds) {
    int cell = holds >= 0 && holds < ODD_HOLDS ? holds : ODD_HOLDS;
    if (cell == ODD_HOLDS) {
      oddHolds.put(row, holds);
    } else {
      oddHolds.remove(row);
    }
    set(row, HOLDS, cell);
  }

  @Nullable ParityGroup group(int row) {
    return groups[row >> PAGE_BITS].get(row & (PAGE_ROWS - 1));
  }

  void setGroup(int row, @Nullable ParityGroup group) {
    groups[row >> PAGE_BITS].set(row & (PAGE_ROWS - 1), group);
  }

  /** The number of the peer that has this copy, or {@link #NOBODY} past the last. */
  int holder(int row, int copy) {
    char[] page = pages[row >> PAGE_BITS];
    int width = page.length >> PAGE_BITS;
    int cell = HOLDERS + copy;
    return cell < width ? page[(row & (PAGE_ROWS - 1)) * width + cell] - 1 : NOBODY;
  }

  /** Whether the number of any holder passes the test. They are tried in order. */
  boolean anyHolder(int row, IntPredicate test) {
    char[] page = pages[row >> PAGE_BITS];
    int width = page.length >> PAGE_BITS;
    int end = ((row & (PAGE_ROWS - 1)) + 1) * width;
    for (int cell = end - width + HOLDERS; cell < end && page[cell] != 0; cell++) {
      if (test.test(page[cell] - 1)) {
        return true;
      }
    }
    return false;
  }

  <T> void addOfHolders(int row, @Nullable T[] byNumber, List<T> to) {
    char[] page = pages[row >> PAGE_BITS];
    int width = page.length >> PAGE_BITS;
    int end = ((row & (PAGE_ROWS - 1)) + 1) * width;
    for (int cell = end - width + HOLDERS; cell < end && page[cell] != 0; cell++) {
      T each = page[cell] <= byNumber.length ? byNumber[page[cell] - 1] : null;
      if (each != null) {
        to.add(each);
      }
    }
  }

  int copies(int row) {
    int copies = 0;
    while (holder(row, copies) != NOBODY) {
      copies++;
    }
    return copies;
  }

  boolean heldBy(int row, int peer) {
    return anyHolder(row, holder -> holder == peer);
  }

  void addHolder(int row, int peer) {
    int cell = HOLDERS + copies(row);
    char[] page = pages[row >> PAGE_BITS];
    if (cell == page.length >> PAGE_BITS) {
      char[] wider = new char[page.length + PAGE_ROWS];
      for (int each = 0; each < PAGE_ROWS; each++) {
        System.arraycopy(page, each * cell, wider, each * (cell + 1), cell);
      }
      pages[row >> PAGE_BITS] = wider;
    }
    set(row, cell, peer + 1);
  }

  /** The others keep their order. Returns whether the peer was a holder. */
  boolean dropHolder(int row, int peer) {
    boolean found = false;
    for (int copy = 0, copies = copies(row); copy < copies; copy++) {
      found |= holder(row, copy) == peer;
      if (found) {
        set(row, HOLDERS + copy, holder(row, copy + 1) + 1);
      }
    }
    return found;
  }

  private int get(int row, int cell) {
    char[] page = pages[row >> PAGE_BITS];
    return page[(row & (PAGE_ROWS - 1)) * (page.length >> PAGE_BITS) + cell];
  }

  private void set(int row, int cell, int value) {
    if (frozen.get(row >> PAGE_BITS)) {
      frozen.clear(row >> PAGE_BITS);
      pages[row >> PAGE_BITS] = pages[row >> PAGE_BITS].clone();
    }
    char[] page = pages[row >> PAGE_BITS];
    page[(row & (PAGE_ROWS - 1)) * (page.length >> PAGE_BITS) + cell] = (char) value;
  }
}
