package org.deskfarm.engine.input.parquet;

import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.RowGroup;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Shares a task's memory among the columns of a Parquet file. An eighth each goes to the batch at
 * hand, to bytes that are read ahead, and to decoded pages; the sort and the job have the rest. See
 * journal/parquet-memory.md.
 */
public final class ParquetBudget {
  /** An array's header, its padding, and a reference to it. */
  static final int ARRAY_BYTES = 28;

  private static final int SHARES = 8;
  private static final int MOST_BATCH_ROWS = 4096;

  /** A page that would be decoded more often than this is kept, even beyond the pages' share. */
  private static final int MOST_DECODINGS = 128;

  private final long memoryBytes;
  private final int batchRows;

  /** With what the other two leave of their shares. */
  private final long pageRoom;

  private long pageBytes;

  public ParquetBudget(long memoryBytes, List<RowGroup> groups, ToLongFunction<RowGroup> length) {
    this.memoryBytes = memoryBytes;
    long rowBytes = groups.stream().mapToLong(ParquetBudget::rowBytes).max().orElse(1);
    batchRows = Math.clamp(memoryBytes / SHARES / Math.max(1, rowBytes), 1, MOST_BATCH_ROWS);
    long longest = groups.stream().mapToLong(length).max().orElse(0);
    pageRoom =
        3 * memoryBytes / SHARES - batchRows * rowBytes - Math.min(longest, memoryBytes / SHARES);
  }

  /** The same for every column, whichever of them the job turns out to ask for. */
  public int batchRows() {
    return batchRows;
  }

  /** What part of each column of a row group of this length may be read at once. */
  double readAhead(long groupBytes) {
    return Math.min(1, (double) memoryBytes / SHARES / groupBytes);
  }

  /** Whether a page of this size can be decoded beside those that are kept. */
  boolean admits(long bytes) {
    return pageBytes + bytes <= memoryBytes;
  }

  /** Counts a decoded page, unless it should rather be decoded again for each batch. */
  boolean keeps(long bytes, long values) {
    boolean kept = pageBytes + bytes <= pageRoom || values / batchRows > MOST_DECODINGS;
    pageBytes += kept ? bytes : 0;
    return kept;
  }

  void release(long keptBytes) {
    pageBytes -= keptBytes;
  }

  private static long rowBytes(RowGroup group) {
    return group.columns().stream()
        .map(ColumnChunk::metaData)
        .mapToLong(
            column ->
                ParquetBatch.isBinary(column.type())
                    ? ARRAY_BYTES + column.totalUncompressedSize() / group.numRows()
                    : Long.BYTES + 1)
        .sum();
  }
}
