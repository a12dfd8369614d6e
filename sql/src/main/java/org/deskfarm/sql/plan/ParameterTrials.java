package org.deskfarm.sql.plan;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.deskfarm.sql.plan.ParsedStatement.word;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.Form;

/**
 * Binds a statement with other values for its doubtful parameters, to see what it makes of them.
 * Those that aren't on trial are NULL, which fits nearly anywhere and sways no type.
 */
final class ParameterTrials {
  /** A type by DuckDB's name for it. A list goes by its elements. */
  record Type(String name, int scale, boolean list) {
    boolean isText() {
      return name.equals("VARCHAR");
    }

    /** Text is rounded to such a number in silence. */
    boolean isExact() {
      return name.matches("DECIMAL|.*INT(EGER)?");
    }
  }

  /** One that is written stands in the statement. DuckDB adds the others. */
  record Cast(Type from, Type to, boolean written) {}

  /** What DuckDB's plan has, before it is optimised. */
  record Binding(List<Cast> casts, int callsOnLists) {}

  private static final PlanExpression NULL = PlanExpression.newBuilder().setForm(Form.NULL).build();

  private static final Pattern CAST = Pattern.compile("(?i)::|(try_)?cast\\b");
  private static final String WRITTEN = "written";

  private final Map<String, PlanExpression> parameters;
  private final Function<Map<String, PlanExpression>, Optional<JsonObject>> binder;
  private final Map<String, PlanExpression> background = new HashMap<>();

  /** Those that aren't on trial keep their values. */
  ParameterTrials(
      Map<String, PlanExpression> parameters,
      Function<Map<String, PlanExpression>, Optional<JsonObject>> binder) {
    this.parameters = parameters;
    this.binder = binder;
    background.putAll(parameters);
  }

  /**
   * @param doubtful names
   * @param fallback gives what stands for such a one where a NULL can't, as in a window's frame
   * @param binder gives DuckDB's plan of the statement with these values, if it has one
   */
  ParameterTrials(
      Map<String, PlanExpression> parameters,
      List<String> doubtful,
      UnaryOperator<PlanExpression> fallback,
      Function<Map<String, PlanExpression>, Optional<JsonObject>> binder) {
    this(parameters, binder);
    doubtful.forEach(name -> background.put(name, NULL));
    if (binder.apply(background).isEmpty()) {
      doubtful.forEach(name -> background.put(name, fallback.apply(parameters.get(name))));
    }
  }

  /** With these parameters' values so changed. Empty if the statement doesn't take them. */
  Optional<Binding> with(List<String> names, UnaryOperator<PlanExpression> change) {
    Map<String, PlanExpression> values = new HashMap<>(background);
    names.forEach(name -> values.put(name, change.apply(parameters.get(name))));
    return binder.apply(values).map(ParameterTrials::read);
  }

  Optional<Binding> without(List<String> names) {
    return with(names, _ -> NULL);
  }

  /** Marks the casts that the plan's statement spells out. */
  static JsonObject markWritten(JsonObject plan, String statement) {
    // DuckDB's locations count bytes.
    String bytes = new String(statement.getBytes(UTF_8), ISO_8859_1);
    List<JsonObject> written = new ArrayList<>();
    SyntaxTrees.visit(
        plan,
        node -> {
          if (word(node, "type").equals("operator_cast") && node.has("query_location")) {
            double at = node.get("query_location").getAsDouble();
            if (at < bytes.length()
                && CAST.matcher(bytes).region((int) at, bytes.length()).lookingAt()) {
              written.add(node);
            }
          }
        });
    written.forEach(cast -> cast.addProperty(WRITTEN, true));
    return plan;
  }

  private static Binding read(JsonObject plan) {
    List<Cast> casts = new ArrayList<>();
    List<JsonObject> calls = new ArrayList<>();
    SyntaxTrees.visit(
        plan,
        node -> {
          if (word(node, "type").equals("operator_cast")) {
            casts.add(
                new Cast(
                    typeOf(node.getAsJsonArray("children").get(0)),
                    typeOf(node),
                    node.has(WRITTEN)));
          } else if (node.has("qname")
              && node.has("children")
              && node.getAsJsonArray("children").asList().stream()
                  .anyMatch(each -> typeOf(each).list)) {
            calls.add(node);
          }
        });
    return new Binding(casts, calls.size());
  }

  private static Type typeOf(JsonElement expression) {
    PlanJson value = PlanJson.of(expression.getAsJsonObject());
    if (!value.has("return_type") && !value.has("value")) {
      return new Type("", 0, false);
    }
    PlanJson type =
        value.has("return_type")
            ? value.object("return_type")
            : value.object("value").object("type");
    boolean list = type.text("id").equals("LIST");
    type = list ? type.object("type_info").object("child_type") : type;
    String name = type.text("id");
    return new Type(
        name, name.equals("DECIMAL") ? (int) type.object("type_info").number("scale") : 0, list);
  }
}
