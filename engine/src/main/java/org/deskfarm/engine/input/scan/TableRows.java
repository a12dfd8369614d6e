package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.deskfarm.api.Batch;
import org.deskfarm.api.Column;
import org.deskfarm.api.Row;
import org.deskfarm.api.Serial;
import org.deskfarm.api.Text;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.values.Dates;
import org.deskfarm.engine.input.values.Numbers;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.table.Cells;
import org.deskfarm.format.table.Figures;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.table.TableColumn;
import org.jspecify.annotations.Nullable;

/**
 * Steps through the rows of a stored table, and is itself the current one. It gives just what
 * {@link RowReader} would for their text.
 */
public final class TableRows implements Row {
  // The forms.
  private static final int WHOLE = 1;
  private static final int FIGURES = 2;
  private static final int DATES = 4;

  public final Table table = new Table();

  private final RowReader reader;
  private final TableBatch batch;
  private final Places places;
  private final Numbers numbers;
  private final Dates dates;
  private final Text[] values;

  // By place, the columns that have been asked for so far, if they are stored in that form.
  private final long[][] numberColumns;
  private final @Nullable Figures[] figureColumns;
  private final long[][] dateColumns;
  private final @Nullable StoredDates[] spelledDates;
  private final long[][] serialColumns;
  private final Cells[] textColumns;
  private final boolean[] ascii;

  /** What each of {@link #serialColumns} was first asked for as. */
  private final Serial[] serials;

  /** By place, the forms that have been looked for in this table. */
  private final int[] tried;

  // The same by a column's id, which spares the commonest getters a look-up of its place.
  private final long[][] numbersById;
  private final long[][] datesById;

  /** The places from this one on are those of folders' values, which the table lacks. */
  private final int storedColumns;

  private long firstLine;
  private int row;
  private int rows;

  TableRows(RowReader reader) {
    this.reader = reader;
    places = reader.places;
    numbers = reader.numbers;
    dates = reader.dates;
    values = reader.values;
    storedColumns = reader.fieldCount();
    batch = new TableBatch(this, dates);
    ascii = new boolean[values.length];
    figureColumns = new Figures[values.length];
    spelledDates = new StoredDates[values.length];
    tried = new int[values.length];
    numberColumns = new long[values.length][];
    dateColumns = new long[values.length][];
    serialColumns = new long[values.length][];
    textColumns = new Cells[values.length];
    serials = new Serial[values.length];
    numbersById = new long[Column.all().size()][];
    datesById = new long[numbersById.length][];
  }

  /** Moves to just before the first row of the table that has been loaded. */
  void start(long firstLine) {
    this.firstLine = firstLine;
    row = -1;
    batch.start();
    rows = table.rows();
    Arrays.fill(numberColumns, null);
    Arrays.fill(figureColumns, null);
    Arrays.fill(dateColumns, null);
    Arrays.fill(spelledDates, null);
    Arrays.fill(tried, 0);
    Arrays.fill(tried, storedColumns, tried.length, WHOLE | FIGURES | DATES);
    Arrays.fill(textColumns, null);
    Arrays.fill(serials, null);
    Arrays.fill(numbersById, null);
    Arrays.fill(datesById, null);
  }

  public boolean next() {
    if (++row < rows) {
      return true;
    }
    requireIntact();
    return false;
  }

  /** All the rows at once. {@link #requireIntact} should follow. */
  public Batch asBatch() {
    return batch;
  }

  /** Checks that what has been read is still as it was decoded. */
  public void requireIntact() {
    if (!table.isIntact() || !batch.isIntact()) {
      throw TaskException.rowsChanged(file());
    }
  }

  public TableRows moveTo(int index) {
    row = Objects.checkIndex(index, rows);
    return this;
  }

  /** As {@link RowReader#rawField}. */
  public Text rawField(int place) {
    Cells cells = table.column(place).cells();
    return reader.splitter.value(cells.bytes(), cells.start(row), cells.end(row), values[place]);
  }

  /** Whether the table has a value of it in every row. */
  boolean isDense(Column column) {
    int place = places.of(column);
    return place < storedColumns && !table.column(place).hasBlanks();
  }

  long @Nullable [] storedDates(Column column) {
    int place = places.of(column);
    return place < storedColumns ? table.column(place).dates() : null;
  }

  /** What {@link #getLong} gives for each row that isn't blank, if it is stored so. */
  long @Nullable [] wholeNumbers(Column column) {
    int place = places.of(column);
    Figures stored = isFirstTry(place, WHOLE) ? table.column(place).figures() : null;
    if (stored != null && stored.scale() == 0 && numbers.readsAsStored(stored, true)) {
      numberColumns[place] = stored.values();
    }
    return numberColumns[place];
  }

  /** As {@link #wholeNumbers}. */
  @SuppressWarnings("ReferenceEquality") // A serial is a constant.
  long @Nullable [] serials(Serial serial) {
    int place = places.of(serial.column());
    return serials[place] == serial ? serialColumns[place] : findSerials(serial, place);
  }

