package org.deskfarm.engine.stream;

import java.util.Arrays;
import java.util.List;

/** Rewrites a key so that plain byte order is the order of Hadoop's KeyFieldBasedComparator. */
final class SortKey {
  private static final int NEGATIVE = 0;
  private static final int ZERO = 1;
  private static final int POSITIVE = 2;

  private final List<KeyPart> parts;
  private final LineFields fields;
  private byte[] bytes = new byte[64];
  private int length;

  SortKey(List<KeyPart> parts, LineFields fields) {
    this.parts = parts;
    this.fields = fields;
  }

  void set(byte[] key, int keyStart, int keyEnd) {
    length = 0;
    for (KeyPart part : parts) {
      int start = part.start(fields, key, keyStart, keyEnd);
      int end = part.end(fields, key, keyStart, keyEnd);
      int from = length;
      if (part.numeric()) {
        addNumber(key, start, end);
      } else {
        addBytes(key, start, end);
        addBytes(fields.separator(), 0, part.stopsAtSeparator() ? fields.separator().length : 0);
        endText();
      }
      if (part.reversed()) {
        invert(from);
      }
    }
  }

  byte[] bytes() {
    return bytes;
  }

  int length() {
    return length;
  }

  /** A zero is followed by 255, and a text ends with two zeros, so a prefix sorts first. */
  private void addBytes(byte[] key, int start, int end) {
    for (int at = start; at < end; at++) {
      add(key[at]);
      if (key[at] == 0) {
        add(255);
      }
    }
  }

  private void endText() {
    add(0);
    add(0);
  }

  /** A leading decimal number of any length, as for sort -n. Anything else is zero. */
  private void addNumber(byte[] key, int start, int end) {
    boolean negative = start < end && key[start] == '-';
    int whole = negative ? start + 1 : start;
    while (whole < end && key[whole] == '0') {
      whole++;
    }
    int point = digitsEnd(key, whole, end);
    int last = point < end && key[point] == '.' ? digitsEnd(key, point + 1, end) : point;
    while (last > point && (key[last - 1] == '0' || key[last - 1] == '.')) {
      last--;
    }
    if (last == whole) {
      add(ZERO);
      return;
    }
    add(negative ? NEGATIVE : POSITIVE);
    int from = length;
    for (int shift = 24; shift >= 0; shift -= 8) {
      add((point - whole) >>> shift);
    }
    addBytes(key, whole, last);
    endText();
    if (negative) {
      invert(from);
    }
  }

  private static int digitsEnd(byte[] key, int from, int end) {
    int at = from;
    while (at < end && key[at] >= '0' && key[at] <= '9') {
      at++;
    }
    return at;
  }

  private void invert(int from) {
    for (int at = from; at < length; at++) {
      bytes[at] = (byte) ~bytes[at];
    }
  }

  private void add(int oneByte) {
    if (length == bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * length);
    }
    bytes[length++] = (byte) oneByte;
  }
}
