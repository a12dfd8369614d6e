package org.deskfarm.engine.input.infer;

import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.deskfarm.engine.input.scan.NullWords;
import org.deskfarm.engine.input.values.SpelledNumber;

/**
 * What a file's first rows show of its columns, and so which rows don't belong among them. Every
 * split has those rows, so all judge alike.
 */
final class UsualValues {
  /** Fewer rows show nothing. */
  private static final int LEAST_ROWS = 2;

  private static final int MOST_LEVELS = 4;

  /** A spreadsheet adds what it holds, and shows it rounded. */
  private static final double ROUNDED_DOWN = 0.99;

  /** Thousands, as in $000. Nobody writes a zero so. */
  private static final Pattern THOUSANDS = Pattern.compile("\\D+000\\D*");

  private static final Pattern CENTS = Pattern.compile(".*\\d[.,]\\d\\d");

  private final List<List<String>> rows;
  private final List<String> names;
  private final int width;
  private final NullWords nullWords;

  UsualValues(Header header) {
    names = header.names();
    width = names.size();
    nullWords = header.nullWords();
    rows = header.sample().stream().filter(row -> row.size() >= width).toList();
  }

  /**
   * Whether the first row has nothing but words or dashes above columns of figures, as units are. A
   * spreadsheet's error stands for a figure, and so does a code that is alone in its row.
   */
  boolean startsWithUnits() {
    if (rows.size() <= LEAST_ROWS) {
      return false;
    }
    List<String> first = rows.getFirst();
    List<List<String>> beneath = rows.subList(1, rows.size());
    List<Integer> filled =
        columns().filter(c -> !HeaderCheck.isNull(first.get(c))).boxed().toList();
    boolean dashed =
        columns().anyMatch(c -> first.get(c).equals("-") && holdsFigures(beneath, c))
            && beneath.stream().noneMatch(row -> row.contains("-"));
    List<Integer> aboveFigures = filled.stream().filter(c -> holdsFigures(beneath, c)).toList();
    return (dashed || !filled.isEmpty())
        && (aboveFigures.equals(filled) || aboveFigures.size() > 1)
        && !(filled.size() == 1
            && first.get(filled.getFirst()).chars().anyMatch(c -> c >= '1' && c <= '9'))
        && aboveFigures.stream().map(first::get).allMatch(UsualValues::mayBeUnit);
  }

  /**
   * Whether the first row has several words above figures or codes. One alone may stand for a value
   * that isn't known yet, and so may any above codes if the row has amounts.
   */
  boolean startsWithNames() {
    if (rows.size() <= LEAST_ROWS) {
      return false;
    }
    boolean aboveCodesToo = !startsWithAmounts();
    return columns()
            .filter(column -> startsWithName(column, aboveCodesToo))
            .mapToObj(rows.getFirst()::get)
            .distinct()
            .count()
        > 1;
  }

  private boolean startsWithName(int column, boolean aboveCodesToo) {
    String first = rows.getFirst().get(column);
    List<List<String>> beneath = rows.subList(1, rows.size());
    return !HeaderCheck.isNull(first)
        && mayBeUnit(first)
        && first.chars().anyMatch(Character::isLetter)
        && (holdsFigures(beneath, column)
            || (aboveCodesToo
                && !hasDigit(first)
                && beneath.stream().allMatch(row -> hasDigit(row.get(column)))));
  }

  /** Figures that are no years or ages, and so name no columns. */
  private boolean startsWithAmounts() {
    List<String> figures = rows.getFirst().stream().filter(HeaderCheck::isFigure).toList();
    return figures.size() == 1
        ? CENTS.matcher(figures.getFirst()).matches()
        : !figures.isEmpty() && !FirstRowFigures.areSeries(figures);
  }

  private static boolean hasDigit(String value) {
    return value.chars().anyMatch(Character::isDigit);
  }

  private static boolean mayBeUnit(String value) {
    return !value.startsWith("#")
        && (!HeaderCheck.isFigure(value) || THOUSANDS.matcher(value).matches());
  }

  /**
   * Whether the first row's figures are years or ages that name their columns. Then the header
   * leaves a column without a name of its own, or only this row lacks its first value.
   */
  boolean startsWithPeriods() {
    if (rows.size() < LEAST_ROWS) {
      return false;
    }
    List<String> first = rows.getFirst();
    List<List<String>> beneath = rows.subList(1, rows.size());
    List<Integer> places =
        columns().skip(1).filter(c -> HeaderCheck.isFigure(first.get(c))).boxed().toList();
    List<String> figures = places.stream().map(first::get).toList();
    boolean years =
        figures.stream().allMatch(FirstRowFigures::isYear)
            && places.stream()
                .noneMatch(
                    c -> beneath.stream().allMatch(row -> FirstRowFigures.isYear(row.get(c))));
    // pandas leaves the first columns, its index, without names.
    long index = names.stream().takeWhile(String::isEmpty).count();
    boolean unnamed =
        places.stream()
            .anyMatch(
                c ->
                    c >= index
                        && (names.get(c).isEmpty()
                            || (years && names.get(c).equals(names.get(c - 1)))));
    boolean unlabelled =
        first.getFirst().isEmpty() && beneath.stream().noneMatch(row -> row.getFirst().isEmpty());
    return !figures.isEmpty()
        && ((years && (unnamed || unlabelled))
            || (unnamed && (unlabelled || FirstRowFigures.areSeries(figures))));
  }

