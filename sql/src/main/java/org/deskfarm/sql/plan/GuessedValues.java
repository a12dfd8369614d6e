package org.deskfarm.sql.plan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanExpression.Form;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SqlType.Kind;

/** Finds the values of a plan that are DECIMAL only because a column's type was guessed. */
final class GuessedValues {
  /** The name of a struct's field whose value has a type that the statement chose. */
  static final String CHOSEN = "deskfarm_chosen";

  /** An expression of the plan, at any depth. */
  record Value(PlanExpression expression, boolean guessed) {}

  private final QueryPlan plan;
  private final BitSet columns = new BitSet();
  private final List<Value> values = new ArrayList<>();

  GuessedValues(QueryPlan plan) {
    this.plan = plan;
    int known;
    // A recursion feeds nodes that come before it.
    do {
      known = columns.cardinality();
      values.clear();
      plan.getNodesList().forEach(this::follow);
    } while (columns.cardinality() > known);
  }

  List<Value> all() {
    return values;
  }

  /** The places of the answer's columns that are guessed. */
  List<Integer> results() {
    return IntStream.range(0, plan.getResultsCount())
        .filter(place -> columns.get(plan.getResults(place).getId()))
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
        List<SqlColumn> own = plan.getTables(node.getScan().getTable()).getColumnsList();
        IntStream.range(0, own.size())
            .filter(at -> own.get(at).getGuessed())
            .forEach(at -> columns.set(node.getMade(at).getId()));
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

  private boolean follow(PlanExpression value) {
    boolean guessed = value.hasColumn() && columns.get(value.getColumn());
    for (PlanExpression argument : value.getArgumentsList()) {
      if (guessed && argument.getForm() == Form.LAMBDA) {
        // Its parameters take the values of the list before it.
        argument
            .getArgumentsList()
            .subList(0, argument.getArgumentsCount() - 1)
            .forEach(parameter -> columns.set(parameter.getColumn()));
      }
      guessed |= follow(argument);
    }
    value.getOrderList().forEach(key -> follow(key.getValue()));
    value.getOver().getOrderList().forEach(key -> follow(key.getValue()));
    if (value.hasFilter()) {
      follow(value.getFilter());
    }
    guessed &= holdsDecimals(value.getType()) && !label(value).equals(CHOSEN);
    values.add(new Value(value, guessed));
    return guessed;
  }

  private void make(PlanNode node, int first, List<PlanExpression> made) {
    for (int at = 0; at < made.size(); at++) {
      if (follow(made.get(at))) {
        columns.set(node.getMade(first + at).getId());
      }
    }
  }

  private static boolean holdsDecimals(SqlType type) {
    return type.getKind() == Kind.DECIMAL
        || type.getMembersList().stream().anyMatch(member -> holdsDecimals(member.getType()));
  }
}
