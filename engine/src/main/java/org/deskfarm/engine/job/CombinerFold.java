package org.deskfarm.engine.job;

import org.deskfarm.api.Combiner;
import org.deskfarm.api.Schema;
import org.deskfarm.api.Text;
import org.deskfarm.api.Total;
import org.deskfarm.engine.shuffle.RecordSink;
import org.deskfarm.engine.shuffle.Rows;

/** Shows two rows of a map's buffer to a job's combiner. */
final class CombinerFold implements RecordSink.Fold {
  private final Combiner combiner;
  private final View total;
  private final View next;

  CombinerFold(Combiner combiner, Schema schema, Rows rows) {
    this.combiner = combiner;
    total = new View(schema, rows);
    next = new View(schema, rows);
  }

  @Override
  public void fold(int totalRow, int nextRow) {
    total.row = totalRow;
    next.row = nextRow;
    try {
      combiner.combine(total, next);
    } catch (Exception | LinkageError | AssertionError | StackOverflowError e) {
      throw Thrown.failure("The job", "combine", e);
    }
  }

  /** Of row 0, until it is moved. */
  static final class View extends Total {
    private final Rows rows;
    private final int keyFields;
    private final TextViews texts;
    int row;

    View(Schema schema, Rows rows) {
      this.rows = rows;
      keyFields = schema.sortFields();
      texts = new TextViews(schema.size());
    }

    @Override
    protected long number(int field) {
      return rows.cell(row, field);
    }

    @Override
    protected Text text(int field) {
      return texts.of(rows, row, field);
    }

    @Override
    protected void setNumber(int field, long value) {
      requireValue(field);
      rows.setNumber(row, field, value);
    }

    @Override
    protected void setText(int field, Text value) {
      requireValue(field);
      rows.replaceText(row, field, value.bytes(), value.offset(), value.length());
    }

    private void requireValue(int field) {
      if (field < keyFields) {
        throw new IllegalArgumentException("A combiner can only set fields declared by value().");
      }
    }
  }
}
