package org.deskfarm.engine.input;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Row;
import org.deskfarm.api.Text;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.scan.Marker;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.text.Head;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** Reads a source's CSV rows, leaving out the header, the rows above it, and blank rows. */
public final class RowReader extends RecordReader implements Row {
  private final Header header;
  private final RowSplitter splitter;
  private final int fieldCount;
  private final Text[] values;
  private final Numbers numbers;
  private final Dates dates;
  private final Places places;
  private final TableRows tableRows;

  public RowReader(Source source, TextOptions options) throws IOException {
    Opened opened = Opened.of(source, RecordKind.CSV_ROWS, options);
    Header.Found found = Header.find(opened.content().head(), options);
    super(opened, Marker.forRows(found.delimiter()));
    try {
      window.line = found.line();
      header = found.split();
      window.skipLinesBefore(header.bodyLine());
    } catch (IOException | RuntimeException e) {
      close();
      if (e instanceof BadRecordException bad) {
        throw blame(bad);
      }
      throw e;
    }
    splitter = new RowSplitter(window, header.delimiter());
    fieldCount = header.names().size();
    places = new Places(header);
    values = new Text[fieldCount];
    Arrays.setAll(values, _ -> new Text());
    numbers = new Numbers(options.getDecimalMark(), header.delimiter());
    dates = new Dates(options.getDateFormat());
    tableRows = new TableRows(this, places, numbers, dates, values);
  }

  /**
   * Moves past the rows that come next, if they are stored as a table, and returns them. That is
   * much the quickest way to read them, but {@link #next} gives the same rows.
   */
  public @Nullable TableRows nextTable() throws IOException {
    if (!window.isUsedUp() || !readTable(tableRows.table, this::isSplitAlike)) {
      return null;
    }
    tableRows.start(window.nextLine);
    window.nextLine += tableRows.table.lines();
    return tableRows;
  }

  @Override
  public boolean next() throws IOException {
    try {
      while (splitter.next()) {
        byte first = window.bytes[window.start];
        // Every blank row starts with a delimiter, a quote, a space or its own line end.
        if ((first > '"' && first != header.delimiter()) || !splitter.isBlank()) {
          if (splitter.fields() != fieldCount) {
            throw wrongFieldCount();
          }
          return true;
        }
      }
      return false;
    } catch (BadRecordException e) {
      throw blame(e);
    }
  }

  /** The same for every row of the file. */
  public int fieldCount() {
    return fieldCount;
  }

  /** A value, without its quotes, by its place from 0. */
  public Text field(int index) {
    Text value = splitter.value(index, values[Objects.checkIndex(index, fieldCount)]);
    return header.padded() ? withoutSpaces(value) : value;
  }

  @Override
  public List<String> columnNames() {
    return header.names();
  }

  @Override
  public boolean has(Column column) {
    return places.has(column);
  }

  @Override
  public Text getText(Column column) {
    return field(places.of(column));
  }

  @Override
  public long getLong(Column column) {
    int field = places.of(column);
    long value = Numbers.plainLong(window.bytes, splitter.start(field), splitter.end(field));
    return value != Digits.NOT_PLAIN ? value : numbers.toLong(column, field(field));
  }

  @Override
  public double getDouble(Column column) {
    return numbers.toDouble(column, getText(column));
  }

  @Override
  public int getEpochDay(Column column) {
    return Dates.epochDay(date(column));
  }

  @Override
  public int getYear(Column column) {
    return Dates.year(date(column));
  }

  private long date(Column column) {
    int field = places.of(column);
    long date = dates.plain(window.bytes, splitter.start(field), splitter.end(field));
    return date != Digits.NOT_PLAIN ? date : dates.parse(column, field(field));
  }

  private boolean isSplitAlike(Table table) {
    return table.delimiter() == header.delimiter()
        && table.columnCount() == fieldCount
        && !header.padded();
  }

  private static Text withoutSpaces(Text value) {
    int start = 0;
    int end = value.length();
    while (start < end && value.byteAt(start) == ' ') {
      start++;
    }
    while (start < end && value.byteAt(end - 1) == ' ') {
      end--;
    }
    return value.wrap(value.bytes(), value.offset() + start, end - start);
  }

  private BadRecordException wrongFieldCount() {
    if (fieldCount == 0) {
      return new BadRecordException(
          "no header was found; it must end within the file's first %d rows and %d KB"
              .formatted(Head.MAX_ROWS, Head.MAX_BYTES / 1000));
    }
    return new BadRecordException(
        "the row has %d field%s instead of %d; %s"
            .formatted(
                splitter.fields(),
                splitter.fields() == 1 ? "" : "s",
                fieldCount,
                header.describe()));
  }
}
