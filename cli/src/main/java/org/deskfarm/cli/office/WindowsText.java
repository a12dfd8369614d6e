package org.deskfarm.cli.office;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

/** Small files that may have been saved by PowerShell or a spreadsheet. */
final class WindowsText {
  private WindowsText() {}

  /** UTF-8, unless a byte order mark says UTF-16. */
  static String decode(byte[] bytes) {
    boolean wide = bytes.length > 0 && (bytes[0] == (byte) 0xFF || bytes[0] == (byte) 0xFE);
    return new String(bytes, wide ? UTF_16 : UTF_8).replace("\uFEFF", "");
  }
}
