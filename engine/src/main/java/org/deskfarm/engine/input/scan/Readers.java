package org.deskfarm.engine.input.scan;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.parquet.ParquetFile;
import org.deskfarm.engine.input.values.Dates;
import org.deskfarm.format.text.Allowance;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.text.InputAgreement;
import org.deskfarm.format.text.OptionsInForce;
import org.deskfarm.format.text.TextOptionsCheck;
import org.deskfarm.format.wire.GuessedDelimiter;
import org.deskfarm.format.wire.InputTraits;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** Opens one task's sources, each with its own options, and sees that they fit together. */
public final class Readers {
  private final TextOptions jobOptions;
  private final long memoryBytes;
  private final InputAgreement agreement;
  private final boolean feedsScript;
  private final boolean ofQuery;

  /** Only these can be judged here. Other maps may read the rest of a file that was cut. */
  private final InputAgreement wholeFilesOfLines = new InputAgreement(RecordKind.LINES);

  private final Map<String, Dates> dates;
  public final PlanMaker plans;
  @Nullable ParquetFile lastParquet;

  /** For reading outside a task. */
  public Readers(RecordKind records, TextOptions jobOptions, PlanMaker plans) {
    this(records, jobOptions, plans, 0, false, false, new HashMap<>());
  }

  public Readers(Program program, PlanMaker plans) {
    this(
        program.getRecords(),
        program.getText(),
        plans,
        program.getMemoryBytes(),
        program.hasStreaming(),
        program.hasStage(),
        new HashMap<>());
  }

  /** For a query's next file, which needn't agree with the earlier ones. */
  public Readers anew() {
    return new Readers(
        RecordKind.CSV_ROWS, jobOptions, plans, memoryBytes, feedsScript, ofQuery, dates);
  }

  private Readers(
      RecordKind records,
      TextOptions jobOptions,
      PlanMaker plans,
      long memoryBytes,
      boolean feedsScript,
      boolean ofQuery,
      Map<String, Dates> dates) {
    this.dates = dates;
    this.plans = plans;
    this.ofQuery = ofQuery;
    this.feedsScript = feedsScript;
    this.memoryBytes = memoryBytes > 0 ? memoryBytes : Runtime.getRuntime().maxMemory();
    this.jobOptions = jobOptions;
    agreement = new InputAgreement(records);
  }

  public LineReader lines(Source source) throws IOException {
    if (source.parquet() != null) {
      throw new TaskException(
          Blame.INPUT,
          source.path()
              + ": the file is a Parquet file, which has rows and no lines; read it with"
              + " --csv-columns, or with a Java CsvJob");
    } else if (source.part() != null) {
      throw new TaskException(
          Blame.INPUT, source.path() + " is a part of a table, which has rows and no lines");
    }
    reportLineBreakSigns(optionsOf(source).getLineBreakSigns());
    return new LineReader(source, this);
  }

  /** Notes that the job was given a {@link LineBreakSign}, which it may pass on to its output. */
  public void reportLineBreakSigns(int spellings) {
    if (spellings != 0) {
      report(InputTraits.newBuilder().setLineBreakSigns(spellings).build());
    }
  }

  /** A field has a sign that stood for several spellings. A script just gets the sign again. */
  void reportUnknownLineBreak(TextOptions options) {
    if (Allowance.BREAKS.isIn(options)) {
      return;
    } else if (!feedsScript && LineBreakSign.stoodForItselfToo(options.getLineBreakSigns())) {
      throw new BadRecordException(
          "a field has a sign, U+240A or U+240D, that may be a line break or its own text: the"
              + " script that wrote it got both. Replace the input's own signs and run that job"
              + " again, or give --allow breaks to read them all as line breaks");
    } else if (!feedsScript) {
      throw new BadRecordException(
          "a field has a line break that may have been LF, CRLF or CR: the script that wrote it got"
              + " one sign for several kinds. Run that job with -D stream.csv.returns=true to keep"
              + " each, or give --allow breaks to read them all as LF");
    }
    reportLineBreakSigns(options.getLineBreakSigns());
  }

