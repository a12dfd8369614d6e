package org.deskfarm.engine.shuffle;

/** Records in key order, one at a time. Text is valid until the next record. */
public final class RecordCursor {
  /** Supplies the records that follow, by calling {@link #show}; false if there are none. */
  interface Batches {
    boolean next(RecordCursor cursor);
  }

  final Rows rows;
  private final Batches batches;
  private int[] order = {};
  private int position;
  private int end;
  private int row;

  RecordCursor(Rows rows, Batches batches) {
    this.rows = rows;
    this.batches = batches;
  }

  void show(int[] order, int from, int to) {
    this.order = order;
    position = from;
    end = to;
  }

  public boolean next() {
    while (position == end) {
      if (!batches.next(this)) {
        return false;
      }
    }
    row = order[position++];
    return true;
  }

  public long number(int field) {
    return rows.cell(row, field);
  }

  /** The array that all of this record's text lies in. */
  public byte[] bytes() {
    return rows.text;
  }

  public int offset(int field) {
    return Rows.offset(rows.cell(row, field));
  }

  public int length(int field) {
    return Rows.length(rows.cell(row, field));
  }

  /** Copies this record's first {@code fields} fields into row 0 of {@code key}. */
  public void copyKey(Rows key, int fields) {
    key.clear();
    for (int field = 0; field < fields; field++) {
      if (rows.isText[field]) {
        key.setText(0, field, bytes(), offset(field), length(field));
      } else {
        key.setNumber(0, field, number(field));
      }
    }
  }

  /** Whether this record starts with the fields that {@link #copyKey} copied. */
  public boolean hasKey(Rows key, int fields) {
    return rows.same(row, key, 0, fields);
  }
}
