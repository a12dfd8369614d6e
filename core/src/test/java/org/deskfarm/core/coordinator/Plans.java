package org.deskfarm.core.coordinator;

import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.query.Cutter;
import org.deskfarm.query.PlanExpressions;
import org.deskfarm.query.SqlTypes;

/** Builds a query over one table, node by node. Each method returns its node's place. */
final class Plans {
  private static final SqlType NUMBER = SqlTypes.of(SqlType.Kind.BIGINT);

  private final QueryPlan.Builder plan =
      QueryPlan.newBuilder().setLimits(Cutter.usualLimits(1 << 30));
  private int lastColumn;

  Plans(String table, int width) {
    var described = plan.addTablesBuilder().setPath(table).setRows(1L << 24).setBytes(1L << 28);
    IntStream.range(0, width)
        .forEach(at -> described.addColumnsBuilder().setName("s" + at).setType(NUMBER));
  }

  int scan() {
    int width = plan.getTables(0).getColumnsCount();
    node(width).getScanBuilder().addAllColumns(IntStream.range(0, width).boxed().toList());
    return last();
  }

  int values(int rows) {
    var cells = node(1).getValuesBuilder();
    IntStream.range(0, rows)
        .forEach(row -> cells.addItems(PlanExpressions.constant(NUMBER, "" + row)));
    return last();
  }

  /** Of each column that the input makes. */
  int totals(String function, int input) {
    var aggregate = node(made(input).size()).addInputs(input).getAggregateBuilder();
    made(input)
        .forEach(
            column ->
                aggregate
                    .addCallsBuilder()
                    .setType(NUMBER)
                    .setFunction(function)
                    .addArguments(column));
    return last();
  }

  int union(int branches, IntSupplier branch) {
    List<Integer> inputs = IntStream.generate(branch).limit(branches).boxed().toList();
    var union =
        node(made(inputs.getFirst()).size())
            .addAllInputs(inputs)
            .getSetOperationBuilder()
            .setAll(true);
    inputs.forEach(input -> union.addOperandsBuilder().addAllItems(made(input)));
    return last();
  }

  /** Gives the left side's columns. */
  int crossJoin(int left, int right) {
    node(0).addInputs(left).addInputs(right).getJoinBuilder();
    int join = last();
    node(made(left).size()).addInputs(join).getComputeBuilder().addAllItems(made(left));
    return last();
  }

  /** The query whose answer is the first column of the last node. */
  SubmitJob.Builder query() {
    SubmitJob.Builder job =
        SubmitJob.newBuilder().setKey(Asks.KEY).addInputs(plan.getTables(0).getPath());
    job.getProgramBuilder()
        .setQuery(plan.clone().addResults(plan.getNodes(last()).getMade(0)).addNames("x"));
    return job;
  }

  private PlanNode.Builder node(int columns) {
    PlanNode.Builder node = plan.addNodesBuilder();
    IntStream.range(0, columns)
        .forEach(_ -> node.addMadeBuilder().setId(++lastColumn).setType(NUMBER));
    return node;
  }

  private List<PlanExpression> made(int node) {
    return plan.getNodes(node).getMadeList().stream().map(PlanExpressions::of).toList();
  }

  private int last() {
    return plan.getNodesCount() - 1;
  }
}
