package org.deskfarm.query;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.PlanNode.Comparison;
import org.deskfarm.format.wire.PlanNode.Join;
import org.jspecify.annotations.Nullable;

/** Prints a join of rows that are in one task. */
final class JoinPrinter {
  private JoinPrinter() {}

  /** What the join gives, apart from a mark. */
  static List<PlanColumn> passed(Join join, Relation left, Relation right) {
    return switch (join.getType()) {
      case SEMI, ANTI, MARK -> left.columns();
      default -> PlanColumns.both(left.columns(), right.columns());
    };
  }

  /** DuckDB holds the second side in memory, and streams the first. */
  static SelectText print(
      Join join,
      SelectText left,
      SelectText right,
      List<PlanColumn> passed,
      List<PlanColumn> mark) {
    String mirrored = join.getBuildLeft() && !join.getAsof() ? mirrored(join) : null;
    List<String> conditions =
        Stream.concat(
                join.getComparisonsList().stream()
                    .map(
                        each ->
                            PlanExpressions.infix(
                                each.getOperator(),
                                List.of(
                                    PlanExpressions.of(each.getLeft()),
                                    PlanExpressions.of(each.getRight())))),
                join.getConditionsList().stream())
            .map(ExpressionPrinter::print)
            .toList();
    SelectText sides =
        mirrored == null
            ? SelectText.joined(List.of(left, right), words(join))
            : SelectText.joined(List.of(right, left), mirrored);
    return sides.selectFromJoin(
        PlanColumns.items(passed, mark, List.of("__mark_join_marker")),
        " ON " + (conditions.isEmpty() ? "true" : String.join(" AND ", conditions)));
  }

  static boolean isEquality(Comparison comparison) {
    return Set.of("=", PlanExpressions.NOT_DISTINCT).contains(comparison.getOperator())
        && comparison.getLeft().getType().equals(comparison.getRight().getType());
  }

  private static String words(Join join) {
    return switch (join.getType()) {
      case MARK, SINGLE -> "JOIN BY (TYPE " + join.getType() + ")";
      default -> (join.getAsof() ? "ASOF " : "") + join.getType() + " JOIN";
    };
  }

  /** The same join with its sides changed over, if DuckDB has one. */
  private static @Nullable String mirrored(Join join) {
    return switch (join.getType()) {
      case INNER, FULL -> words(join);
      case LEFT -> "RIGHT JOIN";
      case SEMI, ANTI ->
          join.getComparisonsList().stream().anyMatch(JoinPrinter::isEquality)
              ? "JOIN BY (TYPE RIGHT_" + join.getType() + ")"
              : null;
      default -> null;
    };
  }
}