  /**
   * How many rows pandas's header has if its columns have levels, or else 0. The first repeats its
   * names, and the last names only the index.
   */
  int rowsOfLevelledHeader() {
    List<String> named = names.stream().filter(name -> !name.isEmpty()).toList();
    if (Set.copyOf(named).size() == named.size() || !names.getFirst().isEmpty()) {
      return 0;
    }
    return IntStream.range(1, Math.min(rows.size(), MOST_LEVELS))
        .filter(
            r -> columns().allMatch(c -> names.get(c).isEmpty() != rows.get(r).get(c).isEmpty()))
        .map(r -> r + 2)
        .findFirst()
        .orElse(0);
  }

  /** False if no row can be {@link #isBareTotal such a total}. */
  boolean mayHaveBareTotals() {
    return width > 1
        && rows.size() >= LEAST_ROWS
        && rows.stream().filter(row -> row.getFirst().isEmpty()).distinct().count() <= 1;
  }

  /**
   * Figures alone, with no first value though the other rows have one, and a figure as large as
   * theirs together.
   */
  boolean isBareTotal(List<String> values, String decimalMark) {
    if (values.size() < width
        || !values.stream().allMatch(value -> value.isEmpty() || HeaderCheck.isFigure(value))) {
      return false;
    }
    List<List<String>> others = rows.stream().filter(row -> !row.equals(values)).toList();
    for (int column = 1; column < width; column++) {
      double sum = 0;
      int terms = 0;
      for (List<String> row : others) {
        double term = amount(row.get(column), decimalMark);
        sum += term;
        terms += term != 0 ? 1 : 0;
      }
      if (terms >= LEAST_ROWS
          && sum != 0
          && amount(values.get(column), decimalMark) / sum >= ROUNDED_DOWN) {
        return others.stream().noneMatch(row -> row.getFirst().isEmpty());
      }
    }
    return false;
  }

  /** Whether one of the first rows has the others' sum, in some column from this one on. */
  boolean isSumOfOthers(List<String> total, int firstColumn, String decimalMark) {
    for (int column = firstColumn; column < width; column++) {
      double own = amount(total.get(column), decimalMark);
      double sum = -own;
      int terms = 0;
      for (List<String> row : rows) {
        double term = amount(row.get(column), decimalMark);
        sum += term;
        terms += term != 0 ? 1 : 0;
      }
      if (terms > LEAST_ROWS && own / sum >= ROUNDED_DOWN && sum / own >= ROUNDED_DOWN) {
        return true;
      }
    }
    return false;
  }

  /**
   * False if each figure of one of the first rows is too small or too large to be the others' sum,
   * mean or extreme.
   */
  boolean maySumUpOthers(List<String> total, int firstColumn, String decimalMark) {
    return IntStream.range(firstColumn, width)
        .filter(column -> HeaderCheck.isFigure(total.get(column)))
        .anyMatch(column -> isWithinOthers(total, column, decimalMark));
  }

  private boolean isWithinOthers(List<String> total, int column, String decimalMark) {
    double least = Double.POSITIVE_INFINITY;
    double most = 0;
    for (List<String> row : rows) {
      double term = amount(row.get(column), decimalMark);
      if (term <= 0) {
        // With a blank, a loss or an unknown spelling, the bounds say too little.
        return true;
      } else if (!row.equals(total)) {
        least = Math.min(least, term);
        most += term;
      }
    }
    double own = amount(total.get(column), decimalMark);
    return own >= least * ROUNDED_DOWN && own * ROUNDED_DOWN <= most;
  }

  private static double amount(String written, String decimalMark) {
    BigDecimal value = SpelledNumber.valueOf(written, decimalMark.isEmpty() ? "." : decimalMark);
    return value == null ? 0 : value.doubleValue();
  }

  /**
   * Whether each of these lines would be a whole row if quotes were text, with figures wherever the
   * first rows have them. A note seldom fits so well.
   *
   * @param column of the quoted value, whose lines they are
   */
  boolean areWholeRows(List<String> lines, int column) {
    boolean anyFigure = false;
    for (int line = 0; line < lines.size(); line++) {
      List<String> values = Header.respell(nullWords, List.of(lines.get(line).split(",", -1)));
      int first = line == 0 ? column : 0;
      if (first + values.size() != (line == lines.size() - 1 ? column + 1 : width)) {
        return false;
      }
      for (int at = 0; at < values.size(); at++) {
        String value = values.get(at).strip();
        if (holdsFigures(rows, first + at) && !HeaderCheck.isNull(value)) {
          if (!HeaderCheck.isFigure(value)) {
            return false;
          }
          anyFigure = true;
        }
      }
    }
    return anyFigure;
  }

  private IntStream columns() {
    return IntStream.range(0, width);
  }

  static boolean holdsFigures(List<List<String>> rows, int column) {
    List<String> filled =
        rows.stream().map(row -> row.get(column)).filter(v -> !HeaderCheck.isNull(v)).toList();
    return !filled.isEmpty() && filled.stream().allMatch(HeaderCheck::isFigure);
  }
}
