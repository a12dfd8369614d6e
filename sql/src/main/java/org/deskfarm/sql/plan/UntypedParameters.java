package org.deskfarm.sql.plan;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.sql.plan.ParameterTrials.Binding;
import org.deskfarm.sql.plan.ParameterTrials.Cast;

/**
 * Gives each {@link QueryParameters#untyped} parameter the reading that the statement wants: the
 * first of those that it takes with the fewest conversions to and from text.
 */
final class UntypedParameters {
  private UntypedParameters() {}

  /**
   * @param places by a parameter's name, what those of one column or list have in common
   * @param binder gives DuckDB's plan of the statement with these values, if it has one
   */
  static Map<String, PlanExpression> settle(
      Map<String, PlanExpression> parameters,
      Map<String, Integer> places,
      Function<Map<String, PlanExpression>, Optional<JsonObject>> binder) {
    List<String> untyped =
        parameters.keySet().stream()
            .filter(name -> QueryParameters.isUntyped(requireNonNull(parameters.get(name))))
            .toList();
    if (untyped.isEmpty()) {
      return parameters;
    }
    var trials =
        new ParameterTrials(
            parameters, untyped, value -> value.getArgumentsList().getLast(), binder);
    Map<String, PlanExpression> settled = new HashMap<>(parameters);
    List<List<String>> plain = new ArrayList<>();
    Collection<List<String>> groups =
        untyped.stream()
            .collect(
                groupingBy(
                    name ->
                        List.of(
                            requireNonNull(places.get(name)),
                            outline(requireNonNull(parameters.get(name))))))
            .values();
    for (List<String> alike : groups) {
      if (choose(trials, alike, parameters, settled) == 0) {
        plain.add(alike);
      }
    }
    // DuckDB drops a call with a NULL, as in coalesce(paid, $1) * $2, and the casts within it.
    for (List<String> alike : groups.size() > 1 ? plain : List.<List<String>>of()) {
      Map<String, PlanExpression> others = new HashMap<>(settled);
      alike.forEach(name -> others.put(name, requireNonNull(parameters.get(name))));
      var _ = choose(new ParameterTrials(others, binder), alike, parameters, settled);
    }
    return settled;
  }

  private static int choose(
      ParameterTrials trials,
      List<String> alike,
      Map<String, PlanExpression> parameters,
      Map<String, PlanExpression> settled) {
    int readings = requireNonNull(parameters.get(alike.getFirst())).getArgumentsCount();
    int decimals =
        alike.stream()
            .mapToInt(name -> RoundedParameters.decimalsOf(requireNonNull(parameters.get(name))))
            .max()
            .orElseThrow();
    int reading = best(trials, alike, readings, decimals);
    alike.forEach(
        name -> settled.put(name, requireNonNull(parameters.get(name)).getArguments(reading)));
    return reading;
  }

  /** Numbers, lists and bytes are tried apart. */
  private static List<String> outline(PlanExpression untyped) {
    return untyped.getArgumentsList().stream()
        .map(each -> QueryParameters.isNumber(each) ? "" : each.getType().getKind().name())
        .toList();
  }

  /** If none fits, planning with the first one says why. */
  private static int best(ParameterTrials trials, List<String> names, int readings, int decimals) {
    int best = 0;
    Binding kept = null;
    for (int reading = 0; reading < readings; reading++) {
      int tried = reading;
      Binding binding = trials.with(names, value -> value.getArguments(tried)).orElse(null);
      if (binding == null) {
        continue;
      }
      if (kept == null || conversions(binding, decimals) < conversions(kept, decimals)) {
        best = reading;
        kept = binding;
      } else if (conversions(binding, decimals) == conversions(kept, decimals)
          && binding.callsOnLists() > kept.callsOnLists()) {
        throw new RefusedStatementException(
            "$%s came with no type, and may be a text or a list here. Write $%1$s::VARCHAR or $%1$s::VARCHAR[]."
                .formatted(names.getFirst()));
      }
    }
    return best;
  }

  private static long conversions(Binding binding, int decimals) {
    return binding.casts().stream()
        .filter(cast -> converts(cast) && !isAskedAndExact(cast, decimals))
        .count();
  }

  /** A statement that casts a text to a number may also want the text, as with the code '01'. */
  private static boolean isAskedAndExact(Cast cast, int decimals) {
    return cast.written()
        && cast.to().isExact()
        && !cast.from().list()
        && !cast.to().list()
        && cast.to().scale() >= decimals;
  }

  /** A DOUBLE is read best from its text, and dates and the like have no other reading. */
  private static boolean converts(Cast cast) {
    ParameterTrials.Type from = cast.from();
    ParameterTrials.Type to = cast.to();
    if (from.isText() && to.isText()) {
      return from.list() != to.list();
    }
    return from.isText()
        ? to.isExact() || to.name().equals("BLOB") || to.list() != from.list()
        : to.isText() && !from.name().matches("\"?NULL\"?");
  }
}
