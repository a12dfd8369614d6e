package org.deskfarm.engine.input.infer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.OptionalInt;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.deskfarm.format.text.RecordScanner;

/**
 * Tells rows of text whose writer died from those of a program that ends its last row with no line
 * break. See journal/bugs/sync_stores_half_written_text.md.
 */
final class LastRow {
  private static final int LEAST_ROWS = 2;

  /** So many lines of one shape are rows, whatever stands above them. */
  private static final int TELLING_ROWS = 5;

  private static final Pattern NAME_OF_ROWS =
      Pattern.compile("(?is).*\\.(csv|tsv|psv|jsonl|ndjson)");
  private static final Pattern QUOTED = Pattern.compile("\"[^\"]*+\"");
  private static final Pattern QUOTED_FIELD =
      Pattern.compile(
          "(?<![^%1$s])(?:%2$s)++(?![^%1$s])".formatted(RecordScanner.DELIMITERS + "\r\n", QUOTED));
  private static final Pattern WHOLE_PART = Pattern.compile("^ *+-?\\d++(?=[.,])");
  private static final Pattern WORD = Pattern.compile("\\S++");
  private static final Pattern DIGIT = Pattern.compile("\\d");

  private LastRow() {}

  static boolean isNameOfRows(String name) {
    return NAME_OF_ROWS.matcher(name).matches();
  }

  /**
   * @param isTable the put's judge read it to its end, so no field is missing and no quote open
   */
  static boolean mayBeCut(String name, String tail, boolean fromStart, boolean isTable) {
    if (tail.isEmpty() || tail.endsWith("\n") || tail.endsWith("\r") || tail.endsWith("\u001a")) {
      return false;
    }
    List<String> lines = rows(tail, isTable);
    String last = lines.getLast();
    List<String> above =
        lines.stream()
            .limit(lines.size() - 1L)
            .skip(fromStart ? 0 : 1)
            .filter(line -> !line.isBlank())
            .toList();
    OptionalInt delimiter = delimiter(above, above.size());
    delimiter = delimiter.isPresent() ? delimiter : delimiter(above, telling(above));
    boolean closed =
        (isTable && tail.endsWith("\""))
            || (last.endsWith("}") && count(last, '{') <= count(last, '}'))
            || last.strip().equals("]")
            || (last.strip().startsWith("</") && last.endsWith(">"));
    if (closed || (fromStart && above.isEmpty())) {
      return false;
    }
    if (delimiter.isEmpty() && above.size() >= LEAST_ROWS) {
      // Some programs pad to a number of bytes, and others to one of characters.
      for (var width : List.<ToLongFunction<String>>of(String::length, LastRow::characters)) {
        if (areAlike(above, telling(above), width)
            && width.applyAsLong(last) < width.applyAsLong(above.getLast())
            && !isNameOfRows(name)) {
          return true;
        } else if (areAlike(lines, Math.max(LEAST_ROWS + 1, above.size()), width)) {
          return false;
        }
      }
    }
    boolean hasRows =
        above.size() >= LEAST_ROWS
            && (delimiter.isPresent()
                || areAlike(above, telling(above), LastRow::wordsAroundFigures));
    if (!hasRows && !isNameOfRows(name)) {
      return false;
    }
    // A value that was cut has a form that no other has, or that another goes on from.
    int between = delimiter.orElse(isNameOfRows(name) ? ',' : ' ');
    String own = formOfLastValue(last, between);
    List<String> alike =
        above.stream()
            .map(line -> formOfLastValue(line, between))
            .filter(form -> form.startsWith(own))
            .distinct()
            .toList();
    return !alike.equals(List.of(own));
  }

  /** With a letter in place of each quoted field. */
  private static List<String> rows(String tail, boolean isTable) {
    // A table ends outside quotes, so an odd number of them says that its tail starts inside.
    String joined =
        QUOTED_FIELD.matcher(count(tail, '"') % 2 == 0 ? tail : '"' + tail).replaceAll("q");
    // A stray quote, as in 6" pipe, would join rows.
    return isTable && !joined.contains("\"")
        ? joined.lines().toList()
        : tail.lines().map(line -> QUOTED.matcher(line).replaceAll("q")).toList();
  }

  /** How many of these lines must be alike. The first may be a header. */
  private static int telling(List<String> lines) {
    return Math.clamp(lines.size() - 1, LEAST_ROWS, TELLING_ROWS);
  }

  private static OptionalInt delimiter(List<String> lines, int latest) {
    return RecordScanner.DELIMITERS
        .chars()
        .filter(each -> areAlike(lines, latest, line -> count(line, each)))
        .findFirst();
  }

  /** Whether so many of the latest lines have one measure, and that is not 0. */
  private static boolean areAlike(List<String> lines, int latest, ToLongFunction<String> measure) {
    long[] found = lines.reversed().stream().limit(latest).mapToLong(measure).distinct().toArray();
    return found.length == 1 && found[0] > 0;
  }

  private static long characters(String line) {
    return new String(line.getBytes(ISO_8859_1), UTF_8).length();
  }

  private static long wordsAroundFigures(String line) {
    return DIGIT.matcher(line).find() ? WORD.matcher(line).results().count() : 0;
  }

  /** Its place in the row, and its text with all digits alike. */
  private static String formOfLastValue(String row, int delimiter) {
    String line = delimiter == ' ' ? row.stripLeading().replaceAll(" +", " ") : row;
    String value = line.substring(line.lastIndexOf(delimiter) + 1);
    return count(line, delimiter)
        + ":"
        + DIGIT.matcher(WHOLE_PART.matcher(value).replaceFirst("0")).replaceAll("0");
  }

  private static long count(String line, int character) {
    return line.chars().filter(each -> each == character).count();
  }
}
