package org.deskfarm.engine.shuffle;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.deskfarm.engine.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Orders thousands of small pieces of numbers, if they fit in memory, by a sample sort. Each piece
 * is decoded from end to end and dealt into {@link Buckets} of rising keys, and then each bucket is
 * sorted. All of that stays in the cache, where a {@link Merger} would hold a strip of every piece.
 * See journal/wide-merges.md.
 */
final class BucketMerge extends SortedBatches {
  interface Opener {
    PieceReader open(Piece piece) throws IOException;
  }

  /** A merger of fewer fits the cache. */
  static final int FEWEST_PIECES = 1_000;

  private static final int SAMPLED_PIECES = 16;
  private static final int BATCH_CELLS = 48 << 10;

  private final Buckets buckets;
  private final RowSorter sorter = new RowSorter(rows);

  private final Splitters splitters;

  private long[] rowBuckets = {};
  private @Nullable PieceHeader header;
  private @Nullable Rows words;
  private long sealedHash;
  private int nextBucket;
  private long merged;

  private BucketMerge(RecordLayout layout, long memoryBytes) {
    super(layout);
    var memory = new MapMemory(memoryBytes, false);
    int most = Buckets.most(layout, memory);
    buckets = new Buckets(layout, most, most, memory);
    splitters = new Splitters(layout);
  }

  /** Null if these pieces don't suit it. They may then have been read in vain. */
  static @Nullable BucketMerge of(
      RecordLayout layout, List<Piece> pieces, Opener opener, TaskContext context)
      throws IOException {
    long storedBytes = pieces.stream().mapToLong(piece -> piece.extent().getLength()).sum();
    // A bucket packs less tightly than a piece.
    if (layout.hasText()
        || pieces.size() < FEWEST_PIECES
        || 3 * storedBytes > context.memoryBytes()) {
      return null;
    }
    var merge = new BucketMerge(layout, context.memoryBytes());
    return merge.sample(pieces, opener, context) && merge.fill(pieces, opener, context)
        ? merge
        : null;
  }

  private boolean sample(List<Piece> pieces, Opener opener, TaskContext context)
      throws IOException {
    for (int i = 0; i < SAMPLED_PIECES; i++) {
      PieceReader piece = opener.open(pieces.get(i * pieces.size() / SAMPLED_PIECES));
      while (piece.hasMore()) {
        piece.read(rows, PieceHeader.BLOCK_ROWS);
        if (!fits(rows.size, context)) {
          return false;
        }
      }
    }
    if (rows.size == 0) {
      return false;
    }
    sort();
    splitters.choose(rows, order, buckets.count());
    rows.clear();
    return true;
  }

  private boolean fill(List<Piece> pieces, Opener opener, TaskContext context) throws IOException {
    int batchRows = BATCH_CELLS / rows.width;
    rowBuckets = new long[batchRows + PieceHeader.BLOCK_ROWS];
    int dealtPieces = 0;
    for (Piece each : pieces) {
      PieceReader piece = opener.open(each);
      header = header == null ? piece.header : header.plus(piece.header);
      while (piece.hasMore()) {
        piece.read(rows, PieceHeader.BLOCK_ROWS);
        if (rows.size >= batchRows && !deal(context)) {
          return false;
        }
      }
      sealedHash += piece.sealedHash();
      context.progress(++dealtPieces / 2.0 / pieces.size());
    }
    return rows.size == 0 || deal(context);
  }

  /** Returns whether every bucket can still be sorted at once. */
  private boolean deal(TaskContext context) {
    splitters.place(rows, rowBuckets);
    buckets.add(rows, rowBuckets);
    rows.clear();
    context.alive();
    return fits(buckets.largest(), context);
  }

  /** Arrays that grow may be half as large again as what they hold. */
  private boolean fits(int sortedRows, TaskContext context) {
    long rowBytes = (2L * rows.width + 2) * Long.BYTES + RowSorter.BYTES_PER_ROW;
    return buckets.bytes() + sortedRows * rowBytes * 3 / 2
        <= Math.min(context.memoryBytes(), Spills.MAX_MERGE_BYTES);
  }

  @Override
  PieceHeader header() {
    return requireNonNull(header);
  }

  @Override
  long sealedHash() {
    return sealedHash;
  }

  @Override
  double progress() {
    // Dealing took about half of the time.
    return (1 + (double) merged / header().rows()) / 2;
  }

  @Override
  boolean nextBatch() {
    if (nextBucket == buckets.count()) {
      return false;
    }
    RowPacking packing = requireNonNull(buckets.packing());
    if (words == null) {
      words =
          new Rows(
              new RecordLayout(
                  Collections.nCopies(packing.words(), RecordLayout.Type.NUMBER),
                  0,
                  packing.words()));
    }
    buckets.take(nextBucket++, Integer.MAX_VALUE / 2, 1, words, rows);
    rows.reserveRows(words.size);
    packing.unpack(words.columns, words.size, 0, rows.width, rows.columns);
    rows.size = words.size;
    sort();
    merged += count;
    return true;
  }

  private void sort() {
    count = rows.size;
    order = order.length < count ? new int[rows.capacity()] : order;
    sorter.sortAll(order);
  }
}
