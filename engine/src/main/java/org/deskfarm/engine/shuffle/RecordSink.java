package org.deskfarm.engine.shuffle;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes records field by field, hashes them, finds their sections, and hands them on in batches. A
 * field that is not set is zero or empty. One thread at a time.
 */
public final class RecordSink {
  /** The most text that one record may hold. */
  public static final int MAX_RECORD_BYTES = 256 << 20;

  /** The most records that wait to be hashed together. */
  static final int MAX_WAITING = 256;

  /** The same for records that come as columns, and so don't wait while the job works. */
  private static final int MAX_COLUMN_ROWS = 1024;

  /** Waiting records may take one part in this many of the memory. */
  private static final int WAITING_DIVISOR = 16;

  /** A row's hash, its section, a packed word, and its place in an order. */
  private static final int EXTRA_BYTES_PER_ROW = 3 * Long.BYTES + Integer.BYTES;

  /** Folds records with equal keys together as they arrive. */
  public interface Fold {
    /** Changes the values of row {@code total} to take in those of row {@code next}. */
    void fold(int total, int next);
  }

  /** Is given a batch, with each row's section. Both are reused afterwards. */
  interface Receiver {
    void take(Rows rows, long[] sections);
  }

  /** The bytes that a batch may take: as a rule, and while records are being folded. */
  record Limits(long batchBytes, long foldingBytes) {}

  final SectionSums sums;
  private final SerialFields serials;

  private final Rows rows;
  private final long[][] columns;
  private final Partitioner partitioner;
  private final Router router;
  private final Limits limits;
  private final Receiver receiver;
  private final @Nullable FoldTable foldTable;
  private final int mostWaiting;

  // For each row. A waiting row that was emitted with a hash has its partition for a section.
  private long[] hashes = {};
  private long[] sections = {};

  // For each waiting row.
  private final long[] keyHashes;
  private final int[] textStarts;

  /** The row of the record that is being set. Those from {@code rows.size} up to it are waiting. */
  private int open;

  private int waitingLimit;
  private long textLimit;
  private boolean partitionsGiven;
  private long settled;

  /** How many records had been emitted at the ends of splits that are not yet summed. */
  private final Deque<Long> splitEnds = new ArrayDeque<>();

  private final List<Long> splitHashes = new ArrayList<>();
  private long splitHash;

  RecordSink(
      RecordLayout layout,
      Router router,
      Limits limits,
      SerialFields serials,
      @Nullable Function<Rows, Fold> foldOver,
      Receiver receiver) {
    this.router = router;
    this.limits = limits;
    this.serials = serials;
    this.receiver = receiver;
    partitioner = new Partitioner(layout, router.partitions());
    rows = new Rows(layout);
    columns = rows.columns;
    sums = new SectionSums(router.sections());
    foldTable =
        foldOver == null
            ? null
            : new FoldTable(rows, foldOver.apply(rows), sums, limits.foldingBytes);
    mostWaiting = Math.clamp(limits.batchBytes / bytesPerRow() / WAITING_DIVISOR, 1, MAX_WAITING);
    keyHashes = new long[mostWaiting];
    textStarts = new int[mostWaiting + 1];
    makeRoom();
  }

  public void setNumber(int field, long value) {
    columns[field][open] = value;
  }

  /** Copies the bytes. */
  public void setText(int field, byte[] bytes, int offset, int length) {
    if (length > MAX_RECORD_BYTES - (rows.textSize - textStarts[open - rows.size])) {
      throw new IllegalArgumentException(
          "A record may hold " + MAX_RECORD_BYTES + " bytes of text at most.");
    }
    rows.setText(open, field, bytes, offset, length);
  }

  /** Forgets the fields that were set since the last record ended. */
  public void discard() {
    rows.blank(open, open + 1);
    rows.textSize = textStarts[open - rows.size];
  }

  /** Ends the record. Its partition fields choose its partition. */
  public void emit() {
    textStarts[++open - rows.size] = rows.textSize;
    if (open == waitingLimit || rows.textSize > textLimit) {
      advance();
    }
  }

  /**
   * Ends the record, in the partition that Hadoop would choose for this hash of its key. It is for
   * all the records of a layout that has no partition fields, or for none.
   */
  public void emit(int hash) {
    sections[open] = (hash & Integer.MAX_VALUE) % router.partitions();
    partitionsGiven = true;
    emit();
  }

