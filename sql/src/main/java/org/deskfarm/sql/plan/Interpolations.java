package org.deskfarm.sql.plan;

import static org.deskfarm.sql.plan.ParsedStatement.word;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.Locale;
import java.util.Set;
import org.deskfarm.format.wire.PlanExpression;

/** The calls whose value may lie between their arguments', and yet has no more decimals. */
final class Interpolations {
  private static final Set<String> OF_ROWS = Set.of("median", "quantile_cont", "mad", "fill");

  /** In a plan these have become one of {@link #BY_NAME}. */
  private static final Set<String> MACROS = Set.of("list_median", "list_mad");

  /** They take a list, and the name of an aggregate. */
  private static final Set<String> BY_NAME =
      Set.of("aggregate", "array_aggr", "array_aggregate", "list_aggr", "list_aggregate");

  private Interpolations() {}

  static boolean include(PlanExpression call) {
    return OF_ROWS.contains(
        BY_NAME.contains(call.getFunction())
            ? call.getArguments(1).getConstant().toLowerCase(Locale.ROOT)
            : call.getFunction());
  }

  /** Of a node of a syntax tree, in which an aggregate's name may be yet to be worked out. */
  static boolean mayInclude(JsonObject node) {
    String name = word(node, "function_name");
    return OF_ROWS.contains(name)
        || MACROS.contains(name)
        || (BY_NAME.contains(name)
            && node.getAsJsonArray("arguments").asList().stream()
                .noneMatch(Interpolations::namesAnother));
  }

  static boolean takesList(JsonObject call) {
    String name = word(call, "function_name");
    return MACROS.contains(name) || BY_NAME.contains(name);
  }

  private static boolean namesAnother(JsonElement argument) {
    String text = SyntaxTrees.constant(argument.getAsJsonObject().getAsJsonObject("expression"));
    return text.matches("[a-z_]+") && !OF_ROWS.contains(text);
  }
}
