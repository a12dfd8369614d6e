package org.deskfarm.sql.plan;

import static org.deskfarm.sql.plan.ParsedStatement.word;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Numbers the places of a statement's parameters. Those of one IN, one column of a VALUES, or like
 * terms of one OR share a place, so that a thousand of them need no more trials than one.
 */
final class ParameterPlaces {
  private static final Pattern REPEATS =
      Pattern.compile("compare_(not_)?in|conjunction_.*|expression_list");
  private static final Pattern PARTICULAR =
      Pattern.compile("\"(identifier|query_location\\w*)\":[^,}]*");

  /** By the place above, and the step from there. */
  private final Map<List<Object>, Integer> numbers = new HashMap<>();

  private final Map<String, Integer> places = new HashMap<>();

  private ParameterPlaces() {}

  /** By their names in lower case. One that stands in several goes by the first. */
  static Map<String, Integer> of(JsonElement tree) {
    var found = new ParameterPlaces();
    found.visit(tree, -1, false);
    return found.places;
  }

  private void visit(JsonElement element, int place, boolean repeats) {
    if (element instanceof JsonArray list) {
      for (int at = 0; at < list.size(); at++) {
        Object step = repeats ? PARTICULAR.matcher(list.get(at).toString()).replaceAll("") : at;
        visit(list.get(at), below(place, step), false);
      }
    } else if (element instanceof JsonObject node) {
      if (word(node, "class").equals("parameter")) {
        places.putIfAbsent(word(node, "identifier"), place);
      }
      boolean lists =
          REPEATS.matcher(word(node, "type")).matches()
              || word(node, "function_name").equals("list_value");
      node.asMap().forEach((name, value) -> visit(value, below(place, name), lists));
    }
  }

  private int below(int place, Object step) {
    return numbers.computeIfAbsent(List.of(place, step), _ -> numbers.size());
  }
}
