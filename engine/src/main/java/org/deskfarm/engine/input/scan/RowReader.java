package org.deskfarm.engine.input.scan;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Text;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.values.Dates;
import org.deskfarm.engine.input.values.Numbers;
import org.deskfarm.engine.input.values.Padding;
import org.deskfarm.engine.input.values.TypedValue;
import org.deskfarm.format.column.MalformedException;
import org.deskfarm.format.declared.DeadLines;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.schema.FolderValue;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.text.ColumnReading;
import org.deskfarm.format.text.Head;
import org.deskfarm.format.wire.Quoting;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** Reads a source's CSV rows as its {@link ReadingPlan} says. */
public final class RowReader extends RecordReader implements RowInput {
  public final ReadingPlan plan;
  public final RowSplitter splitter;
  public final RowChecks checks;
  public final Numbers numbers;
  public final Dates dates;
  public final Places places;
  final Text[] values;

  private final NullWords nullWords;
  private final Readers readers;
  private final Dates plainDates;
  private final int fieldCount;
  private final List<FolderValue> folders;
  private final List<byte[]> folderBytes;
  private final boolean padded;
  private final TableRows tableRows;
  private final @Nullable DeadLines dead;
  private @Nullable PlainValues plainValues;
  private @Nullable List<ColumnReading> readings;

  /** A row of so many fields needs no further count. -1 if every row does. */
  private final int regularFields;

  /** Reads one source alone, and takes its first row for the header unseen. */
  public RowReader(Source source, TextOptions options, PlanMaker plans) throws IOException {
    this(source, new Readers(RecordKind.CSV_ROWS, options, plans));
  }

  RowReader(Source source, Readers readers) throws IOException {
    Opened opened = Opened.of(source, RecordKind.CSV_ROWS, readers);
    ReadingPlan given = opened.plan();
    super(given.trailingTabs() ? opened.withoutTrailingTabs() : opened, given.dialect().marker());
    plan = given;
    splitter = new RowSplitter(window, plan.dialect());
    try {
      window.line = plan.headerLine();
      window.skipLinesBefore(plan.bodyLine());
      if (plan.sharesGuess()) {
        readers.reportGuess(source.path(), plan.dialect().delimiter());
      }
      checks = plan.checks().apply(splitter);
      dead = source.deadLines();
    } catch (IOException | RuntimeException e) {
      close();
      if (e instanceof BadRecordException bad) {
        throw blame(bad);
      }
      throw e;
    }
    nullWords = new NullWords(options);
    window.dropsFiller = !options.hasOutput();
    fieldCount = plan.names().size();
    padded = plan.padded();
    regularFields = plan.width() == fieldCount || source.part() != null ? plan.width() : -1;
    // A schema stays with a file that is moved.
    folders =
        source.isBeingJudged() || fieldCount == 0
            ? List.of()
            : FolderValue.of(source.place(), plan.names());
    folderBytes = folders.stream().map(FolderValue::bytes).toList();
    places = new Places(plan.names(), folders, plan.description());
    values = new Text[fieldCount + folders.size()];
    Arrays.setAll(values, _ -> new Text());
    // Semicolons come from places where 1.234 is over a thousand.
    numbers =
        new Numbers(
            options.getDecimalMark(),
            plan.dialect().delimiter() == ';' || plan.withheldMark().equals(","));
    this.readers = readers;
    dates = readers.dates(options);
    plainDates =
        options.getDateFormat().isEmpty()
            ? dates
            : readers.dates(options.toBuilder().clearDateFormat().build());
    tableRows = new TableRows(this);
  }

  /**
   * Moves past the rows that come next, if they are stored as a table, and returns them. That is
   * much the quickest way to read them, but {@link #next} gives the same rows.
   */
  @Override
  public @Nullable TableRows nextTable() throws IOException {
    do {
      if (!window.isUsedUp() || !readTable(tableRows.table, this::isReadAlike)) {
        return null;
      }
      checks.skipTable();
      if (dead != null) {
        try {
          tableRows.table.leaveOut(dead, window.nextLine);
        } catch (MalformedException _) {
          throw TaskException.rowsChanged(file());
        }
      }
      tableRows.start(window.nextLine);
      window.nextLine += tableRows.table.lines();
    } while (tableRows.table.rows() == 0);
    return tableRows;
  }

  @Override
  public boolean next() throws IOException {
    try {
      while (splitter.next()) {
        if (isData()) {
          return true;
        }
      }
      if (endsFile()) {
        checks.checkEnd();
      }
    } catch (BadRecordException e) {
      throw blame(e);
    }
    reportEncoding();
    return false;
  }

  /** As {@link #next}, but returns false rather than move the rows that are in memory. */
  boolean nextInMemory() {
    try {
      while (splitter.nextInMemory()) {
        if (isData()) {
          return true;
        }
      }
      return false;
    } catch (BadRecordException e) {
      throw blame(e);
    }
  }

  private boolean isDead() {
    try {
      return dead != null && dead.firstFrom(window.line) == window.line;
    } catch (MalformedException _) {
      throw TaskException.rowsChanged(file());
    }
  }

  private boolean isData() {
    if (!checks.isData() || isDead()) {
      return false;
    } else if (splitter.fields() != regularFields) {
      checkWidth();
    }
    checks.checkRow();
    return true;
  }

  /** The same for every row of the file. */
  @Override
  public int fieldCount() {
    return fieldCount;
  }

  @Override
  public RowBatch batches() {
    return new TextBatch(this);
  }

  @Override
  public List<FolderValue> folderValues() {
    return folders;
  }

  @Override
  public int placeOf(Column column) {
    return places.of(column);
  }

