package org.deskfarm.engine.shuffle;

/**
 * Many binary searches at once. Each step is a loop over all the keys, in which no branch depends
 * on a key, and no search waits for another.
 */
final class BatchSearch {
  private BatchSearch() {}

  /**
   * Moves each key's place on to the last of so many limits from there that is not above the key.
   * Those limits must be in order. If all are above it, the place stays.
   */
  static void narrow(long[] limits, int count, long[] keys, int from, int to, int[] places) {
    for (int left = count; left > 1; left -= left >>> 1) {
      step(limits, left >>> 1, keys, from, to, places);
    }
  }

  private static void step(long[] limits, int step, long[] keys, int from, int to, int[] places) {
    for (int i = from; i < to; i++) {
      places[i] += step & (Rows.less(keys[i], limits[places[i] + step]) - 1);
    }
  }
}
