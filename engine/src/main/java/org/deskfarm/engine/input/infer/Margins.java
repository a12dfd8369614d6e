package org.deskfarm.engine.input.infer;

import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.scan.RowSplitter;
import org.deskfarm.engine.input.scan.Window;
import org.deskfarm.format.table.Cells;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.table.TableColumn;
import org.deskfarm.format.text.Allowance;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/**
 * Knows the row in which pandas sums up a pivot table. Its label, {@code All}, is a common value
 * too, so the row must either hold the sum of the file's first rows, or end a table that has one
 * row for each key.
 */
final class Margins {
  private static final String LABEL = "All";
  private static final Text LABEL_TEXT = Text.of(LABEL);

  /** A row that is a margin if it is the file's last. */
  record Suspect(long line, BadRecordException refusal) {}

  private final Header header;
  private final RowSplitter splitter;
  private final Text value = new Text();

  /** The column of labels. After {@code reset_index} the rows' numbers come before it. */
  private final int place;

  /** The first rows, parted by whether they have the label. */
  private final List<List<String>> labelled;

  private final List<List<String>> others;

  private final boolean possible;
  private final boolean firstRowsHaveSum;
  private @Nullable Suspect latest;

  Margins(Header header, RowSplitter splitter, TextOptions options) {
    this.header = header;
    this.splitter = splitter;
    int width = header.names().size();
    List<List<String>> rows = header.sample().stream().filter(r -> r.size() >= width).toList();
    place = width > 2 && header.names().getFirst().isEmpty() && areNumbered(rows) ? 1 : 0;
    labelled = rows.stream().filter(row -> row.get(place).equals(LABEL)).toList();
    others = rows.stream().filter(row -> !row.get(place).equals(LABEL)).toList();
    var usual = new UsualValues(header);
    String mark = options.getDecimalMark();
    possible =
        !options.hasOutput()
            && !Allowance.TOTALS.isIn(options)
            && width > 1
            && !others.isEmpty()
            && labelled.size() <= 1
            && labelled.stream().allMatch(row -> usual.maySumUpOthers(row, place + 1, mark));
    firstRowsHaveSum =
        possible
            && !labelled.isEmpty()
            && usual.isSumOfOthers(labelled.getFirst(), place + 1, mark);
  }

  private static boolean areNumbered(List<List<String>> rows) {
    return IntStream.range(0, rows.size()).allMatch(i -> rows.get(i).getFirst().equals("" + i));
  }

  /** Of the splitter's current row, which is data by every other test. */
  void checkRow() {
    latest = null;
    if (!possible
        || splitter.fields() <= place
        || splitter.end(place) - splitter.start(place) > LABEL.length() + 2
        || !splitter.value(place, value).equals(LABEL_TEXT)) {
      return;
    }
    List<String> row = header.row(splitter);
    if (!labelled.isEmpty() && !labelled.contains(row)) {
      return;
    } else if (firstRowsHaveSum) {
      throw TotalCheck.refusal(splitter.window, splitter.window.end);
    } else if (fitsPivotTable(row)) {
      Window window = splitter.window;
      latest = new Suspect(window.line, TotalCheck.refusal(window, window.end));
    }
  }

  /** The latest row of data, if it is one. */
  @Nullable Suspect suspect() {
    return latest;
  }

  /** Whether a table's rows can do without {@link #checkRow}, if {@link #skipTable} follows. */
  boolean canSkip(Table table) {
    if (!possible || firstRowsHaveSum) {
      return !possible;
    }
    TableColumn labels = table.column(place);
    if (labels.hasForm() && !labels.hasBlanks()) {
      return true;
    }
    Cells cells = labels.cells();
    int last = table.rows() - 1;
    return !splitter
        .value(cells.bytes(), cells.start(last), cells.end(last), value)
        .equals(LABEL_TEXT);
  }

  void skipTable() {
    latest = null;
  }

  /** An index's further levels are empty in the margin, and all that follows them is figures. */
  private boolean fitsPivotTable(List<String> row) {
    List<String> rest = row.stream().skip(place + 1).dropWhile(String::isEmpty).toList();
    int keyEnd = row.size() - rest.size();
    return rest.stream().anyMatch(HeaderCheck::isFigure)
        && rest.stream().allMatch(each -> HeaderCheck.isFigure(each) || isNoNumber(each))
        && others.stream()
                .map(other -> other.stream().limit(keyEnd).skip(place).toList())
                .distinct()
                .count()
            == others.size();
  }

  private static boolean isNoNumber(String value) {
    return HeaderCheck.isNull(value) || value.equals("inf") || value.equals("-inf");
  }
}
