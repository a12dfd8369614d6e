package org.deskfarm.engine.input.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import org.deskfarm.api.Text;

/**
 * A script gets each row on one line, with U+240A for a line break in a field. Whoever reads fields
 * from that job's output gets the line break again.
 */
public final class LineBreakSign {
  public static final String TEXT = "\u240A";
  public static final String RETURN_TEXT = "\u240D";

  // The bits of TextOptions.line_break_signs.
  public static final int LF = 1;
  public static final int CRLF = 2;
  public static final int CR = 4;

  /** A CR came as {@link #RETURN_TEXT}, so {@link #TEXT} stood for LF alone. */
  public static final int OWN_RETURN = 8;

  /** A field of the input had {@link #TEXT} itself, or {@link #RETURN_TEXT}. */
  private static final int OWN_SIGN = 16;

  private static final int OWN_RETURN_SIGN = 32;
  private static final int BREAKS = LF | CRLF | CR;

  private static final byte[] BYTES = TEXT.getBytes(UTF_8);
  private static final byte[] RETURN_BYTES = RETURN_TEXT.getBytes(UTF_8);

  private LineBreakSign() {}

  /** Whether any sign stood for a line break. */
  public static boolean stoodForAny(int spellings) {
    return (spellings & (BREAKS | OWN_RETURN)) != 0;
  }

  static boolean stoodForSeveral(int spellings) {
    return Integer.bitCount(spellings & BREAKS) > 1 || stoodForItselfToo(spellings);
  }

  static boolean stoodForItselfToo(int spellings) {
    return ((spellings & OWN_SIGN) != 0 && (spellings & BREAKS) != 0)
        || ((spellings & OWN_RETURN_SIGN) != 0 && (spellings & OWN_RETURN) != 0);
  }

  /** The bit for a sign that begins here in a field's own text, or 0. */
  public static int ownAt(byte[] bytes, int at, int end) {
    if (bytes[at] != BYTES[0] || end - at < BYTES.length) {
      return 0;
    }
    return (isAt(bytes, at, BYTES) ? OWN_SIGN : 0)
        | (isAt(bytes, at, RETURN_BYTES) ? OWN_RETURN_SIGN : 0);
  }

  /**
   * Points the value at a copy that has a line break for each sign, and says whether it had any.
   * Signs that {@link #stoodForSeveral} spellings all become LF.
   */
  static boolean restore(Text value, int spellings) {
    byte[] bytes = value.bytes();
    int start = value.offset();
    int end = start + value.length();
    ByteArrayOutputStream restored = null;
    for (int at = start; at <= end - BYTES.length; at++) {
      boolean ownReturn = (spellings & OWN_RETURN) != 0 && isAt(bytes, at, RETURN_BYTES);
      if (ownReturn || ((spellings & BREAKS) != 0 && isAt(bytes, at, BYTES))) {
        restored = restored == null ? new ByteArrayOutputStream(value.length()) : restored;
        restored.write(bytes, start, at - start);
        restored.writeBytes(spelling(ownReturn ? CR : spellings & BREAKS).getBytes(UTF_8));
        start = at + BYTES.length;
      }
    }
    if (restored != null) {
      restored.write(bytes, start, end - start);
      value.wrap(restored.toByteArray(), 0, restored.size());
    }
    return restored != null;
  }

  private static boolean isAt(byte[] bytes, int at, byte[] sign) {
    return bytes[at] == sign[0] && Arrays.equals(bytes, at, at + sign.length, sign, 0, sign.length);
  }

  private static String spelling(int spellings) {
    return switch (spellings) {
      case CRLF -> "\r\n";
      case CR -> "\r";
      default -> "\n";
    };
  }
}
