package org.deskfarm.format.text;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.Set;
import org.deskfarm.format.wire.Quoting;
import org.deskfarm.format.wire.TextOptions;

/** Finds mistakes in the options for reading text, before a put or a job starts. */
public final class TextOptionsCheck {
  /** The encoding under which bytes are neither converted nor checked. */
  public static final String BYTES = "bytes";

  private TextOptionsCheck() {}

  /**
   * The options as readers expect them: a delimiter that was spelled out becomes its character.
   *
   * @throws IllegalArgumentException with a message for the user
   */
  public static TextOptions checked(TextOptions options) {
    String delimiter = delimiter(options.getDelimiter());
    require(
        delimiter.matches("[\\x01-\\x7f&&[^\\p{Alnum}\"\r\n]]?"),
        "--delimiter must be one ASCII character that is no letter, digit or quote; or the word"
            + " tab; or a code such as \\x01.");
    require(options.getSkipRows() >= 0, "--skip-rows can't be negative.");
    require(
        Set.of("", ".", ",").contains(options.getDecimalMark()),
        "--decimal-mark must be a point or a comma.");
    require(
        Set.of("", BYTES).contains(options.getEncoding())
            || Charset.forName(options.getEncoding(), null) != null,
        "--encoding must name a character set, such as windows-1252 or UTF-16LE.");
    require(
        options.getDateFormat().isEmpty() || DatePattern.readsWholeDates(options.getDateFormat()),
        "--date-format must be a pattern with a day, a month and a year, such as dd/MM/yyyy or"
            + " M/d/yy.");
    require(
        options.getFirstYear() == 0
            || (options.getFirstYear() >= 1000 && options.getFirstYear() <= 9900),
        "--first-year must be a year of four digits, such as 1950.");
    require(
        !options.getHasHeader() || options.getColumnsCount() == 0,
        "--columns is for files that have no header, so it can't go with --has-header.");
    require(!options.getSkipPrefixesList().contains(""), "--skip-prefix can't be empty.");
    require(
        options.getNullWordsList().stream()
            .allMatch(word -> !word.isEmpty() && word.equals(word.strip())),
        "--null takes a word such as NA, with no spaces around it. An empty field is always"
            + " missing.");
    require(
        Arrays.stream(Allowance.values())
            .map(Allowance::word)
            .toList()
            .containsAll(options.getAllowedList()),
        "--allow takes totals, lookalikes, trailing, blanks, breaks or utf8.");
    return options.toBuilder().setDelimiter(delimiter).build();
  }

  public static Charset charset(TextOptions options) {
    String name = options.getEncoding();
    return name.isEmpty() || name.equals(BYTES) ? UTF_8 : Charset.forName(name);
  }

  /** Whether a {@link RecordScanner}, which knows no options, could cut such a file in a record. */
  public static boolean needsWholeFile(TextOptions options) {
    boolean unusualDelimiter = !RecordScanner.DELIMITERS.contains(options.getDelimiter());
    return !keepsAscii(charset(options))
        || options.getQuoting() == Quoting.BACKSLASH
        || (unusualDelimiter && options.getQuoting() != Quoting.UNQUOTED);
  }

  /** Whether line ends, quotes and delimiters are the bytes that they are in ASCII. */
  public static boolean keepsAscii(Charset charset) {
    String syntax = "\r\n\"" + RecordScanner.DELIMITERS;
    // ISO 2022 has escapes after which the same bytes mean something else.
    return new String(syntax.getBytes(US_ASCII), charset).equals(syntax)
        && !charset.name().contains("2022");
  }

  private static String delimiter(String written) {
    if (written.matches("\\\\(x|u00)\\p{XDigit}{2}")) {
      return Character.toString(Integer.parseInt(written.substring(written.length() - 2), 16));
    } else if (written.matches("\\\\[0-7]{3}")) {
      return Character.toString(Integer.parseInt(written.substring(1), 8));
    }
    return Set.of("tab", "\\t").contains(written) ? "\t" : written;
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
