package org.deskfarm.engine.shuffle;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.format.column.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Orders unsorted pieces by a sample sort. Each piece is decoded from end to end and dealt into
 * {@link Buckets} of rising keys, and then each bucket is sorted. Whenever the memory is full, the
 * buckets are emptied into a spill, and the spills are then merged.
 */
final class BucketMerge extends SortedBatches {
  interface Opener {
    PieceReader open(Piece piece) throws IOException;
  }

  /** So many stand for a large job. */
  static final int FEWEST_PIECES = 1_000;

  private static final int BUCKETS = 1024;
  private static final int SAMPLED_PIECES = 16;
  private static final int BATCH_TEXT_BYTES = 128 << 10;
  private static final int BUCKET_BYTES = 32 << 10;

  private final Buckets buckets;
  private final Splitters splitters;
  private final RowSorter sorter = new RowSorter(rows);

  private final long[] rowBuckets = new long[Buckets.BATCH_ROWS];
  private @Nullable PieceHeader header;
  private long sealedHash;
  private int nextBucket;
  private long merged;
  private long held;

  private BucketMerge(RecordLayout layout, long memoryBytes) {
    super(layout);
    splitters = new Splitters(layout);
    buckets = new Buckets(layout, Math.min(BUCKETS, Buckets.most(memoryBytes)), memoryBytes);
  }

  static SortedBatches of(
      RecordLayout layout, List<Piece> pieces, Spills spills, int partition, TaskContext context)
      throws IOException {
    var merge = new BucketMerge(layout, context.memoryBytes());
    merge.sample(pieces, piece -> spills.open(piece, partition), context);
    List<Piece> spilled = new ArrayList<>();
    for (Piece each : pieces) {
      PieceReader piece = spills.open(each, partition);
      merge.header = merge.header == null ? piece.header : merge.header.plus(piece.header);
      while (piece.hasMore()) {
        piece.read(merge.rows, Buckets.BATCH_ROWS - merge.rows.size);
        if ((merge.rows.size > Buckets.BATCH_ROWS - PieceHeader.LONGEST_STRIP
                || merge.rows.textSize > BATCH_TEXT_BYTES)
            && !merge.deal(context)) {
          spilled.add(spills.spill(merge::drain));
        }
      }
      merge.sealedHash += piece.sealedHash();
    }
    var _ = merge.deal(context);
    if (spilled.isEmpty()) {
      return merge.header == null ? spills.merge(List.of(), partition) : merge;
    }
    spilled.add(spills.spill(merge::drain));
    MalformedException.unless(merge.sealedHash == 0, "its records are not those that were sealed");
    return spills.merge(spilled, partition);
  }

  private void sample(List<Piece> pieces, Opener opener, TaskContext context) throws IOException {
    int sampled = Math.min(SAMPLED_PIECES, pieces.size());
    for (int i = 0; i < sampled && fits(rows.size, context); i++) {
      PieceReader piece = opener.open(pieces.get(i * pieces.size() / sampled));
      for (int end = rows.size + BUCKETS; piece.hasMore() && rows.size < end; ) {
        piece.read(rows, Buckets.BATCH_ROWS);
      }
    }
    if (rows.size > 0) {
      sort();
      long bytes = pieces.stream().mapToLong(piece -> piece.extent().getLength()).sum();
      splitters.choose(rows, order, Math.clamp(bytes / BUCKET_BYTES, 1, buckets.count()));
    }
    rows.clear();
  }

  /** Writes all that is held as one sorted piece. */
  private long drain(PieceWriter writer) throws IOException {
    PieceHeader all = header();
    writer.start(new PieceHeader(all.partitions(), all.partition(), held, all.largestText()));
    while (nextBatch()) {
      writer.write(rows, order, 0, count);
    }
    writer.end(writer.hash());
    sealedHash -= writer.hash();
    rows.clear();
    nextBucket = 0;
    long written = held;
    held = 0;
    return written;
  }

  /** Returns whether every bucket can still be sorted at once. */
  private boolean deal(TaskContext context) {
    held += rows.size;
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
    buckets.take(nextBucket++, Integer.MAX_VALUE / 2, Integer.MAX_VALUE, rows);
    sort();
    merged += count;
    return true;
  }

  private void sort() {
    count = rows.size;
    order = order.length < count ? new int[rows.capacity()] : order;
    for (int row = 0; row < count; row++) {
      order[row] = row;
    }
    sorter.sort(order, 0, count);
  }
}
