package org.deskfarm.engine.input;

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

  private static final byte[] BYTES = TEXT.getBytes(UTF_8);
  private static final byte[] RETURN_BYTES = RETURN_TEXT.getBytes(UTF_8);

  private LineBreakSign() {}

  static boolean stoodForSeveral(int spellings) {
    return Integer.bitCount(spellings & ~OWN_RETURN) > 1;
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
      if (ownReturn || isAt(bytes, at, BYTES)) {
        restored = restored == null ? new ByteArrayOutputStream(value.length()) : restored;
        restored.write(bytes, start, at - start);
        restored.writeBytes(spelling(ownReturn ? CR : spellings & ~OWN_RETURN).getBytes(UTF_8));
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
