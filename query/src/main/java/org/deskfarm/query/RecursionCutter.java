package org.deskfarm.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.query.StageChain.UncommittedException;

/**
 * Cuts a WITH RECURSIVE. A task runs all the rounds, and holds what they read from outside. If no
 * row bears on another, each task does that for its own first rows. Otherwise one does it for all.
 */
final class RecursionCutter {
  /** Gives the rows of the node at a place. */
  interface CutNodes {
    Relation at(int place) throws UncommittedException;
  }

  private final StageChain chain;
  private final QueryPlan plan;
  private final RecursiveSteps steps;

  RecursionCutter(StageChain chain, QueryPlan plan, RecursiveSteps steps) {
    this.chain = chain;
    this.plan = plan;
    this.steps = steps;
  }

  /** The last round's rows. */
  static Relation workingTable(PlanNode node) {
    return named(
        "rounds t(" + ExpressionPrinter.names(node.getMadeList()) + ")", node.getMadeList());
  }

  /** How a round sees the node at this place, which lies outside the rounds. */
  static Relation held(int place, Relation rows) {
    return named("held" + place, rows.columns());
  }

  Relation cut(PlanNode node, CutNodes nodes) throws UncommittedException {
    PlanNode.Recursion recursion = node.getRecursion();
    List<PlanNode> round = steps.of(recursion.getId()).stream().map(plan::getNodes).toList();
    int last = node.getInputs(1);
    Map<Integer, Relation> outside = new TreeMap<>();
    for (int place :
        Stream.concat(
                Stream.of(last), round.stream().flatMap(each -> each.getInputsList().stream()))
            .toList()) {
      if (!steps.repeats(place)) {
        outside.put(place, nodes.at(place));
      }
    }
    Relation first =
        SetCutter.operand(chain.apart(nodes.at(node.getInputs(0))), node, recursion.getOperands(0));
    Relation next =
        SetCutter.operand(
            steps.repeats(last) ? nodes.at(last) : held(last, nodes.at(last)),
            node,
            recursion.getOperands(1));
    boolean apart =
        !first.isSingle()
            && recursion.getAll()
            && steps.repeats(last)
            && round.stream().allMatch(this::worksRowByRow);
    for (var each : outside.entrySet()) {
      if (apart) {
        each.setValue(chain.measure(each.getValue()));
        apart = each.getValue().isSmall();
      }
    }
    SelectText with = SelectText.of("WITH RECURSIVE ");
    for (var each : outside.entrySet()) {
      SelectText rows =
          apart ? each.getValue().broadcast() : chain.gather(each.getValue()).branches().getFirst();
      with = with.then(rows.between("held" + each.getKey() + " AS MATERIALIZED (", "), "));
    }
    List<SelectText> branches = new ArrayList<>();
    for (SelectText start : (apart ? first : chain.gather(first)).branches()) {
      SelectText both =
          SelectText.joined(
              List.of(start, next.branches().getFirst()),
              recursion.getAll() ? "UNION ALL" : "UNION");
      branches.add(with.then(both.between("rounds AS (", ") SELECT * FROM rounds")));
    }
    return new Relation(
        branches, node.getMadeList(), apart ? Partitioning.ANYWHERE : Partitioning.SINGLE, null);
  }

  private boolean worksRowByRow(PlanNode node) {
    return switch (node.getKindCase()) {
      case WORKING_TABLE, COMPUTE, FILTER, UNNEST -> true;
      case JOIN ->
          steps.repeats(node.getInputs(0))
              ? !steps.repeats(node.getInputs(1)) && JoinCutter.maySendRight(node.getJoin())
              : JoinCutter.maySendLeft(node.getJoin());
      default -> false;
    };
  }

  private static Relation named(String table, List<PlanColumn> columns) {
    return new Relation(
        List.of(SelectText.of("SELECT * FROM " + table)), columns, Partitioning.SINGLE, null);
  }
}
