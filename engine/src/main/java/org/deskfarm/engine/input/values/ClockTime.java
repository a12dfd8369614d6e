package org.deskfarm.engine.input.values;

import org.deskfarm.api.Text;
import org.deskfarm.format.schema.ValueRange;

/**
 * Reads a time of day, such as {@code 1:05 PM} or {@code 13:05:09.25+02:00}, and holds the last.
 */
final class ClockTime {
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final int MOST_HOURS_AHEAD = 18;

  /** No place is further behind, so 09:00-17:00 is a span of time. */
  private static final int MOST_HOURS_BEHIND = 12;

  /** Since midnight in UTC, if it has an offset. */
  long micros;

  /** It has a fraction of a microsecond too. */
  boolean isFiner;

  boolean hasOffset;

  private Text text = new Text();
  private int at;

  /** False unless all of the text from here on is a time. */
  boolean read(Text written, int from) {
    text = written;
    at = from;
    int hour = number(1);
    int minute = take(':') ? number(2) : -1;
    boolean hasSeconds = take(':');
    int second = hasSeconds ? number(2) : 0;
    long fraction = 0;
    isFiner = false;
    if (hasSeconds && take('.')) {
      for (long unit = MICROS_PER_SECOND / 10; isDigit(); unit /= 10) {
        isFiner |= unit == 0 && text.byteAt(at) != '0';
        fraction += unit * (text.byteAt(at++) - '0');
      }
    }
    take(' ');
    boolean morning = take("AM");
    if (morning || take("PM")) {
      hour = hour < 1 || hour > 12 ? -1 : hour % 12 + (morning ? 0 : 12);
      take(' ');
    }
    micros = ((hour * 60L + minute) * 60 + second) * MICROS_PER_SECOND + fraction;
    return (hour | minute | second) >= 0
        && Math.max(minute, second) < 60
        && micros <= ValueRange.MICROS_PER_DAY
        && readOffset()
        && at == text.length();
  }

  private boolean readOffset() {
    int sign = take('+') ? 1 : take('-') ? -1 : 0;
    hasOffset = sign != 0 || take('Z') || take("UTC") || take("GMT");
    if (sign == 0) {
      return true;
    }
    int hours = number(2);
    int minutes = take(':') || isDigit() ? number(2) : 0;
    micros -= sign * (hours * 60L + minutes) * 60 * MICROS_PER_SECOND;
    return (hours | minutes) >= 0
        && hours <= (sign > 0 ? MOST_HOURS_AHEAD : MOST_HOURS_BEHIND)
        && minutes < 60;
  }

  /** Of up to two digits; -1 if it has too few. */
  private int number(int fewestDigits) {
    int start = at;
    int value = 0;
    while (at < start + 2 && isDigit()) {
      value = 10 * value + text.byteAt(at++) - '0';
    }
    return at - start < fewestDigits ? -1 : value;
  }

  private boolean isDigit() {
    return at < text.length() && Character.isDigit(text.byteAt(at));
  }

  private boolean take(char expected) {
    boolean there = at < text.length() && text.byteAt(at) == expected;
    at += there ? 1 : 0;
    return there;
  }

  private boolean take(String capitals) {
    for (int i = 0; i < capitals.length(); i++) {
      if (at + i >= text.length() || (text.byteAt(at + i) & ~' ') != capitals.charAt(i)) {
        return false;
      }
    }
    at += capitals.length();
    return true;
  }
}
