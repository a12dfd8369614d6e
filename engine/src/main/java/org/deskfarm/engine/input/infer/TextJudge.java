package org.deskfarm.engine.input.infer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.scan.RecordInput;
import org.deskfarm.engine.input.scan.RowReader;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.engine.input.scan.TableRows;
import org.deskfarm.engine.input.scan.Window;
import org.deskfarm.engine.input.values.Padding;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.schema.TextLeads;
import org.deskfarm.format.schema.ValueRanges;
import org.deskfarm.format.table.Cells;
import org.deskfarm.format.table.Figures;
import org.deskfarm.format.table.TableColumn;
import org.deskfarm.format.text.Allowance;
import org.deskfarm.format.wire.ColumnList;
import org.deskfarm.format.wire.FileSummary;
import org.deskfarm.format.wire.FileVerdict;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.format.wire.TypedColumn;
import org.jspecify.annotations.Nullable;

/**
 * Reads all of a text file once, as a job would, for its types, its ranges and its verdict. Where
 * its rows are stored by column, only the columns that aren't text are decoded.
 */
final class TextJudge {
  /** A line of a million commas is no table, and would take a gigabyte to survey. */
  private static final int MOST_COLUMNS = 20_000;

  /** Past this a compressed file is no export of data, and may unpack without end. */
  private static final int LARGEST_RATIO = 100;

  /** A put stores any bytes, so a file with no line end must not fill its heap. */
  private static final int HEAP_PER_RECORD_BYTE = 100;

  private final RowReader reader;
  private final FileChecks checks;
  private final int width;
  private final ColumnSurvey[] surveys;
  private final TotalSearch totals;
  private final Footnotes notes;
  private final ChunkIndexer indexer;
  private final @Nullable RowNames rowNames;
  private final Text field = new Text();
  private long[] spare = {};

  /** Null if the first rows prove the header, or refute it. */
  private @Nullable HeaderEvidence evidence;

  private @Nullable String problem;
  private long rows;

  private TextJudge(RowReader reader, boolean findsTypes, ChunkIndexer indexer) {
    this.indexer = indexer;
    this.reader = reader;
    checks = FileChecks.of(reader);
    width = reader.fieldCount();
    if (width > MOST_COLUMNS) {
      throw reader.blame(
          new BadRecordException("a table can have " + MOST_COLUMNS + " columns at most"));
    }
    @Nullable TypedColumn[] declared = new TypedColumn[width];
    List<Column> named = new ArrayList<>();
    for (TypedColumn type : reader.options.getTypesList()) {
      var column = Column.named(type.getName());
      if (reader.has(column)) {
        named.add(column);
        reader.requireColumns(List.of(column));
        declared[reader.placeOf(column)] = type;
      }
    }
    surveys = new ColumnSurvey[findsTypes ? width : 0];
    Arrays.setAll(surveys, place -> new ColumnSurvey(reader.typedValue(place), declared[place]));
    indexer.start(reader, surveys);
    totals = new TotalSearch(reader);
    notes = new Footnotes(reader);
    rowNames =
        checks.header.width() == width + 1 && !checks.header.declared() ? new RowNames() : null;
    try {
      evidence =
          checks.provesHeader(named, reader.places)
              ? null
              : new HeaderEvidence(checks.header.namesAsRow());
    } catch (BadRecordException e) {
      // A job that names its columns can still read it, and needs the verdict.
      problem = RecordInput.blame(reader.file(), checks.header.line(), e).getMessage();
    }
    if (checks.header.undecoded()) {
      problem = reader.file() + ": the header isn't UTF-8; put the file with its --encoding";
    }
  }

  static FileSchema judge(
      Source source, TextOptions options, ChunkIndexer indexer, Supplier<SiftedTable> sifted)
      throws IOException {
    return judge(source, options, true, indexer, sifted);
  }

  /** Null if the file is malformed. The caller's own reader will say where. */
  static @Nullable FileVerdict verdict(Source source, TextOptions options) throws IOException {
    FileVerdict found =
        FileSchema.unlessMalformed(
                () -> judge(source, options, false, new ChunkIndexer(), () -> SiftedTable.NONE))
            .summary()
            .getVerdict();
    // That holds only for the file's own options.
    return found.getDelimiter() == 0 ? null : found.toBuilder().clearPlainHead().build();
  }

