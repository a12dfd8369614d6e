package org.deskfarm.engine.input.values;

import java.util.Locale;
import java.util.Set;

/** What exporters write in a cell that has nothing, such as the label of a ROLLUP's total. */
public final class MissingValues {
  private static final Set<String> WORDS =
      Set.of("", "-", "na", "n/a", "nan", "null", "none", "\\n");

  private static final int LONGEST = WORDS.stream().mapToInt(String::length).max().orElseThrow();

  public static final String USUAL = "NA";

  private MissingValues() {}

  public static boolean include(String value) {
    return value.length() <= LONGEST && WORDS.contains(value.toLowerCase(Locale.ROOT));
  }
}
