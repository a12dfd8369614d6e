package org.deskfarm.engine.input.infer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.infer.totals.SeenRow;
import org.deskfarm.engine.input.infer.totals.TotalFinder;
import org.deskfarm.engine.input.scan.RowReader;
import org.deskfarm.engine.input.scan.TableRows;
import org.deskfarm.engine.input.values.Currencies;
import org.deskfarm.engine.input.values.Numbers;
import org.deskfarm.format.table.Figures;
import org.deskfarm.format.wire.FileVerdict;
import org.jspecify.annotations.Nullable;

/** Gives a {@link TotalFinder} the figures of a reader's rows, from text or from stored tables. */
final class TotalSearch implements TotalFinder.RowTexts {
  private static final int BLOCK_ROWS = 128;

  private final RowReader reader;
  private final boolean wanted;
  private final TotalFinder finder;

  private final Numbers numbers;
  private final boolean decimalComma;
  private final double[] figures;
  private final @Nullable Figures[] stored;

  /** By place, the figures of some rows of a table. */
  private final double[][] block;

  // The last row of text that had figures, and those.
  private SeenRow last;
  private final double[] lastFigures;

  private SeenRow beforeLast;
  private boolean hasLast;
  private long rowsKept;
  private boolean hasMarks;
  private long nextLine;

  /** Null while the rows are text. */
  private @Nullable TableRows table;

  private int row;

  TotalSearch(RowReader reader) {
    this.reader = reader;
    int width = reader.fieldCount();
    wanted = width > 0 && TotalCheck.isNeeded(reader.options);
    finder = new TotalFinder(wanted ? width : 0);
    decimalComma = wanted && hasDecimalComma(reader);
    numbers = new Numbers(decimalComma ? "," : ".");
    figures = new double[width];
    lastFigures = new double[width];
    stored = new Figures[width];
    block = new double[width][0];
    last = new SeenRow(width);
    beforeLast = new SeenRow(width);
  }

  /** Takes the reader's current row. */
  void addRow() {
    if (!wanted) {
      return;
    }
    table = null;
    follow(reader.window.line);
    boolean any = false;
    for (int place : finder.summedColumns()) {
      figures[place] = amount(reader.rawField(place));
      any |= !Double.isNaN(figures[place]);
    }
    finder.add(figures, this);
    if (any) {
      keep(reader.window.line, reader::rawField);
      System.arraycopy(figures, 0, lastFigures, 0, figures.length);
      hasLast = true;
    }
  }

  void add(TableRows rows) {
    if (!wanted) {
      return;
    }
    table = rows;
    follow(reader.window.nextLine - rows.table.lines());
    int[] places = finder.summedColumns();
    for (int place : places) {
      Figures column = rows.table.column(place).figures();
      stored[place] = column != null && numbers.readsAsStored(column, false) ? column : null;
      hasMarks |= column != null && column.mark() != 0;
    }
    for (int from = 0; from < rows.table.rows(); from += BLOCK_ROWS) {
      int count = Math.min(BLOCK_ROWS, rows.table.rows() - from);
      for (int place : places) {
        fillBlock(rows, place, from, count);
      }
      if (!finder.addIfPlain(block, count)) {
        addOneByOne(places, from, count);
      }
    }
    hasLast = false;
  }

  private void fillBlock(TableRows rows, int place, int from, int count) {
    if (block[place].length == 0) {
      block[place] = new double[BLOCK_ROWS];
    }
    double[] into = block[place];
    Figures column = stored[place];
    if (column != null) {
      Numbers.quotients(column.values(), from, count, column.scale(), into);
      return;
    }
    for (int at = 0; at < count; at++) {
      into[at] = amount(rows.moveTo(from + at).rawField(place));
    }
  }

  private void addOneByOne(int[] places, int from, int count) {
    for (row = from; row < from + count; row++) {
      for (int place : places) {
        figures[place] = block[place][row - from];
      }
      finder.add(figures, this);
    }
  }

  private void keep(long line, IntFunction<Text> values) {
    SeenRow spare = beforeLast;
    beforeLast = last;
    last = spare.copy(line, values);
    rowsKept++;
  }

  @Override
  public SeenRow current() {
    return table != null
        ? copy(table, row)
        : new SeenRow(figures.length).copy(reader.window.line, reader::rawField);
  }

  @Override
  public @Nullable SeenRow previous() {
    return table != null && row > 0 ? copy(table, row - 1) : hasLast ? last : null;
  }

  /** A verdict with what concerns totals. The file's last two rows must have come as text. */
  FileVerdict.Builder finish() {
    List<Long> sums =
        finder.finish(rowsKept > 1 ? beforeLast : null, hasLast ? last : null, lastFigures);
    List<Long> lines =
        Stream.concat(sums.stream(), FileChecks.of(reader).totals.noted().stream())
            .distinct()
            .sorted()
            .toList();
    var verdict =
        FileVerdict.newBuilder()
            .addAllTotalLines(lines.subList(0, Math.min(lines.size(), TotalFinder.MOST_TOTALS)))
            .setMoreTotals(lines.size() > TotalFinder.MOST_TOTALS);
    return hasMarks ? verdict.setDecimalComma(decimalComma) : verdict;
  }

  private SeenRow copy(TableRows rows, int index) {
    return new SeenRow(figures.length).copy(rows.moveTo(index).lineNumber(), rows::rawField);
  }

  private double amount(Text field) {
    for (int at = 0; at < field.length() && !hasMarks; at++) {
      hasMarks = field.byteAt(at) == '.' || field.byteAt(at) == ',';
    }
    double amount = numbers.amount(field);
    return Double.isNaN(amount) && mayNameCurrency(field)
        ? numbers.amount(
            Text.of(Currencies.without(new String(field.toByteArray(), UTF_8).strip())))
        : amount;
  }

  private static boolean mayNameCurrency(Text field) {
    boolean digit = false;
    boolean apart = false;
    for (int at = 0; at < field.length() && field.length() <= Currencies.LONGEST_AMOUNT; at++) {
      byte next = field.byteAt(at);
      digit |= next >= '0' && next <= '9';
      apart |= next <= ' ' || next == '$' || (next == 'R' && at + 1 == field.length());
    }
    return digit && apart;
  }

  private void follow(long line) {
    if (nextLine != 0 && line != nextLine) {
      finder.gap();
    }
    nextLine = reader.window.nextLine;
  }

  /** A total must be found even if only a later job says what the mark is. */
  private static boolean hasDecimalComma(RowReader reader) {
    if (!reader.options.getDecimalMark().isEmpty()) {
      return reader.options.getDecimalMark().equals(",");
    }
    var comma = new Numbers(",");
    var point = new Numbers(".");
    int votes =
        FileChecks.of(reader).header.sample().stream()
            .flatMap(List::stream)
            .filter(value -> value.indexOf('.') >= 0 || value.indexOf(',') >= 0)
            .map(Text::of)
            .mapToInt(
                value ->
                    Boolean.compare(
                        Double.isNaN(point.amount(value)), Double.isNaN(comma.amount(value))))
            .sum();
    return votes == 0 ? reader.splitter.dialect.delimiter() == ';' : votes > 0;
  }
}
