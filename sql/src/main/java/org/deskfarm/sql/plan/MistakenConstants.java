package org.deskfarm.sql.plan;

import static java.util.Objects.requireNonNull;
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
import java.util.stream.Collectors;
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

  /** The classes of expression that may be constant if all their parts are. */
  private static final Set<String> FOLDED =
      Set.of(
          "constant",
          "cast",
          "type",
          "function",
          "operator",
          "case",
          "comparison",
          "conjunction",
          "between");

  private final String statement;
  private final SyntaxTrees trees;
  private final JsonObject tree;

  /** By where a quoted text stands, the type that DuckDB gives it. */
  private final Map<String, String> typesOfTexts = new HashMap<>();

  /**
   * The statement's largest expressions without columns, each with the same under its type's cast.
   */
  private final IdentityHashMap<JsonObject, JsonObject> found = new IdentityHashMap<>();

  private final List<JsonObject> unevaluated = new ArrayList<>();
  private final List<Constant> all = new ArrayList<>();
  private boolean takesDates;
  private boolean hasOr;

  private MistakenConstants(String statement, SyntaxTrees trees) {
    this.statement = statement;
    this.trees = trees;
    tree = trees.parse(statement);
    trees.plan(statement, false).ifPresent(this::readCasts);
    find(tree);
    if (!found.isEmpty()) {
      // Any plain 0 may become one of these.
      find(SyntaxTrees.items(trees.parse("SELECT 0::DOUBLE, 0::FLOAT")));
    }
    while (!unevaluated.isEmpty()) {
      List<JsonObject> round = List.copyOf(unevaluated);
      unevaluated.clear();
      evaluate(round);
    }
  }

  /**
   * The same statement, which is also the same text if it has no such constant.
   *
   * @param planner gives a statement's plan, unless it is refused
   */
  static String hide(
      String statement, SyntaxTrees trees, Function<String, Optional<QueryPlan>> planner) {
    var written = new MistakenConstants(statement, trees);
    var aliases = new ReusedAliases(trees, written.tree);
    boolean suspect =
        !written.texts().isEmpty()
            || aliases
                .allSpeltOutIfAny(MistakenConstants::mayBeConstant)
                .filter(each -> !new MistakenConstants(each, trees).texts().isEmpty())
                .isPresent();
    Optional<QueryPlan> plain = suspect ? planner.apply(statement) : Optional.empty();
    if (plain.isEmpty()) {
      return statement;
    }
    // An alias may stand for a constant, and one that is used again may hold no subquery.
    MistakenConstants full =
        aliases
            .speltOut(each -> plain.equals(planner.apply(each)))
            .map(each -> new MistakenConstants(each, trees))
            .orElse(written);
    if (full.texts().isEmpty() && written.texts().isEmpty()) {
      return statement;
    }
    return full.hidden(plain, planner)
        .or(
            () ->
                full != written && full.texts().equals(written.texts())
                    ? written.hidden(plain, planner)
                    : Optional.empty())
        .orElseThrow((full.texts().isEmpty() ? written : full)::refusal);
  }

  private Set<String> texts() {
    return mistaken(all).stream().map(Constant::text).collect(Collectors.toSet());
  }

  private Optional<String> hidden(
      Optional<QueryPlan> plain, Function<String, Optional<QueryPlan>> planner) {
    List<Constant> mistaken = mistaken(all);
    if (mistaken.isEmpty()) {
      return Optional.of(statement);
    }
    // DuckDB's print of a statement now and then has another meaning. Its plan of this one may
    // differ by chance, if it has an infinite date.
    boolean printable =
        mistaken.stream().anyMatch(MistakenConstants::isInfiniteDate)
            || plain.equals(planner.apply(hiding(List.of())));
    // Some places take no subquery, so the other one of a pair may have to be hidden.
    return Stream.of(mistaken, mistaken(all.reversed()))
        .filter(_ -> printable)
        .map(this::hiding)
        .filter(each -> planner.apply(each).isPresent())
        .findFirst();
  }

  private RefusedStatementException refusal() {
    Constant first = mistaken(all).getFirst();
    String danger =
        isInfiniteDate(first)
            ? "DuckDB may drop a side of an OR beside the date %s."
            : "DuckDB may take the constant %s for another, as it takes 30 days for 1 month and"
                + " -0.0 for 0.0.";
    return new RefusedStatementException(
        danger.formatted(first.text()) + " Select it in a WITH, and use that column here.");
  }

  /** Of equal constants, those that are written as the first one is may stay. */
  private List<Constant> mistaken(List<Constant> constants) {
    Map<String, String> first = new HashMap<>();
    constants.stream()
        .filter(each -> each.text().equals("0.0"))
        .forEach(zero -> first.put(zero.likeness(), zero.text()));
    return constants.stream()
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
  private void evaluate(List<JsonObject> written) {
    JsonObject select = trees.parse("SELECT 1");
    List<JsonElement> items = SyntaxTrees.items(select).asList();
    items.clear();
    for (JsonObject each : written) {
      items.add(trees.wrap(typed(each), "typeof(x) || ' ' || hash(x) || '=' || x::VARCHAR"));
    }
    List<PlanJson> values =
        trees
            .plan(trees.print(select), true)
            .map(plan -> PlanJson.of(plan).objects("plans").getFirst())
            .filter(top -> top.has("expressions"))
            .map(top -> top.objects("expressions"))
            .orElse(List.of());
    boolean bound = values.size() == written.size();
    if (!bound && written.size() > 1) {
      // One that doesn't bind alone, as line.upper() doesn't, mustn't cost the others their values.
      evaluate(written.subList(0, written.size() / 2));
      evaluate(written.subList(written.size() / 2, written.size()));
      return;
    }
    for (int at = 0; at < written.size(); at++) {
      if (bound && values.get(at).has("value") && values.get(at).object("value").has("value")) {
        String[] parts = values.get(at).object("value").text("value").split("=", 2);
        all.add(new Constant(typed(written.get(at)), parts[0], parts[1]));
      } else {
        // It is no constant after all, but its parts may be.
        written.get(at).asMap().values().forEach(this::find);
      }
    }
  }

  private JsonObject typed(JsonObject written) {
    return requireNonNull(found.get(written));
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
      } else if (word(node, "class").equals("type")) {
        return;
      } else if (node.has("class") && mayBeConstant(node)) {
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
    unevaluated.add(written);
  }

  private static boolean mayBeConstant(JsonElement element) {
    return switch (element) {
      case JsonArray list -> list.asList().stream().allMatch(MistakenConstants::mayBeConstant);
      case JsonObject node ->
          (!node.has("class") || FOLDED.contains(word(node, "class")))
              && node.asMap().values().stream().allMatch(MistakenConstants::mayBeConstant);
      default -> true;
    };
  }
}