  private static FileSchema judge(
      Source source,
      TextOptions options,
      boolean findsTypes,
      ChunkIndexer indexer,
      Supplier<SiftedTable> sifted)
      throws IOException {
    try (var reader = Inference.rows(source.beingJudged(), options)) {
      reader.window.mostRecordBytes =
          Math.clamp(
              Runtime.getRuntime().maxMemory() / HEAP_PER_RECORD_BYTE,
              1_000_000,
              Window.MAX_RECORD_BYTES);
      var judge = new TextJudge(reader, findsTypes, indexer);
      long textLeft = LARGEST_RATIO * (Math.min(source.size(), 1L << 50) + (1 << 20));
      for (TableRows table; (table = reader.nextTable()) != null || reader.next(); ) {
        if (table != null) {
          judge.add(table, sifted.get());
          continue;
        }
        judge.addRow();
        textLeft -= reader.recordBytes();
        if (textLeft < 0) {
          return FileSchema.noTable(
              source.path() + " unpacks to over a hundred times its size; put it unpacked");
        }
      }
      return judge.finish();
    }
  }

  private void addRow() {
    indexer.add(reader);
    try {
      for (int place = 0; place < surveys.length; place++) {
        if (!surveys[place].isSettled()) {
          add(place, reader.rawField(place));
          if (reader.isEmptyText(place)) {
            surveys[place].addEmptyText();
          }
        }
      }
    } catch (BadRecordException e) {
      throw reader.blame(e);
    }
    if (evidence != null) {
      evidence.add(place -> Padding.withoutSpaces(reader.rawField(place)));
    }
    if (rowNames != null) {
      rowNames.add(reader.splitter);
    }
    totals.addRow();
    notes.addRow();
    rows++;
  }

  private void add(TableRows table, SiftedTable sifted) {
    int count = table.table.rows();
    indexer.add(table, reader.window.nextLine - table.table.lines());
    for (int place = 0; place < surveys.length; place++) {
      if (!surveys[place].isSettled()
          && !addProse(place, sifted.column(place))
          && !addStored(surveys[place], table.table.column(place), count)) {
        addFields(table, place);
      }
    }
    if (evidence != null && !evidence.isSettled()) {
      for (int row = 0; row < count; row++) {
        table.moveTo(row);
        evidence.add(place -> Padding.withoutSpaces(table.rawField(place)));
      }
    }
    totals.add(table);
    notes.addRecords();
    table.requireIntact();
    rows += count;
  }

  private boolean addProse(int place, @Nullable Prose prose) {
    if (prose == null || !surveys[place].addProse(prose)) {
      return false;
    }
    for (byte[] other : prose.others()) {
      var _ = add(place, reader.splitter.value(other, 0, other.length - 1, field));
    }
    return true;
  }

  /** Returns false unless the column's stored numbers say all that its text would. */
  private boolean addStored(ColumnSurvey survey, TableColumn stored, int count) {
    if (!stored.hasForm()
        || stored.mayHaveLeadingZeros()
        || (stored.hasBlanks() && !stored.blanksAreEmpty())) {
      return false;
    }
    Figures figures = stored.figures();
    long[] dates = stored.dates();
    int filled =
        stored.hasBlanks()
            ? (int) IntStream.range(0, count).filter(row -> !stored.isBlank(row)).count()
            : count;
    if (figures == null && dates == null && stored.parts() == 1) {
      Cells first = stored.spellOne(stored.firstFilled());
      return survey.addSerials(
          reader.splitter.value(first.bytes(), first.start(0), first.end(0), new Text()), filled);
    }
    spare = spare.length < count ? new long[2 * count] : spare;
    return figures != null
        ? reader.numbers.readsAsStored(figures, false) && survey.addNumbers(figures, count, filled)
        : dates != null && survey.addDates(dates, count, filled, spare);
  }

