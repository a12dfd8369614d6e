package org.deskfarm.engine.input.scan;

import dev.hardwood.metadata.RowGroup;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Row;
import org.deskfarm.api.Text;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.parquet.ConstantValues;
import org.deskfarm.engine.input.parquet.ParquetBudget;
import org.deskfarm.engine.input.parquet.ParquetColumn;
import org.deskfarm.engine.input.parquet.ParquetFile;
import org.deskfarm.engine.input.parquet.ParquetValues;
import org.deskfarm.engine.input.parquet.RangeIndex;
import org.deskfarm.engine.input.values.Dates;
import org.deskfarm.engine.input.values.Numbers;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.schema.FolderValue;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a split's row groups. A column is decoded only once it is asked for. An accessor
 * gives what it would for the value's plain spelling in a CSV file, and a null is empty.
 */
public final class ParquetRows implements RowInput {
  /** The days of the years 1 to 9999. */
  private static final long FIRST_DAY = -719_162;

  private static final long LAST_DAY = 2_932_896;

  private final String path;
  private final ParquetFile file;
  private final List<RowGroup> groups;
  private final ParquetBudget budget;
  private final Runnable accented;
  private final List<String> names;
  private final int storedColumns;
  private final List<RangeIndex> indexes;
  private final List<FolderValue> folders;
  private final Places places;
  private final @Nullable ParquetValues[] columns;

  /** The reading options are for numbers and dates that were saved as text, and no others. */
  private final Numbers textNumbers;

  private final Dates textDates;
  private final NullWords nullWords;
  private final TextOptions options;
  private final String withheldMark;
  private @Nullable PlainValues plainValues;
  private final Numbers typedNumbers = new Numbers(".");
  private final Dates typedDates;
  private final long rowsBefore;
  private final long rows;
  private final long storedBytes;
  private long row = -1;

