package org.deskfarm.sql.plan;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.Form;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.sql.plan.GuessedValues.Origin;
import org.deskfarm.sql.plan.GuessedValues.Value;
import org.jspecify.annotations.Nullable;

/** Finds where a plan would round or overflow only because a column's type was guessed. */
final class DecimalLosses {
  /** How a guessed column must be seen instead. The later cures more. */
  enum Cure {
    WIDE,
    DOUBLE
  }

  private static final Set<String> PRODUCTS = Set.of("*", "multiply");

  /** A type with fewer may not hold an amount. */
  private static final int FEWEST_WHOLE_DIGITS = 14;

  private final GuessedValues values;
  private final Map<Origin, Cure> cures = new HashMap<>();

  /** Values that are not guessed themselves are rounded to these. */
  private final Set<SqlType> tooCoarse = new HashSet<>();

  private DecimalLosses(GuessedValues values) {
    this.values = values;
  }

  /**
   * @param onDoubles of the same statement, with every guessed column a DOUBLE
   */
  static Map<Origin, Cure> cures(GuessedValues values, GuessedValues onDoubles) {
    var losses = new DecimalLosses(values);
    values.all().forEach(losses::check);
    losses.checkConstants(onDoubles);
    values.all().stream()
        .filter(each -> losses.tooCoarse.contains(each.expression().getType()))
        .forEach(each -> losses.need(each.origin(), Cure.DOUBLE));
    return losses.cures;
  }

  private void check(Value value) {
    PlanExpression expression = value.expression();
    SqlType type = expression.getType();
    if (Interpolations.include(expression)) {
      need(value.origin(), Cure.DOUBLE);
    } else if (PRODUCTS.contains(expression.getFunction())) {
      if (type.getPrecision() == ColumnTypes.SHORT_PRECISION || isCramped(type)) {
        needRoom(value);
      }
    } else if (expression.getForm() == Form.CAST && !value.chosen()) {
      SqlType from = expression.getArguments(0).getType();
      if (rounds(from, type) && !value.guessed()) {
        tooCoarse.add(type);
      } else if (rounds(from, type)) {
        need(value.origin(), Cure.DOUBLE);
      } else if (isCramped(type) && wholeDigits(type) < wholeDigits(from)) {
        needRoom(value);
      }
    }
  }

  /** The optimiser has worked out their casts, so only the other plan shows what they were. */
  private void checkConstants(GuessedValues onDoubles) {
    Map<Double, Long> own = counted(values);
    Map<Double, Long> written = counted(onDoubles);
    List<BigDecimal> lost =
        written.keySet().stream()
            .filter(each -> written.getOrDefault(each, 0L) > own.getOrDefault(each, 0L))
            .map(BigDecimal::valueOf)
            .toList();
    for (PlanExpression constant : numbers(values).distinct().toList()) {
      var number = new BigDecimal(constant.getConstant());
      int scale = constant.getType().getScale();
      if (lost.stream()
          .anyMatch(
              each ->
                  each.compareTo(number) != 0
                      && each.setScale(scale, RoundingMode.HALF_UP).compareTo(number) == 0)) {
        tooCoarse.add(constant.getType());
      }
    }
  }

  /** DuckDB keeps to 18 digits unless an operand has more. */
  private void needRoom(Value value) {
    boolean wide = value.expression().getType().getPrecision() > ColumnTypes.SHORT_PRECISION;
    need(value.origin(), wide ? Cure.DOUBLE : Cure.WIDE);
  }

  private void need(@Nullable Origin origin, Cure cure) {
    if (origin != null && cures.get(origin) != Cure.DOUBLE) {
      cures.put(origin, cure);
    }
  }

  private static Map<Double, Long> counted(GuessedValues values) {
    return numbers(values)
        .collect(
            Collectors.groupingBy(
                each -> Double.valueOf(each.getConstant()), Collectors.counting()));
  }

  private static Stream<PlanExpression> numbers(GuessedValues values) {
    return values.all().stream()
        .map(Value::expression)
        .filter(each -> isFractional(each.getType()) && each.getConstant().matches("-?[\\d.].*"));
  }

  private static boolean rounds(SqlType from, SqlType to) {
    if (to.getKind() == Kind.DECIMAL) {
      return from.getKind() == Kind.DECIMAL ? from.getScale() > to.getScale() : isFractional(from);
    }
    return IntStream.range(0, Math.min(from.getMembersCount(), to.getMembersCount()))
        .anyMatch(at -> rounds(from.getMembers(at).getType(), to.getMembers(at).getType()));
  }

  private static boolean isFractional(SqlType type) {
    return type.getKind() == Kind.DECIMAL
        || type.getKind() == Kind.DOUBLE
        || type.getKind() == Kind.FLOAT;
  }

  /** DuckDB gives a result the digits that it needs, up to one of two limits. */
  private static boolean isCramped(SqlType type) {
    return wholeDigits(type) < FEWEST_WHOLE_DIGITS
        && (type.getPrecision() == ColumnTypes.SHORT_PRECISION
            || type.getPrecision() == ColumnTypes.LONG_PRECISION);
  }

  private static int wholeDigits(SqlType type) {
    return type.getPrecision() - type.getScale();
  }
}
