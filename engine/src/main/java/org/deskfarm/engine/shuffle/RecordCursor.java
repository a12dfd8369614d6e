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

  // How a row compares with the one before it. Any negative number is a fall.
  private static final int SAME_KEY = 0;
  private static final int NEW_KEY = 1;
  private static final int NEW_GROUP = 2;

  private final Rows source;
  private final Batches batches;
  private final int groupFields;
  private final Rows block;
  private final long[][] columns;
  private final Rows lastKey;
  private final long[] hashes = new long[BLOCK_ROWS];
  private final int[] steps = new int[BLOCK_ROWS];
  private int[] order = {};
  private int position;
  private int end;
  private int row;
  private long count;
  private long hash;
  private boolean inOrder = true;

  RecordCursor(Layout layout, Rows source, Batches batches) {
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
    return steps[row] == NEW_GROUP;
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
    findSteps();
    lastKey.copyOf(block, block.size - 1, block.keyFields);
    hash += RowHash.sum(block, hashes);
    count += block.size;
    return true;
  }

  /** From the last key field to the first, so that an earlier field overrules a later one. */
  private void findSteps() {
    Arrays.fill(steps, SAME_KEY);
    for (int field = block.keyFields - 1; field >= 0; field--) {
      int rise = field < groupFields ? NEW_GROUP : NEW_KEY;
      steps[0] = step(steps[0], block.compare(0, lastKey, 0, field, field + 1), rise);
      if (block.isText[field]) {
        stepTexts(columns[field], rise);
      } else {
        stepNumbers(columns[field], rise);
      }
    }
    if (count == 0) {
      steps[0] = NEW_GROUP;
    }
    int all = 0;
    for (int step : steps) {
      all |= step;
    }
    inOrder &= all >= 0;
  }

  private void stepNumbers(long[] column, int rise) {
    for (int i = 1; i < block.size; i++) {
      long differs = column[i] ^ column[i - 1];
      int mask = (int) ((differs | -differs) >> 63);
      steps[i] = (steps[i] & ~mask) | (rise & mask) | -Rows.less(column[i], column[i - 1]);
    }
  }

  private void stepTexts(long[] column, int rise) {
    for (int i = 1; i < block.size; i++) {
      steps[i] = step(steps[i], block.compareText(column[i], block, column[i - 1]), rise);
    }
  }

  /** Without a branch, since where groups end can't be predicted. */
  private static int step(int soFar, int comparison, int rise) {
    int differs = (comparison | -comparison) >> 31;
    return (soFar & ~differs) | (rise & differs) | (comparison >> 31);
  }
}
