package org.deskfarm.format.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a file, and not its reader, says of its delimiter. */
public final class Delimiters {
  /** For a file of one named column, whose values may hold any of the others. */
  public static final String NONE = "\u001f";

  /** Excel reads such a line as naming the delimiter, and some programs write one for it. */
  private static final Pattern HINT =
      Pattern.compile("(?i)\"?sep=([\\p{Punct}\t&&[^\"]])\"?[,;\t]*[\r\n]*");

  private Delimiters() {}

  /** The delimiter that a line such as {@code sep=;} names. */
  public static @Nullable String namedBy(String line) {
    var hint = HINT.matcher(line);
    return hint.matches() ? hint.group(1) : null;
  }

  /** Whether a file's head names one after which a {@link RecordScanner} would miss a quote. */
  static boolean namesUnusual(byte[] head) {
    return new String(head, ISO_8859_1)
        .replaceFirst("^\u00ef\u00bb\u00bf", "")
        .lines()
        .map(Delimiters::namedBy)
        .anyMatch(named -> named != null && !RecordScanner.DELIMITERS.contains(named));
  }

  /**
   * Of several delimiters that give rows their number of fields, those that may be meant. Values
   * often hold semicolons and bars, but seldom tabs.
   *
   * @param commasAreText they are decimal marks, or have a space after them as in "Ames, Ann"
   */
  public static String likeliest(String fitting, boolean commasAreText) {
    String likely = commasAreText && fitting.length() > 1 ? fitting.replace(",", "") : fitting;
    return likely.contains("\t") ? likely.replaceAll("[;|]", "") : likely;
  }
}
