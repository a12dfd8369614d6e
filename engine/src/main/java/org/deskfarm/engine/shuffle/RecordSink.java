package org.deskfarm.engine.shuffle;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes records field by field, and holds them until they fill its memory. A field that is not set
 * is zero or empty. One thread at a time.
 */
public final class RecordSink {
  /** The most text that one record may hold. */
  public static final int MAX_RECORD_BYTES = 256 << 20;

  /** Beyond this a larger sort gains little, and arrays would near the limits of an int. */
  private static final long MAX_BUFFER_BYTES = 256 << 20;

  /** An array that doubles is briefly three times the size of what it holds. */
  private static final int GROWTH_FACTOR = 3;

  /** The most records that wait to be hashed and moved together. */
  private static final int MAX_WAITING = 256;

  /** Waiting records may take one part in this many of the memory. */
  private static final int WAITING_DIVISOR = 16;

  /** In place of a partition. */
  private static final int BY_KEY = -1;

  /** Folds records with equal keys together as they arrive. */
  public interface Fold {
    /** Changes the values of row {@code total} to take in those of row {@code next}. */
    void fold(int total, int next);
  }

  /** Is given each partition in turn, sorted: the first {@code count} rows of {@code order}. */
  interface PartitionConsumer {
    void accept(Rows rows, int[] order, int count) throws IOException;
  }

  private final Rows rows;
  private final int partitionFields;
  private final int partitions;
  private final long limitBytes;
  private final long bytesPerRow;
  private final Runnable whenFull;
  private final @Nullable Fold fold;
  private final KeyTable keys;
  private final Pages pages;

  // Records wait in the first rows, and these have an entry for each.
  private final long[] hashes;
  private final int[] destinations;
  private final int[] textStarts;

  /** The row of the record that is being set. The rows before it are waiting. */
  private int open;

  /** The memory that the rows leave for text. */
  private long textLimit;

  private long records;
  private long digest;

  /** {@code whenFull} must {@link #drain} the sink. */
  RecordSink(
      Layout layout,
      int partitions,
      long memoryBytes,
      @Nullable Function<Rows, Fold> foldOver,
      Runnable whenFull) {
    this.partitions = partitions;
    this.whenFull = whenFull;
    partitionFields = layout.partitionFields();
    rows = new Rows(layout);
    SpareArrays.lend(rows, memoryBytes);
    fold = foldOver == null ? null : foldOver.apply(rows);
    keys = new KeyTable(rows);
    limitBytes = Math.min(memoryBytes / GROWTH_FACTOR, MAX_BUFFER_BYTES);
    // Sorting's own arrays don't double, so they count for half.
    int sortBytes = (Integer.BYTES + RowSorter.BYTES_PER_ROW) / 2;
    bytesPerRow =
        (long) rows.width * Long.BYTES + sortBytes + (fold == null ? 0 : KeyTable.BYTES_PER_ROW);
    pages = new Pages(rows, partitions, limitBytes / bytesPerRow);
    // A fold may set a text of any length, so the memory must then be checked after each.
    int mostWaiting = fold != null && layout.hasTextValue() ? 1 : MAX_WAITING;
    hashes = new long[Math.clamp(limitBytes / bytesPerRow / WAITING_DIVISOR, 1, mostWaiting)];
    destinations = new int[hashes.length];
    textStarts = new int[hashes.length + 1];
    clear();
  }

  public void setNumber(int field, long value) {
    rows.setNumber(open, field, value);
  }

  /** Copies the bytes. */
  public void setText(int field, byte[] bytes, int offset, int length) {
    if (length > MAX_RECORD_BYTES - (rows.textSize - textStarts[open])) {
      throw new IllegalArgumentException(
          "A record may hold " + MAX_RECORD_BYTES + " bytes of text at most.");
    }
    rows.setText(open, field, bytes, offset, length);
  }

  /** Ends the record. Its partition fields choose its partition. */
  public void emit() {
    emitTo(BY_KEY);
  }

  /** Ends the record, in the partition that Hadoop would choose for this hash of its key. */
  public void emit(int hash) {
    emitTo((hash & Integer.MAX_VALUE) % partitions);
  }

