package org.deskfarm.engine.input;

import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Tells figures that name columns, such as years or a triangle's ages, from a record's. */
final class FirstRowFigures {
  private static final Pattern NUMBER = Pattern.compile("-?\\d{1,18}(\\.\\d{1,18})?");
  private static final Pattern YEAR = Pattern.compile("(19|20)\\d\\d");

  /** So many of a record's figures are seldom in order by chance. */
  private static final int LONG_SERIES = 5;

  private FirstRowFigures() {}

  static boolean isYear(String figure) {
    return YEAR.matcher(figure).matches();
  }

  /** They are in order, and are round, evenly spaced or many. One may come several times. */
  static boolean areSeries(List<String> figures) {
    if (!figures.stream().allMatch(NUMBER.asMatchPredicate())) {
      return false;
    }
    List<BigDecimal> values = figures.stream().distinct().map(BigDecimal::new).toList();
    List<BigDecimal> steps =
        IntStream.range(1, values.size())
            .mapToObj(at -> values.get(at).subtract(values.get(at - 1)).stripTrailingZeros())
            .toList();
    return steps.stream().map(BigDecimal::signum).distinct().count() == 1
        && (values.size() >= LONG_SERIES
            || (steps.size() > 1 && steps.stream().distinct().count() == 1)
            || figures.stream().allMatch(FirstRowFigures::isYear)
            || values.stream().allMatch(each -> each.stripTrailingZeros().precision() <= 2));
  }
}
