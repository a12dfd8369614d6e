package org.deskfarm.format.text;

import java.util.List;
import java.util.function.Function;
import org.deskfarm.format.wire.TextOptions;

/** What a file's options say of one of its columns. Every reader asks this, so that they agree. */
public record ColumnReading(Choice dates, Choice numbers) {
  /** Whether {@code --date-columns}, or {@code --number-columns}, has the column. */
  public enum Choice {
    NAMED,
    /** It names others. */
    LEFT_OUT,
    /** It isn't given. */
    OPEN
  }

  /** For each of a header's names. */
  public static List<ColumnReading> of(List<String> names, TextOptions options) {
    Function<String, Choice> dates = chooser(names, options.getDateColumnsList());
    Function<String, Choice> numbers = chooser(names, options.getNumberColumnsList());
    return names.stream()
        .map(name -> new ColumnReading(dates.apply(name), numbers.apply(name)))
        .toList();
  }

  public boolean takesDateFormat(TextOptions options) {
    return !options.getDateFormat().isEmpty() && dates != Choice.LEFT_OUT;
  }

  public boolean takesDecimalMark(TextOptions options) {
    return !options.getDecimalMark().isEmpty() && numbers != Choice.LEFT_OUT;
  }

  /** A name that the header has just so means that column alone, as dx does beside Dx. */
  private static Function<String, Choice> chooser(List<String> names, List<String> listed) {
    if (listed.isEmpty()) {
      return _ -> Choice.OPEN;
    }
    List<String> loose =
        ColumnNames.withoutLayout(listed.stream().filter(name -> !names.contains(name)).toList());
    return name ->
        listed.contains(name) || loose.contains(ColumnNames.withoutLayout(name))
            ? Choice.NAMED
            : Choice.LEFT_OUT;
  }
}
