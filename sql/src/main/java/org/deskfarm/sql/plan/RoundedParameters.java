package org.deskfarm.sql.plan;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import com.google.gson.JsonObject;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.sql.plan.ParameterTrials.Binding;

/**
 * Beside whole numbers DuckDB reads the text '01.5' as 2. Beside text it is a code, so only the
 * statement can tell whether such a parameter is safe. It isn't if the statement has more casts
 * that round with the text than with a number in its place, however far from it they stand.
 */
final class RoundedParameters {
  private RoundedParameters() {}

  /**
   * @param places by a parameter's name, what those of one column or list have in common
   * @param binder gives DuckDB's plan of the statement with these values, if it has one
   */
  static void refuse(
      Map<String, PlanExpression> parameters,
      Map<String, Integer> places,
      Function<Map<String, PlanExpression>, Optional<JsonObject>> binder) {
    if (parameters.values().stream().allMatch(value -> decimalsOf(value) <= 0)) {
      return;
    }
    List<String> texts =
        parameters.keySet().stream()
            .filter(name -> decimalsOf(requireNonNull(parameters.get(name))) >= 0)
            .toList();
    Collection<List<String>> groups =
        texts.stream().collect(groupingBy(name -> requireNonNull(places.get(name)))).values();
    refuse(parameters, groups, new ParameterTrials(parameters, binder));
    // Texts that share a column keep each other's casts in the plan.
    if (groups.size() > 1) {
      refuse(parameters, groups, new ParameterTrials(parameters, texts, value -> value, binder));
    }
  }

  private static void refuse(
      Map<String, PlanExpression> parameters,
      Collection<List<String>> groups,
      ParameterTrials trials) {
    for (List<String> alike : groups) {
      String finest =
          alike.stream()
              .max(
                  Comparator.comparingInt(name -> decimalsOf(requireNonNull(parameters.get(name)))))
              .orElseThrow();
      int decimals = decimalsOf(requireNonNull(parameters.get(finest)));
      long asText = decimals == 0 ? 0 : roundings(trials.with(alike, value -> value), decimals);
      if (asText > 0
          && asText
              > roundings(
                  trials
                      .with(alike, value -> QueryParameters.asNumber(value).orElse(value))
                      .or(() -> trials.without(alike)),
                  decimals)) {
        PlanExpression value = requireNonNull(parameters.get(finest));
        throw new RefusedStatementException(
            "$%s %s, which would be rounded to the type of the numbers beside it. Give it as a plain number, with no quotes and no zero in front."
                .formatted(
                    finest,
                    value.hasType()
                        ? "is the text '" + value.getConstant() + "'"
                        : "has a number as text"));
      }
    }
  }

  private static long roundings(Optional<Binding> binding, int decimals) {
    return binding.stream()
        .flatMap(each -> each.casts().stream())
        .filter(cast -> cast.from().isText() && cast.to().isExact() && cast.to().scale() < decimals)
        .count();
  }

  /** Of a text, or the most of a list's. Negative if none spells a number. */
  static int decimalsOf(PlanExpression value) {
    if (value.getType().getKind() != Kind.VARCHAR) {
      return value.getArgumentsList().stream()
          .mapToInt(RoundedParameters::decimalsOf)
          .max()
          .orElse(-1);
    }
    try {
      String text = value.getConstant().strip().replace("_", "");
      return Math.max(0, new BigDecimal(text).stripTrailingZeros().scale());
    } catch (NumberFormatException | ArithmeticException noNumber) {
      return -1;
    }
  }
}
