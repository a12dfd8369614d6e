package org.deskfarm.sql.plan;

import static org.deskfarm.sql.plan.ParsedStatement.word;

import com.google.gson.JsonObject;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.deskfarm.sql.plan.Site.Slot;
import org.jspecify.annotations.Nullable;

/**
 * A plan doesn't say where in the statement its parts stand. So a trial statement has each written
 * cast, and some of its {@link Slots}, inside a struct with a label.
 */
final class LabelledStatement {
  private final SyntaxTrees trees;
  private final JsonObject tree;
  private @Nullable Slots slots;

  LabelledStatement(SyntaxTrees trees, String statement) {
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
    return StatementText.withBareValues(
        trees.print(
            trees.edit(
                tree,
                (written, copy) -> {
                  JsonObject node = copy;
                  if (trial
                      && word(written, "class").equals("cast")
                      && Slots.readsColumns(written)) {
                    node = trees.wrap(node, inStruct(GuessedValues.CHOSEN));
                  }
                  Slot slot =
                      casts.isEmpty() && labelled.isEmpty() ? null : foundSlots().of(written);
                  if (slot == null) {
                    return node;
                  }
                  if (labelled.contains(slot)) {
                    node = trees.wrap(node, inStruct(slot.label()));
                  }
                  String cast = casts.get(slot);
                  return cast != null ? trees.wrap(node, cast) : node;
                })));
  }

  private Slots foundSlots() {
    if (slots == null) {
      slots = new Slots(tree);
    }
    return slots;
  }

  /** It has the value's own type and value. Without the list, the optimiser would remove it. */
  private static String inStruct(String label) {
    return "struct_extract(list_extract(list_value(struct_pack(%s := x)), 1), '%s')"
        .formatted(label, label);
  }
}
