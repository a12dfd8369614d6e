package org.deskfarm.engine.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.deskfarm.format.wire.RecordKind.CSV_ROWS;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;
import org.deskfarm.format.text.RecordScanner;
import org.deskfarm.format.wire.TextOptions;

/**
 * A CSV file's header: its first row that is neither skipped nor blank.
 *
 * @param names empty if the file's head has no such row
 * @param text the row as it was written
 * @param line the line that it starts on
 * @param bodyLine the first line after it, or after the head if there is no header
 */
record Header(List<String> names, Text text, byte delimiter, long line, long bodyLine) {
  private static final Pattern BLANK = Pattern.compile("[\\s,;|\"]*+");

  /** Excel reads such a line as naming the delimiter, and some programs write one for it. */
  private static final Pattern DELIMITER_HINT = Pattern.compile("(?i)\"?sep=([,;|\t])\"?[\r\n]*");

  private static final Pattern QUOTED = Pattern.compile("\"[^\"]*+\"");
  private static final int NAMES_SHOWN = 30;

  /** Finds the header's row. It isn't split yet, so that an error in it can name its line. */
  static Header find(byte[] head, TextOptions options) {
    var scanner = new RecordScanner();
    String delimiter = options.getDelimiter();
    for (int row = 0, start = 0, end; start < head.length; row++, start = end) {
      long line = scanner.line();
      end = scanner.seekNext(CSV_ROWS, head, start, head.length);
      var written = new String(head, start, end - start, UTF_8);
      var hint = DELIMITER_HINT.matcher(written);
      if (hint.matches()) {
        delimiter = delimiter.isEmpty() ? hint.group(1) : delimiter;
      } else if (row >= options.getSkipRows() && !BLANK.matcher(written).matches()) {
        return new Header(
            List.of(),
            new Text().wrap(head, start, end - start),
            (byte) (delimiter.isEmpty() ? delimiterOf(written) : delimiter.charAt(0)),
            line,
            Math.max(scanner.line(), line + 1));
      }
    }
    return new Header(List.of(), new Text(), (byte) ',', scanner.line(), scanner.line());
  }

  /** This header with its names filled in, and its line end taken off. */
  Header split() throws IOException {
    var row = new ByteArrayInputStream(text.bytes(), text.offset(), text.length());
    var window = new Window(row, Marker.forRows(delimiter), line, text.length());
    var splitter = new RowSplitter(window, delimiter);
    if (!splitter.next()) {
      return this;
    }
    List<String> split = new ArrayList<>();
    for (int field = 0; field < splitter.fields(); field++) {
      // A name that isn't UTF-8 matters only to a job that asks for it, and is then not found.
      split.add(new String(splitter.value(field, new Text()).toByteArray(), UTF_8).strip());
    }
    Text written = new Text().wrap(window.bytes, window.start, window.end - window.start);
    return new Header(List.copyOf(split), written, delimiter, line, window.nextLine);
  }

  /**
   * The place of a column, or -1. An exact match comes before one that ignores case and spacing.
   */
  int indexOf(String name) {
    int exact = indexOf(name, UnaryOperator.identity());
    return exact >= 0 ? exact : indexOf(name, Header::loosely);
  }

  /** What the reader took for the header, and what to do if that is wrong. */
  String describe() {
    String shown =
        names.stream()
            .limit(NAMES_SHOWN)
            .map(BadRecordException::quote)
            .collect(Collectors.joining(", ", "", names.size() > NAMES_SHOWN ? ", ..." : ""));
    boolean undecoded = names.stream().anyMatch(name -> name.indexOf(0xFFFD) >= 0);
    return "the header, on line %d, is %s (if that is a title, use --skip-rows; if it is split wrongly, --delimiter%s)"
        .formatted(line, shown, undecoded ? "; it isn't UTF-8, so give --encoding" : "");
  }

  private int indexOf(String name, UnaryOperator<String> spelling) {
    List<String> spelled = names.stream().map(spelling).toList();
    String wanted = spelling.apply(name);
    int index = spelled.indexOf(wanted);
    if (index != spelled.lastIndexOf(wanted)) {
      throw new BadRecordException(
          "the header, on line %d, has more than one column %s"
              .formatted(line, BadRecordException.quote(name)));
    }
    return index;
  }

  private static String loosely(String name) {
    return name.strip().toLowerCase(Locale.ROOT).replace(' ', '_').replace('-', '_');
  }

  /** The delimiter that the header has most of outside quotes; a comma wins a tie. */
  private static char delimiterOf(String header) {
    String bare = QUOTED.matcher(header).replaceAll("");
    char best = ',';
    int most = 0;
    for (int i = 0; i < RecordScanner.DELIMITERS.length(); i++) {
      char candidate = RecordScanner.DELIMITERS.charAt(i);
      int count = bare.length() - bare.replace(String.valueOf(candidate), "").length();
      if (count > most) {
        best = candidate;
        most = count;
      }
    }
    return best;
  }
}
