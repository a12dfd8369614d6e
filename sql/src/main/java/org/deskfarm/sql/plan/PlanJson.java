package org.deskfarm.sql.plan;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import com.google.gson.stream.JsonReader;
import java.io.StringReader;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An object in DuckDB's plan. The format is not stable, and a field that was overlooked could
 * change the answer. So it notes what is read, and {@link #refuseUnread} refuses the rest.
 */
final class PlanJson {
  static final String ONLY_SELECT =
      "A query must be one SELECT. A statement can also create or drop a table or a view, or be one"
          + " INSERT, UPDATE, DELETE or MERGE.";

  /** Under this, the classes that walk the tree have stack to spare. */
  private static final int DEEPEST = 1400;

  /** Fields that never bear on the answer. */
  static final Set<String> REMARKS = Set.of("alias", "query_location", "query_location_length");

  private static final String NO_INDEX = "18446744073709551615";

  /** The values by which fields say that a feature is not in use. So do null and an empty list. */
  private static final Map<String, String> UNUSED =
      Map.of(
          "state_export", "NONE",
          "is_recurring", "false",
          "depth", "0",
          "index_type", "FULL_READ",
          "has_index", "true",
          "field", "",
          "has_pushed_projection", "false",
          "source_ordinality", "WITHOUT_ORDINALITY",
          "ordinality_idx", NO_INDEX,
          "unpruned_offset", NO_INDEX);

  private final JsonObject object;
  private final Set<String> read = new HashSet<>();
  private final IdentityHashMap<JsonObject, PlanJson> opened;

  private PlanJson(JsonObject object, IdentityHashMap<JsonObject, PlanJson> opened) {
    this.object = object;
    this.opened = opened;
  }

  static PlanJson of(JsonObject root) {
    return new PlanJson(root, new IdentityHashMap<>());
  }

  /** Reads what one of DuckDB's {@code json_serialize} functions gave, and throws its error. */
  static JsonObject parse(String text) {
    var reader = new JsonReader(new StringReader(text));
    reader.setNestingLimit(DEEPEST);
    JsonElement parsed;
    try {
      parsed = JsonParser.parseReader(reader);
    } catch (JsonParseException e) {
      throw tooDeep();
    }
    if (!(parsed instanceof JsonObject root)) {
      throw RefusedStatementException.unsupported("a value that DuckDB can't write, such as a BIT");
    }
    if (root.get("error").getAsBoolean()) {
      String message = root.get("error_message").getAsString();
      throw new RefusedStatementException(
          message.startsWith("Only SELECT") ? ONLY_SELECT : message);
    }
    return root;
  }

  static RefusedStatementException tooDeep() {
    return new RefusedStatementException(
        "The statement is nested too deeply. An expression may have 400 levels, and each term of a"
            + " sum is one. Split it into steps.");
  }

  boolean has(String name) {
    return object.has(name) && !object.get(name).isJsonNull();
  }

  JsonElement value(String name) {
    if (!has(name)) {
      throw RefusedStatementException.unsupported("a plan of DuckDB's that has no " + name);
    }
    read.add(name);
    return object.get(name);
  }

  String text(String name) {
    return value(name).getAsString();
  }

  /** An unsigned number over the greatest long comes out negative. */
  long number(String name) {
    return value(name).getAsBigInteger().longValue();
  }

  boolean flag(String name) {
    return has(name) && value(name).getAsBoolean();
  }

  PlanJson object(String name) {
    return open(value(name));
  }

  List<PlanJson> objects(String name) {
    return items(name).stream().map(this::open).toList();
  }

  List<Integer> numbers(String name) {
    return items(name).stream().map(JsonElement::getAsInt).toList();
  }

  List<JsonElement> items(String name) {
    return has(name) ? value(name).getAsJsonArray().asList() : List.of();
  }

  PlanJson open(JsonElement element) {
    return opened.computeIfAbsent(element.getAsJsonObject(), each -> new PlanJson(each, opened));
  }

  /** The function that it calls. A task binds that again, by its name and its arguments. */
  String function() {
    ignore(
        "arguments", "original_arguments", "positional_arguments", "has_serialize", "is_operator");
    return object("qname").items("path").getLast().getAsString();
  }

  void ignore(String... names) {
    read.addAll(List.of(names));
  }

  /** Call it on the root, once the plan has been read. */
  void refuseUnread() {
    for (PlanJson each : opened.values()) {
      each.object
          .asMap()
          .forEach(
              (name, value) -> {
                if (!each.read.contains(name)
                    && !REMARKS.contains(name)
                    && !isUnused(name, value)) {
                  throw RefusedStatementException.unsupported("what DuckDB's plan calls " + name);
                }
              });
    }
  }

  private static boolean isUnused(String name, JsonElement value) {
    return value.isJsonNull()
        || (value instanceof JsonArray list && list.isEmpty())
        || (value.isJsonPrimitive() && value.getAsString().equals(UNUSED.get(name)));
  }
}
