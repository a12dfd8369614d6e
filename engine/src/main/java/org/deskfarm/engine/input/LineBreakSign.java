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

  // The bits of TextOptions.line_break_signs.
  public static final int LF = 1;
  public static final int CRLF = 2;
  public static final int CR = 4;

  private static final byte[] BYTES = TEXT.getBytes(UTF_8);

  private LineBreakSign() {}

  /**
   * Points the value at a copy that has a line break for each sign, if it has any. Signs that stood
   * for several spellings all become LF.
   */
  static void restore(Text value, int spellings) {
    byte[] bytes = value.bytes();
    int start = value.offset();
    int end = start + value.length();
    ByteArrayOutputStream restored = null;
    for (int at = start; at <= end - BYTES.length; at++) {
      if (bytes[at] == BYTES[0]
          && Arrays.equals(bytes, at, at + BYTES.length, BYTES, 0, BYTES.length)) {
        restored = restored == null ? new ByteArrayOutputStream(value.length()) : restored;
        restored.write(bytes, start, at - start);
        restored.writeBytes(spelling(spellings).getBytes(UTF_8));
        start = at + BYTES.length;
      }
    }
    if (restored != null) {
      restored.write(bytes, start, end - start);
      value.wrap(restored.toByteArray(), 0, restored.size());
    }
  }

  private static String spelling(int spellings) {
    return switch (spellings) {
      case CRLF -> "\r\n";
      case CR -> "\r";
      default -> "\n";
    };
  }
}
