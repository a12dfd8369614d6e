package org.deskfarm.engine.input.values;

import org.deskfarm.api.Text;

/** Finds the time of day and the zone that follow a date. Neither moves the date. */
public final class TimesOfDay {
  /** The greatest hour, minute and second. Cover ends at 24:00, and there are leap seconds. */
  private static final int[] GREATEST = {24, 59, 60};

  private static final int SHORTEST_DATE = "1/1/24".length();
  private static final int LONGEST_OFFSET = "+01:00:00".length();

  private TimesOfDay() {}

  /** The length of what comes before a possible time that ends the text; or else all of it. */
  public static int lengthBefore(Text text) {
    return lengthBefore(text, true);
  }

  /** The same before whatever begins like a time, for a caller that keeps it as it is. */
  static int lengthBeforeAny(Text text) {
    return lengthBefore(text, false);
  }

  private static int lengthBefore(Text text, boolean checked) {
    int colon = SHORTEST_DATE;
    while (colon < text.length() && text.byteAt(colon) != ':') {
      colon++;
    }
    if (!isDigit(text, colon + 1) || !isDigit(text, colon - 1)) {
      return text.length();
    }
    int before = isDigit(text, colon - 2) ? colon - 3 : colon - 2;
    boolean spaced = text.byteAt(before) == ' ';
    if (!spaced && !(text.byteAt(before) == 'T' && isDigit(text, before - 1))) {
      // SAS joins the time on with a colon.
      before = colon;
    }
    if (checked && !isZone(text, endOfClock(text, before + 1))) {
      return text.length();
    }
    while (spaced
        && before > 0
        && (text.byteAt(before - 1) == ' ' || text.byteAt(before - 1) == ',')) {
      before--;
    }
    return before;
  }

  /** Whether a clock can show this as its hour (0), minute (1) or second (2). */
  public static boolean isOnClock(int unit, long value) {
    return value <= GREATEST[unit];
  }

  /** How many of an hour, a minute and a second follow a date of this length. */
  public static int unitsAfter(Text text, int length) {
    int hour = length;
    while (hour < text.length() && !isDigit(text, hour)) {
      hour++;
    }
    int units = hour < text.length() ? 1 : 0;
    for (int at = hour, end = endOfClock(text, hour); at < end; at++) {
      units += text.byteAt(at) == ':' ? 1 : 0;
    }
    return units;
  }

  /** Where an hour and any minute and second end; -1 if no clock shows them. */
  private static int endOfClock(Text text, int from) {
    int at = from - 1;
    for (int unit = 0; unit < GREATEST.length; unit++) {
      int start = ++at;
      int value = 0;
      for (; at < start + 2 && isDigit(text, at); at++) {
        value = 10 * value + text.byteAt(at) - '0';
      }
      if (isDigit(text, at) || !isOnClock(unit, value)) {
        return -1;
      } else if (!isDigit(text, at + 1) || text.byteAt(at) != ':') {
        break;
      }
    }
    return at;
  }

  /** Whether the rest is a fraction, words such as PM and UTC, and one offset at most. */
  private static boolean isZone(Text text, int from) {
    if (from < 0) {
      return false;
    }
    int at = from;
    if (isDigit(text, at + 1) && ".,:".indexOf(text.byteAt(at)) >= 0) {
      do {
        at++;
      } while (isDigit(text, at));
    }
    for (int offset = -1; at < text.length(); at++) {
      byte next = text.byteAt(at);
      if (offset < 0 && (next == '+' || next == '-') && isDigit(text, at + 1)) {
        offset = at;
        while (at + 1 < offset + LONGEST_OFFSET
            && (isDigit(text, at + 1) || (isDigit(text, at + 2) && text.byteAt(at + 1) == ':'))) {
          at++;
        }
      } else if (next != ' ' && next != '.' && ((next | ' ') < 'a' || (next | ' ') > 'z')) {
        return false;
      }
    }
    return true;
  }

  private static boolean isDigit(Text text, int at) {
    return at < text.length() && text.byteAt(at) >= '0' && text.byteAt(at) <= '9';
  }
}
