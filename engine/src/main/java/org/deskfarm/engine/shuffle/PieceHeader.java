package org.deskfarm.engine.shuffle;

/**
 * Starts a piece: the records of one key range in one sorted run. It tells a reader how much memory
 * the piece needs, before any of it is decoded.
 *
 * @param partitions how many the job has, or 1 if the records may be of any
 * @param largestText the most text in any one record
 */
record PieceHeader(int partitions, int partition, long rows, int largestText) {
  static final int VERSION = 3;

  /** That of a piece which has {@link SerialTable}s. */
  static final int SERIAL_VERSION = 4;

  /** A block's rows share their columns' headers. */
  static final int BLOCK_ROWS = 2048;

  /** A strip is decoded at once. It also ends with the row that takes its text to this size. */
  static final int STRIP_TEXT_BYTES = 16 << 10;

  static final int LONGEST_STRIP = 256;

  /**
   * Text compresses better in long stretches. Numbers gain more from a merge that fits the cache.
   */
  private static final int LONGEST_WITHOUT_TEXT = 64;

  private static final int SHORTEST_STRIP = 32;
  private static final int FEWEST_STRIPS = 32;

  /** Small pieces come in thousands, and a merge holds a strip of each. */
  int stripRows() {
    int longest = largestText > 0 ? LONGEST_STRIP : LONGEST_WITHOUT_TEXT;
    return Integer.highestOneBit(Math.clamp(rows / FEWEST_STRIPS, SHORTEST_STRIP, longest));
  }

  /** Describes this piece merged with another. */
  PieceHeader plus(PieceHeader other) {
    return new PieceHeader(
        partitions, partition, rows + other.rows, Math.max(largestText, other.largestText));
  }

  /** Of the rows that {@code order} lists from one position up to another. */
  static PieceHeader of(int partitions, int partition, Rows rows, int[] order, int from, int to) {
    int largestText = 0;
    for (int i = from; i < to && rows.textFields.length > 0; i++) {
      largestText = Math.max(largestText, rows.textLength(order[i]));
    }
    return new PieceHeader(partitions, partition, to - from, largestText);
  }
}
