package org.deskfarm.sql.plan;

import static org.deskfarm.sql.plan.ParsedStatement.word;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Writes an item's expression wherever its own SELECT uses its alias again. */
final class ReusedAliases {
  private final SyntaxTrees trees;
  private final JsonObject tree;
  private final Set<String> reused = new LinkedHashSet<>();
  private final Set<JsonObject> reusedItems = new HashSet<>();

  ReusedAliases(SyntaxTrees trees, JsonObject tree) {
    this.trees = trees;
    this.tree = tree;
    var _ = uses(_ -> false);
  }

  /** It may have another meaning, since a column goes before an alias. */
  Optional<String> allSpeltOutIfAny(Predicate<JsonElement> item) {
    return reusedItems.stream().anyMatch(item) ? with(Set.copyOf(reused)) : Optional.empty();
  }

  /** With those aliases spelt out that leave the meaning as it is. Empty if there are none. */
  Optional<String> speltOut(Predicate<String> meansTheSame) {
    return with(Set.copyOf(reused))
        .filter(meansTheSame)
        .or(
            () -> {
              Set<String> kept = new HashSet<>();
              for (String name : List.copyOf(reused)) {
                kept.add(name);
                if (with(kept).filter(meansTheSame).isEmpty()) {
                  kept.remove(name);
                }
              }
              return with(kept);
            });
  }

  private Optional<String> with(Set<String> names) {
    if (names.isEmpty()) {
      return Optional.empty();
    }
    IdentityHashMap<JsonObject, JsonObject> uses = uses(names::contains);
    String printed =
        StatementText.withBareValues(trees.print(trees.edit(tree, uses::getOrDefault)));
    try {
      var _ = trees.parse(printed);
      return Optional.of(printed);
    } catch (RefusedStatementException misprinted) {
      return Optional.empty();
    }
  }

  /** What is to stand for each use of a wanted alias. Also notes the names of all that are used. */
  private IdentityHashMap<JsonObject, JsonObject> uses(Predicate<String> wanted) {
    IdentityHashMap<JsonObject, JsonObject> uses = new IdentityHashMap<>();
    SyntaxTrees.visit(
        tree,
        select -> {
          if (select.get("select_list") instanceof JsonArray items) {
            Map<String, JsonObject> earlier = new HashMap<>();
            Consumer<JsonObject> replace =
                use -> {
                  String name = folded(use.getAsJsonArray("column_names").get(0).getAsString());
                  JsonObject item = earlier.get(name);
                  if (item != null) {
                    reused.add(name);
                    reusedItems.add(item);
                    if (wanted.test(name)) {
                      var value = SyntaxTrees.copy(item, uses::getOrDefault).getAsJsonObject();
                      value.addProperty("alias", word(use, "alias"));
                      uses.put(use, value);
                    }
                  }
                };
            for (JsonElement each : items) {
              bareNames(each, replace);
              JsonObject item = each.getAsJsonObject();
              if (!word(item, "class").equals("column_ref") || namesOneOf(earlier, item)) {
                earlier.put(folded(word(item, "alias")), item);
              }
            }
            for (String clause : List.of("where_clause", "having", "qualify", "modifiers")) {
              bareNames(select.get(clause), replace);
            }
          }
        });
    return uses;
  }

  /**
   * Leaves out subqueries, lambdas' parameters, and an ORDER BY's whole keys, which only point at
   * an item.
   */
  private static void bareNames(@Nullable JsonElement element, Consumer<JsonObject> visitor) {
    if (element instanceof JsonArray list) {
      list.forEach(each -> bareNames(each, visitor));
    } else if (element instanceof JsonObject node) {
      if (node.get("column_names") instanceof JsonArray path) {
        if (path.size() == 1) {
          visitor.accept(node);
        }
      } else if (word(node, "type").equals("order_modifier")) {
        for (JsonElement order : node.getAsJsonArray("orders")) {
          JsonObject key = order.getAsJsonObject().getAsJsonObject("expression");
          bareNames(key.has("column_names") ? null : key, visitor);
        }
      } else if (word(node, "class").equals("lambda")) {
        bareNames(node.get("expr"), visitor);
      } else if (!node.has("node")) {
        node.asMap().values().forEach(each -> bareNames(each, visitor));
      }
    }
  }

  private static boolean namesOneOf(Map<String, JsonObject> aliases, JsonObject reference) {
    JsonArray path = reference.getAsJsonArray("column_names");
    return path.size() == 1 && aliases.containsKey(folded(path.get(0).getAsString()));
  }

  private static String folded(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
