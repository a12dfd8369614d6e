package org.deskfarm.sql.plan;

import static org.deskfarm.sql.plan.ParsedStatement.word;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.SqlTypes;
import org.jspecify.annotations.Nullable;

/**
 * Gives types to the columns that have no values. Each is text, as in DuckDB, unless the statement
 * can't be planned that way, or would make text of whatever meets the column, as a UNION does. Then
 * it is a bare NULL, or a date where that is too vague, as for year(x).
 */
final class EmptyColumns {
  private record Place(int table, int column, String name) {}

  private static final Set<String> SET_OPERATIONS =
      Set.of("logical_union", "logical_except", "logical_intersect", "logical_recursive_cte");

  private static final String OPERAND = "operand ";

  private final String statement;
  private final SyntaxTrees trees;
  private final List<QueryTable> given;
  private final Consumer<List<QueryTable>> viewMaker;
  private final Function<String, Optional<QueryPlan>> planner;
  private final List<Place> empty = new ArrayList<>();
  private final Set<Place> texts = new HashSet<>();
  private Predicate<Place> isDate = _ -> false;

  /**
   * @param viewMaker changes how later plans see the tables
   * @param planner gives a statement's plan, unless it is refused
   */
  EmptyColumns(
      String statement,
      SyntaxTrees trees,
      List<QueryTable> given,
      Consumer<List<QueryTable>> viewMaker,
      Function<String, Optional<QueryPlan>> planner) {
    this.statement = statement;
    this.trees = trees;
    this.given = given;
    this.viewMaker = viewMaker;
    this.planner = planner;
    for (int table = 0; table < given.size(); table++) {
      for (int at = 0; at < given.get(table).getColumnsCount(); at++) {
        SqlColumn column = given.get(table).getColumns(at);
        if (column.getUntyped()) {
          empty.add(new Place(table, at, folded(column)));
        }
      }
    }
  }

  /** The table as it would be if its text were all NULL. */
  static QueryTable withoutTexts(QueryTable table) {
    QueryTable.Builder emptied = table.toBuilder();
    emptied.getColumnsBuilderList().stream()
        .filter(column -> column.getType().getKind() == Kind.VARCHAR)
        .forEach(column -> column.setUntyped(true));
    return emptied.build();
  }

  /** Leaves the views as the statement needs them. */
  void makeViews() {
    texts.addAll(empty);
    show();
    Optional<QueryPlan> onTexts = empty.isEmpty() ? Optional.empty() : planner.apply(statement);
    if (empty.isEmpty() || onTexts.filter(own -> !unites(own)).isPresent()) {
      return;
    }
    texts.clear();
    Optional<QueryPlan> plan = tried().or(this::withNamedDates).or(() -> withDates(_ -> true));
    if (plan.isEmpty()) {
      // The refusal of bare NULLs is the likeliest to be about something else.
      isDate = _ -> false;
      texts.addAll(onTexts.isPresent() ? empty : List.of());
      show();
      return;
    }
    // Those with a typed namesake are likely to meet it, and would slow the halving of the others.
    Set<String> typed = unites(plan.get()) ? typedNames() : Set.of();
    castsToText()
        .ifPresent(
            allowed ->
                empty.stream()
                    .collect(Collectors.partitioningBy(each -> typed.contains(each.name)))
                    .values()
                    .forEach(places -> makeTexts(places, allowed)));
    if (tried().isEmpty()) {
      texts.clear();
      show();
    }
  }

  /** Halving finds those that can't be text. */
  private void makeTexts(List<Place> places, Map<String, Integer> allowed) {
    texts.addAll(places);
    show();
    if (castsToText().filter(casts -> areWithin(casts, allowed)).isEmpty()) {
      places.forEach(texts::remove);
      if (places.size() > 1) {
        makeTexts(places.subList(0, places.size() / 2), allowed);
        makeTexts(places.subList(places.size() / 2, places.size()), allowed);
      }
    }
  }

  private static boolean areWithin(Map<String, Integer> casts, Map<String, Integer> allowed) {
    return casts.entrySet().stream()
        .allMatch(each -> each.getValue() <= allowed.getOrDefault(each.getKey(), 0));
  }

  private Optional<Map<String, Integer>> castsToText() {
    return castsToText(statement, trees);
  }

