package org.deskfarm.engine.input.infer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.scan.RowSplitter;
import org.deskfarm.engine.input.scan.Window;
import org.deskfarm.engine.input.values.TypedValue;
import org.deskfarm.format.table.Cells;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.table.TableColumn;
import org.deskfarm.format.text.Allowance;
import org.deskfarm.format.text.Delimiters;
import org.deskfarm.format.wire.Quoting;
import org.deskfarm.format.wire.TextOptions;

/**
 * Tells rows of data from what people and exporters put among them: blank rows, notes, the headers
 * of files that were joined, the rule under a header, and a count of rows. It judges a row by
 * itself and the file's head, so it doesn't matter where the file was cut.
 */
public final class RowFilter {
  private static final Pattern RULE = Pattern.compile("-{2,}[-+]*");
  private static final Pattern ROW_COUNT =
      Pattern.compile(
          "(?i)\\(\\d+ rows?(\\(s\\))?( affected)?\\)|\\d+ (rows?|record\\(s\\)) selected\\.?"
              + "|Completion time: \\d.*");

  private static final byte[] ORDER_MARK = "\uFEFF".getBytes(UTF_8);
  private static final byte[] DELIMITER_NOTE = "sep=".getBytes(UTF_8);

  private final Header header;
  private final RowSplitter splitter;
  private final TextOptions options;
  private final RepeatedHeaders headers;
  private final boolean namesHaveFigures;
  private final boolean keepsBlanks;
  private final List<byte[]> prefixes;
  private final List<byte[]> withheld;
  private final Text value = new Text();

  /** By its first byte, whether a row that has a figure may be something other than data. */
  private final boolean[] doubtful = new boolean[256];

  private boolean ruled;
  private long emptyRows;

  /**
   * @param withheld the reader's prefixes that the file doesn't take
   */
  RowFilter(Header header, RowSplitter splitter, TextOptions options, List<String> withheld) {
    this.header = header;
    this.splitter = splitter;
    this.options = options;
    ruled = header.ruled();
    keepsBlanks = Allowance.BLANKS.isIn(options);
    headers = new RepeatedHeaders(header.names(), header.firstRows(), options);
    namesHaveFigures = headers.haveFigures();
    prefixes = bytesOf(options.getSkipPrefixesList());
    this.withheld = bytesOf(Allowance.LOOKALIKES.isIn(options) ? List.of() : withheld);
    // Every blank row starts with a delimiter, a quote, a space or a control character.
    Arrays.fill(doubtful, 0, namesHaveFigures ? doubtful.length : '"' + 1, true);
    doubtful[splitter.dialect.delimiter()] = true;
    doubtful['-'] = true;
    doubtful[ORDER_MARK[0] & 0xff] = true;
    Stream.concat(prefixes.stream(), this.withheld.stream())
        .forEach(prefix -> doubtful[prefix[0] & 0xff] = true);
  }

  private static List<byte[]> bytesOf(List<String> texts) {
    return texts.stream().map(text -> text.getBytes(UTF_8)).toList();
  }

  /** Whether a row of nothing but such values is taken for a blank one. */
  public static boolean isPadding(Text value) {
    return firstFilled(value) == value.length();
  }

  /** Whether a row of just this value is taken for a count of rows. */
  public static boolean mayCountRows(Text value) {
    return value.length() >= "(1 row)".length()
        && ROW_COUNT.matcher(TypedValue.string(value).strip()).matches();
  }

  long emptyRows() {
    return emptyRows;
  }

  /** Whether a rule has been seen under the file's first header. */
  boolean isRuled() {
    return ruled;
  }

  /** Of the splitter's current row. */
  boolean isData() {
    Window window = splitter.window;
    if (!doubtful[window.bytes[window.start] & 0xff] && splitter.fields() > 1 && hasFigure()) {
      return true;
    } else if (options.hasOutput()) {
      return (window.start < window.end || header.names().size() == 1)
          && (options.getOutput().getFromQuery() || !isHeader());
    }
    if (isBlank()
        || isNote(prefixes)
        || isRule()
        || isRowCount()
        || namesDelimiter()
        || isHeader()) {
      return false;
    } else if (isNote(withheld)) {
      throw new BadRecordException(
          "--skip-prefix would leave the row out, but the file has options of its own; put it with"
              + " that --skip-prefix too, or give --allow lookalikes if the row is data");
    } else if (has(ORDER_MARK, window.start) && !Allowance.LOOKALIKES.isIn(options)) {
      throw new BadRecordException(
          "the row starts with a byte order mark, as if files were joined here; put them"
              + " separately, or give --allow lookalikes if the mark is part of the value");
    }
    return true;
  }

