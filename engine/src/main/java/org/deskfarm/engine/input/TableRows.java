package org.deskfarm.engine.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import org.deskfarm.api.Column;
import org.deskfarm.api.Row;
import org.deskfarm.api.Serial;
import org.deskfarm.api.Text;
import org.deskfarm.engine.TaskException;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.table.Cells;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.jspecify.annotations.Nullable;

/**
 * Steps through the rows of a stored table, and is itself the current one. It gives just what
 * {@link RowReader} would for their text.
 */
public final class TableRows implements Row {
  final Table table = new Table();

  private final RowReader reader;
  private final Places places;
  private final Numbers numbers;
  private final Dates dates;
  private final Text[] values;

  // By place, the columns that have been asked for so far, if they are stored in that form.
  private final long[][] numberColumns;
  private final long[][] dateColumns;
  private final long[][] serialColumns;
  private final Cells[] textColumns;
  private final boolean[] ascii;

  /** What each of {@link #serialColumns} was first asked for as. */
  private final Serial[] serials;

  private long firstLine;
  private int row;
  private int rows;

  TableRows(RowReader reader) {
    this.reader = reader;
    places = reader.places;
    numbers = reader.numbers;
    dates = reader.dates;
    values = reader.values;
    ascii = new boolean[values.length];
    numberColumns = new long[values.length][];
    dateColumns = new long[values.length][];
    serialColumns = new long[values.length][];
    textColumns = new Cells[values.length];
    serials = new Serial[values.length];
  }

  /** Moves to just before the first row of the table that has been loaded. */
  void start(long firstLine) {
    this.firstLine = firstLine;
    row = -1;
    rows = table.rows();
    Arrays.fill(numberColumns, null);
    Arrays.fill(dateColumns, null);
    Arrays.fill(textColumns, null);
    Arrays.fill(serials, null);
  }

  public boolean next() {
    if (++row < rows) {
      return true;
    } else if (!table.isIntact()) {
      throw new TaskException(
          Blame.CORRUPTION,
          "Rows of " + file() + " changed in this PC's memory, which may be faulty.");
    }
    return false;
  }

  @Override
  public String file() {
    return reader.file();
  }

  @Override
  public long lineNumber() {
    return firstLine + table.linesBefore(row);
  }

  @Override
  public List<String> columnNames() {
    return reader.columnNames();
  }

  @Override
  public boolean has(Column column) {
    return places.has(column);
  }

  @Override
  public Text peekText(Column column) {
    int place = places.of(column);
    Cells cells = textColumns[place] != null ? textColumns[place] : findText(place);
    Text value =
        reader.splitter.value(cells.bytes(), cells.start(row), cells.end(row), values[place]);
    if (!ascii[place]) {
      reader.noteEncoding(value);
    }
    return value;
  }

  @Override
  public long getLong(Column column) {
    long[] decoded = numberColumns[places.of(column)];
    return decoded != null ? decoded[row] : findLong(column);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A serial is a constant.
  public long getLong(Serial serial) {
    int place = places.of(serial.column());
    long[] decoded = serials[place] == serial ? serialColumns[place] : findSerials(serial, place);
    return decoded != null ? decoded[row] : Row.super.getLong(serial);
  }

  @Override
  public double getDouble(Column column) {
    return numbers.toDouble(column, peekText(column));
  }

  @Override
  public int getEpochDay(Column column) {
    return Dates.epochDay(date(column));
  }

  @Override
  public int getYear(Column column) {
    return Dates.year(date(column));
  }

  private Cells findText(int place) {
    textColumns[place] = table.column(place).cells();
    ascii[place] = textColumns[place].areAscii(rows);
    return textColumns[place];
  }

  /** A column is checked once a table, so any other serial that is asked of it reads its text. */
  private long @Nullable [] findSerials(Serial serial, int place) {
    if (serials[place] != null) {
      return null;
    }
    serials[place] = serial;
    serialColumns[place] =
        table.column(place).serials(serial.prefix().getBytes(UTF_8), serial.digits());
    return serialColumns[place];
  }

  private long findLong(Column column) {
    int place = places.of(column);
    long[] decoded = table.column(place).numbers();
    if (decoded != null) {
      numberColumns[place] = decoded;
      return decoded[row];
    }
    return numbers.toLong(column, peekText(column));
  }

  private long date(Column column) {
    long[] decoded = dateColumns[places.of(column)];
    long date = decoded != null ? dates.inCalendar(decoded[row]) : Digits.NOT_PLAIN;
    return date != Digits.NOT_PLAIN ? date : findDate(column);
  }

  private long findDate(Column column) {
    int place = places.of(column);
    long[] decoded = table.column(place).dates();
    long date;
    if (decoded != null) {
      dateColumns[place] = decoded;
      date = dates.inCalendar(decoded[row]);
    } else {
      Text text = peekText(column);
      date = dates.plain(text.bytes(), text.offset(), text.offset() + text.length());
    }
    return date != Digits.NOT_PLAIN ? date : dates.parse(column, peekText(column));
  }
}
