package org.deskfarm.engine.shuffle;

import java.io.IOException;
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

  /** The row that holds the record that is being set. */
  private static final int OPEN = 0;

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
  private int textBeforeRecord;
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
    clear();
  }

  public void setNumber(int field, long value) {
    rows.setNumber(OPEN, field, value);
  }

  /** Copies the bytes. */
  public void setText(int field, byte[] bytes, int offset, int length) {
    if (length > MAX_RECORD_BYTES - (rows.textSize - textBeforeRecord)) {
      throw new IllegalArgumentException(
          "A record may hold " + MAX_RECORD_BYTES + " bytes of text at most.");
    }
    rows.setText(OPEN, field, bytes, offset, length);
  }

  /** Ends the record. Its partition fields choose its partition. */
  public void emit() {
    long hash = RowHash.extend(RowHash.SEED, rows, OPEN, 0, partitionFields);
    emit(hash, RowHash.partition(hash, partitions));
  }

  /** Ends the record, in the partition that Hadoop would choose for this hash of its key. */
  public void emit(int hash) {
    emit(
        RowHash.extend(RowHash.SEED, rows, OPEN, 0, partitionFields),
        (hash & Integer.MAX_VALUE) % partitions);
  }

  private void emit(long partitionHash, int partition) {
    records++;
    if (fold == null) {
      digest += RowHash.extend(partitionHash, rows, OPEN, partitionFields, rows.width);
      rows.move(OPEN, pages.add(partition));
    } else {
      foldOrKeep(fold, partitionHash, partition);
    }
    textBeforeRecord = rows.textSize;
    if (rows.size * bytesPerRow + rows.textSize > limitBytes) {
      whenFull.run();
    }
  }

  private void foldOrKeep(Fold fold, long partitionHash, int partition) {
    long keyHash = RowHash.extend(partitionHash, rows, OPEN, partitionFields, rows.keyFields);
    digest += RowHash.extend(keyHash, rows, OPEN, rows.keyFields, rows.width);
    int total = keys.find(OPEN, keyHash);
    if (total == KeyTable.ABSENT) {
      int row = pages.add(partition);
      rows.move(OPEN, row);
      keys.add(row, keyHash);
      return;
    }
    int textBeforeFold = rows.textSize;
    fold.fold(total, OPEN);
    if (rows.textSize == textBeforeFold) {
      rows.textSize = textBeforeRecord;
    }
    rows.blank(OPEN);
  }

  /** How many records have been emitted. */
  public long records() {
    return records;
  }

  /** A sum over the records as they were emitted: their order, spills and folds don't change it. */
  long digest() {
    return digest;
  }

  /** How many records the next {@link #drain} will give. */
  int held() {
    return pages.rows();
  }

  boolean isEmpty() {
    return rows.size == OPEN + 1;
  }

  /** Sorts the records, a partition at a time so that each is still in cache when it is used. */
  void drain(PartitionConsumer consumer) throws IOException {
    RowSorter sorter = new RowSorter(rows);
    int[] order = new int[pages.largestPartition()];
    for (int partition = 0; partition < partitions; partition++) {
      int count = pages.list(partition, order);
      sorter.sort(order, count);
      consumer.accept(rows, order, count);
    }
    clear();
  }

  /** Gives the sink's memory to whoever needs it next. */
  void release() {
    SpareArrays.takeBack(rows);
    clear();
  }

  private void clear() {
    rows.clear();
    rows.blank(OPEN);
    rows.size = OPEN + 1;
    textBeforeRecord = 0;
    keys.clear();
    pages.clear();
  }
}
