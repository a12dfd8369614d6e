package org.deskfarm.sql.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.Form;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;
import org.jspecify.annotations.Nullable;

/** Finds the values of a plan that are DECIMAL only because a column's type was guessed. */
final class GuessedValues {
  /** The name of a struct's field whose value has a type that the statement chose. */
  static final String CHOSEN = "deskfarm_chosen";

  /** A guessed column, by its table's place and its own. */
  record Origin(int table, int column, int scale) {}

  /**
   * An expression of the plan, at any depth.
   *
   * @param origin of the guessed columns that its type comes from, the one with most decimals
   * @param chosen it is the field of a struct that is labelled {@link #CHOSEN}
   */
  record Value(PlanExpression expression, @Nullable Origin origin, boolean chosen) {
    boolean guessed() {
      return origin != null;
    }
  }

  private static final Comparator<Origin> FINENESS =
      Comparator.comparingInt(Origin::scale)
          .thenComparingInt(Origin::table)
          .thenComparingInt(Origin::column);

  private final QueryPlan plan;
  private final Map<Integer, Origin> columns = new HashMap<>();
  private final List<Value> values = new ArrayList<>();

  GuessedValues(QueryPlan plan) {
    this.plan = plan;
    int known;
    // A recursion feeds nodes that come before it.
    do {
      known = columns.size();
      values.clear();
      plan.getNodesList().forEach(this::follow);
    } while (columns.size() > known);
  }

  List<Value> all() {
    return values;
  }

  /** The places of the answer's columns that are guessed. */
  List<Integer> results() {
    return IntStream.range(0, plan.getResultsCount())
        .filter(place -> columns.containsKey(plan.getResults(place).getId()))
        .boxed()
        .toList();
  }

  /** That of its first field, if the expression makes a struct. */
  static String label(PlanExpression value) {
    return value.getForm() == Form.NESTED ? value.getType().getMembers(0).getName() : "";
  }

  private void follow(PlanNode node) {
    switch (node.getKindCase()) {
      case SCAN -> {
        int table = node.getScan().getTable();
        List<SqlColumn> own = plan.getTables(table).getColumnsList();
        IntStream.range(0, own.size())
            .filter(at -> own.get(at).getGuessed())
            .forEach(
                at ->
                    columns.put(
                        node.getMade(at).getId(),
                        new Origin(table, at, own.get(at).getType().getScale())));
      }
      case COMPUTE -> make(node, 0, node.getCompute().getItemsList());
      case REUSE -> make(node, 0, node.getReuse().getItemsList());
      case UNNEST -> make(node, 0, node.getUnnest().getItemsList());
      case WINDOW -> make(node, 0, node.getWindow().getItemsList());
      case FILTER -> node.getFilter().getItemsList().forEach(this::follow);
      case JOIN -> node.getJoin().getConditionsList().forEach(this::follow);
      case AGGREGATE -> {
        make(node, 0, PlanDraft.valuesOf(node.getAggregate().getKeysList()));
        make(node, node.getAggregate().getKeysCount(), node.getAggregate().getCallsList());
      }
      case SET_OPERATION ->
          node.getSetOperation()
              .getOperandsList()
              .forEach(each -> make(node, 0, each.getItemsList()));
      case RECURSION -> {
        node.getRecursion().getOperandsList().forEach(each -> make(node, 0, each.getItemsList()));
        for (PlanNode each : plan.getNodesList()) {
          if (each.hasWorkingTable() && each.getWorkingTable() == node.getRecursion().getId()) {
            make(each, 0, PlanDraft.valuesOf(node.getMadeList()));
          }
        }
      }
      case VALUES, SERIES, DISTINCT, LIMIT, WORKING_TABLE, KIND_NOT_SET -> {}
    }
  }

  private void follow(PlanExpression value) {
    var _ = originOf(value, false);
  }

  private @Nullable Origin originOf(PlanExpression value, boolean chosen) {
    Origin origin = value.hasColumn() ? columns.get(value.getColumn()) : null;
    boolean choice = label(value).equals(CHOSEN);
    for (PlanExpression argument : value.getArgumentsList()) {
      if (origin != null && argument.getForm() == Form.LAMBDA) {
        // Its parameters take the values of the list before it.
        for (int at = 0; at < argument.getArgumentsCount() - 1; at++) {
          columns.put(argument.getArguments(at).getColumn(), origin);
        }
      }
      Origin own = originOf(argument, choice);
      origin = origin == null || (own != null && FINENESS.compare(own, origin) > 0) ? own : origin;
    }
    value.getOrderList().forEach(key -> follow(key.getValue()));
    value.getOver().getOrderList().forEach(key -> follow(key.getValue()));
    if (value.hasFilter()) {
      follow(value.getFilter());
    }
    origin = holdsDecimals(value.getType()) && !choice ? origin : null;
    values.add(new Value(value, origin, chosen));
    return origin;
  }

  private void make(PlanNode node, int first, List<PlanExpression> made) {
    for (int at = 0; at < made.size(); at++) {
      Origin origin = originOf(made.get(at), false);
      if (origin != null) {
        columns.put(node.getMade(first + at).getId(), origin);
      }
    }
  }

  private static boolean holdsDecimals(SqlType type) {
    return type.getKind() == Kind.DECIMAL
        || type.getMembersList().stream().anyMatch(member -> holdsDecimals(member.getType()));
  }
}
