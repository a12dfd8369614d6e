package org.deskfarm.sql.plan;

import static org.deskfarm.sql.plan.ParsedStatement.word;

import com.google.gson.JsonObject;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.deskfarm.sql.plan.CastSite.Slot;
import org.jspecify.annotations.Nullable;

/**
 * A plan doesn't say where in the statement its parts stand. So a trial statement has each written
 * cast, and some of its {@link Slots}, inside a struct with a label.
 */
final class LabelledStatement {
  private final SyntaxTrees trees;
  private final JsonObject tree;
  private final Set<String> guessedNames;
  private @Nullable Slots slots;

  /**
   * @param guessedNames of the columns for which a {@code *} may stand
   */
  LabelledStatement(SyntaxTrees trees, String statement, Set<String> guessedNames) {
    this.guessedNames = guessedNames;
    this.trees = trees;
    tree = trees.parse(statement);
  }

  /** The outer ones first. */
  List<Slot> slots() {
    return foundSlots().all();
  }

  /**
   * As DuckDB prints it, which now and then has another meaning.
   *
   * @param casts templates for {@link SyntaxTrees#wrap}
   */
  String with(Map<Slot, String> casts) {
    return print(casts, Set.of(), false);
  }

  String trial(Map<Slot, String> casts, Set<Slot> labelled) {
    return print(casts, labelled, true);
  }

  private String print(Map<Slot, String> casts, Set<Slot> labelled, boolean trial) {
    BiFunction<JsonObject, Slot, JsonObject> fill =
        (value, slot) -> {
          JsonObject node =
              labelled.contains(slot) ? trees.wrap(value, inStruct(slot.label())) : value;
          String cast = casts.get(slot);
          return cast == null ? node : trees.wrap(node, cast);
        };
    JsonObject edited =
        trees.edit(
            tree,
            (written, copy) -> {
              JsonObject node = copy;
              if (trial && word(written, "class").equals("cast") && Slots.readsColumns(written)) {
                node = trees.wrap(node, inStruct(GuessedValues.CHOSEN));
              }
              if (casts.isEmpty() && labelled.isEmpty()) {
                return node;
              }
              Map<String, UnaryOperator<JsonObject>> columns = new HashMap<>();
              foundSlots()
                  .outside(written)
                  .forEach(
                      (name, slot) -> {
                        if (labelled.contains(slot) || casts.containsKey(slot)) {
                          columns.put(name, value -> fill.apply(value, slot));
                        }
                      });
              if (!columns.isEmpty()) {
                return trees.around(node, columns);
              }
              Slot slot = foundSlots().of(written);
              return slot == null ? node : fill.apply(node, slot);
            });
    return StatementText.withBareValues(trees.print(edited));
  }

  private Slots foundSlots() {
    if (slots == null) {
      slots = new Slots(tree, guessedNames);
    }
    return slots;
  }

  /** It has the value's own type and value. Without the list, the optimiser would remove it. */
  private static String inStruct(String label) {
    return "struct_extract(list_extract(list_value(struct_pack(%s := x)), 1), '%s')"
        .formatted(label, label);
  }
}
