package org.deskfarm.engine.shuffle;

import java.util.Arrays;

/**
 * Records in order, one at a time. Text is valid until the next record.
 *
 * <p>Just before it shows a few records, it hashes them and checks their order, so nothing that
 * happened to them on the way goes unseen.
 */
public final class RecordCursor {
  /** Supplies the records that follow, by calling {@link #show}; false if there are none. */
  interface Batches {
    boolean next(RecordCursor cursor);
  }

  private static final int BLOCK_ROWS = 256;
  private static final int BLOCK_TEXT_BYTES = 16 << 10;
  private static final long[] ZEROS = new long[BLOCK_ROWS];

  private final Rows source;
  private final Batches batches;
  private final int groupFields;
  private final Rows block;
  private final long[][] columns;
  private final Rows lastKey;
  private final long[] hashes = new long[BLOCK_ROWS];

  // For each row: one field of the row before; negative if its key is less than that row's; and not
  // zero if it starts a group.
  private final long[] previous = new long[BLOCK_ROWS];
  private final long[] falls = new long[BLOCK_ROWS];
  private final long[] changes = new long[BLOCK_ROWS];

  /** The rows of the block that start a group, and then its end. */
  private final int[] starts = new int[BLOCK_ROWS + 1];

  private int nextStart;

  private int[] order = {};
  private int position;
  private int end;
  private int row;
  private long count;
  private long hash;
  private boolean inOrder = true;

  RecordCursor(RecordLayout layout, Rows source, Batches batches) {
    this.source = source;
    this.batches = batches;
    groupFields = layout.groupFields();
    block = new Rows(layout);
    columns = block.columns;
    lastKey = new Rows(layout);
  }

  void show(int[] order, int from, int to) {
    this.order = order;
    position = from;
    end = to;
  }

  /** How many records have been taken from the batches. */
  long count() {
    return count;
  }

  /** The sum of their hashes. */
  long hash() {
    return hash;
  }

  /** Whether their keys never fell. */
  boolean inOrder() {
    return inOrder;
  }

  public boolean next() {
    return ++row < block.size || nextBlock();
  }

  /** Whether this record is the first, or differs from the one before in a group field. */
  public boolean startsGroup() {
    return changes[row] != 0;
  }

  /**
   * The records at hand, by field, which stay in these arrays until the cursor has passed them.
   * With {@link #row} and {@link #skipInGroup}, it spares a caller two calls for each field.
   */
  public long[][] columns() {
    return columns;
  }

  public int row() {
    return row;
  }

  /** Moves to the last record of this group that is at hand, and returns its row. */
  public int skipInGroup() {
    while (starts[nextStart] <= row) {
      nextStart++;
    }
    row = starts[nextStart] - 1;
    return row;
  }

  public long number(int field) {
    return columns[field][row];
  }

  /** The array that all of this record's text lies in. */
  public byte[] bytes() {
    return block.text;
  }

  public int offset(int field) {
    return Rows.offset(columns[field][row]);
  }

  public int length(int field) {
    return Rows.length(columns[field][row]);
  }

  /** Copies this record's first {@code fields} fields into row 0 of {@code key}. */
  public void copyKey(Rows key, int fields) {
    key.copyOf(block, row, fields);
  }

  private boolean nextBlock() {
    row = 0;
    block.size = 0;
    while (position == end) {
      if (!batches.next(this)) {
        return false;
      }
    }
    int most = Math.min(end - position, BLOCK_ROWS);
    block.gather(
        source, order, position, source.rowsWithText(order, position, most, BLOCK_TEXT_BYTES));
    position += block.size;
    compareNeighbours();
    findStarts();
    lastKey.copyOf(block, block.size - 1, block.keyFields);
    hash += RowHash.sum(block, hashes);
    count += block.size;
    return true;
  }

  /** From the last key field to the first, so that an earlier field overrules a later one. */
  private void compareNeighbours() {
    Arrays.fill(falls, 0);
    Arrays.fill(changes, 0);
    for (int field = block.keyFields - 1; field >= 0; field--) {
      long[] column = columns[field];
      if (block.isText[field]) {
        compareTexts(column, lastKey.cell(0, field));
        column = ZEROS;
      } else {
        previous[0] = lastKey.cell(0, field);
        System.arraycopy(column, 0, previous, 1, block.size - 1);
      }
      subtract(column, previous, falls, block.size);
      if (field < groupFields) {
        addChanges(column, previous, changes, block.size);
      }
    }
    if (count == 0) {
      falls[0] = 0;
      changes[0] = 1;
    }
    inOrder &= Arrays.equals(falls, ZEROS);
  }

  private void findStarts() {
    int found = 0;
    for (int i = 1, size = block.size; i < size; i++) {
      starts[found] = i;
      found += (int) ((changes[i] | -changes[i]) >>> 63);
    }
    starts[found] = block.size;
    nextStart = 0;
  }

  /** Puts for each row before a number that compares with zero as its text does with this row's. */
  private void compareTexts(long[] column, long last) {
    previous[0] = lastKey.compareText(last, block, column[0]);
    for (int i = 1; i < block.size; i++) {
      previous[i] = block.compareText(column[i - 1], block, column[i]);
    }
  }

  /** One step of a long subtraction, which keeps only the borrows. It becomes vector code. */
  private static void subtract(long[] from, long[] taken, long[] borrows, int count) {
    for (int i = 0; i < count; i++) {
      long difference = from[i] - taken[i] + borrows[i];
      borrows[i] = (difference ^ ((from[i] ^ taken[i]) & (difference ^ from[i]))) >> 63;
    }
  }

  private static void addChanges(long[] column, long[] previous, long[] changes, int count) {
    for (int i = 0; i < count; i++) {
      changes[i] |= column[i] ^ previous[i];
    }
  }
}
