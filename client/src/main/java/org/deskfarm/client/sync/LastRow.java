package org.deskfarm.client.sync;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Pattern;
import org.deskfarm.client.put.SourceFile;
import org.deskfarm.format.text.FileKind;
import org.deskfarm.format.text.RecordScanner;

/**
 * Tells rows of text whose writer died from those of a program that ends its last row with no line
 * break. See journal/bugs/sync_stores_half_written_text.md.
 */
final class LastRow {
  private static final int TAIL_BYTES = 16_384;
  private static final int LEAST_ROWS = 2;
  private static final Pattern NAME_OF_ROWS =
      Pattern.compile("(?is).*\\.(csv|tsv|psv|jsonl|ndjson)");
  private static final Pattern QUOTED = Pattern.compile("\"[^\"]*+\"");
  private static final Pattern WHOLE_PART = Pattern.compile("^ *+-?\\d++(?=[.,])");
  private static final Pattern DIGIT = Pattern.compile("\\d");

  private LastRow() {}

  /**
   * @param isTable the put's judge read it to its end, so no field is missing and no quote open
   */
  static void requireWhole(SourceFile.Rereadable file, boolean isTable) throws IOException {
    int length = (int) Math.min(file.size(), TAIL_BYTES);
    if (length == 0) {
      return;
    }
    // Without its zeros, UTF-16 has the same line breaks, delimiters and digits.
    String tail =
        new String(file.bytes().read(file.size() - length, length), ISO_8859_1).replace("\0", "");
    if (mayBeCut(file.name(), tail, length == file.size(), isTable)
        && Truncation.kindOf(file) == FileKind.TEXT) {
      throw new IOException(
          file.origin()
              + " may be cut short: its last row has no line break, and nothing shows it to be"
              + " whole. If it is, give --unended");
    }
  }

  static boolean mayBeCut(String name, String tail, boolean fromStart, boolean isTable) {
    if (tail.isEmpty() || tail.endsWith("\n") || tail.endsWith("\r") || tail.endsWith("\u001a")) {
      return false;
    }
    List<String> lines = tail.lines().map(line -> QUOTED.matcher(line).replaceAll("q")).toList();
    String last = lines.getLast();
    List<String> above =
        lines.stream()
            .limit(lines.size() - 1L)
            .skip(fromStart ? 0 : 1)
            .filter(line -> !line.isBlank())
            .toList();
    OptionalInt delimiter =
        RecordScanner.DELIMITERS.chars().filter(each -> splitsAlike(above, each)).findFirst();
    boolean hasRows =
        NAME_OF_ROWS.matcher(name).matches()
            ? !(fromStart && above.isEmpty())
            : delimiter.isPresent() && above.size() >= LEAST_ROWS;
    boolean closed =
        (isTable && tail.endsWith("\""))
            || (last.endsWith("}") && count(last, '{') <= count(last, '}'));
    if (!hasRows || closed) {
      return false;
    }
    // A value that was cut has a form that no other has, or that another goes on from.
    int between = delimiter.orElse(',');
    String own = formOfLastValue(last, between);
    List<String> alike =
        above.stream()
            .map(line -> formOfLastValue(line, between))
            .filter(form -> form.startsWith(own))
            .distinct()
            .toList();
    return !alike.equals(List.of(own));
  }

  private static boolean splitsAlike(List<String> lines, int delimiter) {
    List<Long> counts = lines.stream().map(line -> count(line, delimiter)).distinct().toList();
    return counts.size() == 1 && counts.getFirst() > 0;
  }

  /** Its place in the row, and its text with all digits alike. */
  private static String formOfLastValue(String line, int delimiter) {
    String value = line.substring(line.lastIndexOf(delimiter) + 1);
    return count(line, delimiter)
        + ":"
        + DIGIT.matcher(WHOLE_PART.matcher(value).replaceFirst("0")).replaceAll("0");
  }

  private static long count(String line, int character) {
    return line.chars().filter(each -> each == character).count();
  }
}
