package org.deskfarm.engine.shuffle;

import java.util.Arrays;

/**
 * Hands out rows a page at a time to each partition. A partition's rows then share their cache
 * lines with no others, and sorting it reads memory in runs.
 */
final class Pages {
  private static final int MAX_PAGE_ROWS = 128;

  /** Half-used pages may waste one part in this many of the memory. */
  private static final int WASTE_DIVISOR = 8;

  private final Rows rows;
  private final int pageRows;

  // For each partition: its rows so far, and its newest page.
  private final int[] sizes;
  private final int[] newestPage;

  // For each page: its first row, and its partition's page before it.
  private int[] firstRow = new int[64];
  private int[] previousPage = new int[64];
  private int pages;

  Pages(Rows rows, int partitions, long capacityRows) {
    this.rows = rows;
    pageRows =
        Integer.highestOneBit(
            Math.clamp(capacityRows / WASTE_DIVISOR / partitions, 1, MAX_PAGE_ROWS));
    sizes = new int[partitions];
    newestPage = new int[partitions];
  }

  /** The number of a new row in the partition. */
  int add(int partition) {
    int inPage = sizes[partition]++ & (pageRows - 1);
    if (inPage == 0) {
      addPage(partition);
    }
    return firstRow[newestPage[partition]] + inPage;
  }

  int rows() {
    return Arrays.stream(sizes).sum();
  }

  int largestPartition() {
    return Arrays.stream(sizes).max().orElseThrow();
  }

  /** Fills {@code order} with the partition's rows, oldest first, and returns how many they are. */
  int list(int partition, int[] order) {
    int end = sizes[partition];
    for (int page = newestPage[partition]; end > 0; page = previousPage[page]) {
      int start = (end - 1) & -pageRows;
      int shift = firstRow[page] - start;
      for (int i = start; i < end; i++) {
        order[i] = i + shift;
      }
      end = start;
    }
    return sizes[partition];
  }

  void clear() {
    Arrays.fill(sizes, 0);
    pages = 0;
  }

  private void addPage(int partition) {
    if (pages == firstRow.length) {
      firstRow = Arrays.copyOf(firstRow, 2 * pages);
      previousPage = Arrays.copyOf(previousPage, 2 * pages);
    }
    firstRow[pages] = rows.size;
    previousPage[pages] = newestPage[partition];
    newestPage[partition] = pages++;
    rows.reserveRows(pageRows);
    rows.size += pageRows;
  }
}
