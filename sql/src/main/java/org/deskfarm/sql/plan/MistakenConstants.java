package org.deskfarm.sql.plan;

import static org.deskfarm.sql.plan.ParsedStatement.word;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.deskfarm.format.wire.QueryPlan;

/**
 * Hides in subqueries the constants on which DuckDB 2.0.0 goes wrong, so that it takes them for
 * columns. It merges calls whose constants are equal but act differently, as 1 month and 30 days
 * do, and 0.0 and -0.0. And it can drop a side of an OR that compares a time's date with infinity.
 */
final class MistakenConstants {
  /** A constant, with its type and hash, which equal ones share, and its text, which they don't. */
  private record Constant(JsonObject typed, String likeness, String text) {}

  /** The types that a quoted text may silently take, of those that have such constants. */
  private static final Set<String> TYPES = Set.of("INTERVAL", "DATE", "DOUBLE", "FLOAT");

  private final SyntaxTrees trees;
  private final JsonObject tree;

  /** By where a quoted text stands, the type that DuckDB gives it. */
  private final Map<String, String> typesOfTexts = new HashMap<>();

  /** The statement's largest constant expressions, each with the same under its type's cast. */
  private final IdentityHashMap<JsonObject, JsonObject> found = new IdentityHashMap<>();

  private final List<JsonObject> inOrder = new ArrayList<>();
  private boolean takesDates;
  private boolean hasOr;

  private MistakenConstants(String statement, SyntaxTrees trees) {
    this.trees = trees;
    tree = trees.parse(statement);
    trees.plan(statement, false).ifPresent(this::readCasts);
    // Any plain 0 may become one of these.
    SyntaxTrees.items(trees.parse("SELECT 0::DOUBLE, 0::FLOAT"))
        .forEach(zero -> inOrder.add(zero.getAsJsonObject()));
    find(tree);
  }

  /**
   * The same statement, which is also the same text if it has no such constant.
   *
   * @param planner gives a statement's plan, unless it is refused
   */
  static String hide(
      String statement, SyntaxTrees trees, Function<String, Optional<QueryPlan>> planner) {
    var constants = new MistakenConstants(statement, trees);
    List<Constant> all = constants.evaluate();
    List<Constant> mistaken = constants.mistaken(all);
    Optional<QueryPlan> plain = mistaken.isEmpty() ? Optional.empty() : planner.apply(statement);
    if (plain.isEmpty()) {
      return statement;
    }
    // DuckDB's print of a statement now and then has another meaning. Its plan of this one may
    // differ by chance, if it has an infinite date.
    boolean printable =
        mistaken.stream().anyMatch(MistakenConstants::isInfiniteDate)
            || plain.equals(planner.apply(constants.hiding(List.of())));
    // Some places take no subquery, so the other one of a pair may have to be hidden.
    return Stream.of(mistaken, constants.mistaken(all.reversed()))
        .filter(_ -> printable)
        .map(constants::hiding)
        .filter(each -> planner.apply(each).isPresent())
        .findFirst()
        .orElseThrow(
            () ->
                new RefusedStatementException(
                    ("DuckDB may take the constant %s for another, as it takes 30 days for 1 month"
                            + " and -0.0 for 0.0. Select it in a WITH, and use that column here.")
                        .formatted(mistaken.getFirst().text())));
  }

  /** Of equal constants, those that are written as the first one is may stay. */
  private List<Constant> mistaken(List<Constant> all) {
    Map<String, String> first = new HashMap<>();
    all.stream()
        .filter(each -> each.text().equals("0.0"))
        .forEach(zero -> first.put(zero.likeness(), zero.text()));
    return all.stream()
        .filter(
            each ->
                !first.computeIfAbsent(each.likeness(), _ -> each.text()).equals(each.text())
                    || (takesDates && hasOr && isInfiniteDate(each)))
        .toList();
  }

  private static boolean isInfiniteDate(Constant constant) {
    return constant.likeness().startsWith("DATE ") && constant.text().endsWith("infinity");
  }

  private String hiding(List<Constant> hidden) {
    IdentityHashMap<JsonObject, JsonObject> subqueries = new IdentityHashMap<>();
    hidden.forEach(each -> subqueries.put(each.typed(), trees.wrap(each.typed(), "(SELECT x)")));
    JsonObject edited =
        trees.edit(tree, (written, copy) -> subqueries.getOrDefault(found.get(written), copy));
    return StatementText.withBareValues(trees.print(edited));
  }