  ParquetRows(Source source, Source.Parquet part, Readers readers) {
    path = source.path();
    file = new ParquetFile(path, part.bytes(), readers.lastParquet);
    readers.lastParquet = file;
    indexes = file.indexes();
    storedColumns = file.names().size();
    names = Stream.concat(file.names().stream(), indexes.stream().map(RangeIndex::name)).toList();
    folders = FolderValue.of(source.place(), names);
    places = new Places(names, folders);
    columns = new ParquetValues[names.size() + folders.size()];
    options = readers.optionsOf(source);
    withheldMark = readers.withheldFrom(source).getDecimalMark();
    textNumbers = new Numbers(options.getDecimalMark(), withheldMark.equals(","));
    textDates = readers.dates(options);
    nullWords = new NullWords(options);
    typedDates = readers.dates(TextOptions.getDefaultInstance());
    List<String> skipPrefixes = options.getSkipPrefixesList();
    accented = () -> readers.report(path, true, false);
    groups = file.rowGroups(part.from(), part.to());
    rowsBefore = file.rowGroups(0, part.from()).stream().mapToLong(RowGroup::numRows).sum();
    rows = groups.stream().mapToLong(RowGroup::numRows).sum();
    storedBytes = groups.stream().mapToLong(file::length).sum();
    budget = new ParquetBudget(readers.memoryBytes(), groups, file::length);
    try {
      if (!skipPrefixes.isEmpty() && storedColumns > 0) {
        refuseRowsThatStartWith(skipPrefixes);
      }
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  @Override
  public boolean next() {
    row = Math.min(row + 1, rows);
    if (row == rows) {
      requireIntact();
    }
    return row < rows;
  }

  @Override
  public int recordBytes() {
    return Math.clamp(storedBytes / Math.max(1, rows), 1, Integer.MAX_VALUE);
  }

  @Override
  public double progress() {
    return Math.min(1, (row + 1.0) / Math.max(1, rows));
  }

  @Override
  public String file() {
    return path;
  }

  /** The row's number in the file. */
  @Override
  public long lineNumber() {
    return rowsBefore + row + 1;
  }

  @Override
  public List<String> columnNames() {
    return names;
  }

  @Override
  public boolean has(Column column) {
    return places.has(column);
  }

  @Override
  public List<FolderValue> folderValues() {
    return folders;
  }

  @Override
  public int placeOf(Column column) {
    return places.of(column);
  }

  @Override
  public void requireColumns(List<Column> needed) {
    try {
      needed.stream().map(places::of).filter(place -> place < storedColumns).forEach(file::column);
    } catch (BadRecordException e) {
      throw file.refusal(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public Text plainField(int place) {
    ParquetValues values = at(place);
    Text value = values.text(values.seek(row));
    if (plainValues == null) {
      plainValues = new PlainValues(this, options, withheldMark, textNumbers, textDates);
    }
    return values.isText() ? plainValues.of(place, value) : value;
  }

  @Override
  public boolean isEmptyText(int place) {
    ParquetValues values = at(place);
    return values.isText() && !values.isNull(values.seek(row));
  }

  @Override
  public Text peekText(Column column) {
    ParquetValues values = of(column);
    return values.text(values.seek(row)).asValue();
  }

  @Override
  public boolean isEmpty(Column column) {
    ParquetValues values = of(column);
    return values.isText() ? peekText(column).isEmpty() : values.isNull(values.seek(row));
  }

  @Override
  public long getLong(Column column) {
    long value = exact(column, 0);
    return value != Digits.NOT_PLAIN ? value : numbers(column).toLong(column, peekText(column));
  }

  @Override
  public long getScaled(Column column, int decimals) {
    long value = exact(column, decimals);
    return value != Digits.NOT_PLAIN
        ? value
        : numbers(column).toScaled(column, peekText(column), decimals);
  }

  @Override
  public double getDouble(Column column) {
    ParquetValues values = of(column);
    double real = values.real(values.seek(row));
    return Double.isFinite(real) ? real : numbers(column).toDouble(column, peekText(column));
  }

  @Override
  public BigDecimal getDecimal(Column column) {
    return numbers(column).toDecimal(column, peekText(column));
  }

  @Override
  public int getEpochDay(Column column) {
    ParquetValues values = of(column);
    int at = values.seek(row);
    long day = values.isDate() && !values.isNull(at) ? values.number(at) : Long.MIN_VALUE;
    return day >= FIRST_DAY && day <= LAST_DAY
        ? (int) day
        : Dates.epochDay((values.isText() ? textDates : typedDates).parse(column, values.text(at)));
  }

  @Override
  public int getYear(Column column) {
    return LocalDate.ofEpochDay(getEpochDay(column)).getYear();
  }

  @Override
  public RowBatch batches() {
    return new Batches();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /** How many of the split's rows, from this one on, are in one batch of every column. */
  public int restOfBatch(long from) {
    return (int) Math.min(rows - from, budget.batchRows() - from % budget.batchRows());
  }

  /** After the last row. */
  private void requireIntact() {
    file.forget();
    for (int place = 0; place < columns.length; place++) {
      ParquetValues values = columns[place];
      columns[place] = null;
      if (values != null && !values.wasIntact()) {
        throw TaskException.rowsChanged(path);
      }
    }
  }

  /** A batch is a run of the file's rows, so no row can be left out of it. */
  private void refuseRowsThatStartWith(List<String> prefixes) {
    ParquetColumn first = new ParquetColumn(file, file.column(0), groups, budget, () -> {});
    for (long each = 0; each < rows; each++) {
      String value = first.text(first.seek(each)).toString();
      if (prefixes.stream().anyMatch(value::startsWith)) {
        throw file.refusal(
            "row %d starts with %s, and --skip-prefix can't leave rows out of a Parquet file; save it without them"
                .formatted(rowsBefore + each + 1, BadRecordException.quote(value)));
      }
    }
  }

  /** A batch gives a column's values as they are stored. */
  private void refuseNullWords(int place) {
    var column = new ParquetColumn(file, file.column(place), groups, budget, () -> {});
    for (long each = 0; each < rows; each++) {
      Text value = column.text(column.seek(each));
      if (nullWords.include(value)) {
        throw file.refusal(
            "row %d has %s in the column %s, and --null can't change a Parquet file's values; save it with real nulls"
                .formatted(
                    rowsBefore + each + 1,
                    BadRecordException.quote(value.toString()),
                    BadRecordException.quote(names.get(place))));
      }
    }
  }

  /** The stored number, if it has just so many decimals. Otherwise {@link Digits#NOT_PLAIN}. */
  private long exact(Column column, int decimals) {
    ParquetValues values = of(column);
    int at = values.seek(row);
    return values.isScaledBy(decimals) && !values.isNull(at) ? values.number(at) : Digits.NOT_PLAIN;
  }

  private Numbers numbers(Column column) {
    return of(column).isText() ? textNumbers : typedNumbers;
  }

  private ParquetValues of(Column column) {
    return at(places.of(column));
  }

  public ParquetValues at(int place) {
    ParquetValues values = columns[place];
    if (values == null) {
      if (!nullWords.areNone() && place < storedColumns) {
        refuseNullWords(place);
      }
      values =
          place < storedColumns
              ? new ParquetColumn(file, file.column(place), groups, budget, accented)
              : place < names.size()
                  ? indexes.get(place - storedColumns).after(rowsBefore)
                  : new ConstantValues(folders.get(place - names.size()).bytes());
      columns[place] = values;
    }
    return values;
  }

  /** Each is one {@code ParquetBatch} of every column, so a job may go back and forth in it. */
  private final class Batches extends RowBatch {
    private long first;
    private int size;

    @Override
    public boolean next(SampleShare share) {
      first += size;
      size = (int) Math.min(budget.batchRows(), rows - first);
      row = first + size - 1;
      for (int each = 0; each < size; each++) {
        share.addRecord(ParquetRows.this);
      }
      if (size == 0) {
        requireIntact();
      }
      return size > 0;
    }

    @Override
    public int size() {
      return size;
    }

    @Override
    public Row row(int index) {
      row = first + Objects.checkIndex(index, size);
      return ParquetRows.this;
    }
  }
}
