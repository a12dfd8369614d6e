package org.deskfarm.engine.shuffle;

import java.io.IOException;

/** The records of some pieces in order, a batch at a time. */
abstract sealed class SortedBatches permits Merger, BucketMerge {
  /** The current batch is those of these rows that {@link #order} lists, up to {@link #count}. */
  final Rows rows;

  int[] order = {};
  int count;

  SortedBatches(RecordLayout layout) {
    rows = new Rows(layout);
  }

  /** Describes all the pieces together. */
  abstract PieceHeader header();

  /** The sum of the hashes that the pieces' writers sealed, once there are no more batches. */
  abstract long sealedHash();

  abstract double progress();

  /**
   * Replaces the batch by the next, which may be empty. Returns false when every piece has been
   * read to its end.
   */
  abstract boolean nextBatch() throws IOException;
}
