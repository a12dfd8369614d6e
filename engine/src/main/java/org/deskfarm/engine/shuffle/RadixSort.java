package org.deskfarm.engine.shuffle;

import java.util.Arrays;

/** Sorts longs by a range of their bits, least significant digit first. Stable. */
final class RadixSort {
  /** 2,048 counters and as many places to write to still fit in the nearest caches. */
  private static final int MAX_DIGIT_BITS = 11;

  /** Below this, clearing and summing the counters costs more than moving words one by one. */
  private static final int INSERTION_LIMIT = 64;

  private final int[] starts = new int[1 << MAX_DIGIT_BITS];

  /**
   * Sorts the first {@code count} words by {@code bits} bits from {@code lowBit} up. Higher bits
   * must be zero.
   *
   * @return {@code words} or {@code spare}: whichever holds the result
   */
  long[] sort(long[] words, long[] spare, int count, int lowBit, int bits) {
    if (count <= INSERTION_LIMIT) {
      insertionSort(words, count, lowBit);
      return words;
    }
    int widest = Math.min(MAX_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(count));
    int passes = Math.ceilDiv(bits, widest);
    int digitBits = Math.ceilDiv(bits, passes);
    for (int done = 0; done < bits; done += digitBits) {
      countDigits(words, count, lowBit + done, (1 << digitBits) - 1);
      scatter(words, spare, count, lowBit + done, (1 << digitBits) - 1);
      long[] sorted = spare;
      spare = words;
      words = sorted;
    }
    return words;
  }

  private void countDigits(long[] words, int count, int shift, int mask) {
    int[] starts = this.starts;
    Arrays.fill(starts, 0, mask + 1, 0);
    for (int i = 0; i < count; i++) {
      starts[(int) (words[i] >>> shift) & mask]++;
    }
    int start = 0;
    for (int digit = 0; digit <= mask; digit++) {
      int size = starts[digit];
      starts[digit] = start;
      start += size;
    }
  }

  private void scatter(long[] from, long[] to, int count, int shift, int mask) {
    int[] starts = this.starts;
    for (int i = 0; i < count; i++) {
      long word = from[i];
      to[starts[(int) (word >>> shift) & mask]++] = word;
    }
  }

  private static void insertionSort(long[] words, int count, int lowBit) {
    for (int i = 1; i < count; i++) {
      long word = words[i];
      int at = i;
      while (at > 0 && words[at - 1] >>> lowBit > word >>> lowBit) {
        words[at] = words[at - 1];
        at--;
      }
      words[at] = word;
    }
  }
}