  private void addFields(TableRows table, int place) {
    if (reader.options.getOutput().getFromQuery()
        && table.table.column(place).cells().totalLength(table.table.rows()) > 0) {
      surveys[place].addEmptyText();
    }
    try {
      TableColumn stored = table.table.column(place);
      long[] codes = stored.codes();
      if (codes != null) {
        addCodes(table, place, codes);
        return;
      }
      Cells cells = stored.cells();
      for (int row = 0; row < table.table.rows() && !surveys[place].isSettled(); row++) {
        table.moveTo(row);
        var _ = add(place, field(cells, row));
      }
    } catch (BadRecordException e) {
      reader.window.line = table.lineNumber();
      throw reader.blame(e);
    }
  }

  /** Judges each distinct text only as often as that can tell anything new. */
  private void addCodes(TableRows table, int place, long[] codes) {
    Cells entries = table.table.column(place).entries();
    int distinct = table.table.column(place).distinctTexts();
    ColumnSurvey survey = surveys[place];
    int rows = table.table.rows();
    int[] weights = new int[distinct];
    Arrays.fill(weights, ColumnSurvey.JUDGE_AGAIN);
    int texts = 0;
    for (int row = 0; row < rows && !survey.isSettled(); row++) {
      int code = (int) codes[row];
      if (texts == distinct) {
        survey.addAgain(rows - row);
        return;
      } else if (weights[code] != ColumnSurvey.JUDGE_AGAIN) {
        survey.addAgain(weights[code]);
      } else {
        boolean many = survey.hasManyTexts();
        table.moveTo(row);
        weights[code] = add(place, field(entries, code));
        if (many != survey.hasManyTexts()) {
          Arrays.fill(weights, ColumnSurvey.JUDGE_AGAIN);
          texts = 0;
        }
        texts += weights[code] == 1 ? 1 : 0;
      }
    }
  }

  private Text field(Cells cells, int index) {
    return reader.splitter.value(cells.bytes(), cells.start(index), cells.end(index), field);
  }

  private int add(int place, Text field) {
    try {
      return surveys[place].add(field);
    } catch (BadRecordException e) {
      throw new BadRecordException(
          "--types has %s, but %s"
              .formatted(
                  ColumnTypes.spell(List.of(surveys[place].column(false).build())),
                  e.getMessage()));
    }
  }

  private boolean hasPlainHead() {
    try {
      // Only a column of --types may have proved the header, and a job needn't name that.
      return checks.found.first().isPlain()
          && checks.header.isPlain()
          && (reader.options.getTypesCount() == 0
              || evidence != null
              || checks.provesHeader(List.of(), reader.places));
    } catch (BadRecordException refused) {
      return false;
    }
  }

  private FileSchema finish() {
    indexer.finish();
    FileVerdict.Builder verdict =
        totals
            .finish()
            .addAllNoteLines(notes.lines())
            .setDelimiter(reader.splitter.dialect.delimiter())
            .setBodyLine(Math.toIntExact(checks.header.bodyLine()))
            .setHeaderUnproven(evidence != null && !evidence.proves())
            .setRowNames(rowNames != null && rowNames.arePossible(checks.header));
    if (problem == null && verdict.getRowNames() && !Allowance.TRAILING.isIn(reader.options)) {
      problem = reader.file() + ": " + RowNames.DOUBT;
    }
    verdict.setPlainHead(problem == null && !verdict.getHeaderUnproven() && hasPlainHead());
    FileSummary.Builder summary = FileSummary.newBuilder().setVerdict(verdict);
    var columns = ColumnList.newBuilder();
    if (problem == null) {
      for (int place = 0; place < surveys.length; place++) {
        columns.addColumns(
            surveys[place]
                .column(TextLeads.areKeptFor(place))
                .setName(reader.columnNames().get(place)));
      }
      var ranges = Arrays.stream(surveys).map(ColumnSurvey::range).toList();
      summary.setRows(rows).addAllRanges(ValueRanges.pack(columns.getColumnsList(), ranges));
      summary
          .setLeadsOmitMarkers(true)
          .setLeadsCountCodes(true)
          .addAllTextLeads(
              TextLeads.pack(Arrays.stream(surveys).mapToLong(each -> each.textLead(rows)), rows));
    }
    return new FileSchema(columns.build(), summary.build(), problem, checks.filter.emptyRows());
  }
}
