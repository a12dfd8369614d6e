package org.deskfarm.engine.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Finds the fields of a line, between separators of one or more bytes. */
final class LineFields {
  private final byte[] separator;

  LineFields(String separator) {
    this.separator = separator.getBytes(UTF_8);
  }

  byte[] separator() {
    return separator;
  }

  boolean isLike(LineFields other) {
    return Arrays.equals(separator, other.separator);
  }

  /** Where a line's last field ends if an empty one follows it, or else {@code end}. */
  int beforeTrailingSeparator(byte[] line, int start, int end) {
    return next(line, Math.max(start, end - separator.length), end);
  }

  /** Where the first {@code count} fields end: at a separator, or at {@code end} if too few. */
  int endOf(int count, byte[] line, int start, int end) {
    int found = next(line, start, end);
    for (int field = 1; field < count && found < end; field++) {
      found = next(line, found + separator.length, end);
    }
    return found;
  }

  /** Where the field starts that follows one that ends at {@code fieldEnd}. */
  int after(int fieldEnd, int end) {
    return Math.min(fieldEnd + separator.length, end);
  }

  private int next(byte[] line, int from, int end) {
    byte first = separator[0];
    int length = separator.length;
    for (int at = from; at <= end - length; at++) {
      if (line[at] == first
          && (length == 1 || Arrays.equals(line, at, at + length, separator, 0, length))) {
        return at;
      }
    }
    return end;
  }
}
