package org.deskfarm.engine.input.scan;

import static org.deskfarm.format.scan.Digits.NOT_PLAIN;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.deskfarm.api.Column;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.values.Dates;
import org.deskfarm.engine.input.values.LearntDates;
import org.deskfarm.engine.input.values.TimesOfDay;
import org.deskfarm.format.column.Sums;
import org.deskfarm.format.table.Cells;
import org.deskfarm.format.table.TableColumn;
import org.jspecify.annotations.Nullable;

/**
 * The dates of a column that is stored as parts, in whatever spelling. It learns from the text of a
 * few rows which part is the day, and which month the other two stand for, so both give the same.
 */
final class StoredDates {
  private static final int KEY_PARTS = 3;

  /** A cached month is its first day, with its length in bits that no year reaches. */
  private static final int LENGTH_SHIFT = 56;

  private final RowReader reader;
  private final TableColumn stored;
  private final LearntDates learnt;
  private final long[][] parts;
  private final Text text = new Text();

  /** Otherwise a part that equals the day, such as an hour, does so by chance. */
  private final boolean hasDayPart;

  private StoredDates(RowReader reader, TableColumn stored, String layout, int count) {
    this.reader = reader;
    this.stored = stored;
    learnt = reader.dates.learnt(layout);
    hasDayPart = count == KEY_PARTS && reader.dates.haveDaysApart();
    parts = new long[KEY_PARTS][];
    Arrays.setAll(parts, part -> stored.part(Math.min(part, count - 1)));
  }

  /** Null unless the column is stored so. {@code row} is one that is asked for as a date. */
  static @Nullable StoredDates of(RowReader reader, TableColumn stored, int row, int rows) {
    String layout = stored.layout();
    if (layout == null || stored.firstFilled() < 0) {
      return null;
    }
    Text sample =
        field(reader, stored, stored.isBlank(row) ? stored.firstFilled() : row, new Text());
    int length = TimesOfDay.lengthBefore(sample);
    int parts = stored.partsIn(sample.bytes(), sample.offset(), sample.offset() + length);
    return parts > 0 && parts <= KEY_PARTS && arePossibleTimes(stored, rows, sample, length, parts)
        ? new StoredDates(reader, stored, layout, parts)
        : null;
  }

  /** A date that is known isn't read again, so its time would go unseen. */
  private static boolean arePossibleTimes(
      TableColumn stored, int rows, Text sample, int length, int dateParts) {
    int units = TimesOfDay.unitsAfter(sample, length);
    return IntStream.range(0, units)
        .allMatch(
            unit -> TimesOfDay.isOnClock(unit, Sums.largest(stored.part(dateParts + unit), rows)));
  }

  /** {@code NOT_PLAIN} if the row must be read as text. */
  long get(Column column, int row) {
    int dayPart = learnt.dayPart;
    long date =
        dayPart < 0
            ? learnt.days.get(parts[0][row], parts[1][row], parts[2][row])
            : inMonth(dayPart, row);
    return date != NOT_PLAIN || stored.isBlank(row) ? date : learn(column, row);
  }

  private long inMonth(int dayPart, int row) {
    long month = learnt.months.get(other(dayPart, 0, row), other(dayPart, 1, row), 0);
    long day = parts[dayPart][row] - 1;
    return month != NOT_PLAIN && Long.compareUnsigned(day, month >>> LENGTH_SHIFT) < 0
        ? Dates.plusDays(month & ((1L << LENGTH_SHIFT) - 1), (int) day)
        : NOT_PLAIN;
  }

  /** The first or the second of the parts that aren't the day. */
  private long other(int dayPart, int index, int row) {
    return parts[index < dayPart ? index : index + 1][row];
  }

  private long learn(Column column, int row) {
    field(reader, stored, row, text);
    long date = reader.dates.parseStart(column, text, TimesOfDay.lengthBefore(text));
    if (date == NOT_PLAIN) {
      return date;
    }
    var day = LocalDate.ofEpochDay(Dates.epochDay(date));
    int[] fits =
        IntStream.range(0, KEY_PARTS).filter(i -> parts[i][row] == day.getDayOfMonth()).toArray();
    if (hasDayPart && learnt.dayPart < 0 && fits.length == 1) {
      learnt.dayPart = fits[0];
    }
    int dayPart = learnt.dayPart;
    if (dayPart < 0) {
      learnt.days.put(parts[0][row], parts[1][row], parts[2][row], date);
    } else if (fits.length == 1 && fits[0] == dayPart) {
      long month =
          Dates.plusDays(date, 1 - day.getDayOfMonth())
              | (long) day.lengthOfMonth() << LENGTH_SHIFT;
      learnt.months.put(other(dayPart, 0, row), other(dayPart, 1, row), 0, month);
    }
    return date;
  }

  private static Text field(RowReader reader, TableColumn stored, int row, Text into) {
    Cells one = stored.spellOne(row);
    return reader.splitter.value(one.bytes(), one.start(0), one.end(0), into);
  }
}