  /**
   * Emits the first so many rows of some columns of numbers. A field whose column is null, or lies
   * past the last, is zero or empty.
   */
  public void emitColumns(long[][] numbers, int count) {
    for (int done = 0; done < count; ) {
      int most = foldTable == null && mostWaiting == MAX_WAITING ? MAX_COLUMN_ROWS : mostWaiting;
      int room = most - (open - rows.size);
      int taken = Math.min(room, count - done);
      reserve(most);
      for (int field = 0; field < rows.width; field++) {
        if (field < numbers.length && numbers[field] != null) {
          System.arraycopy(numbers[field], done, columns[field], open, taken);
        } else {
          Arrays.fill(columns[field], open, open + taken, 0);
        }
      }
      if (foldTable != null) {
        Arrays.fill(textStarts, open - rows.size + 1, open - rows.size + taken + 1, rows.textSize);
      }
      open += taken;
      done += taken;
      advance();
    }
  }

  /** How many records have been emitted. */
  public long records() {
    return settled + open - rows.size;
  }

  /** What is emitted from now on counts to the next split. */
  public void nextSplit() {
    splitEnds.add(records());
  }

  /** {@code TaskOutput.split_hashes}, once the sink has been flushed. */
  List<Long> splitHashes(int splits) {
    List<Long> all = new ArrayList<>(splitHashes);
    all.add(splitHash);
    while (all.size() < splits) {
      all.add(0L);
    }
    return all;
  }

  /** Hands on all the records that have been ended. */
  void flush() {
    discard();
    settle();
    handOn();
    makeRoom();
  }

  /** A failure leaves the waiting records half dealt with, and the sink takes others in vain. */
  private void advance() {
    try {
      settle();
      // A small batch folds cheaply, and a pause would outlast the layer of a table that caused it.
      if (foldTable != null && folding() && limits.foldingBytes > limits.batchBytes) {
        foldTable.judge((double) usedBytes() / limits.foldingBytes);
      }
      if (usedBytes() >= limitBytes()) {
        handOn();
      }
    } finally {
      makeRoom();
    }
  }

  /**
   * Hashes and routes the waiting records. Done for many at once, a field at a time, the work on
   * one record and its waits for memory overlap with those of the next.
   */
  private void settle() {
    int from = rows.size;
    int count = open - from;
    Arrays.fill(hashes, from, open, RowHash.SEED);
    RowHash.extend(hashes, rows, from, open, 0, partitioner.partitionFields);
    if (!partitionsGiven) {
      partitioner.choose(rows, hashes, from, open, sections);
    }
    RowHash.extend(hashes, rows, from, open, partitioner.partitionFields, rows.keyFields);
    if (foldTable != null) {
      System.arraycopy(hashes, from, keyHashes, 0, count);
    }
    RowHash.extend(hashes, rows, from, open, rows.keyFields, rows.width);
    router.route(rows, sections, from, open);
    sums.add(hashes, sections, from, open);
    addToSplits(from);
    if (foldTable != null && folding()) {
      foldTable.take(count, keyHashes, textStarts, hashes, sections);
    } else {
      rows.size = open;
      if (foldTable != null) {
        foldTable.pass(count);
      }
    }
    settled += count;
  }

  private void addToSplits(int first) {
    int from = first;
    while (!splitEnds.isEmpty()) {
      int end = first + (int) (splitEnds.remove() - settled);
      splitHashes.add(splitHash + RowHash.sum(hashes, from, end));
      splitHash = 0;
      serials.add(rows, from, end);
      serials.nextSplit();
      from = end;
    }
    splitHash += RowHash.sum(hashes, from, open);
    serials.add(rows, from, open);
  }

  private void handOn() {
    try {
      if (rows.size > 0) {
        receiver.take(rows, sections);
      }
    } finally {
      rows.clear();
      if (foldTable != null) {
        foldTable.clear();
      }
    }
  }

  private void reserve(int waiting) {
    if (rows.size + waiting > rows.capacity() && !folding()) {
      // Growing in small steps would leave several times the batch as garbage.
      long most = limits.batchBytes / bytesPerRow() + waiting - rows.size;
      rows.reserveRows((int) Math.min(8L * rows.size, most));
    }
    rows.reserveRows(waiting);
    if (hashes.length < rows.capacity()) {
      hashes = new long[rows.capacity()];
      sections = Arrays.copyOf(sections, rows.capacity());
    }
  }

  private void makeRoom() {
    reserve(mostWaiting);
    open = rows.size;
    waitingLimit = open + mostWaiting;
    rows.blank(open, waitingLimit);
    textStarts[0] = rows.textSize;
    textLimit = limitBytes() - rows.size * bytesPerRow();
  }

  private boolean folding() {
    return foldTable != null && !foldTable.isPaused();
  }

  private long limitBytes() {
    return folding() ? limits.foldingBytes : limits.batchBytes;
  }

  private long usedBytes() {
    return rows.size * bytesPerRow() + rows.textSize;
  }

  private long bytesPerRow() {
    return (long) rows.width * Long.BYTES
        + EXTRA_BYTES_PER_ROW
        + (folding() ? KeyTable.BYTES_PER_ROW : 0);
  }
}
