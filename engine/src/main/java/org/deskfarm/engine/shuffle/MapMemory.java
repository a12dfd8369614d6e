package org.deskfarm.engine.shuffle;

/**
 * How a map divides the memory that the engine may spend.
 *
 * @param combines whether the job has a combiner, which gains from seeing many records at once
 */
record MapMemory(long bytes, boolean combines) {
  /** A batch should stay near the cache while it is dealt into buckets. */
  private static final long MOST_BATCH_BYTES = 2 << 20;

  private static final long SMALL_BATCH_BYTES = 512 << 10;

  /** Enough for each bucket's share to be worth a call. */
  private static final long BATCH_BYTES_PER_BUCKET = 8 << 10;

  /** Beyond these a larger sort or table gains little, and arrays near the limits of an int. */
  private static final long MOST_SORT_BYTES = 128 << 20;

  private static final long MOST_COMBINING_BYTES = 256 << 20;

  long batchBytes() {
    return Math.min(bytes / 16, MOST_BATCH_BYTES);
  }

  /** With few buckets to deal into, a batch can be small enough for a core's own cache. */
  long batchBytes(int buckets) {
    return Math.min(batchBytes(), Math.max(SMALL_BATCH_BYTES, buckets * BATCH_BYTES_PER_BUCKET));
  }

  long combiningBytes() {
    return combines ? Math.min(bytes / 4, MOST_COMBINING_BYTES) : 0;
  }

  /** For sorting a bucket. */
  long sortBytes() {
    return Math.min(bytes / 8, MOST_SORT_BYTES);
  }

  /** For the buckets. Arrays that grow may be half as large again as what they hold. */
  long heldBytes() {
    return bytes - sortBytes() - (batchBytes() + combiningBytes()) * 3 / 2;
  }
}
