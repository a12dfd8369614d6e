package org.deskfarm.engine.shuffle;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Merges sorted pieces, a narrow range of keys at a time.
 *
 * <p>A heap orders the pieces by the last key of their current blocks, so it is touched once for
 * each block and not for each record. Blocks are taken whole from its top until there are enough
 * rows. The last key taken is then a bound: no undecoded block holds a smaller one. Every other
 * piece adds its rows below the bound, and the batch is radix sorted while it is in cache.
 *
 * <p>Thousands of small pieces would put most of their rows below the first block's end. The bound
 * is then a key part of the way through that block.
 */
final class Merger {
  // What is taken as whole blocks. With many pieces, the rows below the bound are several times it.
  private static final int WHOLE_BLOCK_ROWS = 2048;
  private static final int WHOLE_BLOCK_TEXT_BYTES = 128 << 10;

  private static final int LARGE_BATCH_ROWS = 128 << 10;

  /** The current batch, whose sorted order is {@link #order}. */
  final Rows batch;

  private final PriorityQueue<PieceReader> unfinished =
      new PriorityQueue<>(PieceReader::compareEnds);
  private final long[] column = new long[PieceHeader.BLOCK_ROWS];
  private final ByteBuffer packed;
  private final RowSorter sorter;
  private final PieceHeader header;
  private int[] order = {};
  private long merged;

  /** How many rows of a block may be taken to find a bound. */
  private int stride;

  Merger(Layout layout, List<PieceReader> pieces) throws IOException {
    batch = new Rows(layout);
    sorter = new RowSorter(batch);
    packed = PieceHeader.blockBuffer(layout);
    stride = Math.clamp(LARGE_BATCH_ROWS / Math.max(1, pieces.size()), 1, PieceHeader.BLOCK_ROWS);
    long rows = 0;
    int largestText = 0;
    for (PieceReader piece : pieces) {
      rows += piece.header.rows();
      largestText = Math.max(largestText, piece.header.largestText());
      advance(piece);
    }
    header = new PieceHeader(rows, largestText);
  }

  /** Describes all the pieces together. */
  PieceHeader header() {
    return header;
  }

  int[] order() {
    return order;
  }

  double progress() {
    return header.rows() == 0 ? 1 : (double) merged / header.rows();
  }

  /**
   * Replaces the batch by the next one. Returns false when every piece has been read to its end.
   */
  boolean nextBatch() throws IOException {
    batch.clear();
    if (unfinished.isEmpty()) {
      if (merged != header.rows()) {
        throw new IllegalStateException("merged " + merged + " of " + header.rows() + " records");
      }
      return false;
    }
    while (!unfinished.isEmpty()
        && batch.size < WHOLE_BLOCK_ROWS
        && batch.textSize < WHOLE_BLOCK_TEXT_BYTES) {
      PieceReader piece = unfinished.element();
      if (piece.rest() > stride && batch.size > 0) {
        // So that the next row taken is no smaller than any in the batch.
        piece.moveBelow(batch, batch.size - 1);
      }
      if (piece.rest() > stride) {
        piece.moveNext(batch, stride);
        break;
      }
      unfinished.remove();
      piece.moveRest(batch);
      advance(piece);
    }
    // A block's last key is never below an earlier bound, so its last row was still there to take.
    int bound = batch.size - 1;
    for (PieceReader piece : unfinished) {
      piece.moveBelow(batch, bound);
    }
    if (batch.size > 2 * LARGE_BATCH_ROWS) {
      stride = Math.max(1, stride / 2);
    } else if (batch.size < LARGE_BATCH_ROWS / 2) {
      stride = Math.min(2 * stride, PieceHeader.BLOCK_ROWS);
    }
    sort();
    merged += batch.size;
    return true;
  }

  private void advance(PieceReader piece) throws IOException {
    if (piece.nextBlock(packed, column)) {
      unfinished.add(piece);
    }
  }

  private void sort() {
    if (order.length < batch.size) {
      order = new int[batch.size + batch.size / 8];
    }
    for (int row = 0; row < batch.size; row++) {
      order[row] = row;
    }
    sorter.sort(order, batch.size);
  }
}
