package org.deskfarm.format.policy;

import java.time.DayOfWeek;
import java.time.LocalDateTime;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Minutes of the week, written as {@code Mon-Fri 08:00-18:00, Sat 09:00-13:00}. */
final class WorkingHours {
  private static final List<String> DAYS = List.of("mon", "tue", "wed", "thu", "fri", "sat", "sun");
  private static final int DAY = 24 * 60;
  private static final String NAME = "(" + String.join("|", DAYS) + ")";
  private static final String TIME = "((?:[01]?\\d|2[0-3]):[0-5]\\d|24:00)";
  private static final Pattern SPAN =
      Pattern.compile(NAME + "(?:-" + NAME + ")? +" + TIME + "-" + TIME);

  private final BitSet minutes = new BitSet();

  /** A span that ends before it starts runs past midnight. */
  WorkingHours(String text) {
    for (String part : text.toLowerCase(Locale.ROOT).split(",", -1)) {
      Matcher span = SPAN.matcher(part.strip());
      if (!span.matches() || minute(span.group(3)) == minute(span.group(4))) {
        throw new IllegalArgumentException("days and times, such as Mon-Fri 08:00-18:00");
      }
      int first = DAYS.indexOf(span.group(1));
      int last = span.group(2) == null ? first : DAYS.indexOf(span.group(2));
      int from = minute(span.group(3));
      int to = minute(span.group(4));
      for (int day = first; day <= (last < first ? last + DAYS.size() : last); day++) {
        for (int minute = from; minute < (to < from ? to + DAY : to); minute++) {
          minutes.set((day * DAY + minute) % (DAYS.size() * DAY));
        }
      }
    }
  }

  boolean include(LocalDateTime time) {
    int day = time.getDayOfWeek().getValue() - DayOfWeek.MONDAY.getValue();
    return minutes.get(day * DAY + time.getHour() * 60 + time.getMinute());
  }

  private static int minute(String time) {
    String[] parts = time.split(":", -1);
    return Integer.parseInt(parts[0]) * 60 + Integer.parseInt(parts[1]);
  }
}
