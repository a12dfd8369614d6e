package org.deskfarm.engine.input.infer;

import java.math.BigDecimal;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells figures that name columns, such as years or a triangle's ages, from a record's. */
final class FirstRowFigures {
  private static final Pattern NUMBER = Pattern.compile("-?\\d{1,18}(\\.\\d{1,18})?");
  private static final Pattern YEAR = Pattern.compile("(19|20)\\d\\d");

  /** So many of a record's figures are seldom in order by chance. */
  private static final int LONG_SERIES = 5;

  /** So many rows are in order only if they were sorted. */
  private static final int MANY_ROWS = 8;

  private FirstRowFigures() {}

  static boolean isYear(String figure) {
    return YEAR.matcher(figure).matches();
  }

  /** They are in order, and are round, evenly spaced or many. One may come several times. */
  static boolean areSeries(List<String> figures) {
    List<BigDecimal> steps = steps(figures);
    return steps.stream().map(BigDecimal::signum).distinct().count() == 1
        && (areMany(figures)
            || areEvenlySpaced(figures)
            || figures.stream().allMatch(FirstRowFigures::isYear)
            || figures.stream()
                .allMatch(each -> new BigDecimal(each).stripTrailingZeros().precision() <= 2));
  }

  static boolean areEvenlySpaced(List<String> figures) {
    List<BigDecimal> steps = steps(figures);
    return steps.size() > 1 && steps.stream().distinct().count() == 1;
  }

  /** Small counts such as 1, 1, 2, 3, 3 are evenly spaced, but don't explain a long series. */
  static boolean haveStepsLike(List<String> record, List<String> figures) {
    return areEvenlySpaced(record) && (areMany(record) || !areMany(figures));
  }

  private static boolean areMany(List<String> figures) {
    return steps(figures).size() + 1 >= LONG_SERIES;
  }

  /** As 12 and 24 are. */
  static boolean areMultiples(List<String> figures) {
    return areEvenlySpaced(Stream.concat(Stream.of("0"), figures.stream()).toList());
  }

  /**
   * Whether a column's values all differ, and go up or down by one, or are many whole numbers in
   * order.
   */
  static boolean countRows(List<String> values) {
    List<BigDecimal> steps = steps(values);
    return steps.size() == values.size() - 1
        && steps.stream().map(BigDecimal::signum).distinct().count() == 1
        && steps.stream().allMatch(step -> step.scale() <= 0)
        && (steps.size() >= MANY_ROWS
            || steps.stream().allMatch(step -> step.abs().compareTo(BigDecimal.ONE) == 0));
  }

  /**
   * Whether a number is a year as these all are, or is at least half of one and at most twice one.
   */
  static boolean isAmong(String number, List<String> values) {
    if (isYear(number)) {
      return !values.isEmpty() && values.stream().allMatch(FirstRowFigures::isYear);
    }
    double size = sizeOf(number);
    DoubleSummaryStatistics sizes =
        values.stream()
            .filter(NUMBER.asMatchPredicate())
            .mapToDouble(FirstRowFigures::sizeOf)
            // Any column of amounts may have a zero, which says nothing of their size.
            .filter(each -> each > 0 || size == 0)
            .summaryStatistics();
    return sizes.getMin() <= 2 * size && size <= 2 * sizes.getMax();
  }

  private static double sizeOf(String number) {
    return Math.abs(Double.parseDouble(number));
  }

  /** From each distinct one to the next. None unless all are plain numbers. */
  private static List<BigDecimal> steps(List<String> figures) {
    if (!figures.stream().allMatch(NUMBER.asMatchPredicate())) {
      return List.of();
    }
    List<BigDecimal> values = figures.stream().distinct().map(BigDecimal::new).toList();
    return IntStream.range(1, values.size())
        .mapToObj(at -> values.get(at).subtract(values.get(at - 1)).stripTrailingZeros())
        .toList();
  }
}
