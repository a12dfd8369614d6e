package org.deskfarm.sql.plan;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.plan.GuessedValues.Value;

/** The optimiser works out a constant's cast, so only a plan on doubles shows what was written. */
final class RoundedConstants {
  private RoundedConstants() {}

  /**
   * Gives, for each constant that seems rounded, a type with all the written decimals.
   *
   * @param onDoubles of the same statement, with every guessed column a DOUBLE
   */
  static Map<PlanExpression, SqlType> find(GuessedValues values, GuessedValues onDoubles) {
    Map<Double, Long> own = counted(values);
    Map<Double, Long> written = counted(onDoubles);
    List<BigDecimal> lost =
        written.keySet().stream()
            .filter(each -> written.getOrDefault(each, 0L) > own.getOrDefault(each, 0L))
            .map(BigDecimal::valueOf)
            .toList();
    Map<PlanExpression, SqlType> found = new HashMap<>();
    for (PlanExpression constant : numbers(values).distinct().toList()) {
      var number = new BigDecimal(constant.getConstant());
      int scale = constant.getType().getScale();
      lost.stream()
          .filter(
              each ->
                  each.compareTo(number) != 0
                      && each.setScale(scale, RoundingMode.HALF_UP).compareTo(number) == 0)
          .mapToInt(each -> each.stripTrailingZeros().scale())
          .max()
          .ifPresent(
              decimals ->
                  found.put(constant, SqlTypes.decimal(ColumnTypes.LONG_PRECISION, decimals)));
    }
    return found;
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
        .filter(
            each ->
                DecimalLosses.isFractional(each.getType())
                    && each.getConstant().matches("-?[\\d.].*"));
  }
}
