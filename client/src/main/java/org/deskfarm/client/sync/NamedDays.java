package org.deskfarm.client.sync;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.deskfarm.core.store.state.Days;
import org.deskfarm.core.store.state.Paths;

/** The day, month or year that a folder's path names, in the numbers of {@link Days}. */
record NamedDays(int first, int last) {
  private static final NamedDays NONE = new NamedDays(Integer.MAX_VALUE, Integer.MAX_VALUE);
  private static final int MONTH = 100;
  private static final int YEAR = 10_000;

  private static final Pattern YEAR_OR_MONTH =
      Pattern.compile(
          "(?<!\\d)((?:19|20)\\d\\d)(?:[-_./]?(0[1-9]|1[0-2])|/month=(\\d\\d?))?(?!\\d)");

  /** What only the stored folder's own path names is true of all, and so says nothing of one. */
  static NamedDays of(StoredFolder stored, String folder) {
    int day = stored.dayOf(folder);
    if (day != Days.UNDATED) {
      return stored.dayOf("") == Days.UNDATED ? new NamedDays(day, day) : NONE;
    }
    NamedDays named = NONE;
    for (Matcher date = YEAR_OR_MONTH.matcher(Paths.join(stored.path, folder)); date.find(); ) {
      if (date.end() > stored.path.length() && !named.isAtMostAMonth()) {
        String month = date.group(2) != null ? date.group(2) : date.group(3);
        int first = YEAR * Integer.parseInt(date.group(1));
        first += month == null ? 0 : MONTH * Integer.parseInt(month);
        named = new NamedDays(first, first + (month == null ? YEAR : MONTH) - 1);
      }
    }
    return named;
  }

  boolean has(int day) {
    return first <= day && day <= last;
  }

  boolean isNamed() {
    return !equals(NONE);
  }

  boolean isADay() {
    return isNamed() && first == last;
  }

  boolean isAtMostAMonth() {
    return isNamed() && last - first < MONTH;
  }
}