  /** For counting records: the header is taken unseen. */
  public static RecordInput alone(
      Source source, RecordKind kind, TextOptions options, PlanMaker plans) throws IOException {
    var readers = new Readers(kind, options, plans);
    return kind == RecordKind.CSV_ROWS ? readers.open(source, _ -> {}) : readers.lines(source);
  }

  /** For a job that may ask for any column, and is known to name these. */
  public RowInput rows(Source source, List<Column> named) throws IOException {
    return open(source, rows -> rows.checkHeader(named));
  }

  /**
   * For a reader that needs all these columns. With none, it takes fields by their places, so every
   * file must have the same header.
   */
  public RowInput rowsWith(Source source, List<Column> needed) throws IOException {
    return open(
        source,
        rows -> {
          rows.requireColumns(needed);
          rows.checkHeader(needed);
          List<String> names = rows.columnNames();
          if (needed.isEmpty() && !names.isEmpty()) {
            report(
                InputTraits.newBuilder()
                    .addAllHeader(ColumnNames.toldApart(ColumnNames.toLastNamed(names)))
                    .setHeaderFile(source.path())
                    .build());
          }
        });
  }

  /** What the job's other maps must agree with. */
  public InputTraits traits() {
    return agreement.traits();
  }

  /** The cap within which a file must be decoded. */
  long memoryBytes() {
    return memoryBytes;
  }

  TextOptions optionsOf(Source source) {
    boolean applies = !ofQuery || OptionsInForce.takesThoseOfQuery(source.reading);
    return OptionsInForce.of(
        source.reading, applies ? jobOptions : TextOptions.getDefaultInstance());
  }

  TextOptions withheldFrom(Source source) {
    return OptionsInForce.withheld(source.reading, jobOptions);
  }

  /** Shared among files, for the dates that it remembers. */
  Dates dates(TextOptions options) {
    return dates.computeIfAbsent(
        options.getFirstYear() + " " + options.getDateFormat(), _ -> new Dates(options));
  }

  /** Notes the delimiter that was guessed for a part of an output, which the others must share. */
  void reportGuess(String path, byte delimiter) {
    var guess = GuessedDelimiter.newBuilder().setFile(path).setDelimiter("" + (char) delimiter);
    report(InputTraits.newBuilder().addGuessed(guess).build());
  }

  /** Notes what kinds of text a file gave. */
  void report(String path, boolean utf8, boolean undecoded) {
    if (!takesBytes()) {
      report(
          InputTraits.newBuilder()
              .setUtf8File(utf8 ? path : "")
              .setUndecodedFile(undecoded ? path : "")
              .build());
    }
  }

  /** As {@link #report}. A file whose lines have both kinds of text passes as it is. */
  void reportLines(String path, boolean wholeFile, boolean utf8, boolean undecoded) {
    if (takesBytes()) {
      return;
    }
    InputTraits found = InputAgreement.ofLines(path, utf8, undecoded);
    var _ = agreement.add(found);
    String problem = wholeFile ? wholeFilesOfLines.add(found) : null;
    if (problem != null) {
      throw new TaskException(Blame.INPUT, problem);
    }
  }

  private boolean takesBytes() {
    return jobOptions.getEncoding().equals(TextOptionsCheck.BYTES);
  }

  private void report(InputTraits found) {
    String problem = agreement.add(found);
    if (problem != null) {
      throw new TaskException(Blame.INPUT, problem);
    }
  }

  public RowInput open(Source source, Consumer<RowInput> check) throws IOException {
    Source.Parquet parquet = source.parquet();
    RowInput rows =
        parquet != null ? new ParquetRows(source, parquet, this) : new RowReader(source, this);
    try {
      check.accept(rows);
      return rows;
    } catch (RuntimeException e) {
      rows.close();
      throw e;
    }
  }
}