  /** Whether each of the table's rows is sure to be data. */
  boolean isAllData(Table table, TotalCheck totals) {
    return prefixes.isEmpty()
        && withheld.isEmpty()
        && (options.hasOutput() || startsEachRowWithData(table, totals))
        && ((table.hasColumnOfFigures() && !namesHaveFigures) || !mayHaveName(table));
  }

  /** A blank row, a rule and a total all show in a row's first value. */
  private boolean startsEachRowWithData(Table table, TotalCheck totals) {
    for (int column = 0; column < table.columnCount(); column++) {
      TableColumn stored = table.column(column);
      if (stored.hasForm() && !stored.hasBlanks()) {
        return true;
      }
      Cells cells = stored.cells();
      boolean allFilled = true;
      for (int row = 0; row < table.rows(); row++) {
        int at =
            firstFilled(splitter.value(cells.bytes(), cells.start(row), cells.end(row), value));
        if (opensWith(value, at, DELIMITER_NOTE)
            || (at < value.length() && value.byteAt(at) == ORDER_MARK[0])
            || totals.mayBeLabel(value, at)
            || (at + 1 < value.length()
                && value.byteAt(at) == '-'
                && value.byteAt(at + 1) == '-')) {
          return false;
        }
        allFilled &= at < value.length();
      }
      if (allFilled || totals.mayLackLabel()) {
        return allFilled;
      }
    }
    return false;
  }

  private boolean mayHaveName(Table table) {
    for (int column = 0; column < table.columnCount(); column++) {
      if (table.column(column).holdsOnlyFigures() && !RepeatedHeaders.isFigure(name(column))) {
        return false;
      }
      Cells cells = table.column(column).cells();
      for (int row = 0; row < table.rows(); row++) {
        if (headers.mayBeName(
            splitter.value(cells.bytes(), cells.start(row), cells.end(row), value))) {
          return true;
        }
      }
    }
    return false;
  }

  private String name(int column) {
    return column < header.names().size() ? header.names().get(column) : "";
  }

  private boolean hasFigure() {
    byte[] bytes = splitter.window.bytes;
    for (int field = 0; field < splitter.fields(); field++) {
      byte first = bytes[splitter.start(field) + splitter.quotes(field)];
      if (first >= '0' && first <= '9') {
        return true;
      }
    }
    return false;
  }

  /** In a file of one column, a pair of quotes is how a missing value is written. */
  private boolean isBlank() {
    boolean alone = header.names().size() == 1;
    if (!splitter.isBlank()) {
      return false;
    } else if (splitter.fields() != (alone ? 1 : header.width())) {
      return true;
    }
    boolean kept = keepsBlanks || (alone && splitter.quotes(0) == 1);
    emptyRows += kept ? 0 : 1;
    return !kept;
  }

