package org.deskfarm.format.text;

import java.util.Arrays;
import org.deskfarm.format.wire.RecordKind;

/** A file's first rows, which every later chunk repeats so that its reader knows the header. */
public final class Head {
  public static final int MAX_ROWS = 64;
  public static final int MAX_BYTES = 256_000;

  /** How much of a file decides its head: one more byte tells whether a row ends at the limit. */
  public static final int LOOKAHEAD = MAX_BYTES + 1;

  /** As a rule so much of a file shows its kind and its head. */
  public static final int USUAL_LOOKAHEAD = 32 << 10;

  private Head() {}

  /** Whether a file that starts so is text with this head, whatever follows. */
  public static boolean isSettledBy(byte[] start, int length) {
    return FileKind.isTextWhateverFollows(start, length) && of(start, length).length < length;
  }

  /**
   * The whole rows, within both limits, at the start of a file.
   *
   * @param length at least {@link #LOOKAHEAD}, or else the bytes end where a row does
   */
  public static byte[] of(byte[] start, int length) {
    var scanner = new RecordScanner();
    int limit = Math.min(length, LOOKAHEAD);
    int end = 0;
    for (int row = 0; row < MAX_ROWS && end < limit; row++) {
      int next = scanner.seekNext(RecordKind.CSV_ROWS, start, end, limit);
      if (next > MAX_BYTES) {
        break;
      }
      end = next;
    }
    return Arrays.copyOf(start, end);
  }
}