  /**
   * How many there are from each type, before the optimiser hides any. Those that feed a set
   * operation also count by their place, so that one which vanishes elsewhere can't hide them.
   * Empty if the statement is refused.
   */
  static Optional<Map<String, Integer>> castsToText(String statement, SyntaxTrees trees) {
    Map<String, Integer> casts = new HashMap<>();
    List<JsonObject> operands = new ArrayList<>();
    Consumer<JsonObject> count =
        node -> {
          if (isCastToText(node)) {
            casts.merge(node.get("arguments").toString(), 1, Integer::sum);
          } else if (SET_OPERATIONS.contains(word(node, "type"))
              && node.get("children") instanceof JsonArray children) {
            children.forEach(each -> operands.add(each.getAsJsonObject()));
          }
        };
    Optional<JsonObject> plan = trees.plan(statement, false);
    plan.ifPresent(own -> SyntaxTrees.visit(own, count));
    for (int operand = 0; operand < operands.size(); operand++) {
      if (operands.get(operand).get("expressions") instanceof JsonArray items) {
        for (int at = 0; at < items.size(); at++) {
          if (isCastToText(items.get(at).getAsJsonObject())) {
            casts.put(OPERAND + operand + ", column " + at, 1);
          }
        }
      }
    }
    return plan.map(_ -> casts);
  }

  /** Whether a set operation would make text of an operand even if its constants were NULL. */
  static boolean unitesWithText(String statement, SyntaxTrees trees) {
    JsonObject tree =
        trees.edit(
            trees.parse(statement),
            (_, node) -> {
              withoutConstants(node.get("select_list"), trees);
              withoutConstants(node.get("values"), trees);
              return node;
            });
    return castsToText(StatementText.withBareValues(trees.print(tree)), trees)
        .map(casts -> casts.keySet().stream().anyMatch(place -> place.startsWith(OPERAND)))
        .orElse(true);
  }

  private static void withoutConstants(@Nullable JsonElement items, SyntaxTrees trees) {
    if (items instanceof JsonArray list) {
      for (int at = 0; at < list.size(); at++) {
        withoutConstants(list.get(at), trees);
        if (list.get(at) instanceof JsonObject item && word(item, "class").equals("constant")) {
          list.set(at, trees.wrap(item, "NULL"));
        }
      }
    }
  }

  private static boolean isCastToText(JsonObject node) {
    return word(node, "type").equals("operator_cast")
        && node.get("return_type").toString().contains("VARCHAR")
        && !node.get("arguments").toString().contains("\"NULL\"");
  }

  /** Those columns are dates that are given to a function which takes dates, but no bare NULLs. */
  private Optional<QueryPlan> withNamedDates() {
    Set<String> names = new HashSet<>();
    SyntaxTrees.visit(
        trees.parse(statement),
        node -> {
          if (word(node, "class").equals("function")
              && !binds(node, "NULL")
              && binds(node, "NULL::DATE")) {
            for (var argument : node.getAsJsonArray("arguments")) {
              JsonObject value = argument.getAsJsonObject().getAsJsonObject("expression");
              if (value.get("column_names") instanceof JsonArray path) {
                names.add(path.asList().getLast().getAsString().toLowerCase(Locale.ROOT));
              }
            }
          }
        });
    return withDates(each -> names.contains(each.name));
  }

  /** Whether a call can be planned with this value for each column. */
  private boolean binds(JsonObject call, String value) {
    JsonObject select = trees.parse("SELECT x FROM (SELECT " + value + " AS x)");
    JsonArray items = SyntaxTrees.items(select);
    JsonObject standIn = items.get(0).getAsJsonObject();
    items.set(
        0,
        SyntaxTrees.copy(
            call, (_, node) -> word(node, "class").equals("column_ref") ? standIn : node));
    return trees.plan(trees.print(select), false).isPresent();
  }

  private Optional<QueryPlan> withDates(Predicate<Place> which) {
    isDate = which;
    return tried();
  }

  private Optional<QueryPlan> tried() {
    show();
    return planner.apply(statement);
  }

  private void show() {
    List<QueryTable.Builder> seen = given.stream().map(QueryTable::toBuilder).toList();
    for (Place place : empty) {
      SqlColumn.Builder column = seen.get(place.table).getColumnsBuilder(place.column);
      if (texts.contains(place)) {
        column.clearUntyped();
      } else if (isDate.test(place)) {
        column.setOriginal(SqlTypes.of(Kind.DATE));
      }
    }
    viewMaker.accept(seen.stream().map(QueryTable.Builder::build).toList());
  }

  private Set<String> typedNames() {
    return given.stream()
        .flatMap(each -> each.getColumnsList().stream())
        .filter(each -> each.getType().getKind() != Kind.VARCHAR)
        .map(EmptyColumns::folded)
        .collect(Collectors.toSet());
  }

  private static String folded(SqlColumn column) {
    return column.getName().toLowerCase(Locale.ROOT);
  }

  static boolean unites(QueryPlan plan) {
    return plan.getNodesList().stream()
        .anyMatch(each -> each.hasSetOperation() || each.hasRecursion());
  }
}