  /** Whether it has one of the prefixes to skip, as written or behind a quote or spaces. */
  private boolean isNote(List<byte[]> prefixes) {
    if (prefixes.isEmpty()) {
      return false;
    }
    Window window = splitter.window;
    int quotes = splitter.quotes(0);
    int text = window.start + quotes;
    while (window.bytes[text] == ' ') {
      text++;
    }
    boolean note = false;
    byte[] inQuotes = null;
    for (byte[] prefix : prefixes) {
      // A prefix that ends with the delimiter is a whole value, and in quotes no value ends there.
      boolean whole = prefix[prefix.length - 1] == splitter.dialect.delimiter();
      boolean behind = has(prefix, text) && !(whole && quotes > 0);
      // A writer may put #1 in quotes just so that it isn't taken for a comment.
      boolean mark = quotes > 0 && prefix[0] > 0 && !Character.isLetterOrDigit(prefix[0]);
      note |= has(prefix, window.start) || (behind && !mark);
      inQuotes = behind && mark ? prefix : inQuotes;
    }
    if (!note && inQuotes != null && !Allowance.LOOKALIKES.isIn(options)) {
      throw new BadRecordException(
          "the row starts with %s in quotes; give --skip-prefix '\"%1$s' too if it is a note, or --allow lookalikes if it is data"
              .formatted(new String(inQuotes, UTF_8)));
    } else if (note
        && splitter.spansLines()
        && options.getQuoting() == Quoting.UNDECLARED
        && mayHoldRow()) {
      throw new BadRecordException(
          ("a quote in this row, which --skip-prefix leaves out, encloses what look like whole"
               + " rows, up to line %d; give --quotes none if a quote is an ordinary character in"
               + " this file, or else --quotes doubled")
              .formatted(window.nextLine - 1));
    }
    return note;
  }

  private boolean has(byte[] prefix, int from) {
    Window window = splitter.window;
    int end = Math.min(from + prefix.length, window.end);
    return Arrays.equals(window.bytes, from, end, prefix, 0, prefix.length);
  }

  /** Whether a line of the row after its first has a row's delimiters. */
  private boolean mayHoldRow() {
    return written()
        .lines()
        .skip(1)
        .anyMatch(
            line ->
                options.getShortRows()
                    || line.chars().filter(c -> c == splitter.dialect.delimiter()).count()
                        >= header.names().size() - 1);
  }

  /** Dashes under the header. If it has them, so have the headers of files that were joined on. */
  private boolean isRule() {
    int at = firstFilled(splitter.value(0, value));
    if (at + 1 >= value.length()
        || value.byteAt(at) != '-'
        || value.byteAt(at + 1) != '-'
        || !Header.values(splitter).stream().allMatch(RULE.asMatchPredicate())) {
      return false;
    } else if (splitter.window.line == header.bodyLine() && !header.declared()) {
      ruled = true;
      return true;
    } else if (Allowance.LOOKALIKES.isIn(options) || (!ruled && header.names().size() == 1)) {
      return false;
    } else if (ruled) {
      return true;
    }
    throw new BadRecordException(
        "the row is all dashes; leave it out with --skip-prefix=--, or give --allow lookalikes if"
            + " it is data");
  }

  private boolean isRowCount() {
    if (splitter.fields() > 1 || splitter.value(0, value).length() < "(1 row)".length()) {
      return false;
    }
    boolean alone = header.names().size() == 1;
    int last = value.byteAt(value.length() - 1) | ' ';
    return (!alone
            || (!Allowance.LOOKALIKES.isIn(options)
                && (last == ')'
                    || last == '.'
                    || last == 'd'
                    || last == ' '
                    || value.byteAt(0) == 'C')))
        && ROW_COUNT.matcher(Header.values(splitter).getFirst()).matches();
  }

  /** Excel's {@code sep=} line, of a file that was joined on. */
  private boolean namesDelimiter() {
    return opensWith(splitter.value(0, value), firstFilled(value), DELIMITER_NOTE)
        && Delimiters.namedBy(written()) != null;
  }

  private boolean isHeader() {
    if (!namesHaveFigures && hasFigure()) {
      return false;
    }
    for (int field = 0; field < splitter.fields(); field++) {
      if (headers.mayBeName(splitter.value(field, value))) {
        return headers.include(Header.values(splitter));
      }
    }
    return false;
  }

  private String written() {
    Window window = splitter.window;
    return new String(window.bytes, window.start, window.end - window.start, UTF_8);
  }

  /** Where a value's first byte that isn't padding is, or else its length. */
  public static int firstFilled(Text text) {
    int at = 0;
    while (at < text.length() && RowSplitter.isPadding(text.byteAt(at))) {
      at++;
    }
    return at;
  }

  /** In either case. */
  public static boolean opensWith(Text text, int from, byte[] opening) {
    int same = 0;
    while (same < opening.length
        && from + same < text.length()
        && (text.byteAt(from + same) | ' ') == opening[same]) {
      same++;
    }
    return same == opening.length;
  }
}
