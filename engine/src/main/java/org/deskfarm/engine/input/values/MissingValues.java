package org.deskfarm.engine.input.values;

import java.util.Locale;
import java.util.Set;

/** What exporters write in a cell that has nothing, such as the label of a ROLLUP's total. */
public final class MissingValues {
  private static final Set<String> WORDS =
      Set.of("", "-", "na", "n/a", "nan", "null", "none", "\\n");

  public static final String USUAL = "NA";

  private MissingValues() {}

  public static boolean include(String value) {
    return WORDS.contains(value.toLowerCase(Locale.ROOT));
  }
}
