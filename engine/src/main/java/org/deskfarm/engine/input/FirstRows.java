package org.deskfarm.engine.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.deskfarm.format.text.RecordScanner;
import org.deskfarm.format.wire.Quoting;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TextOptions;

/**
 * A CSV file's head from its first row that is neither skipped nor blank, not yet split, so that an
 * error in splitting it can name its line.
 *
 * @param start where in the head that row starts
 * @param trailingTabs each line ends with a tab that is no delimiter
 */
record FirstRows(int start, long line, Dialect dialect, boolean trailingTabs) {
  private static final Pattern BLANK = Pattern.compile("[\\s,;|\"]*+");

  /** Excel reads such a line as naming the delimiter, and some programs write one for it. */
  private static final Pattern DELIMITER_HINT =
      Pattern.compile("(?i)\"?sep=([\\p{Punct}\t&&[^\"]])\"?[,;\t]*[\r\n]*");

  private static final Pattern QUOTED = Pattern.compile("\"[^\"]*+\"");

  /** The last is Hive's. */
  private static final String DELIMITERS = RecordScanner.DELIMITERS + "\u0001";

  /** For a file of one named column, whose values may hold any of the others. */
  private static final char NO_DELIMITER = '\u001f';

  static FirstRows find(byte[] head, TextOptions options) {
    var scanner = new RecordScanner();
    boolean unquoted = options.getQuoting() == Quoting.UNQUOTED;
    RecordKind kind = unquoted ? RecordKind.LINES : RecordKind.CSV_ROWS;
    String delimiter = options.getDelimiter();
    List<String> rows = new ArrayList<>();
    int first = head.length;
    long firstLine = 0;
    for (int row = 0, start = 0, end; start < head.length; row++, start = end) {
      long line = scanner.line();
      end = scanner.seekNext(kind, head, start, head.length);
      var written = new String(head, start, end - start, UTF_8);
      var hint = DELIMITER_HINT.matcher(written);
      boolean skipped =
          row < options.getSkipRows()
              || BLANK.matcher(written).matches()
              || options.getSkipPrefixesList().stream().anyMatch(written::startsWith);
      if (rows.isEmpty() && hint.matches()) {
        delimiter = delimiter.isEmpty() ? hint.group(1) : delimiter;
      } else if (!skipped || (scanner.quoted() && !unquoted)) {
        // A title with an open quote has swallowed the file: splitting it will say so.
        firstLine = rows.isEmpty() ? line : firstLine;
        first = Math.min(first, start);
        rows.add(
            unquoted || written.indexOf('"') < 0
                ? written
                : QUOTED.matcher(written).replaceAll(""));
      }
    }
    if (rows.isEmpty()) {
      rows.add("");
      firstLine = scanner.line();
    }
    String candidates = delimiter.isEmpty() ? "\t" + DELIMITERS + NO_DELIMITER : delimiter;
    char chosen = delimiter.isEmpty() ? commonestIn(rows.getFirst()) : delimiter.charAt(0);
    boolean endInTabs = rows.stream().allMatch(row -> row.endsWith("\t\n"));
    boolean trailingTabs = endInTabs && chosen != '\t';
    int columns = options.getColumnsCount();
    if (columns > 0) {
      candidates = columns == 1 && delimiter.isEmpty() ? "" + NO_DELIMITER : candidates;
      int fit = endInTabs ? fitting(candidates, rows, columns, "\t\n".length()) : -1;
      trailingTabs = fit >= 0;
      fit = trailingTabs ? fit : fitting(candidates, rows, columns, 0);
      chosen = fit >= 0 ? (char) fit : chosen;
    }
    return new FirstRows(
        first, firstLine, new Dialect((byte) chosen, options.getQuoting()), trailingTabs);
  }

  /** The delimiter that the header has most of; a comma wins a tie. */
  private static char commonestIn(String header) {
    char best = ',';
    for (int i = 0; i < DELIMITERS.length(); i++) {
      char candidate = DELIMITERS.charAt(i);
      best = count(header, candidate, 0) > count(header, best, 0) ? candidate : best;
    }
    return best;
  }

  /** The first delimiter that gives most of the rows so many fields, or -1. */
  private static int fitting(String candidates, List<String> rows, int fields, int ending) {
    for (int i = 0; i < candidates.length(); i++) {
      char candidate = candidates.charAt(i);
      long fit = rows.stream().filter(row -> count(row, candidate, ending) == fields - 1).count();
      if (2 * fit > rows.size()) {
        return candidate;
      }
    }
    return -1;
  }

  private static int count(String row, char delimiter, int ending) {
    int count = 0;
    for (int at = 0; at < row.length() - ending; at++) {
      count += row.charAt(at) == delimiter ? 1 : 0;
    }
    return count;
  }
}