  private void emitTo(int partition) {
    destinations[open++] = partition;
    textStarts[open] = rows.textSize;
    if (open == hashes.length || rows.textSize > textLimit) {
      settle();
      if (rows.textSize > textLimit) {
        whenFull.run();
      }
    }
  }

  /**
   * Moves the waiting records into their partitions. Done for many at once, a field at a time, the
   * work on one record and its waits for memory overlap with those of the next.
   */
  private void settle() {
    int count = open;
    Arrays.fill(hashes, 0, count, RowHash.SEED);
    RowHash.extend(hashes, rows, count, 0, partitionFields);
    choosePartitions(count);
    RowHash.extend(hashes, rows, count, partitionFields, rows.keyFields);
    if (fold == null) {
      addToDigest(count);
      moveAll(count);
    } else {
      long[] keyHashes = Arrays.copyOf(hashes, count);
      addToDigest(count);
      foldAll(fold, keyHashes);
    }
    rows.blankFirst(count);
    records += count;
    open = 0;
    textStarts[0] = rows.textSize;
    textLimit = limitBytes - rows.size * bytesPerRow;
  }

  private void choosePartitions(int count) {
    for (int row = 0; row < count; row++) {
      if (destinations[row] == BY_KEY) {
        destinations[row] = RowHash.partition(hashes[row], partitions);
      }
    }
  }

  private void addToDigest(int count) {
    RowHash.extend(hashes, rows, count, rows.keyFields, rows.width);
    for (int row = 0; row < count; row++) {
      digest += hashes[row];
    }
  }

  private void moveAll(int count) {
    for (int row = 0; row < count; row++) {
      rows.copy(row, pages.add(destinations[row]));
    }
  }

  /** Folds each waiting record into an earlier one with its key, or else keeps it. */
  private void foldAll(Fold fold, long[] keyHashes) {
    int textBeforeFolds = rows.textSize;
    int[] keptAs = new int[keyHashes.length];
    keys.prefetch(keyHashes);
    for (int row = 0; row < keyHashes.length; row++) {
      int total = keys.find(row, keyHashes[row]);
      if (total == KeyTable.ABSENT) {
        keptAs[row] = pages.add(destinations[row]);
        rows.copy(row, keptAs[row]);
        keys.add(keptAs[row], keyHashes[row]);
      } else {
        fold.fold(total, row);
      }
    }
    // Text that a fold has set lies after the waiting records', which must then stay too.
    if (rows.textSize == textBeforeFolds) {
      dropFoldedText(keptAs);
    }
  }

  private void dropFoldedText(int[] keptAs) {
    rows.textSize = textStarts[0];
    for (int row = 0; row < keptAs.length; row++) {
      if (keptAs[row] != KeyTable.ABSENT) {
        rows.pullText(keptAs[row], textStarts[row], textStarts[row + 1]);
      }
    }
  }

  /** How many records have been emitted. */
  public long records() {
    return records + open;
  }

  /** A sum over the records as they were emitted: their order, spills and folds don't change it. */
  long digest() {
    return digest;
  }

  /** How many records the next {@link #drain} will give. */
  int held() {
    settle();
    return pages.rows();
  }

  boolean isEmpty() {
    return open == 0 && rows.size == hashes.length;
  }

  /** Sorts the records, a partition at a time so that each is still in cache when it is used. */
  void drain(PartitionConsumer consumer) throws IOException {
    settle();
    RowSorter sorter = new RowSorter(rows);
    int[] order = new int[pages.largestPartition()];
    for (int partition = 0; partition < partitions; partition++) {
      int count = pages.list(partition, order);
      sorter.sort(order, count);
      consumer.accept(rows, order, count);
    }
    clear();
  }

  /** Gives the sink's memory to whoever needs it next. It takes no more records. */
  void release() {
    SpareArrays.takeBack(rows);
    keys.clear();
  }

  private void clear() {
    rows.clear();
    rows.reserveRows(hashes.length);
    rows.blankFirst(hashes.length);
    rows.size = hashes.length;
    textStarts[0] = 0;
    textLimit = limitBytes;
    keys.clear();
    pages.clear();
  }
}
