package org.deskfarm.engine.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;
import org.deskfarm.format.table.Table;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.wire.TextOptions;

/**
 * Tells rows of data from what people and exporters put among them: blank rows, the headers of
 * files that were joined, the rule under a header, and a count of rows.
 */
final class RowFilter {
  private static final Pattern RULE = Pattern.compile("-{2,}[-+]*");
  private static final Pattern ROW_COUNT =
      Pattern.compile(
          "(?i)\\(\\d+ rows?(\\(s\\))?( affected)?\\)|\\d+ (rows?|record\\(s\\)) selected\\.?"
              + "|Completion time: \\d.*");

  /** Stands for every byte beyond ASCII, whose case and composition may vary. */
  private static final int NOT_ASCII = 0x80;

  private static final byte MARK_START = (byte) 0xEF;

  private final List<String> names;
  private final long bodyLine;
  private final RowSplitter splitter;
  private final TextOptions options;
  private final List<byte[]> prefixes;
  private final Text value = new Text();

  /** By its first byte, whether a row may be something other than data. */
  private final boolean[] doubtful = new boolean[256];

  // Whether a column's name starts, and ends, with a byte.
  private final boolean[] initials = new boolean[256];
  private final boolean[] finals = new boolean[256];

  RowFilter(List<String> header, long bodyLine, RowSplitter splitter, TextOptions options) {
    this.names = named(ColumnNames.withoutLayout(header));
    this.bodyLine = bodyLine;
    this.splitter = splitter;
    this.options = options;
    prefixes = options.getSkipPrefixesList().stream().map(text -> text.getBytes(UTF_8)).toList();
    for (String name : header) {
      if (!name.isEmpty()) {
        allow(initials, name.charAt(0));
        allow(finals, name.charAt(name.length() - 1));
      }
    }
    allow(initials, NOT_ASCII);
    allow(initials, ' ');
    allow(finals, ' ');
    // A quote after a byte order mark isn't taken off.
    allow(finals, '"');
    System.arraycopy(initials, 0, doubtful, 0, doubtful.length);
    // Every blank row starts with a delimiter, a quote, a space or a control character.
    Arrays.fill(doubtful, 0, '"' + 1, true);
    doubtful[splitter.dialect.delimiter()] = true;
    doubtful['-'] = true;
    prefixes.forEach(prefix -> doubtful[prefix[0] & 0xff] = true);
  }

  /** Of the splitter's current row. */
  boolean isData() {
    Window window = splitter.window;
    if (!doubtful[window.bytes[window.start] & 0xff] && splitter.fields() > 1) {
      return true;
    }
    return !(splitter.isBlank() || hasPrefix() || isRule() || isRowCount() || repeatsHeader());
  }

  /** Whether each of the table's rows is sure to be data. */
  boolean isAllData(Table table) {
    if (!prefixes.isEmpty()) {
      return false;
    }
    return (table.hasColumnOfFigures() && !anyNameIsFigure()) || !hasRowOfNames(table);
  }

  private boolean hasRowOfNames(Table table) {
    for (int row = 0; row < table.rows(); row++) {
      int column = 0;
      for (; column < table.columnCount(); column++) {
        var cells = table.column(column).cells();
        if (!mayBeName(splitter.value(cells.bytes(), cells.start(row), cells.end(row), value))) {
          break;
        }
      }
      if (column == table.columnCount()) {
        return true;
      }
    }
    return false;
  }

  private boolean anyNameIsFigure() {
    for (int digit = '0'; digit <= '9'; digit++) {
      if (initials[digit]) {
        return true;
      }
    }
    return initials['-'];
  }

  private boolean hasPrefix() {
    Window window = splitter.window;
    for (byte[] prefix : prefixes) {
      int end = Math.min(window.start + prefix.length, window.end);
      if (Arrays.equals(window.bytes, window.start, end, prefix, 0, prefix.length)) {
        return true;
      }
    }
    return false;
  }

  private boolean isRule() {
    return splitter.window.line == bodyLine
        && options.getColumnsCount() == 0
        && Header.values(splitter).stream().allMatch(RULE.asMatchPredicate());
  }

  private boolean isRowCount() {
    return splitter.fields() == 1
        && names.size() > 1
        && ROW_COUNT.matcher(Header.values(splitter).getFirst()).matches();
  }

  private boolean repeatsHeader() {
    for (int field = 0; field < splitter.fields(); field++) {
      if (!mayBeName(splitter.value(field, value))) {
        return false;
      }
    }
    List<String> row = named(ColumnNames.withoutLayout(Header.values(splitter)));
    if (row.isEmpty() || !row.containsAll(names)) {
      return false;
    } else if (!row.equals(names)) {
      // Two columns may well hold each other's names, as in a list of pairs of words.
      if (options.getHasHeader() || options.getColumnsCount() > 0) {
        return false;
      }
      throw new BadRecordException(
          "the row repeats the header with other columns or in another order; put the files that"
              + " were joined separately, or give --has-header if the row is data");
    } else if (names.size() > 1 || splitter.window.bytes[splitter.window.start] == MARK_START) {
      return true;
    } else if (options.getHasHeader() || options.getColumnsCount() > 0) {
      return false;
    }
    throw new BadRecordException(
        "the row repeats the header, or is a value that equals the one column's name; give"
            + " --has-header if it is a value, or else put the files that were joined separately");
  }

  private boolean mayBeName(Text field) {
    return field.isEmpty()
        || (initials[field.byteAt(0) & 0xff] && finals[field.byteAt(field.length() - 1) & 0xff]);
  }

  private static void allow(boolean[] bytes, int character) {
    if (character >= NOT_ASCII) {
      Arrays.fill(bytes, NOT_ASCII, bytes.length, true);
    } else {
      bytes[Character.toLowerCase(character)] = true;
      bytes[Character.toUpperCase(character)] = true;
    }
  }

  private static List<String> named(List<String> names) {
    return names.stream().filter(name -> !name.isEmpty()).toList();
  }
}
