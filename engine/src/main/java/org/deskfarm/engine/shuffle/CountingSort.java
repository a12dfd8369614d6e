package org.deskfarm.engine.shuffle;

import java.util.Arrays;

/** Orders rows by a small number that each has, and tells where each number's rows lie. Stable. */
final class CountingSort {
  int[] order = {};

  private int[] ends = {};

  /** Sorts the first {@code count} rows by a number below {@code keys}, after shifting it right. */
  void sort(long[] numbers, int count, int shift, int keys) {
    if (order.length < count) {
      order = new int[numbers.length];
    }
    if (ends.length < keys) {
      ends = new int[keys];
    }
    Arrays.fill(ends, 0);
    if (keys == 1) {
      ends[0] = count;
      for (int row = 0; row < count; row++) {
        order[row] = row;
      }
      return;
    }
    count(numbers, count, shift);
    for (int key = 0, start = 0; key < keys; key++) {
      int size = ends[key];
      ends[key] = start;
      start += size;
    }
    scatter(numbers, count, shift);
  }

  /** For rows that are in order already. */
  void findEnds(long[] numbers, int count, int keys) {
    ends = ends.length < keys ? new int[keys] : ends;
    for (int key = 0, low = 0; key < keys; key++) {
      for (int high = count; low < high; ) {
        int middle = (low + high) >>> 1;
        if (numbers[middle] <= key) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      ends[key] = low;
    }
  }

  int start(int key) {
    return key == 0 ? 0 : ends[key - 1];
  }

  int end(int key) {
    return ends[key];
  }

  private void count(long[] numbers, int count, int shift) {
    int[] counts = ends;
    for (int row = 0; row < count; row++) {
      counts[(int) numbers[row] >>> shift]++;
    }
  }

  private void scatter(long[] numbers, int count, int shift) {
    int[] next = ends;
    int[] order = this.order;
    for (int row = 0; row < count; row++) {
      order[next[(int) numbers[row] >>> shift]++] = row;
    }
  }
}
