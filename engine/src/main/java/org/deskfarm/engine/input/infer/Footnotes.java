package org.deskfarm.engine.input.infer;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.engine.input.infer.totals.TotalFinder;
import org.deskfarm.engine.input.scan.RowReader;
import org.deskfarm.engine.input.scan.RowSplitter;
import org.deskfarm.format.text.Allowance;

/**
 * Finds the notes under a table, which a spreadsheet pads to the width of its records. A note fills
 * only a cell or two, has no figure where records have them, and no record follows it.
 */
final class Footnotes {
  static final String DOUBT =
      "the row looks like a note under the table; put the file with --skip-prefix to leave it out,"
          + " or with --allow lookalikes if it is data";

  /** A mark, and its text. */
  private static final int MOST_CELLS = 2;

  private final RowReader reader;
  private final Header header;
  private final int mostCells;
  private final int[] figureColumns;
  private final List<Long> lines = new ArrayList<>();
  private long nextLine;
  private boolean afterGap;

  /** Then a gap sets nothing apart, as in a file with a blank line after each row. */
  private boolean recordWasAfterGap;

  Footnotes(RowReader reader) {
    this.reader = reader;
    header = FileChecks.of(reader).header;
    int width = reader.fieldCount();
    mostCells = Math.min(MOST_CELLS, width - 1);
    List<List<String>> records =
        header.sample().stream()
            .filter(row -> row.size() >= width && filled(row) > mostCells)
            .toList();
    boolean wanted = !reader.options.hasOutput() && !Allowance.LOOKALIKES.isIn(reader.options);
    figureColumns =
        IntStream.range(0, wanted && width > 1 ? width : 0)
            .filter(column -> UsualValues.holdsFigures(records, column))
            .toArray();
  }

  /** Takes the reader's current row. */
  void addRow() {
    afterGap |= nextLine != 0 && reader.window.line != nextLine;
    nextLine = reader.window.nextLine;
    if (figureColumns.length == 0 || !isSparse()) {
      addRecords();
      return;
    }
    List<String> row = header.row(reader.splitter);
    List<String> amongFigures =
        IntStream.of(figureColumns)
            .filter(column -> !reader.rawField(column).isEmpty())
            .mapToObj(row::get)
            .filter(value -> !HeaderCheck.isNull(value))
            .toList();
    if (amongFigures.stream().anyMatch(HeaderCheck::isFigure)) {
      addRecords();
    } else if (((afterGap && !recordWasAfterGap) || (filled(row) == 1 && !amongFigures.isEmpty()))
        && lines.size() < TotalFinder.MOST_TOTALS) {
      lines.add(reader.window.line);
    }
  }

  /** The reader has just passed some. */
  void addRecords() {
    lines.clear();
    recordWasAfterGap = afterGap;
    afterGap = false;
    nextLine = reader.window.nextLine;
  }

  List<Long> lines() {
    return lines;
  }

  private boolean isSparse() {
    RowSplitter row = reader.splitter;
    int cells = 0;
    for (int field = 0; field < row.fields() && cells <= mostCells; field++) {
      cells += row.end(field) - row.start(field) > 2 * row.quotes(field) ? 1 : 0;
    }
    return cells <= mostCells;
  }

  private static long filled(List<String> row) {
    return row.stream().filter(value -> !value.isEmpty()).count();
  }
}
