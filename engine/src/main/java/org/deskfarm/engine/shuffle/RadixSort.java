package org.deskfarm.engine.shuffle;

import java.util.Arrays;
import org.deskfarm.format.column.Bits;

/** Sorts longs by a range of their bits, least significant digit first. Stable. */
final class RadixSort {
  /** So many counters, and as many places to write to, still fit in the nearest caches. */
  static final int MAX_DIGIT_BITS = 12;

  /** Below this, clearing and summing the counters costs more than moving words one by one. */
  private static final int INSERTION_LIMIT = 64;

  private final int[] starts = new int[1 << MAX_DIGIT_BITS];
  private final int[] counts = new int[1 << MAX_DIGIT_BITS];

  /** The widest digit that repays its counters. */
  static int digitBits(int count) {
    return Math.min(MAX_DIGIT_BITS, Bits.length(count));
  }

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
    int passes = Math.ceilDiv(bits, digitBits(count));
    int digitBits = Math.ceilDiv(bits, passes);
    int mask = (1 << digitBits) - 1;
    countDigits(words, count, lowBit, mask);
    for (int done = 0; done < bits; done += digitBits) {
      startDigits(mask);
      if (done + digitBits < bits) {
        scatterAndCount(words, spare, count, lowBit + done, lowBit + done + digitBits, mask);
      } else {
        scatter(words, words, spare, count, lowBit + done, mask);
      }
      long[] sorted = spare;
      spare = words;
      words = sorted;
    }
    return words;
  }

  /** Copies words in the order of one digit of their keys, which lie at the same places. */
  void sortByDigit(long[] keys, long[] words, long[] into, int count, int lowBit, int bits) {
    int mask = (1 << bits) - 1;
    countDigits(keys, count, lowBit, mask);
    startDigits(mask);
    scatter(keys, words, into, count, lowBit, mask);
  }

  private void countDigits(long[] keys, int count, int shift, int mask) {
    int[] counts = this.counts;
    Arrays.fill(counts, 0, mask + 1, 0);
    for (int i = 0; i < count; i++) {
      counts[(int) (keys[i] >>> shift) & mask]++;
    }
  }

  /** Leaves the counts at zero. */
  private void startDigits(int mask) {
    int[] counts = this.counts;
    int[] starts = this.starts;
    for (int digit = 0, start = 0; digit <= mask; digit++) {
      starts[digit] = start;
      start += counts[digit];
    }
    Arrays.fill(counts, 0, mask + 1, 0);
  }

  private void scatter(long[] keys, long[] from, long[] to, int count, int shift, int mask) {
    int[] starts = this.starts;
    for (int i = 0; i < count; i++) {
      to[starts[(int) (keys[i] >>> shift) & mask]++] = from[i];
    }
  }

  private void scatterAndCount(long[] from, long[] to, int count, int shift, int next, int mask) {
    int[] starts = this.starts;
    int[] counts = this.counts;
    for (int i = 0; i < count; i++) {
      long word = from[i];
      to[starts[(int) (word >>> shift) & mask]++] = word;
      counts[(int) (word >>> next) & mask]++;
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
