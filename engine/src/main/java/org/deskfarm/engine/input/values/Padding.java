package org.deskfarm.engine.input.values;

import org.deskfarm.api.Text;

/** The spaces around a value. */
public final class Padding {
  private Padding() {}

  /** Narrows the value itself. */
  public static Text withoutSpaces(Text value) {
    int start = 0;
    int end = value.length();
    while (start < end && value.byteAt(start) == ' ') {
      start++;
    }
    while (start < end && value.byteAt(end - 1) == ' ') {
      end--;
    }
    return value.wrap(value.bytes(), value.offset() + start, end - start);
  }
}