  /** A value, without its quotes, by its place from 0. */
  public Text field(int index) {
    Text value = values[index];
    if (index >= fieldCount) {
      byte[] named = folderBytes.get(index - fieldCount);
      return value.wrap(named, 0, named.length);
    } else if (index >= splitter.fields()) {
      return value.wrap(window.bytes, 0, 0);
    }
    nullWords.apply(splitter.value(index, value));
    if (!window.ascii) {
      noteEncoding(value);
      int signs = options.getLineBreakSigns();
      if (signs != 0
          && LineBreakSign.restore(value, signs)
          && LineBreakSign.stoodForSeveral(signs)) {
        readers.reportUnknownLineBreak(options);
      }
    }
    return padded ? Padding.withoutSpaces(value) : value;
  }

  /** As {@link #field}, for a caller that passes no text on, and so needs no one encoding. */
  public Text rawField(int index) {
    return index < splitter.fields()
        ? nullWords.apply(splitter.value(index, values[index]))
        : values[index].wrap(window.bytes, 0, 0);
  }

  /** A reader of one column's fields, which are in this file's spellings, as typed values. */
  public TypedValue typedValue(int place) {
    if (readings == null) {
      readings = ColumnReading.of(columnNames(), options);
    }
    return new TypedValue(options, numbers, dates, readings.get(place), plainDates);
  }

  /** As {@link #field}, with dates and numbers {@link PlainValues respelled}. */
  @Override
  public Text plainField(int index) {
    if (plainValues == null) {
      plainValues = new PlainValues(this, options, plan.withheldMark(), numbers, dates);
    }
    return index < fieldCount ? plainValues.of(index, field(index)) : field(index);
  }

  @Override
  public boolean isEmptyText(int place) {
    return options.getOutput().getFromQuery()
        && place < splitter.fields()
        && splitter.quotes(place) == 1;
  }

  @Override
  public List<String> columnNames() {
    return plan.names();
  }

  @Override
  public boolean has(Column column) {
    return places.has(column);
  }

  @Override
  public Text peekText(Column column) {
    return field(places.of(column)).asValue();
  }

  @Override
  public long getLong(Column column) {
    int field = places.of(column);
    long value = plainWhole(field);
    return value != Digits.NOT_PLAIN ? value : numbers.toLong(column, field(field));
  }

  /** The field at a place, if it is nothing but a short whole number; or else NOT_PLAIN. */
  public long plainWhole(int field) {
    if (field >= splitter.fields() || !nullWords.areNone()) {
      return Digits.NOT_PLAIN;
    }
    int quotes = splitter.quotes(field);
    return Digits.number(
        window.bytes, splitter.start(field) + quotes, splitter.end(field) - quotes);
  }

  @Override
  public double getDouble(Column column) {
    return numbers.toDouble(column, peekText(column));
  }

  @Override
  public BigDecimal getDecimal(Column column) {
    return numbers.toDecimal(column, peekText(column));
  }

  @Override
  public long getScaled(Column column, int decimals) {
    return numbers.toScaled(column, peekText(column), decimals);
  }

  @Override
  public int getEpochDay(Column column) {
    return Dates.epochDay(date(column));
  }

  @Override
  public int getYear(Column column) {
    return Dates.year(date(column));
  }

  @Override
  public void checkHeader(List<Column> named) {
    try {
      checks.checkHeader(named, places);
    } catch (BadRecordException e) {
      window.line = plan.headerLine();
      throw blame(e);
    }
  }

  @Override
  public void requireColumns(List<Column> needed) {
    try {
      if (fieldCount > 0) {
        needed.forEach(places::of);
      }
    } catch (BadRecordException e) {
      window.line = plan.headerLine();
      throw blame(e);
    }
  }

  private long date(Column column) {
    int field = places.of(column);
    long date = Digits.NOT_PLAIN;
    if (field < splitter.fields() && nullWords.areNone()) {
      int quotes = splitter.quotes(field);
      date =
          dates.plain(window.bytes, splitter.start(field) + quotes, splitter.end(field) - quotes);
    }
    return date != Digits.NOT_PLAIN ? date : dates.parse(column, field(field));
  }

  private boolean isReadAlike(Table table) {
    Dialect dialect = splitter.dialect;
    boolean quotedAlike =
        dialect.quoting() == Quoting.UNDECLARED
            || dialect.quoting() == Quoting.DOUBLED
            || !table.mayHaveQuotes();
    return table.delimiter() == dialect.delimiter()
        && table.columnCount() == plan.width()
        && (regularFields >= 0 || isEmptyPastNames(table))
        && !padded
        && options.getLineBreakSigns() == 0
        && nullWords.areNone()
        && quotedAlike
        && checks.canSkip(table);
  }

  private boolean isEmptyPastNames(Table table) {
    for (int column = fieldCount; column < table.columnCount(); column++) {
      if (table.column(column).cells().totalLength(table.rows()) > 0) {
        return false;
      }
    }
    return true;
  }

  private void checkWidth() {
    int fields = splitter.fields();
    if (fieldCount == 0) {
      throw new BadRecordException(
          "no header was found; it must end within the file's first %d rows and %d KB"
              .formatted(Head.MAX_ROWS, Head.MAX_BYTES / 1000));
    }
    boolean fits = fields == plan.width() || (fields < plan.width() && options.getShortRows());
    for (int field = fieldCount; field < fields; field++) {
      fits &= splitter.end(field) - splitter.start(field) == 2 * splitter.quotes(field);
    }
    if (!fits) {
      throw new BadRecordException(
          "the row has %d field%s instead of %d. %s; %s"
              .formatted(
                  fields,
                  fields == 1 ? "" : "s",
                  fields == plan.width() ? fieldCount : plan.width(),
                  checks.advice(fields),
                  plan.description().get()));
    }
  }
}
