package org.deskfarm.sql.plan;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.List;

/**
 * Long chains of OR. DuckDB's optimiser makes a tree of one that is as deep as the chain is long,
 * and ends the process when its stack runs out. So it is given groups that it can't look into.
 */
final class LongChoices {
  private static final int LONGEST_WHOLE = 200;
  private static final int GROUP = 50;

  private LongChoices() {}

  static boolean isAnyIn(JsonElement tree) {
    List<JsonObject> found = new ArrayList<>();
    SyntaxTrees.visit(
        tree,
        node -> {
          if (isLong(node)) {
            found.add(node);
          }
        });
    return !found.isEmpty();
  }

  static String inGroups(String statement, SyntaxTrees trees) {
    return trees.print(trees.edit(trees.parse(statement), (_, node) -> grouped(node, trees)));
  }

  private static JsonObject grouped(JsonObject chain, SyntaxTrees trees) {
    while (isLong(chain)) {
      List<JsonElement> terms = chain.remove("children").getAsJsonArray().asList();
      var groups = new JsonArray();
      for (int from = 0; from < terms.size(); from += GROUP) {
        var own = new JsonArray();
        terms.subList(from, Math.min(terms.size(), from + GROUP)).forEach(own::add);
        JsonObject group = chain.deepCopy();
        group.addProperty("alias", "");
        group.add("children", own);
        groups.add(own.size() == 1 ? own.get(0) : trees.wrap(group, "x::TINYINT::BOOLEAN"));
      }
      chain.add("children", groups);
    }
    return chain;
  }

  /** A chain of plain comparisons stays flat, and lets a query skip chunks. */
  private static boolean isLong(JsonObject node) {
    return ParsedStatement.word(node, "type").equals("conjunction_or")
        && node.get("children") instanceof JsonArray terms
        && terms.size() > LONGEST_WHOLE
        && !terms.asList().stream().allMatch(LongChoices::isPlain);
  }

  private static boolean isPlain(JsonElement term) {
    return ParsedStatement.word(term.getAsJsonObject(), "class").equals("comparison")
        && ParsedStatement.word(term.getAsJsonObject().getAsJsonObject("left"), "class")
            .equals("column_ref");
  }
}
