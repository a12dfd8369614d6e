package org.deskfarm.sql.plan;

import static java.util.Objects.requireNonNull;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.deskfarm.query.SqlText;
import org.jspecify.annotations.Nullable;

/** Edits the expressions of DuckDB's syntax trees, and has DuckDB read and print them. */
final class SyntaxTrees {
  static final String PARSER = "json_serialize_sql(";

  private final UnaryOperator<String> evaluate;
  private final Map<String, JsonObject> templates = new HashMap<>();
  private final Map<JsonObject, String> names = new HashMap<>();

  /**
   * @param evaluate gives the value of an expression
   */
  SyntaxTrees(UnaryOperator<String> evaluate) {
    this.evaluate = evaluate;
  }

  JsonObject parse(String statement) {
    return PlanJson.parse(evaluate.apply(parsing(statement)));
  }

  /** The expression whose value is the statement's tree. */
  static String parsing(String statement) {
    return PARSER + SqlText.literal(statement) + ")::VARCHAR";
  }

  /** DuckDB's own plan, unless it has none. */
  Optional<JsonObject> plan(String statement, boolean optimised) {
    try {
      return Optional.of(PlanJson.parse(serialisedPlan(statement, optimised)));
    } catch (RefusedStatementException _) {
      return Optional.empty();
    }
  }

  String serialisedPlan(String statement, boolean optimised) {
    return evaluate.apply(
        "json_serialize_plan(%s, optimize := %s)::VARCHAR"
            .formatted(SqlText.literal(statement), optimised));
  }

  /** By DuckDB's regular expressions. */
  boolean matches(String text, String pattern) {
    return Boolean.parseBoolean(
        evaluate.apply(
            "regexp_matches(%s, %s)::VARCHAR"
                .formatted(SqlText.literal(text), SqlText.literal(pattern))));
  }

  String print(JsonObject tree) {
    return evaluate.apply("json_deserialize_sql(" + SqlText.literal(tree.toString()) + ")");
  }

  /**
   * An expression in which the value stands for each column of the template. It takes its alias.
   */
  JsonObject wrap(JsonObject value, String template) {
    JsonObject inner = value.deepCopy();
    inner.addProperty("alias", "");
    JsonObject tree = templates.computeIfAbsent(template, _ -> parse("SELECT " + template));
    JsonObject outer =
        copy(
                items(tree).get(0),
                (_, node) ->
                    ParsedStatement.word(node, "class").equals("column_ref") ? inner : node)
            .getAsJsonObject();
    outer.add("alias", value.get("alias"));
    return outer;
  }

  /** A SELECT of all that the given one gives, in which the editors change the named columns. */
  JsonObject around(JsonObject select, Map<String, UnaryOperator<JsonObject>> editors) {
    String columns =
        editors.keySet().stream()
            .map(name -> "%s AS %1$s".formatted(SqlText.identifier(name)))
            .collect(Collectors.joining(", "));
    JsonObject tree = parse("SELECT * REPLACE (" + columns + ") FROM (SELECT 1)");
    for (JsonElement each : items(tree).get(0).getAsJsonObject().getAsJsonArray("replace_list")) {
      JsonObject entry = each.getAsJsonObject();
      UnaryOperator<JsonObject> editor =
          requireNonNull(editors.get(entry.get("key").getAsString()));
      entry.add("value", editor.apply(entry.getAsJsonObject("value")));
    }
    JsonObject outer = query(tree);
    outer.getAsJsonObject("from_table").getAsJsonObject("subquery").add("node", select);
    return outer;
  }

  /** As {@link #copy}, but a column that is named after its expression keeps that name. */
  JsonObject edit(JsonObject tree, BinaryOperator<JsonObject> editor) {
    return copy(
            tree,
            (written, node) -> {
              keepNames(written.get("select_list"), node.get("select_list"));
              // A PIVOT's only total has no part in its columns' names.
              if (node.get("aggregates") instanceof JsonArray totals && totals.size() > 1) {
                keepNames(written.get("aggregates"), totals);
              }
              return editor.apply(written, node);
            })
        .getAsJsonObject();
  }

  /**
   * Copies a tree, from its leaves upwards.
   *
   * @param editor takes each object and its copy, which it may change, and gives what is to stand
   */
  static JsonElement copy(JsonElement tree, BinaryOperator<JsonObject> editor) {
    if (tree instanceof JsonArray list) {
      var copy = new JsonArray();
      list.forEach(each -> copy.add(copy(each, editor)));
      return copy;
    } else if (tree instanceof JsonObject node) {
      var copy = new JsonObject();
      node.asMap().forEach((name, value) -> copy.add(name, copy(value, editor)));
      return editor.apply(node, copy);
    }
    return tree;
  }

  /** Shows each object of a tree, from its leaves upwards. */
  static void visit(JsonElement tree, Consumer<JsonObject> visitor) {
    if (tree instanceof JsonArray list) {
      list.forEach(each -> visit(each, visitor));
    } else if (tree instanceof JsonObject node) {
      node.asMap().values().forEach(each -> visit(each, visitor));
      visitor.accept(node);
    }
  }

  private void keepNames(@Nullable JsonElement written, @Nullable JsonElement edited) {
    if (written instanceof JsonArray before && edited instanceof JsonArray after) {
      for (int at = 0; at < before.size(); at++) {
        JsonObject item = before.get(at).getAsJsonObject();
        if (!item.equals(after.get(at))
            && ParsedStatement.word(item, "alias").isEmpty()
            && !ParsedStatement.word(item, "class").equals("star")
            && !item.toString().contains("\"columns\":true")) {
          after
              .get(at)
              .getAsJsonObject()
              .addProperty("alias", names.computeIfAbsent(item, this::name));
        }
      }
    }
  }

  private String name(JsonObject item) {
    if (item.get("column_names") instanceof JsonArray path) {
      return path.asList().getLast().getAsString();
    }
    JsonObject select = parse("SELECT 1");
    items(select).set(0, item);
    return print(select).substring("SELECT ".length());
  }

  static JsonArray items(JsonObject select) {
    return query(select).getAsJsonArray("select_list");
  }

  private static JsonObject query(JsonObject tree) {
    return tree.getAsJsonArray("statements").get(0).getAsJsonObject().getAsJsonObject("node");
  }
}
