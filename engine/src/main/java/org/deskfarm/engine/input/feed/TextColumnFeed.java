package org.deskfarm.engine.input.feed;

import java.util.HashMap;
import java.util.Map;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.scan.RowReader;
import org.deskfarm.engine.input.scan.TableRows;
import org.deskfarm.engine.input.values.DateCache;
import org.deskfarm.engine.input.values.Dates;
import org.deskfarm.engine.input.values.Numbers;
import org.deskfarm.engine.input.values.TypedValue;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.schema.ValueRange;
import org.deskfarm.format.table.Cells;
import org.deskfarm.format.table.Figures;
import org.deskfarm.format.table.TableColumn;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.TypedColumn;
import org.jspecify.annotations.Nullable;

/** Turns one column of a text file into values of its table's type. */
final class TextColumnFeed {
  private final RowReader reader;
  private final FedColumn target;
  private final TypedColumn type;
  private final TypedValue value;
  private final boolean fromQuery;
  private final boolean bigint;
  private final Map<String, DateCache> daysByLayout = new HashMap<>();
  private long[] converted = {};

  /** The stored table's values as the block holds them, unless its text must be read. */
  private long @Nullable [] numbers;

  TextColumnFeed(RowReader reader, FedColumn target) {
    this.reader = reader;
    this.target = target;
    type = target.type;
    bigint = type.getType() == ColumnType.BIGINT;
    value = reader.typedValue(target.place);
    fromQuery = reader.options.getOutput().getFromQuery();
  }

  /** That of the reader's current row. */
  void addField() {
    long whole = bigint ? reader.plainWhole(target.place) : Digits.NOT_PLAIN;
    if (whole != Digits.NOT_PLAIN) {
      target.add(whole);
      return;
    }
    add(reader.field(target.place), reader.isEmptyText(target.place), reader.window.ascii);
  }

  /** A table's rows must be asked for in order. */
  void add(TableRows rows, int from, int count) {
    TableColumn stored = rows.table.column(target.place);
    if (from == 0) {
      numbers = numbersOf(stored, rows.table.rows());
    }
    if (numbers != null) {
      target.addAll(numbers, from, count, stored.hasBlanks());
      return;
    }
    Cells cells = stored.cells();
    if (type.getType() == ColumnType.VARCHAR && target.addAscii(cells, from, count)) {
      if (rows.table.mayHaveQuotes()) {
        target.unquote(count, fromQuery, reader.splitter);
      }
      return;
    }
    for (int row = from; row < from + count; row++) {
      add(rows.moveTo(row).rawField(target.place), cells.end(row) > cells.start(row), false);
    }
  }

  private void add(Text field, boolean written, boolean ascii) {
    try {
      if (field.isEmpty() && !(fromQuery && written)) {
        target.addNulls(1);
      } else if (type.getType() == ColumnType.VARCHAR) {
        target.addBytes(field.bytes(), field.offset(), field.length(), ascii);
      } else if (!(fromQuery && QuerySpellings.add(field, target))) {
        addTyped(field);
      }
    } catch (BadRecordException e) {
      throw target.named(e);
    }
  }

  private void addTyped(Text field) {
    if (!value.read(field, type)) {
      target.addNulls(1);
      return;
    }
    switch (type.getType()) {
      case BOOLEAN -> target.add(value.truth() ? 1 : 0);
      case FLOAT, DOUBLE -> target.addReal(value.real());
      case DATE -> target.add(value.micros() / ValueRange.MICROS_PER_DAY);
      case TIME, TIMESTAMP, TIMESTAMPTZ -> target.add(value.micros());
      default -> {
        if (value.large == null) {
          target.add(value.unscaled());
        } else {
          target.add(value.large.unscaledValue());
        }
      }
    }
  }

  private long @Nullable [] numbersOf(TableColumn stored, int rows) {
    if (!stored.hasForm() || (stored.hasBlanks() && !stored.blanksAreEmpty())) {
      return null;
    } else if (converted.length < rows) {
      converted = new long[rows + rows / 8];
    }
    if (type.getType() == ColumnType.DATE) {
      long[] written = stored.dates();
      return written != null ? days(written, rows, stored.hasBlanks()) : spelledDays(stored, rows);
    }
    boolean real = type.getType() == ColumnType.DOUBLE;
    Figures figures = real || ColumnTypes.isExact(type.getType()) ? stored.figures() : null;
    if (figures == null || !reader.numbers.readsAsStored(figures, false)) {
      return null;
    }
    return real ? doubles(figures, rows) : rescaled(figures, rows);
  }

  private long @Nullable [] days(long[] written, int rows, boolean hasBlanks) {
    if (!hasBlanks) {
      return reader.dates.inCalendar(written, rows, 0, converted) ? converted : null;
    }
    for (int row = 0; row < rows; row++) {
      long date = reader.dates.inCalendar(written[row]);
      if (date == Digits.NOT_PLAIN && written[row] != Digits.NOT_PLAIN) {
        return null;
      }
      converted[row] = date == Digits.NOT_PLAIN ? date : Dates.epochDay(date);
    }
    return converted;
  }

  /** Dates such as 5/31/2024 are read once each, and then known by their three parts. */
  private long @Nullable [] spelledDays(TableColumn stored, int rows) {
    String layout = stored.layout();
    if (layout == null || stored.parts() != 3) {
      return null;
    }
    DateCache known = daysByLayout.computeIfAbsent(layout, _ -> new DateCache());
    long[][] parts = {stored.part(0), stored.part(1), stored.part(2)};
    for (int row = 0; row < rows; row++) {
      long day = known.get(parts[0][row], parts[1][row], parts[2][row]);
      if (day == Digits.NOT_PLAIN && !stored.isBlank(row)) {
        Cells one = stored.spellOne(row);
        try {
          var _ =
              value.read(
                  reader.splitter.value(one.bytes(), one.start(0), one.end(0), new Text()), type);
        } catch (BadRecordException toBeFoundWithItsLine) {
          return null;
        }
        // The cache takes no zero.
        day = (value.micros() / ValueRange.MICROS_PER_DAY) * 2 + 1;
        known.put(parts[0][row], parts[1][row], parts[2][row], day);
      }
      converted[row] = day == Digits.NOT_PLAIN ? day : day >> 1;
    }
    return converted;
  }

  private long @Nullable [] doubles(Figures figures, int rows) {
    for (int row = 0; row < rows; row++) {
      long digits = figures.values()[row];
      double real = Numbers.quotient(digits, figures.scale());
      if (Double.isNaN(real) && digits != Digits.NOT_PLAIN) {
        return null;
      }
      converted[row] = digits == Digits.NOT_PLAIN ? digits : Double.doubleToRawLongBits(real);
    }
    return converted;
  }

  /** The type is known to hold them, since it was chosen from all of the file's values. */
  private long @Nullable [] rescaled(Figures figures, int rows) {
    if (figures.scale() == type.getScale()) {
      return figures.values();
    } else if (type.getScale() > Numbers.MOST_DIGITS) {
      return null;
    }
    for (int row = 0; row < rows; row++) {
      long digits = figures.values()[row];
      converted[row] =
          digits == Digits.NOT_PLAIN
              ? digits
              : Numbers.rescale(digits, figures.scale(), type.getScale());
      if (converted[row] == Digits.NOT_PLAIN && digits != Digits.NOT_PLAIN) {
        return null;
      }
    }
    return converted;
  }
}
