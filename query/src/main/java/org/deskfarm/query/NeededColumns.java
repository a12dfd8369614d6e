package org.deskfarm.query;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.WorkBudget;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.PlanNode.Expressions;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.SortKey;

/** Which of each node's columns are used above it. No others are read, sent or stored. */
public final class NeededColumns {
  private final List<BitSet> needed;
  private final int[] readers;
  private final Predicate<PlanExpression> ignored;

  public NeededColumns(QueryPlan plan) {
    this(plan, _ -> false);
  }

  /** Counts no use within an expression that is {@code ignored}. */
  public NeededColumns(QueryPlan plan, Predicate<PlanExpression> ignored) {
    this.ignored = ignored;
    needed = Stream.generate(BitSet::new).limit(plan.getNodesCount()).toList();
    readers = new int[plan.getNodesCount()];
    readers[readers.length - 1] = 1;
    plan.getResultsList().forEach(column -> mark(column.getId(), needed.getLast()));
    plan.getOrderList().forEach(key -> mark(key.getValue(), needed.getLast()));
    for (int place = readers.length - 1; place >= 0; place--) {
      if (readers[place] > 0) {
        PlanNode node = plan.getNodes(place);
        var below = (BitSet) needed.get(place).clone();
        uses(node, needed.get(place)).forEach(each -> mark(each, below));
        for (int input : node.getInputsList()) {
          WorkBudget.make(below.length() / Byte.SIZE);
          needed.get(input).or(below);
          readers[input]++;
        }
      }
    }
  }

  /** How many nodes read this one's rows. The answer counts as one. */
  int readers(int node) {
    return readers[node];
  }

  public Predicate<PlanColumn> above(int node) {
    return column -> column.getId() >= 0 && needed.get(node).get(column.getId());
  }

  /** Also for the cutter's own columns. */
  static Predicate<PlanColumn> by(List<PlanExpression> values) {
    Set<Integer> used = new HashSet<>();
    for (var rest = new ArrayDeque<>(values); !rest.isEmpty(); ) {
      PlanExpression next = rest.remove();
      if (next.hasColumn()) {
        used.add(next.getColumn());
      } else {
        rest.addAll(PlanExpressions.parts(next));
      }
    }
    return column -> used.contains(column.getId());
  }

  private static Stream<PlanExpression> uses(PlanNode node, BitSet wanted) {
    return switch (node.getKindCase()) {
      case SCAN, VALUES, SERIES, WORKING_TABLE, KIND_NOT_SET -> Stream.empty();
      case COMPUTE -> wanted(node, node.getCompute(), wanted);
      case REUSE -> wanted(node, node.getReuse(), wanted);
      case WINDOW -> node.getWindow().getItemsList().stream();
      case UNNEST -> node.getUnnest().getItemsList().stream();
      case FILTER -> node.getFilter().getItemsList().stream();
      case AGGREGATE ->
          Stream.concat(
              node.getAggregate().getKeysList().stream().map(PlanExpressions::of),
              node.getAggregate().getCallsList().stream());
      case DISTINCT ->
          Stream.concat(
              node.getDistinct().getKeysList().stream().map(PlanExpressions::of),
              node.getDistinct().getOrderList().stream().map(SortKey::getValue));
      case JOIN ->
          Stream.concat(
              node.getJoin().getComparisonsList().stream()
                  .flatMap(each -> Stream.of(each.getLeft(), each.getRight()))
                  .map(PlanExpressions::of),
              node.getJoin().getConditionsList().stream());
      case SET_OPERATION -> items(node.getSetOperation().getOperandsList());
      case RECURSION -> items(node.getRecursion().getOperandsList());
      case LIMIT -> node.getLimit().getOrderList().stream().map(SortKey::getValue);
    };
  }

  private static Stream<PlanExpression> items(List<Expressions> operands) {
    return operands.stream().flatMap(operand -> operand.getItemsList().stream());
  }

  private static Stream<PlanExpression> wanted(PlanNode node, Expressions values, BitSet wanted) {
    return IntStream.range(0, node.getMadeCount())
        .filter(at -> wanted.get(node.getMade(at).getId()))
        .mapToObj(values::getItems);
  }

  private void mark(PlanExpression expression, BitSet columns) {
    if (ignored.test(expression)) {
      return;
    } else if (expression.hasColumn()) {
      mark(expression.getColumn(), columns);
    }
    PlanExpressions.parts(expression).forEach(part -> mark(part, columns));
  }

  private static void mark(int column, BitSet columns) {
    WorkBudget.fit(column / Byte.SIZE);
    columns.set(column);
  }
}
