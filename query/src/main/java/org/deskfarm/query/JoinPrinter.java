package org.deskfarm.query;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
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
                            "(%s %s %s)"
                                .formatted(
                                    key(join, each, Comparison::getLeft),
                                    each.getOperator(),
                                    key(join, each, Comparison::getRight))),
                join.getConditionsList().stream().map(ExpressionPrinter::printInline))
            .toList();
    SelectText sides =
        mirrored == null
            ? SelectText.joined(List.of(left, right), words(join))
            : SelectText.joined(List.of(right, left), mirrored);
    return sides.selectFromJoin(
        PlanColumns.items(passed, mark, List.of("__mark_join_marker")),
        " ON " + (conditions.isEmpty() ? "true" : String.join(" AND ", conditions)));
  }

  /**
   * DuckDB 2.0.0 hashes a list wrongly if the keys before it are held as one value for a whole
   * batch, as after an unnest, and a NULL key drops some of its rows. So those keys are made to
   * depend on the NULLs.
   */
  private static String key(Join join, Comparison own, Function<Comparison, PlanColumn> side) {
    String name = ExpressionPrinter.name(side.apply(own));
    List<Comparison> all = join.getComparisonsList();
    if (all.stream().noneMatch(each -> SqlTypes.holdsList(each.getLeft().getType()))) {
      return name;
    }
    String anyNull =
        all.stream()
            .map(each -> ExpressionPrinter.name(side.apply(each)) + " IS NULL")
            .collect(joining(" OR "));
    return "list_extract(list_value(%s, %1$s), 1 + CAST(%s AS BIGINT))".formatted(name, anyNull);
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
