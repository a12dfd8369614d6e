package org.deskfarm.format.text;

import java.util.Locale;
import org.deskfarm.format.wire.TextOptions;

/** What has two readings, and is refused unless {@code --allow} names it. */
public enum Allowance {
  /** Rows of figures that are labelled as a total, or have no label at all. */
  TOTALS,
  /** Rows that look like a header, a rule or units under one, a count of rows or a comment. */
  LOOKALIKES,
  /** A delimiter at the end of each row, though the rows may start with R's row names. */
  TRAILING,
  /** Rows of nothing but delimiters, which are otherwise left out as a sheet's padding. */
  BLANKS,
  /** Line breaks in a script's output, where its input's fields had several kinds. */
  BREAKS,

  /** Text that is valid UTF-8, though another encoding was named. */
  UTF8;

  private final String word = name().toLowerCase(Locale.ROOT);

  public String word() {
    return word;
  }

  public boolean isIn(TextOptions options) {
    return options.getAllowedList().contains(word());
  }
}
