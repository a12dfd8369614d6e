package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.infer.FirstRows;
import org.deskfarm.engine.input.infer.Footnotes;
import org.deskfarm.engine.input.infer.Guesses;
import org.deskfarm.engine.input.infer.HeaderCheck;
import org.deskfarm.engine.input.infer.RowNames;
import org.deskfarm.engine.input.infer.TotalCheck;
import org.deskfarm.engine.input.infer.UnprovenNames;
import org.deskfarm.engine.input.infer.UsualValues;
import org.deskfarm.engine.input.values.Dates;
import org.deskfarm.engine.input.values.Numbers;
import org.deskfarm.engine.input.values.TypedValue;
import org.deskfarm.format.scan.Digits;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.text.Allowance;
import org.deskfarm.format.text.ColumnReading;
import org.deskfarm.format.text.Head;
import org.deskfarm.format.wire.FileVerdict;
import org.deskfarm.format.wire.Quoting;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** Reads a source's CSV rows, leaving out the header, the rows above it, and those with no data. */
public final class RowReader extends RecordReader implements RowInput {
  private static final Pattern PART = Pattern.compile("(?s).*/part-\\d{5}[^/]*");

  public final Header header;
  public final RowSplitter splitter;
  public final Numbers numbers;
  public final Dates dates;
  final Places places;
  final Text[] values;
  public final TotalCheck totals;

  private final RowFilter filter;
  private final NullWords nullWords;
  private final String withheldMark;
  private final Readers readers;
  private final Guesses guesses;

  /** Null if nobody has judged the file as it is read here. */
  private final @Nullable FileVerdict verdict;

  private final Dates plainDates;

  /** The lines that the verdict lists as notes, and the first of them. */
  private final List<Long> notes;

  private final long firstNote;
  private final int fieldCount;
  private final TableRows tableRows;
  private @Nullable PlainValues plainValues;
  private @Nullable List<ColumnReading> readings;
  private @Nullable UnprovenNames unproven;

  /** A row of so many fields, on one line, needs no further check. -1 if every row does. */
  private final int regularFields;

  /** Reads one source alone, and takes its first row for the header unseen. */
  public RowReader(Source source, TextOptions options) throws IOException {
    this(source, new Readers(RecordKind.CSV_ROWS, options));
  }

  RowReader(Source source, Readers readers) throws IOException {
    Opened opened = Opened.of(source, RecordKind.CSV_ROWS, readers);
    boolean oldPart = isOldPart(source);
    FirstRows first = FirstRows.find(opened.content().head(), opened.options(), oldPart);
    super(first.trailingTabs() ? opened.withoutTrailingTabs() : opened, first.dialect().marker());
    try {
      window.line = first.line();
      header = Header.read(opened.content().head(), first, options);
      window.skipLinesBefore(header.bodyLine());
      if (oldPart && !header.sample().isEmpty()) {
        readers.reportGuess(source.path(), first.dialect().delimiter());
      }
      verdict = source.verdict(header, first.dialect(), options);
      if (verdict != null
          && verdict.getRowNames()
          && !header.declared()
          && !Allowance.TRAILING.isIn(options)) {
        window.line = header.bodyLine();
        throw new BadRecordException(RowNames.DOUBT);
      }
    } catch (IOException | RuntimeException e) {
      close();
      if (e instanceof BadRecordException bad) {
        throw blame(bad);
      }
      throw e;
    }
    splitter = new RowSplitter(window, first.dialect());
    TextOptions withheld =
        oldPart ? TextOptions.getDefaultInstance() : readers.withheldFrom(source);
    withheldMark = withheld.getDecimalMark();
    filter = new RowFilter(header, splitter, options, withheld.getSkipPrefixesList());
    nullWords = new NullWords(options);
    guesses = new Guesses(first, splitter, options);
    totals = TotalCheck.of(verdict, source.isBeingJudged(), header, splitter, options);
    notes =
        verdict == null || Allowance.LOOKALIKES.isIn(options)
            ? List.of()
            : verdict.getNoteLinesList();
    firstNote = notes.isEmpty() ? Long.MAX_VALUE : notes.getFirst();
    window.dropsFiller = !options.hasOutput();
    fieldCount = header.names().size();
    regularFields = header.width() == fieldCount && !guesses.needWatching() ? fieldCount : -1;
    places = new Places(header);
    values = new Text[fieldCount];
    Arrays.setAll(values, _ -> new Text());
    // Semicolons come from places where 1.234 is over a thousand.
    numbers =
        new Numbers(
            options.getDecimalMark(),
            first.dialect().delimiter() == ';' || withheldMark.equals(","));
    this.readers = readers;
    dates = readers.dates(options);
    plainDates =
        options.getDateFormat().isEmpty()
            ? dates
            : readers.dates(options.toBuilder().clearDateFormat().build());
    tableRows = new TableRows(this);
  }