  /** The optimiser does it, since an error of a real query would end the transaction. */
  private List<Constant> evaluate() {
    if (found.isEmpty()) {
      return List.of();
    }
    JsonObject select = trees.parse("SELECT 1");
    List<JsonElement> items = SyntaxTrees.items(select).asList();
    items.clear();
    inOrder.forEach(
        each -> items.add(trees.wrap(each, "typeof(x) || ' ' || hash(x) || '=' || x::VARCHAR")));
    List<PlanJson> values =
        trees
            .plan(trees.print(select), true)
            .map(plan -> PlanJson.of(plan).objects("plans").getFirst().objects("expressions"))
            .orElse(List.of());
    List<Constant> constants = new ArrayList<>();
    for (int at = 0; at < values.size(); at++) {
      PlanJson value = values.get(at);
      if (value.has("value") && value.object("value").has("value")) {
        String[] parts = value.object("value").text("value").split("=", 2);
        constants.add(new Constant(inOrder.get(at), parts[0], parts[1]));
      }
    }
    return constants;
  }

  private void readCasts(JsonObject plan) {
    SyntaxTrees.visit(
        plan,
        node -> {
          hasOr |= word(node, "type").equals("conjunction_or");
          if (word(node, "type").equals("operator_cast")) {
            PlanJson cast = PlanJson.of(node);
            PlanJson value = cast.objects("children").getFirst();
            String type = cast.object("return_type").text("id");
            if (value.has("return_type")) {
              takesDates |=
                  type.equals("DATE") && value.object("return_type").text("id").equals("TIMESTAMP");
            } else if (TYPES.contains(type) && value.has("query_location")) {
              typesOfTexts.put(value.text("query_location"), type);
            }
          }
        });
  }

  private void find(JsonElement element) {
    if (element instanceof JsonArray list) {
      list.forEach(this::find);
    } else if (element instanceof JsonObject node) {
      if (word(node, "class").equals("constant")) {
        findLiteral(node);
      } else if (isConstant(node)) {
        add(node, node);
      } else if (word(node, "type").startsWith("compare_")) {
        // Equal constants compare alike, and an IN may list thousands.
        node.asMap().values().stream()
            .flatMap(
                each -> each instanceof JsonArray all ? all.asList().stream() : Stream.of(each))
            .filter(each -> !isFiniteLiteral(each))
            .forEach(this::find);
      } else if (word(node, "type").equals("table_function")) {
        node.getAsJsonObject("function").asMap().values().forEach(this::find);
      } else if (!word(node, "type").equals("expression_list")) {
        // The rows of a VALUES are never merged.
        node.asMap().values().forEach(this::find);
      }
    }
  }

  private void findLiteral(JsonObject node) {
    JsonObject literal = node.getAsJsonObject("literal");
    String type = typesOfTexts.get(word(node, "query_location"));
    if (word(literal, "kind").equals("string") && type != null) {
      add(node, trees.wrap(node, "x::" + type));
    } else if (word(literal, "kind").equals("numeric") && word(literal, "text").matches("-.*e.*")) {
      add(node, node);
    }
  }

  private static boolean isFiniteLiteral(JsonElement element) {
    return element instanceof JsonObject node
        && (word(node, "class").equals("cast")
            ? isFiniteLiteral(node.get("child"))
            : node.get("literal") instanceof JsonObject literal
                && !word(literal, "text").contains("inf"));
  }

  private void add(JsonObject written, JsonObject typed) {
    found.put(written, typed);
    inOrder.add(typed);
  }

  private static boolean isConstant(JsonObject node) {
    String function = word(node, "function_name");
    return switch (word(node, "class")) {
      case "constant" -> true;
      case "cast" -> isConstant(node.getAsJsonObject("child"));
      case "function" ->
          (KnownFunctions.SCALAR.contains(function) || function.equals("getvariable"))
              && node.getAsJsonArray("arguments").asList().stream()
                  .allMatch(
                      each -> isConstant(each.getAsJsonObject().getAsJsonObject("expression")));
      default -> false;
    };
  }
}
