package org.deskfarm.sql.plan;

import static org.deskfarm.sql.plan.ParsedStatement.word;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.sql.plan.CastSite.Slot;
import org.jspecify.annotations.Nullable;

/**
 * The expressions of a syntax tree that may be cast: operands, and the items of a SELECT. Within
 * one SELECT, equal expressions share their operands' slots, so that they still match its GROUP BY.
 */
final class Slots {
  private static final Pattern READ = Pattern.compile("\"(COLUMN_REF|STAR|POSITIONAL_REFERENCE)\"");

  /** They give no number. */
  private static final Set<String> UNCAST =
      Set.of("comparison", "conjunction", "between", "lambda");

  private final IdentityHashMap<JsonObject, Slot> byNode = new IdentityHashMap<>();
  private final Map<List<Object>, Slot> byKey = new LinkedHashMap<>();

  /** By a column's name, the tables that it is written with. */
  private final Map<String, Set<String>> qualifiers = new HashMap<>();

  /** By SELECT and name, the columns that are cast only once they have left it. */
  private final IdentityHashMap<JsonObject, Map<String, Slot>> outside = new IdentityHashMap<>();

  private final Set<String> guessedNames;
  private int selects;

  Slots(JsonObject tree, Set<String> guessedNames) {
    this.guessedNames = guessedNames;
    paths(tree)
        .filter(path -> path.size() > 1)
        .forEach(
            path -> qualifiers.computeIfAbsent(name(path), _ -> new HashSet<>()).add(lower(path)));
    visit(tree, 0);
  }

  /** The outer ones first. */
  List<Slot> all() {
    return List.copyOf(byKey.values());
  }

  @Nullable Slot of(JsonObject node) {
    return byNode.get(node);
  }

  Map<String, Slot> outside(JsonObject select) {
    return outside.getOrDefault(select, Map.of());
  }

  static boolean readsColumns(JsonObject expression) {
    return READ.matcher(expression.toString()).find();
  }

  private void visit(JsonElement element, int outerSelect) {
    int select = outerSelect;
    if (element instanceof JsonObject node) {
      if (node.get("select_list") instanceof JsonArray items) {
        select = ++selects;
        addItems(node, select, items.asList());
      } else if (word(node, "type").equals("recursive_cte_node")
          && node.get("left") instanceof JsonObject first
          && first.get("select_list") instanceof JsonArray items
          && items.asList().stream().anyMatch(each -> isStar(each.getAsJsonObject()))) {
        // Its first rows give a recursion its types. Names that they lack will bear no label.
        guessedNames.forEach(name -> addOutside(first, name));
      } else if (node.has("class")) {
        List<JsonElement> operands = new ArrayList<>();
        findOperands(node, operands);
        if (!operands.isEmpty()) {
          add(Slot.OPERAND, List.of(select, shape(node)), operands);
        }
      }
    }
    for (JsonElement child : children(element)) {
      visit(child, select);
    }
  }

  /** DuckDB copies an item, with any cast on it, to wherever its SELECT uses its alias. */
  private void addItems(JsonObject select, int number, List<JsonElement> items) {
    Map<String, Long> uses = names(select);
    List<JsonElement> inside = new ArrayList<>();
    for (JsonElement each : items) {
      JsonElement alias = each.getAsJsonObject().get("alias");
      if (uses.getOrDefault(lower(alias), 0L) > names(each).getOrDefault(lower(alias), 0L)) {
        addOutside(select, alias.getAsString());
      } else {
        inside.add(each);
      }
    }
    add(Slot.ITEM, List.of(number), inside);
  }

  private void addOutside(JsonObject select, String name) {
    Map<String, Slot> own =
        outside.computeIfAbsent(select, _ -> new TreeMap<>(String.CASE_INSENSITIVE_ORDER));
    own.computeIfAbsent(name, _ -> slot(Slot.ITEM, List.of(byKey.size())));
  }

  private Slot slot(String kind, List<Object> key) {
    return byKey.computeIfAbsent(key, _ -> new Slot(kind + byKey.size()));
  }

  /** How often each name of a column is used. */
  private static Map<String, Long> names(JsonElement element) {
    return paths(element).collect(Collectors.groupingBy(Slots::name, Collectors.counting()));
  }

  private static Stream<JsonArray> paths(JsonElement element) {
    return element instanceof JsonObject node
            && node.get("column_names") instanceof JsonArray path
            && !path.isEmpty()
        ? Stream.of(path)
        : children(element).stream().flatMap(Slots::paths);
  }

  private static boolean isStar(JsonObject node) {
    return word(node, "class").equals("star") && !node.get("columns").getAsBoolean();
  }

  private void add(String kind, List<Object> owner, List<JsonElement> expressions) {
    for (int at = 0; at < expressions.size(); at++) {
      JsonObject node = expressions.get(at).getAsJsonObject();
      if (!isStar(node) && !UNCAST.contains(word(node, "class")) && readsColumns(node)) {
        byNode.put(node, slot(kind, List.of(owner, at)));
      }
    }
  }

  /** Those within a subquery are its own. */
  private static void findOperands(JsonElement element, List<JsonElement> found) {
    for (JsonElement child : children(element)) {
      if (child instanceof JsonObject node && node.has("class")) {
        found.add(node);
      } else if (!(child instanceof JsonObject query && query.has("cte_map"))) {
        findOperands(child, found);
      }
    }
  }

  /** A lambda's parameters are no values. */
  private static List<JsonElement> children(JsonElement element) {
    if (element instanceof JsonObject node) {
      return node.entrySet().stream()
          .filter(each -> !each.getKey().equals("lhs"))
          .map(Map.Entry::getValue)
          .toList();
    }
    return element instanceof JsonArray list ? list.asList() : List.of();
  }

  private String shape(JsonObject expression) {
    return lower(
        SyntaxTrees.copy(
            expression,
            (_, node) -> {
              PlanJson.REMARKS.forEach(node::remove);
              if (node.get("column_names") instanceof JsonArray path
                  && qualifiers.getOrDefault(name(path), Set.of()).size() < 2) {
                node.addProperty("column_names", name(path));
              }
              return node;
            }));
  }

  private static String name(JsonArray path) {
    return lower(path.asList().getLast());
  }

  private static String lower(JsonElement element) {
    return element.toString().toLowerCase(Locale.ROOT);
  }
}
