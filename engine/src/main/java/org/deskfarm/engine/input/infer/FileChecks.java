package org.deskfarm.engine.input.infer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Column;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.scan.Places;
import org.deskfarm.engine.input.scan.RowChecks;
import org.deskfarm.engine.input.scan.RowReader;
import org.deskfarm.engine.input.scan.RowSplitter;
import org.deskfarm.engine.input.scan.Window;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.text.Allowance;
import org.deskfarm.format.wire.FileVerdict;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/** The checks of one reader of a file whose plan was guessed. */
final class FileChecks implements RowChecks {
  final JudgedHead found;
  final Header header;
  final TotalCheck totals;
  final RowFilter filter;

  private final RowSplitter splitter;
  private final TextOptions options;
  private final Guesses guesses;
  private final boolean watchesGuesses;

  /** The lines that the verdict lists as notes, and the first of them. */
  private final List<Long> notes;

  private final long firstNote;
  private @Nullable UnprovenNames unproven;

  /**
   * @param withheld the job's prefixes to skip that the file doesn't take
   */
  FileChecks(JudgedHead found, RowSplitter splitter, List<String> withheld) {
    this.found = found;
    this.splitter = splitter;
    header = found.header();
    options = found.options();
    FileVerdict verdict = found.verdict();
    if (verdict != null
        && verdict.getRowNames()
        && !header.declared()
        && !Allowance.TRAILING.isIn(options)) {
      splitter.window.line = header.bodyLine();
      throw new BadRecordException(RowNames.DOUBT);
    }
    filter = new RowFilter(header, splitter, options, withheld);
    guesses = new Guesses(found.first(), splitter, options);
    watchesGuesses = guesses.needWatching();
    totals = TotalCheck.of(verdict, found.source().isBeingJudged(), header, splitter, options);
    notes =
        verdict == null || Allowance.LOOKALIKES.isIn(options)
            ? List.of()
            : verdict.getNoteLinesList();
    firstNote = notes.isEmpty() ? Long.MAX_VALUE : notes.getFirst();
  }

  /** Of a reader that {@link Inference} planned. */
  static FileChecks of(RowReader reader) {
    return (FileChecks) reader.checks;
  }

  /**
   * A header that has one of the job's columns is a header. Any other must at least look like one.
   */
  @Override
  public void checkHeader(List<Column> named, Places places) {
    FileVerdict verdict = found.verdict();
    if (found.settled() || provesHeader(named, places)) {
      return;
    } else if (verdict == null) {
      var names = new UnprovenNames(header);
      unproven = names.needWatching() ? names : null;
    } else if (verdict.getHeaderUnproven()) {
      throw new BadRecordException(
          "the first row, %s, looks like data as much as a header; %s"
              .formatted(header.shown(), HeaderCheck.NO_HEADER));
    }
  }

  @Override
  public boolean isData() {
    if (!filter.isData()) {
      return false;
    }
    totals.checkRow();
    if (watchesGuesses) {
      guesses.checkRow();
    }
    return true;
  }

  @Override
  public String advice(int fields) {
    int columns = header.names().size();
    if (fields < columns) {
      return "If it is a footer or a note, give --skip-prefix; if empty last fields are left off,"
          + " --short-rows";
    }
    if (header.mayHaveTrailingDelimiters()) {
      return RowNames.ADVICE;
    }
    return fields == columns + 1 && columns > 1
        ? RowNames.UNNAMED_COLUMN
        : "If a title or notes come before the header, give --skip-rows or --skip-prefix";
  }

  @Override
  public void checkRow() {
    Window window = splitter.window;
    if (splitter.spansLines() && splitter.dialect.mayHaveStrayQuotes() && quotesWholeRows()) {
      throw new BadRecordException(
          "quotes enclose what look like whole rows, up to line %d; give --quotes none if a quote is an ordinary character in this file, or else --quotes doubled"
              .formatted(window.nextLine - 1));
    }
    if (window.line >= firstNote && notes.contains(window.line)) {
      throw new BadRecordException(Footnotes.DOUBT);
    }
    if (unproven != null) {
      unproven.check(splitter);
    }
  }

  @Override
  public boolean canSkip(Table table) {
    return !(splitter.dialect.mayHaveStrayQuotes() && table.mayQuoteWholeRows())
        && guesses.holdFor(table)
        && unproven == null
        && splitter.window.nextLine + table.lines() <= firstNote
        && totals.canSkip(table)
        && filter.isAllData(table, totals);
  }

  @Override
  public void skipTable() {
    totals.skipTable();
  }

  @Override
  public void checkEnd() {
    totals.checkEnd();
  }

  /** By the file's head alone. False if the first row passes because nothing speaks against it. */
  boolean provesHeader(List<Column> named, Places places) {
    if (header.names().isEmpty()) {
      return true;
    } else if (header.declared()) {
      requireNoOtherHeader();
      return true;
    }
    boolean known = named.stream().anyMatch(places::isOwn);
    if (!header.sample().isEmpty()) {
      guesses.requireOneDelimiter();
    }
    if (!known && header.sample().isEmpty()) {
      // With no row to map, the job would never find its columns missing.
      named.forEach(places::of);
    }
    boolean proven =
        known || options.getHasHeader() || HeaderCheck.proves(header, found.source().path());
    var usual = new UsualValues(header);
    if (Allowance.LOOKALIKES.isIn(options)) {
      return proven;
    } else if (usual.rowsOfLevelledHeader() > 0) {
      throw new BadRecordException(
          ("the header seems to have %d rows, as pandas writes columns that have levels; give"
                  + " --skip-rows %d and name the columns with --columns, or --allow lookalikes if"
                  + " the rows under the first are data")
              .formatted(
                  usual.rowsOfLevelledHeader(), header.line() - 1 + usual.rowsOfLevelledHeader()));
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
  }

  private void requireNoOtherHeader() {
    if (!options.hasOutput()
        && !Allowance.LOOKALIKES.isIn(options)
        && new UsualValues(header).startsWithNames()) {
      throw new BadRecordException(
          ("the first row has words where the next rows have figures; leave it out with"
                  + " --skip-rows %d if it is a header, or give --allow lookalikes if it is data")
              .formatted(header.line()));
    }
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
}
