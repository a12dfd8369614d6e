package org.deskfarm.engine.input.infer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.deskfarm.engine.input.scan.Dialect;
import org.deskfarm.format.text.Delimiters;
import org.deskfarm.format.text.Head;
import org.deskfarm.format.text.RecordScanner;
import org.deskfarm.format.wire.Quoting;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.TextOptions;
import org.jspecify.annotations.Nullable;

/**
 * A CSV file's head from its first row that is neither skipped nor blank, not yet split, so that an
 * error in splitting it can name its line.
 *
 * @param start where in the head that row starts
 * @param trailingTabs each line ends with a tab that is no delimiter
 * @param doubt why no row can be read, should the file have any
 */
record FirstRows(
    int start, long line, Dialect dialect, boolean trailingTabs, @Nullable String doubt) {
  private static final Pattern BLANK = Pattern.compile("[\\s,;|\"]*+");
  private static final Pattern QUOTED = Pattern.compile("\"[^\"]*+\"");
  private static final Pattern NO_DECIMAL_COMMA = Pattern.compile("(?<!\\d),|,(?!\\d)");
  private static final Pattern OPENING = Pattern.compile("^\"? *");

  /** The last is Hive's. */
  private static final String DELIMITERS = RecordScanner.DELIMITERS + "\u0001";

  /** Of a file that starts with its header, and whose delimiter is known. */
  static FirstRows plain(int delimiter, TextOptions options) {
    return new FirstRows(0, 1, new Dialect((byte) delimiter, options.getQuoting()), false, null);
  }

  boolean isPlain() {
    return start == 0 && line == 1 && !trailingTabs && doubt == null;
  }

  /**
   * @param oldPart a job wrote the file, and noted only its columns
   */
  static FirstRows find(byte[] head, TextOptions options, boolean oldPart) {
    if (options.hasOutput()) {
      return ofOutput(options);
    }
    var scanner = new RecordScanner();
    boolean unquoted = options.getQuoting() == Quoting.UNQUOTED;
    boolean declared = options.getColumnsCount() > 0;
    RecordKind kind = unquoted ? RecordKind.LINES : RecordKind.CSV_ROWS;
    String delimiter = options.getDelimiter();
    List<String> rows = new ArrayList<>();
    int first = head.length;
    long firstLine = 0;
    int row = 0;
    for (int start = 0, end; start < head.length; row++, start = end) {
      long line = scanner.line();
      end = scanner.seekNext(kind, head, start, head.length);
      var written = new String(head, start, end - start, UTF_8);
      String named = rows.isEmpty() ? Delimiters.namedBy(written) : null;
      // A title with an open quote has swallowed the file: splitting it will say so.
      boolean open = scanner.quoted() && !unquoted;
      boolean above = row < options.getSkipRows();
      boolean blank = BLANK.matcher(written).matches();
      boolean note = hasPrefix(written, options);
      // With no header to find, a row that may be data, or hold some, is judged like later ones.
      boolean judgedLater =
          declared
              && !above
              && (blank || (note && (written.startsWith("\"") || scanner.line() > line + 1)));
      boolean telling = open || !(above || blank || note);
      if (named != null) {
        delimiter = delimiter.isEmpty() ? named : delimiter;
      } else if (telling || judgedLater) {
        firstLine = first < start ? firstLine : line;
        first = Math.min(first, start);
      }
      if (named == null && telling) {
        rows.add(
            unquoted || written.indexOf('"') < 0
                ? written
                : QUOTED.matcher(written).replaceAll(""));
      }
    }
    firstLine = first < head.length ? firstLine : scanner.line();
    if (declared && row < options.getSkipRows()) {
      return new FirstRows(
          first,
          firstLine,
          dialect(",", options),
          false,
          "--skip-rows can leave out only a file's first %d rows and %d KB"
              .formatted(Head.MAX_ROWS, Head.MAX_BYTES / 1000));
    } else if (declared) {
      FirstRows found = ofDeclared(first, firstLine, rows, delimiter, options);
      // A reducer may pass on some lines with Streaming's tab, and write others without.
      return oldPart
              && found.dialect.delimiter() != '\t'
              && rows.stream().anyMatch(each -> each.endsWith("\t\n"))
          ? new FirstRows(first, firstLine, found.dialect, true, found.doubt)
          : found;
    }
    String likely = delimiter.isEmpty() ? underHeader(rows, options) : delimiter;
    boolean trailingTabs = endInTabs(rows) && likely.charAt(0) != '\t';
    String doubt =
        likely.length() == 1
            ? null
            : "the header and the first rows split in more than one way; say which with "
                + asOptions(likely);
    return new FirstRows(first, firstLine, dialect(likely, options), trailingTabs, doubt);
  }

  /**
   * The header's commonest delimiter, and any other that splits the first rows as it does the
   * header.
   */
  private static String underHeader(List<String> rows, TextOptions options) {
    String commonest = commonestIn(rows);
    if (rows.isEmpty()) {
      return commonest;
    }
    String header = rows.getFirst();
    List<String> body = rows.subList(1, rows.size());
    int ending = endInTabs(rows) ? "\t\n".length() : 0;
    var fitting = new StringBuilder(commonest);
    for (char other : DELIMITERS.replace(commonest, "").toCharArray()) {
      int count = count(header, other, ending);
      // Half is enough, or a footer or a broken row would decide it.
      if (count > 0
          && 2 * body.stream().filter(row -> count(row, other, ending) == count).count()
              >= body.size()) {
        fitting.append(other);
      }
    }
    // As in "Gross, EUR" above 1250,50.
    boolean commasAreText =
        options.getDecimalMark().equals(",")
            || (header.contains(", ")
                && (!commonest.equals(",")
                    || body.stream().noneMatch(NO_DECIMAL_COMMA.asPredicate())));
    String likely = Delimiters.likeliest(fitting.toString(), commasAreText);
    return commonest.equals(",") || likely.contains(commonest) ? likely : commonest + likely;
  }

  /** The job that wrote it has seen all its lines, so nothing is guessed from the first. */
  private static FirstRows ofOutput(TextOptions options) {
    String delimiter = options.getDelimiter();
    if (!delimiter.isEmpty()) {
      boolean trailingTabs = options.getOutput().getTabEnded().contains(delimiter);
      return new FirstRows(0, 1, dialect(delimiter, options), trailingTabs, null);
    }
    String fitting = options.getOutput().getDelimiters();
    String doubt =
        fitting.isEmpty()
            ? ("the job that wrote this named %d columns, but no one delimiter gives all its lines"
                    + " so many fields; give --delimiter to find the first that has not")
                .formatted(options.getColumnsCount())
            : several(fitting, options);
    return new FirstRows(0, 1, new Dialect((byte) ',', Quoting.UNQUOTED), false, doubt);
  }

  /** For a file with no header: the delimiter must give its rows so many fields as it has names. */
  private static FirstRows ofDeclared(
      int start, long line, List<String> rows, String given, TextOptions options) {
    int columns = options.getColumnsCount();
    String candidates =
        !given.isEmpty()
            ? given
            : columns == 1 ? Delimiters.NONE : "\t" + DELIMITERS.replace("\t", "");
    boolean spaced = rows.stream().anyMatch(row -> row.contains(", "));
    String asWritten = fitting(candidates, rows, columns, 0);
    String beforeTabs = endInTabs(rows) ? fitting(candidates, rows, columns, "\t\n".length()) : "";
    boolean trailingTabs = !beforeTabs.isEmpty();
    String likely =
        Delimiters.likeliest(
            trailingTabs ? beforeTabs : asWritten, spaced || options.getDecimalMark().equals(","));
    if (spaced && beforeTabs.equals(",") && asWritten.contains("\t")) {
      // Each row's last field may be empty, after a name such as "Ames, Ann".
      likely = "\t,";
    }
    String doubt = null;
    if (likely.length() > 1) {
      doubt = several(likely, options);
    } else if (candidates.length() == 1) {
      likely = candidates;
    } else if (rows.isEmpty()) {
      doubt = "the file's first rows don't show what is between its fields; give --delimiter";
    }
    String chosen = likely.isEmpty() ? underHeader(rows, options) : likely;
    return new FirstRows(start, line, dialect(chosen, options), trailingTabs, doubt);
  }

  private static String several(String delimiters, TextOptions options) {
    return "the rows split into %d fields in more than one way; say which with %s"
        .formatted(options.getColumnsCount(), asOptions(delimiters));
  }

  private static String asOptions(String delimiters) {
    List<String> shown =
        delimiters
            .chars()
            .mapToObj(c -> c == '\t' ? "tab" : c == 1 ? "'\\x01'" : "'" + (char) c + "'")
            .toList();
    return "--delimiter " + String.join(" or --delimiter ", shown);
  }

  private static Dialect dialect(String delimiter, TextOptions options) {
    return new Dialect((byte) delimiter.charAt(0), options.getQuoting());
  }

  private static boolean hasPrefix(String row, TextOptions options) {
    return options.getSkipPrefixesList().stream()
        .anyMatch(
            prefix ->
                row.startsWith(prefix) || OPENING.matcher(row).replaceFirst("").startsWith(prefix));
  }

  private static boolean endInTabs(List<String> rows) {
    return !rows.isEmpty() && rows.stream().allMatch(row -> row.endsWith("\t\n"));
  }

  /** The delimiter that the first row has most of. */
  private static String commonestIn(List<String> rows) {
    String row = rows.isEmpty() ? "" : rows.getFirst();

    char best = ',';
    for (int i = 0; i < DELIMITERS.length(); i++) {
      char candidate = DELIMITERS.charAt(i);
      best = count(row, candidate, 0) > count(row, best, 0) ? candidate : best;
    }
    return String.valueOf(best);
  }

  /** Those that give the most rows so many fields, if that is over half of them. */
  private static String fitting(String candidates, List<String> rows, int fields, int ending) {
    String best = "";
    long most = rows.size() / 2 + 1L;
    for (int i = 0; i < candidates.length(); i++) {
      char candidate = candidates.charAt(i);
      long fit = rows.stream().filter(row -> count(row, candidate, ending) == fields - 1).count();
      if (fit >= most) {
        best = (fit == most ? best : "") + candidate;
        most = fit;
      }
    }
    return best;
  }

  private static int count(String row, char delimiter, int ending) {
    int count = 0;
    for (int at = 0; at < row.length() - ending; at++) {
      count += row.charAt(at) == delimiter ? 1 : 0;
    }
    return count;
  }
}
