package org.deskfarm.engine.input;

import static org.deskfarm.format.scan.Digits.NOT_PLAIN;

import org.deskfarm.api.Column;
import org.deskfarm.api.Text;
import org.deskfarm.format.table.Cells;
import org.deskfarm.format.table.TableColumn;
import org.jspecify.annotations.Nullable;

/**
 * The dates of a column that is stored as parts, in whatever spelling. The parts before any time of
 * day are the key to a cache, which learns each date from its text, so both give the same.
 */
final class StoredDates {
  private static final int KEY_PARTS = 3;

  private final RowReader reader;
  private final TableColumn stored;
  private final DateCache cache;
  private final long[] first;
  private final long[] second;
  private final long[] third;
  private final Text text = new Text();

  private StoredDates(RowReader reader, TableColumn stored, String layout, int parts) {
    this.reader = reader;
    this.stored = stored;
    cache = reader.dates.cacheFor(layout);
    first = stored.part(0);
    second = stored.part(Math.min(1, parts - 1));
    third = stored.part(parts - 1);
  }

  /** Null unless the column is stored so. {@code row} is one that is asked for as a date. */
  static @Nullable StoredDates of(RowReader reader, TableColumn stored, int row) {
    String layout = stored.layout();
    if (layout == null) {
      return null;
    }
    Text sample =
        field(reader, stored, stored.isBlank(row) ? stored.firstFilled() : row, new Text());
    int end = sample.offset() + Dates.lengthWithoutTime(sample);
    int parts = stored.partsIn(sample.bytes(), sample.offset(), end);
    return parts > 0 && parts <= KEY_PARTS ? new StoredDates(reader, stored, layout, parts) : null;
  }

  /** {@code NOT_PLAIN} if the row must be read as text. */
  long get(Column column, int row) {
    long date = cache.get(first[row], second[row], third[row]);
    return date != NOT_PLAIN || stored.isBlank(row) ? date : learn(column, row);
  }

  private long learn(Column column, int row) {
    field(reader, stored, row, text);
    long date = reader.dates.parseStart(column, text, Dates.lengthWithoutTime(text));
    if (date != NOT_PLAIN) {
      cache.put(first[row], second[row], third[row], date);
    }
    return date;
  }

  private static Text field(RowReader reader, TableColumn stored, int row, Text into) {
    Cells one = stored.spellOne(row);
    return reader.splitter.value(one.bytes(), one.start(0), one.end(0), into);
  }
}
