package org.deskfarm.sql.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.deskfarm.query.SqlText;

/**
 * A statement as it was written. Rules about the order of rows apply here, since the plan has calls
 * of DuckDB's own, such as the {@code first} of a scalar subquery, to which no order matters.
 */
final class ParsedStatement {
  private final String text;
  private final JsonElement root;
  private final Set<String> paths = new LinkedHashSet<>();

  /** The names of its outermost WITH, where a stored view has its path. */
  private final Set<String> views = new HashSet<>();

  /** How often each name that is no path stands in a FROM, in lower case. */
  private final Map<String, Integer> reads = new HashMap<>();

  private final Map<String, Integer> renamed = new HashMap<>();

  /** By where each starts, in bytes. The parser may have copied one to several places. */
  private final TreeMap<Integer, JsonObject> parameters = new TreeMap<>();

  /**
   * @param serialised what {@code json_serialize_sql} gives for the text
   */
  ParsedStatement(String text, String serialised) {
    this.text = text;
    JsonArray statements = PlanJson.parse(serialised).getAsJsonArray("statements");
    if (statements.size() != 1) {
      throw new RefusedStatementException(
          "A query must be one SELECT, but this has " + statements.size() + " statements.");
    }
    if (statements.get(0).getAsJsonObject().getAsJsonObject("node").get("cte_map")
        instanceof JsonObject with) {
      with.getAsJsonArray("map")
          .forEach(each -> views.add(each.getAsJsonObject().get("key").getAsString()));
    }
    visit(statements);
    root = statements.get(0).getAsJsonObject().get("node");
  }

  /** Not to be changed. */
  JsonElement tree() {
    return root;
  }

  /** Whether its text alone says which columns it has, as it doesn't with a star. */
  boolean spellsItsColumns() {
    return !hasStar(root);
  }

  private static boolean hasStar(JsonElement element) {
    if (element instanceof JsonArray list) {
      return list.asList().stream().anyMatch(ParsedStatement::hasStar);
    }
    if (!(element instanceof JsonObject node) || word(node, "class").equals("subquery")) {
      return false;
    }
    return node.has("select_list")
        ? hasStar(node.get("select_list"))
        : word(node, "class").equals("star")
            || node.asMap().entrySet().stream()
                .anyMatch(each -> !each.getKey().equals("cte_map") && hasStar(each.getValue()));
  }

  /** The paths and patterns that it reads. */
  List<String> paths() {
    return List.copyOf(paths);
  }

  /** How many of a table's first columns get names of the statement's own, wherever it is read. */
  int renamedColumns(String path) {
    return renamed.getOrDefault(path, 0);
  }

  boolean readsOnce(String name) {
    return reads.getOrDefault(name, 0) == 1;
  }

  List<String> parameters() {
    return parameters.values().stream().map(ParsedStatement::parameter).distinct().toList();
  }

  Map<String, Integer> parameterPlaces() {
    return parameters.isEmpty() ? Map.of() : ParameterPlaces.of(root);
  }

  /** The statement, with each parameter read from the variable of its name. */
  String withVariables(Set<String> lists) {
    byte[] bytes = text.getBytes(UTF_8);
    var result = new StringBuilder();
    int done = 0;
    for (var each : parameters.entrySet()) {
      result.append(new String(bytes, done, each.getKey() - done, UTF_8));
      String name = parameter(each.getValue());
      String variable = "getvariable(" + SqlText.literal(name) + ")";
      // After IN, a list in brackets would be one value.
      result.append(lists.contains(name) ? " " + variable : "(" + variable + ")");
      done = each.getKey() + each.getValue().get("query_location_length").getAsInt();
    }
    return result + new String(bytes, done, bytes.length - done, UTF_8);
  }

  private void visit(JsonElement element) {
    if (element instanceof JsonArray list) {
      list.forEach(this::visit);
    } else if (element instanceof JsonObject node) {
      switch (word(node, node.has("class") ? "class" : "type")) {
        case "base_table" -> table(node);
        case "table_function" -> checkTableFunction(node);
        case "parameter" -> parameters.put(node.get("query_location").getAsInt(), node);
        case "function" -> checkAggregate(node);
        case "window" -> checkWindow(node);
        case "set_operation_node" -> checkModifiers(node.getAsJsonArray("modifiers"));
        case "select_node" -> {
          checkModifiers(node.getAsJsonArray("modifiers"));
          checkGroupingSets(node.getAsJsonArray("group_sets"));
        }
        case "show_ref" ->
            throw new RefusedStatementException(
                "A query must be a SELECT. `deskfarm describe` shows a table's columns.");
        default -> {}
      }
      checkKeys(node);
      node.asMap().values().forEach(this::visit);
    }
  }

