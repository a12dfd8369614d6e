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

  /** Folds records with equal keys together as they arrive. */
  public interface Fold {
    /** Changes the values of row {@code total} to take in those of row {@code next}. */
    void fold(int total, int next);
  }

  /** The row after the last is the record that is being set. */
  final Rows rows;

  private final Layout layout;
  private final int partitions;
  private final long limitBytes;
  private final long bytesPerRow;
  private final Runnable whenFull;
  private final @Nullable Fold fold;
  private final KeyTable keys;
  private int[] partitionOfRow = new int[1];
  private int textBeforeRecord;
  private long records;
  private long digest;

  /** {@code whenFull} must {@link #drain} the sink. */
  RecordSink(
      Layout layout, int partitions, long memoryBytes, @Nullable Function<Rows, Fold> foldOver, Runnable whenFull) {
    this.layout = layout;
    this.partitions = partitions;
    this.whenFull = whenFull;
    rows = new Rows(layout);
    fold = foldOver == null ? null : foldOver.apply(rows);
    keys = new KeyTable(rows);
    limitBytes = Math.min(memoryBytes / GROWTH_FACTOR, MAX_BUFFER_BYTES);
    int bookkeeping =
        2 * Integer.BYTES + RowSorter.BYTES_PER_ROW + (fold == null ? 0 : KeyTable.BYTES_PER_ROW);
    bytesPerRow = (long) layout.fields() * Long.BYTES + bookkeeping / 2;
  }

  public void setNumber(int field, long value) {
    rows.setNumber(rows.size, field, value);
  }

  /** Copies the bytes. */
  public void setText(int field, byte[] bytes, int offset, int length) {
    if (length > MAX_RECORD_BYTES - (rows.textSize - textBeforeRecord)) {
      throw new IllegalArgumentException(
          "A record may hold " + MAX_RECORD_BYTES + " bytes of text at most.");
    }
    rows.setText(rows.size, field, bytes, offset, length);
  }

  /** Ends the record. Its partition fields choose its partition. */
  public void emit() {
    long hash = RowHash.extend(RowHash.SEED, rows, rows.size, 0, layout.partitionFields());
    emit(hash, RowHash.partition(hash, partitions));
  }

  /** Ends the record, in the partition that Hadoop would choose for this hash of its key. */
  public void emit(int hash) {
    emit(
        RowHash.extend(RowHash.SEED, rows, rows.size, 0, layout.partitionFields()),
        (hash & Integer.MAX_VALUE) % partitions);
  }

  private void emit(long partitionHash, int partition) {
    int row = rows.size;
    int keyFields = layout.keyFields();
    long keyHash = RowHash.extend(partitionHash, rows, row, layout.partitionFields(), keyFields);
    digest += RowHash.extend(keyHash, rows, row, keyFields, rows.width);
    records++;
    if (fold == null || !folded(fold, row, keyHash)) {
      keep(row, partition);
    }
    startRecord();
    if (rows.size * bytesPerRow + rows.textSize > limitBytes) {
      whenFull.run();
    }
  }

  /** How many records have been emitted. */
  public long records() {
    return records;
  }

  /** A sum over the records as they were emitted: their order, spills and folds don't change it. */
  long digest() {
    return digest;
  }

  /** Sorts the records, a partition at a time so that each is still in cache when it is used. */
  void drain(PartitionConsumer consumer) throws IOException {
    RowSorter sorter = new RowSorter(rows);
    int[] starts = new int[partitions + 1];
    int[] order = groupByPartition(starts);
    for (int partition = 0; partition < partitions; partition++) {
      sorter.sort(order, starts[partition], starts[partition + 1]);
      consumer.accept(rows, order, starts[partition], starts[partition + 1]);
    }
    clear();
  }

  /** Is given each partition in turn, as {@code order[from]} up to {@code order[to]}. */
  interface PartitionConsumer {
    void accept(Rows rows, int[] order, int from, int to) throws IOException;
  }

  /** Gives up the memory of a drained sink. */
  void release() {
    rows.release();
    partitionOfRow = new int[1];
  }

  private void clear() {
    rows.clear();
    keys.clear();
    startRecord();
  }

  private boolean folded(Fold fold, int row, long keyHash) {
    int total = keys.findOrAdd(row, keyHash);
    if (total == row) {
      return false;
    }
    int textBeforeFold = rows.textSize;
    fold.fold(total, row);
    if (rows.textSize == textBeforeFold) {
      rows.textSize = textBeforeRecord;
    }
    return true;
  }

  private void keep(int row, int partition) {
    if (row == partitionOfRow.length) {
      partitionOfRow = Arrays.copyOf(partitionOfRow, 2 * row);
    }
    partitionOfRow[row] = partition;
    rows.size++;
    rows.reserveRows(1);
  }

  private void startRecord() {
    for (int field = 0; field < rows.width; field++) {
      rows.setNumber(rows.size, field, 0);
    }
    textBeforeRecord = rows.textSize;
  }

  private int[] groupByPartition(int[] starts) {
    for (int row = 0; row < rows.size; row++) {
      starts[partitionOfRow[row] + 1]++;
    }
    for (int partition = 0; partition < partitions; partition++) {
      starts[partition + 1] += starts[partition];
    }
    int[] next = starts.clone();
    int[] order = new int[rows.size];
    for (int row = 0; row < rows.size; row++) {
      order[next[partitionOfRow[row]]++] = row;
    }
    return order;
  }
}
