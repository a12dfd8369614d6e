package org.deskfarm.engine.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.StringJoiner;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.DateField;
import org.deskfarm.api.DoubleField;
import org.deskfarm.api.Group;
import org.deskfarm.api.LongField;
import org.deskfarm.api.Schema;
import org.deskfarm.api.SumField;
import org.deskfarm.api.Text;
import org.deskfarm.api.TextField;
import org.deskfarm.engine.TaskContext;
import org.deskfarm.engine.shuffle.RecordCursor;
import org.deskfarm.engine.shuffle.Rows;
import org.deskfarm.engine.shuffle.SplitGroup;

/** Cuts sorted records into groups. */
final class CursorGroup extends Group {
  private enum Place {
    /** The cursor is on the group's first record, which the job has not asked for yet. */
    BEFORE_FIRST,
    ON_RECORD,
    /** The cursor is on the next group's first record. */
    AFTER_LAST,
    AFTER_ALL
  }

  private final Schema schema;
  private final RecordCursor cursor;
  private final TaskContext context;
  private final int keyFields;
  private final Rows key;
  private final TextViews texts;
  private Place place;

  // Where fields are read: the cursor's records, or else the key, of which only so many can be.
  private long[][] columns;
  private int row;
  private int readable;

  /** The cursor has moved on to this row already. All up to it are of the group. */
  private int lastRow;

  CursorGroup(LoadedJob job, RecordCursor cursor, TaskContext context) {
    this.cursor = cursor;
    this.context = context;
    schema = job.schema;
    keyFields = schema.groupFields();
    key = new Rows(job.layout());
    texts = new TextViews(schema.size());
    columns = key.columns();
    readable = keyFields;
    place = cursor.next() ? Place.AFTER_LAST : Place.AFTER_ALL;
  }

  /** Moves to the next group, past whatever the job left unread of this one. */
  boolean nextGroup() {
    while (place == Place.BEFORE_FIRST || place == Place.ON_RECORD) {
      row = lastRow;
      next();
    }
    if (place == Place.AFTER_ALL) {
      return false;
    }
    cursor.copyKey(key, keyFields);
    place = Place.BEFORE_FIRST;
    return true;
  }

  @Override
  public boolean next() {
    context.alive();
    if (row < lastRow) {
      row++;
      return true;
    }
    return moveCursor();
  }

  private boolean moveCursor() {
    leaveRecords();
    if (place == Place.ON_RECORD) {
      if (!cursor.next()) {
        place = Place.AFTER_ALL;
      } else if (cursor.startsGroup()) {
        place = Place.AFTER_LAST;
      }
    } else if (place == Place.BEFORE_FIRST) {
      place = Place.ON_RECORD;
    } else {
      throw new IllegalStateException(
          "A group can be read only once, and next() was called again after it returned false."
              + " Keep what a second pass needs, or ask ended() before reading on.");
    }
    if (place != Place.ON_RECORD) {
      return false;
    }
    columns = cursor.columns();
    readable = columns.length;
    row = cursor.row();
    lastRow = cursor.skipInGroup();
    return true;
  }

  private void leaveRecords() {
    columns = key.columns();
    readable = keyFields;
    row = 0;
    lastRow = 0;
  }

  @Override
  public boolean ended() {
    return place == Place.AFTER_LAST || place == Place.AFTER_ALL;
  }

  @Override
  protected long number(int field) {
    requireReadable(field);
    return columns[field][row];
  }

  @Override
  protected Text text(int field) {
    if (field < keyFields) {
      return texts.of(key, 0, field);
    }
    long cell = number(field);
    return texts.of(field, cursor.bytes(), Rows.offset(cell), Rows.length(cell));
  }

  boolean is(SplitGroup group) {
    return group.has(key);
  }

  /** For a merge, which has a key and no records. */
  void showKey(SplitGroup group) {
    group.copyKey(key);
  }

  /** The key, for a message. */
  String describeKey() {
    place = Place.AFTER_ALL;
    leaveRecords();
    StringJoiner parts = new StringJoiner(", ", "(", ")");
    for (int index = 0; index < keyFields; index++) {
      parts.add(
          switch (schema.field(index)) {
            case LongField field -> Long.toString(get(field));
            case DoubleField field -> Double.toString(get(field));
            case SumField field -> Double.toString(get(field));
            case DateField field -> get(field).toString();
            case TextField field ->
                BadRecordException.quote(new String(get(field).toByteArray(), UTF_8));
          });
    }
    return parts.toString();
  }

  private void requireReadable(int field) {
    if (field >= readable) {
      throw new IllegalStateException(
          "Only the key can be read outside the loop 'while (group.next())'.");
    }
  }
}