  private void table(JsonObject node) {
    String name = node.get("table_name").getAsString();
    renamed.merge(
        name,
        node.get("column_name_alias") instanceof JsonArray names ? names.size() : 0,
        Math::min);
    if (!name.startsWith("/") || views.contains(name)) {
      reads.merge(name.toLowerCase(Locale.ROOT), 1, Integer::sum);
      return;
    }
    for (String other : paths) {
      if (!other.equals(name) && other.equalsIgnoreCase(name)) {
        throw new RefusedStatementException(
            "One query can't read both "
                + other
                + " and "
                + name
                + ", since SQL takes them for one name.");
      }
    }
    paths.add(name);
  }

  /** DuckDB's own checks take a parameter's variable for any other constant. */
  private static void checkKeys(JsonObject node) {
    if (node.has("null_order")) {
      checkKey("ORDER BY", node.get("expression"));
    } else if (node.get("group_expressions") instanceof JsonArray keys) {
      keys.forEach(key -> checkKey("GROUP BY", key));
    } else if (node.get("distinct_on_targets") instanceof JsonArray keys) {
      keys.forEach(key -> checkKey("DISTINCT ON", key));
    }
  }

  private static void checkKey(String clause, JsonElement key) {
    if (key instanceof JsonObject value && word(value, "class").equals("parameter")) {
      throw new RefusedStatementException(
          "A parameter is a value and can't name a column, so $%s alone in %s would make all rows alike. Write the column, or a CASE that picks it."
              .formatted(parameter(value), clause));
    }
  }

  private static void checkTableFunction(JsonObject node) {
    String name = word(node.getAsJsonObject("function"), "function_name");
    if (!LeafReader.TABLE_FUNCTIONS.contains(name)) {
      throw new RefusedStatementException(
          "A query can't use the table function " + name + "(). " + QueryPlanner.TABLE_HINT);
    }
    // DuckDB numbers these by a window, and a long range has no order here.
    if (word(node, "with_ordinality").equals("with_ordinality") && !name.equals("unnest")) {
      throw RefusedStatementException.unsupported("WITH ORDINALITY on " + name + "()");
    }
  }

  private static void checkAggregate(JsonObject node) {
    String name = word(node, "function_name");
    if (KnownFunctions.ORDERED.contains(name)
        && node.getAsJsonObject("order_bys").getAsJsonArray("orders").isEmpty()) {
      throw unordered(name + "()", name + "(... ORDER BY ...)");
    }
  }

  private static void checkWindow(JsonObject node) {
    if (!node.getAsJsonArray("orders").isEmpty()) {
      return;
    }
    String name = word(node, "function_name");
    if ((word(node, "start") + word(node, "end")).contains("_rows")) {
      throw unordered("A frame of ROWS", "OVER (ORDER BY ... ROWS ...)");
    }
    if ((KnownFunctions.POSITIONAL.contains(name) || KnownFunctions.ORDERED.contains(name))
        && node.getAsJsonArray("arg_orders").isEmpty()) {
      throw unordered(name + "()", "OVER (... ORDER BY ...)");
    }
  }

  private static void checkModifiers(JsonArray modifiers) {
    List<JsonObject> all = modifiers.asList().stream().map(JsonElement::getAsJsonObject).toList();
    if (all.stream().anyMatch(each -> word(each, "type").equals("order_modifier"))) {
      return;
    }
    for (JsonObject each : all) {
      if (each.get("distinct_on_targets") instanceof JsonArray keys && !keys.isEmpty()) {
        throw unordered("DISTINCT ON", "an ORDER BY that says which row to keep");
      }
      if (each.get("offset") instanceof JsonObject) {
        throw unordered("OFFSET", "an ORDER BY before it");
      }
    }
  }

  /** DuckDB 2.0.0's rewriting of DISTINCT totals gets these wrong. */
  private static void checkGroupingSets(JsonArray sets) {
    if (Collections.frequency(sets.asList(), new JsonArray()) > 1) {
      throw RefusedStatementException.unsupported("the empty grouping set twice");
    }
  }

  private static RefusedStatementException unordered(String what, String cure) {
    return new RefusedStatementException(
        what
            + " depends on the order of rows, and a table's rows have none here. Write "
            + cure
            + ".");
  }

  private static String parameter(JsonObject node) {
    return word(node, "identifier");
  }

  /** In lower case, or empty if the field is no text. */
  static String word(JsonObject node, String field) {
    JsonElement value = node.get(field);
    return value != null && value.isJsonPrimitive()
        ? value.getAsString().toLowerCase(Locale.ROOT)
        : "";
  }
}
