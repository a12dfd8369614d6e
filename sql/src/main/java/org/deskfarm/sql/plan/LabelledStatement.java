package org.deskfarm.sql.plan;

import static org.deskfarm.sql.plan.ParsedStatement.word;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.sql.plan.GuessedValues.Value;

/**
 * A plan doesn't say where in the statement its parts stand. So a trial statement has each written
 * cast, and each percentile's values, inside a struct with a label.
 */
final class LabelledStatement {
  private final SyntaxTrees trees;
  private final JsonObject tree;
  private final Map<String, String> labels = new HashMap<>();

  LabelledStatement(SyntaxTrees trees, String statement) {
    this.trees = trees;
    tree = trees.parse(statement);
  }

  /** As DuckDB prints it, which now and then has another meaning. */
  String unlabelled() {
    return trees.print(tree);
  }

  String trial() {
    return trees.print(trees.edit(tree, this::labelled));
  }

  /**
   * The statement, in which percentiles take as doubles the values that the trial found guessed.
   */
  String withPercentilesOfDoubles(GuessedValues trial) {
    Map<String, List<Value>> found =
        trial.all().stream()
            .collect(Collectors.groupingBy(each -> GuessedValues.label(each.expression())));
    return trees.print(
        trees.edit(
            tree,
            (written, node) -> {
              if (isPercentile(node)) {
                cast(node, found.getOrDefault(label(written), List.of()));
              }
              return node;
            }));
  }

  private JsonObject labelled(JsonObject written, JsonObject node) {
    if (isPercentile(node)) {
      wrapOperand(node, inStruct(label(written)));
    } else if (word(node, "class").equals("cast")
        && node.toString().matches("(?s).*\"(COLUMN_REF|STAR)\".*")) {
      return trees.wrap(node, inStruct(GuessedValues.CHOSEN));
    }
    return node;
  }

  /**
   * One call may stand for several, as with {@code COLUMNS}, and the others must keep their types.
   */
  private void cast(JsonObject call, List<Value> structs) {
    if (structs.stream().anyMatch(Value::guessed)
        && structs.stream()
            .allMatch(each -> each.guessed() || type(each).getKind() == Kind.DOUBLE)) {
      wrapOperand(
          call, Interpolations.takesList(call) ? "CAST(x AS DOUBLE[])" : "CAST(x AS DOUBLE)");
    }
  }

  private void wrapOperand(JsonObject call, String template) {
    JsonArray operands = call.getAsJsonArray("arguments");
    // WITHIN GROUP has the values in its order.
    if (operands.size() == 1
        && word(call, "function_name").equals("quantile_cont")
        && call.get("order_bys") instanceof JsonObject order) {
      operands = order.getAsJsonArray("orders");
    }
    if (!operands.isEmpty() && operands.get(0) instanceof JsonObject first) {
      first.add("expression", trees.wrap(first.getAsJsonObject("expression"), template));
    }
  }

  /** Calls that may be equal share one, so that a SELECT still matches its GROUP BY. */
  private String label(JsonObject call) {
    String shape =
        SyntaxTrees.copy(
                call,
                (_, node) -> {
                  PlanJson.REMARKS.forEach(node::remove);
                  if (node.get("column_names") instanceof JsonArray names) {
                    node.add("column_names", names.asList().getLast());
                  }
                  return node;
                })
            .toString()
            .toLowerCase(Locale.ROOT);
    return labels.computeIfAbsent(shape, _ -> "deskfarm_call_" + labels.size());
  }

  /** It has the value's own type and value. Without the list, the optimiser would remove it. */
  private static String inStruct(String label) {
    return "struct_extract(list_extract(list_value(struct_pack(%s := x)), 1), '%s')"
        .formatted(label, label);
  }

  /** That of its value, or of that list's elements. */
  private static SqlType type(Value struct) {
    SqlType type = struct.expression().getArguments(0).getType();
    return type.getKind() == Kind.LIST ? type.getMembers(0).getType() : type;
  }

  /** In paid.median(), only the binder knows that paid is the argument. */
  private static boolean isPercentile(JsonObject node) {
    return Interpolations.mayInclude(node) && word(node, "schema").isEmpty();
  }
}