  /** Whether it is a part of an output that has named columns, but no delimiter noted. */
  private static boolean isOldPart(Source source) {
    TextOptions own = source.reading;
    return own != null
        && own.getColumnsCount() > 0
        && own.equals(TextOptions.newBuilder().addAllColumns(own.getColumnsList()).build())
        && PART.matcher(source.path()).matches();
  }

  /**
   * Moves past the rows that come next, if they are stored as a table, and returns them. That is
   * much the quickest way to read them, but {@link #next} gives the same rows.
   */
  @Override
  public @Nullable TableRows nextTable() throws IOException {
    if (!window.isUsedUp() || !readTable(tableRows.table, this::isReadAlike)) {
      return null;
    }
    totals.skipTable();
    tableRows.start(window.nextLine);
    window.nextLine += tableRows.table.lines();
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
        totals.checkEnd();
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

  private boolean isData() {
    if (!filter.isData()) {
      return false;
    }
    totals.checkRow();
    if (splitter.fields() != regularFields || splitter.spansLines()) {
      checkShape();
    }
    if (window.line >= firstNote && notes.contains(window.line)) {
      throw new BadRecordException(Footnotes.DOUBT);
    }
    if (unproven != null) {
      unproven.check(splitter);
    }
    return true;
  }

  /** How many rows so far were left out that {@code --allow blanks} would keep. */
  public long emptyRows() {
    return filter.emptyRows();
  }

  /** Whether any row follows the header in the file's head. */
  public boolean startsWithRows() {
    return !header.sample().isEmpty();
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
  public int placeOf(Column column) {
    return places.of(column);
  }

  /** A value, without its quotes, by its place from 0. */
  public Text field(int index) {
    Text value = values[Objects.checkIndex(index, fieldCount)];
    if (index >= splitter.fields()) {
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
    return header.padded() ? withoutSpaces(value) : value;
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
    return new TypedValue(this, readings.get(place), plainDates);
  }

  /** As {@link #field}, with dates and numbers {@link PlainValues respelled}. */
  @Override
  public Text plainField(int index) {
    if (plainValues == null) {
      plainValues = new PlainValues(this, options, withheldMark, numbers, dates);
    }
    return plainValues.of(index, field(index));
  }

  @Override
  public boolean isEmptyText(int place) {
    return options.getOutput().getFromQuery()
        && place < splitter.fields()
        && splitter.quotes(place) == 1;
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
  public Text peekText(Column column) {
    return field(places.of(column)).asValue();
  }

  @Override
  public long getLong(Column column) {
    int field = places.of(column);
    long value = Digits.NOT_PLAIN;
    if (field < splitter.fields() && nullWords.areNone()) {
      int quotes = splitter.quotes(field);
      value =
          Digits.number(window.bytes, splitter.start(field) + quotes, splitter.end(field) - quotes);
    }
    return value != Digits.NOT_PLAIN ? value : numbers.toLong(column, field(field));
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

  /**
   * A header that has one of the job's columns is a header. Any other must at least look like one.
   */
  @Override
  public void checkHeader(List<Column> named) {
    if (provesHeader(named)) {
      return;
    } else if (verdict == null) {
      var names = new UnprovenNames(header);
      unproven = names.needWatching() ? names : null;
    } else if (verdict.getHeaderUnproven()) {
      window.line = header.line();
      throw blame(
          new BadRecordException(
              "the first row, %s, looks like data as much as a header; %s"
                  .formatted(header.shown(), HeaderCheck.NO_HEADER)));
    }
  }

  /** By the file's head alone. False if the first row passes because nothing speaks against it. */
  public boolean provesHeader(List<Column> named) {
    if (fieldCount == 0) {
      return true;
    } else if (header.declared()) {
      requireNoOtherHeader();
      return true;
    }
    boolean known = named.stream().anyMatch(places::has);
    try {
      if (!header.sample().isEmpty()) {
        guesses.requireOneDelimiter();
      }
      if (!known && !named.isEmpty() && header.sample().isEmpty()) {
        // With no row to map, the job would never find its columns missing.
        places.of(named.getFirst());
      }
      boolean proven = known || options.getHasHeader() || HeaderCheck.proves(header, file());
      var usual = new UsualValues(header);
      if (Allowance.LOOKALIKES.isIn(options)) {
        return proven;
      } else if (usual.rowsOfLevelledHeader() > 0) {
        throw new BadRecordException(
            ("the header seems to have %d rows, as pandas writes columns that have levels; give"
                 + " --skip-rows %d and name the columns with --columns, or --allow lookalikes if"
                 + " the rows under the first are data")
                .formatted(
                    usual.rowsOfLevelledHeader(),
                    header.line() - 1 + usual.rowsOfLevelledHeader()));
      } else if (usual.startsWithPeriods()) {
        throw new BadRecordException(
            ("the row under the header seems to name the columns too, by years or ages; give"
                 + " --skip-rows %d and name the columns with --columns, or --allow lookalikes if"
                 + " that row is data")
                .formatted(header.line() + 1));
      } else if (usual.startsWithUnits()) {
        throw new BadRecordException(
            "the row under the header has words where the next rows have figures; leave it out"
                + " with --skip-prefix if it gives their units, or give --allow lookalikes if it is"
                + " data");
      }
      return proven;
    } catch (BadRecordException e) {
      window.line = header.line();
      throw blame(e);
    }
  }

  private void requireNoOtherHeader() {
    if (!options.hasOutput()
        && !Allowance.LOOKALIKES.isIn(options)
        && new UsualValues(header).startsWithNames()) {
      window.line = header.line();
      throw blame(
          new BadRecordException(
              ("the first row has words where the next rows have figures; leave it out with"
                   + " --skip-rows %d if it is a header, or give --allow lookalikes if it is data")
                  .formatted(header.line())));
    }
  }

  @Override
  public void requireColumns(List<Column> needed) {
    try {
      if (fieldCount > 0) {
        needed.forEach(places::of);
      }
    } catch (BadRecordException e) {
      window.line = header.line();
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
        (dialect.quoting() == Quoting.UNDECLARED || dialect.quoting() == Quoting.DOUBLED)
            ? !(dialect.mayHaveStrayQuotes() && table.mayQuoteWholeRows())
            : !table.mayHaveQuotes();
    return table.delimiter() == dialect.delimiter()
        && table.columnCount() == header.width()
        && (header.width() == fieldCount || isEmptyPastNames(table))
        && !header.padded()
        && options.getLineBreakSigns() == 0
        && nullWords.areNone()
        && quotedAlike
        && guesses.holdFor(table)
        && unproven == null
        && window.nextLine + table.lines() <= firstNote
        && totals.canSkip(table)
        && filter.isAllData(table, totals);
  }

  private boolean isEmptyPastNames(Table table) {
    for (int column = fieldCount; column < table.columnCount(); column++) {
      if (table.column(column).cells().totalLength(table.rows()) > 0) {
        return false;
      }
    }
    return true;
  }

  public static Text withoutSpaces(Text value) {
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

  private String advice(int fields) {
    if (fields < fieldCount) {
      return "If it is a footer or a note, give --skip-prefix; if empty last fields are left off,"
          + " --short-rows";
    }
    if (header.mayHaveTrailingDelimiters()) {
      return RowNames.ADVICE;
    }
    return fields == fieldCount + 1 && fieldCount > 1
        ? RowNames.UNNAMED_COLUMN
        : "If a title or notes come before the header, give --skip-rows or --skip-prefix";
  }

  /** Only commas come with a standard for quotes, so there it takes more to doubt them. */
  private boolean quotesWholeRows() {
    int field = splitter.fieldOfWholeRows();
    if (field < 0 || splitter.dialect.delimiter() != ',') {
      return field >= 0;
    }
    var quoted = new String(splitter.value(field, new Text()).toByteArray(), UTF_8);
    return !options.hasOutput()
        && new UsualValues(header).areWholeRows(List.of(quoted.split("\r\n?|\n", -1)), field);
  }

  private void checkShape() {
    guesses.checkRow();
    int fields = splitter.fields();
    if (fieldCount == 0) {
      throw new BadRecordException(
          "no header was found; it must end within the file's first %d rows and %d KB"
              .formatted(Head.MAX_ROWS, Head.MAX_BYTES / 1000));
    }
    boolean fits = fields == header.width() || (fields < header.width() && options.getShortRows());
    for (int field = fieldCount; field < fields; field++) {
      fits &= splitter.end(field) - splitter.start(field) == 2 * splitter.quotes(field);
    }
    if (!fits) {
      throw new BadRecordException(
          "the row has %d field%s instead of %d. %s; %s"
              .formatted(
                  fields,
                  fields == 1 ? "" : "s",
                  fields == header.width() ? fieldCount : header.width(),
                  advice(fields),
                  header.describe()));
    }
    if (splitter.spansLines() && splitter.dialect.mayHaveStrayQuotes() && quotesWholeRows()) {
      throw new BadRecordException(
          "quotes enclose what look like whole rows, up to line %d; give --quotes none if a quote is an ordinary character in this file, or else --quotes doubled"
              .formatted(window.nextLine - 1));
    }
  }
}
