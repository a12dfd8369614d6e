package org.deskfarm.engine.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.deskfarm.format.wire.RecordKind.CSV_ROWS;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.deskfarm.api.BadRecordException;
import org.deskfarm.api.Text;
import org.deskfarm.format.scan.Marker;
import org.deskfarm.format.text.RecordScanner;
import org.deskfarm.format.wire.TextOptions;

/**
 * A CSV file's header: its first row that is neither skipped nor blank.
 *
 * @param names empty if the file's head has no such row
 * @param padded a space follows each delimiter, so the spaces around values are layout too
 * @param bodyLine the first line after it, or after the head if there is no header
 */
record Header(List<String> names, byte delimiter, boolean padded, long line, long bodyLine) {
  private static final Pattern BLANK = Pattern.compile("[\\s,;|\"]*+");

  /** Excel reads such a line as naming the delimiter, and some programs write one for it. */
  private static final Pattern DELIMITER_HINT = Pattern.compile("(?i)\"?sep=([,;|\t])\"?[\r\n]*");

  private static final Pattern QUOTED = Pattern.compile("\"[^\"]*+\"");
  private static final int NAMES_SHOWN = 30;

  /** The header's row, not yet split, so that an error in splitting it can name its line. */
  record Found(Text row, byte delimiter, long line) {
    Header split() throws IOException {
      var bytes = new ByteArrayInputStream(row.bytes(), row.offset(), row.length());
      var window = new Window(bytes, Marker.forRows(delimiter), line, row.length());
      var splitter = new RowSplitter(window, delimiter);
      if (!splitter.next()) {
        return new Header(List.of(), delimiter, false, line, line);
      }
      List<String> names = new ArrayList<>();
      boolean padded = splitter.fields() > 1;
      for (int field = 0; field < splitter.fields(); field++) {
        // A name that isn't UTF-8 matters only to a job that asks for it, and is then not found.
        names.add(new String(splitter.value(field, new Text()).toByteArray(), UTF_8).strip());
        padded &= field == 0 || window.bytes[splitter.start(field)] == ' ';
      }
      return new Header(List.copyOf(names), delimiter, padded, line, window.nextLine);
    }
  }

  static Found find(byte[] head, TextOptions options) {
    var scanner = new RecordScanner();
    String delimiter = options.getDelimiter();
    for (int row = 0, start = 0, end; start < head.length; row++, start = end) {
      long line = scanner.line();
      end = scanner.seekNext(CSV_ROWS, head, start, head.length);
      var written = new String(head, start, end - start, UTF_8);
      var hint = DELIMITER_HINT.matcher(written);
      boolean skipped = row < options.getSkipRows() || BLANK.matcher(written).matches();
      if (hint.matches()) {
        delimiter = delimiter.isEmpty() ? hint.group(1) : delimiter;
      } else if (!skipped || scanner.quoted()) {
        // A title with an open quote has swallowed the file: splitting it will say so.
        char chosen = delimiter.isEmpty() ? delimiterOf(written) : delimiter.charAt(0);
        return new Found(new Text().wrap(head, start, end - start), (byte) chosen, line);
      }
    }
    return new Found(new Text(), (byte) ',', scanner.line());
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
