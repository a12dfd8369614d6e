package org.deskfarm.engine.input.infer;

import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.api.Text;
import org.deskfarm.engine.input.values.TypedValue;
import org.deskfarm.format.scan.Words;

/**
 * What people and programs write where a number or a date is missing. However many there are, they
 * don't make a column one of text.
 */
final class MissingMarkers {
  private static final int LONGEST = 19;

  /** By their letters alone, so that na stands for N/A, n.a. and {@code <NA>} too. */
  private static final int[] WORDS =
      Stream.of(
              """
              n na nan nat nd nk nil null none blank empty missing unknown undefined error pending
              tba tbc tbd nodata novalue notavailable notapplicable notknown notset unavailable
              ka kein keine unbekannt inconnu onbekend nvt desconocido
              """
                  .strip()
                  .split("\\s+"))
          .mapToInt(word -> lettersOf(Text.of(word)))
          .sorted()
          .toArray();

  /** A database's date for none, and a spreadsheet's errors. */
  private static final Pattern OTHERS =
      Pattern.compile(
          "\\h*(0{2,4}[-./]00?[-./]0{2,4}["
              + " 0:]*|#\\p{Lu}[\\p{Lu}/]*(0!|[!?])?|Err:\\d+|-?1\\.#[A-Z]+0*)\\h*");

  private MissingMarkers() {}

  static boolean include(Text value) {
    return isWord(value) || OTHERS.matcher(TypedValue.string(value)).matches();
  }

  /** Quick. Dashes, dots and question marks alone are markers too. */
  static boolean isWord(Text value) {
    if (startsTooLong(value)) {
      return false;
    }
    int letters = lettersOf(value);
    return letters == 0 || (letters != -1 && Arrays.binarySearch(WORDS, letters) >= 0);
  }

  /** True only if it is no {@link #isWord word}, whether or not its quotes are doubled. */
  static boolean surelyExclude(Text value) {
    return endsWithDigit(value) || startsTooLong(value) || (!hasQuote(value) && !isWord(value));
  }

  private static boolean endsWithDigit(Text value) {
    return !value.isEmpty() && (char) (value.byteAt(value.length() - 1) - '0') <= 9;
  }

  private static boolean hasQuote(Text value) {
    boolean found = false;
    for (int at = 0; at < value.length(); at++) {
      found |= value.byteAt(at) == '"';
    }
    return found;
  }

  /** Counts by eight the bytes that are no spaces or quotes, which settles most free text. */
  private static boolean startsTooLong(Text value) {
    int count = 0;
    for (int at = 0; at + Long.BYTES <= value.length() && count <= LONGEST; at += Long.BYTES) {
      long word = Words.at(value.bytes(), value.offset() + at);
      count +=
          Long.BYTES
              - Long.bitCount(Words.matches(word & ~Words.repeat(' ' ^ '"'), Words.repeat(' ')));
    }
    return count > LONGEST;
  }

  /** A hash, which is 0 with no letters; or -1 if it has a digit, is long, or isn't ASCII. */
  private static int lettersOf(Text value) {
    int hash = 0;
    for (int at = 0, count = 0; at < value.length(); at++) {
      int next = value.byteAt(at);
      int lower = next | ' ';
      if (next < 0 || (next >= '0' && next <= '9') || (next != ' ' && ++count > LONGEST)) {
        return -1;
      } else if (lower >= 'a' && lower <= 'z') {
        hash = 131 * hash + lower;
      }
    }
    return hash;
  }
}
