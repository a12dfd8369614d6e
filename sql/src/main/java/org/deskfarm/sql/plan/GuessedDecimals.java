package org.deskfarm.sql.plan;

import static org.deskfarm.sql.plan.ParsedStatement.word;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.sql.plan.GuessedValues.Value;

/**
 * Keeps a guessed DECIMAL from giving a worse answer than a DOUBLE would: DuckDB cuts its
 * percentiles to its scale, and its products to 18 digits.
 *
 * <p>The casts go into the statement, since all the types above them follow from theirs. To find
 * where, a trial statement is planned in which each such call is inside a struct with a label.
 */
final class GuessedDecimals {
  /** An exact product with more decimals would have under 14 whole digits. */
  private static final int MOST_EXACT_SCALE = 24;

  private static final String AS_DOUBLE = "CAST(x AS DOUBLE)";
  private static final String AS_DOUBLES = "CAST(x AS DOUBLE[])";

  /** Unlike a cast, it keeps whatever scale the value has, and leaves a DOUBLE as it is. */
  private static final String WIDENED = "coalesce(x, NULL::DECIMAL(19, 0))";

  /**
   * A statement with its casts.
   *
   * @param guessedResults the places of the answer's columns whose types nobody chose
   */
  record Rewritten(String statement, List<Integer> guessedResults) {}

  private final SyntaxTrees trees;
  private final Function<String, QueryPlan> planner;
  private final Map<String, String> labels = new HashMap<>();

  GuessedDecimals(SyntaxTrees trees, Function<String, QueryPlan> planner) {
    this.trees = trees;
    this.planner = planner;
  }

  Rewritten rewrite(String statement) {
    JsonObject tree = trees.parse(statement);
    QueryPlan plain;
    try {
      plain = planner.apply(statement);
    } catch (RefusedStatementException refusal) {
      if (!String.valueOf(refusal.getMessage()).contains("Needed scale")) {
        // Planning it in earnest explains the refusal.
        return new Rewritten(statement, List.of());
      }
      try {
        return withCasts(statement, tree, true);
      } catch (RefusedStatementException _) {
        throw refusal;
      }
    }
    var values = new GuessedValues(plain);
    List<PlanExpression> calls =
        values.all().stream().filter(Value::guessed).map(Value::expression).toList();
    boolean cut = calls.stream().anyMatch(Interpolations::include);
    boolean multiplies = calls.stream().anyMatch(call -> call.getFunction().equals("*"));
    try {
      if (cut || multiplies || !values.results().isEmpty()) {
        if (!planner.apply(trees.print(tree)).equals(plain)) {
          throw RefusedStatementException.unsupported("what DuckDB prints with another meaning");
        }
        return withCasts(statement, tree, false);
      }
    } catch (RefusedStatementException _) {
      // A product that is left as it is fails if it overflows, but a percentile would just be
      // wrong.
      if (cut) {
        throw new RefusedStatementException(
            "A median or a percentile here would be cut to as many decimals as its column has. Cast"
                + " its values with ::DOUBLE.");
      }
    }
    return new Rewritten(statement, values.results());
  }

  /**
   * @param overlong some product has more decimals than any DECIMAL, so the trial can only add
   */
  private Rewritten withCasts(String statement, JsonObject tree, boolean overlong) {
    JsonObject trial = trees.edit(tree, (written, node) -> labelled(written, node, overlong));
    var values = new GuessedValues(planner.apply(trees.print(trial)));
    Map<String, List<Value>> found =
        values.all().stream()
            .collect(Collectors.groupingBy(each -> GuessedValues.label(each.expression())));
    JsonObject cast =
        trees.edit(
            tree,
            (written, node) -> {
              if (isProduct(node) || Interpolations.mayInclude(node)) {
                cast(node, found.getOrDefault(label(written), List.of()), overlong);
              }
              return node;
            });
    return new Rewritten(cast.equals(tree) ? statement : trees.print(cast), values.results());
  }

  private JsonObject labelled(JsonObject written, JsonObject node, boolean overlong) {
    if (isProduct(node)) {
      if (overlong) {
        node.addProperty("function_name", "+");
        node.add("qualified_name", trees.wrap(node, "x + 1").get("qualified_name"));
      }
      return trees.wrap(node, inStruct(label(written)));
    } else if (Interpolations.mayInclude(node)) {
      if (!word(node, "schema").isEmpty()) {
        // In paid.median(), only the binder knows that paid is the argument.
        throw RefusedStatementException.unsupported("a percentile after a dot");
      }
      wrapOperand(node, inStruct(label(written)));
    } else if (word(node, "class").equals("cast") && node.toString().contains("COLUMN_REF")) {
      return trees.wrap(node, inStruct(GuessedValues.CHOSEN));
    }
    return node;
  }

  /** One call may stand for several, as with {@code COLUMNS}. */
  private void cast(JsonObject call, List<Value> structs, boolean overlong) {
    List<SqlType> guessed =
        structs.stream().filter(Value::guessed).map(GuessedDecimals::type).toList();
    String template;
    if (guessed.stream()
        .anyMatch(
            type ->
                Interpolations.mayInclude(call)
                    || overlong
                    || type.getScale() > MOST_EXACT_SCALE)) {
      template = Interpolations.takesList(call) ? AS_DOUBLES : AS_DOUBLE;
    } else if (guessed.stream()
        .anyMatch(type -> type.getPrecision() == ColumnTypes.SHORT_PRECISION)) {
      template = WIDENED;
    } else {
      return;
    }
    if (structs.stream().anyMatch(each -> type(each).getKindValue() > Kind.DECIMAL_VALUE)) {
      throw RefusedStatementException.unsupported("one call on both numbers and other values");
    }
    wrapOperand(call, template);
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

  private static boolean isProduct(JsonObject node) {
    return word(node, "function_name").equals("*");
  }
}