  /** Writes a half of each row's date, as {@link Dates} holds it, from a bit up. */
  void readDates(Column column, int shift, long[] halves) {
    for (row = 0; row < rows; row++) {
      halves[row] = (int) (date(column) >> shift);
    }
    row = 0;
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
  public boolean isEmpty(Column column) {
    int place = places.of(column);
    TableColumn stored = place < storedColumns ? table.column(place) : null;
    return (stored != null && stored.hasForm())
        ? stored.isBlank(row) && stored.blanksAreEmpty()
        : peekText(column).isEmpty();
  }

  @Override
  public Text peekText(Column column) {
    int place = places.of(column);
    if (place >= storedColumns) {
      return reader.field(place).asValue();
    }
    Cells cells = textColumns[place] != null ? textColumns[place] : findText(place);
    Text value =
        reader.splitter.value(cells.bytes(), cells.start(row), cells.end(row), values[place]);
    if (!ascii[place]) {
      reader.noteEncoding(value);
    }
    return value.asValue();
  }

  @Override
  public long getLong(Column column) {
    long[] decoded = byId(numbersById, column);
    long value = decoded != null ? decoded[row] : Digits.NOT_PLAIN;
    return value != Digits.NOT_PLAIN ? value : longByPlace(column);
  }

  private long longByPlace(Column column) {
    long[] decoded = numberColumns[places.of(column)];
    remember(numbersById, column, decoded);
    long value = decoded != null ? decoded[row] : Digits.NOT_PLAIN;
    return value != Digits.NOT_PLAIN ? value : findLong(column);
  }

  @Override
  public long getLong(Serial serial) {
    long[] decoded = serials(serial);
    long value = decoded != null ? decoded[row] : Digits.NOT_PLAIN;
    return value != Digits.NOT_PLAIN ? value : Row.super.getLong(serial);
  }

  @Override
  public double getDouble(Column column) {
    Figures stored = figures(column);
    double value =
        stored == null ? Double.NaN : Numbers.quotient(stored.values()[row], stored.scale());
    return !Double.isNaN(value) ? value : numbers.toDouble(column, peekText(column));
  }

  @Override
  public BigDecimal getDecimal(Column column) {
    Figures stored = figures(column);
    return stored != null && stored.values()[row] != Digits.NOT_PLAIN
        ? stored.asWritten(row)
        : numbers.toDecimal(column, peekText(column));
  }

  @Override
  public long getScaled(Column column, int decimals) {
    Figures stored = figures(column);
    long value = Digits.NOT_PLAIN;
    if (stored != null
        && stored.values()[row] != Digits.NOT_PLAIN
        && decimals >= 0
        && decimals <= Numbers.MOST_DIGITS) {
      value = Numbers.rescale(stored.values()[row], stored.scale(), decimals);
    }
    return value != Digits.NOT_PLAIN ? value : numbers.toScaled(column, peekText(column), decimals);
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
    if (serials[place] != null || place >= storedColumns) {
      return null;
    }
    serials[place] = serial;
    serialColumns[place] =
        table.column(place).serials(serial.prefix().getBytes(UTF_8), serial.digits());
    return serialColumns[place];
  }

  private boolean isFirstTry(int place, int form) {
    boolean first = (tried[place] & form) == 0;
    tried[place] |= form;
    return first;
  }

  @Nullable Figures figures(Column column) {
    int place = places.of(column);
    if (figureColumns[place] == null && isFirstTry(place, FIGURES)) {
      Figures stored = table.column(place).figures();
      figureColumns[place] = stored != null && numbers.readsAsStored(stored, false) ? stored : null;
    }
    return figureColumns[place];
  }

  private long findLong(Column column) {
    long[] decoded = wholeNumbers(column);
    long value = decoded != null ? decoded[row] : Digits.NOT_PLAIN;
    return value != Digits.NOT_PLAIN ? value : numbers.toLong(column, peekText(column));
  }

  private static long @Nullable [] byId(long[][] columns, Column column) {
    int id = column.id();
    return id >= 0 && id < columns.length ? columns[id] : null;
  }

  private static void remember(long[][] columns, Column column, long @Nullable [] decoded) {
    if (decoded != null && column.id() < columns.length) {
      columns[column.id()] = decoded;
    }
  }

  private long date(Column column) {
    long[] decoded = byId(datesById, column);
    long date = decoded != null ? dates.inCalendar(decoded[row]) : Digits.NOT_PLAIN;
    return date != Digits.NOT_PLAIN ? date : dateByPlace(column);
  }

  private long dateByPlace(Column column) {
    int place = places.of(column);
    long[] decoded = dateColumns[place];
    remember(datesById, column, decoded);
    StoredDates spelled = spelledDates[place];
    long date =
        decoded != null
            ? dates.inCalendar(decoded[row])
            : spelled != null ? spelled.get(column, row) : Digits.NOT_PLAIN;
    return date != Digits.NOT_PLAIN ? date : findDate(column, place);
  }

  private long findDate(Column column, int place) {
    if (isFirstTry(place, DATES)) {
      dateColumns[place] = table.column(place).dates();
      spelledDates[place] = StoredDates.of(reader, table.column(place), row, rows);
      return date(column);
    }
    Text text = peekText(column);
    long date = dates.plain(text.bytes(), text.offset(), text.offset() + text.length());
    return date != Digits.NOT_PLAIN ? date : dates.parse(column, text);
  }
}
