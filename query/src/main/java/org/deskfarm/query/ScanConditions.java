package org.deskfarm.query;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.deskfarm.format.wire.PlanExpression;
import org.deskfarm.format.wire.PlanNode;
import org.deskfarm.format.wire.QueryPlan;

/** The conditions that a row of a table must meet to matter to a query. */
public final class ScanConditions {
  /**
   * @param columns by their ids, the places in the table
   */
  private record FilteredScan(Map<Integer, Integer> columns, List<PlanExpression> conditions) {}

  private final List<FilteredScan> scans = new ArrayList<>();

  /** {@code places} has the number by which the facts know each of the table's columns. */
  public ScanConditions(QueryPlan plan, int table, int[] places) {
    for (int place = 0; place < plan.getNodesCount(); place++) {
      PlanNode node = plan.getNodes(place);
      if (node.hasScan() && node.getScan().getTable() == table) {
        Map<Integer, Integer> columns = new HashMap<>();
        for (int made = 0; made < node.getScan().getColumnsCount(); made++) {
          // The columns that can't be read come last, and nothing is known of them.
          if (node.getScan().getColumns(made) < places.length) {
            columns.put(node.getMade(made).getId(), places[node.getScan().getColumns(made)]);
          }
        }
        scans.add(new FilteredScan(columns, above(plan, place)));
      }
    }
  }

  /** False if some scan wants every row. */
  public boolean canRuleOut() {
    return scans.stream().noneMatch(scan -> scan.conditions.isEmpty());
  }

  /** False only if the query gives the same answer without these rows. */
  public boolean mayMatch(RowFacts rows) {
    return count(scans, scan -> count(scan.conditions, each -> !mayBeTrue(each, scan, rows)) == 0)
        > 0;
  }

  /** The filters between a node and the first that does anything else with its rows. */
  private static List<PlanExpression> above(QueryPlan plan, int place) {
    List<PlanExpression> conditions = new ArrayList<>();
    int below = place;
    for (int next = place + 1; next < plan.getNodesCount(); next++) {
      PlanNode node = plan.getNodes(next);
      if (node.getInputsList().contains(below)) {
        if (!node.hasFilter() && !node.hasCompute()) {
          break;
        }
        int input = below;
        if (count(plan.getNodesList(), each -> each.getInputsList().contains(input)) > 1) {
          break;
        }
        conditions.addAll(node.getFilter().getItemsList());
        below = next;
      }
    }
    return conditions;
  }

  private static boolean mayBeTrue(PlanExpression condition, FilteredScan scan, RowFacts rows) {
    List<PlanExpression> parts = condition.getArgumentsList();
    if (condition.hasForm()) {
      return switch (condition.getForm()) {
        case IN ->
            count(
                    parts.subList(1, parts.size()),
                    each -> mayCompare(parts.getFirst(), "=", each, scan, rows))
                > 0;
        case IS_NOT_NULL ->
            !(ValueBounds.of(parts.getFirst(), scan.columns, rows)
                instanceof ValueBounds.AlwaysNull);
        default -> true;
      };
    }
    return switch (condition.getInfix()) {
      case "AND" -> count(parts, each -> mayBeTrue(each, scan, rows)) == parts.size();
      case "OR" -> count(parts, each -> mayBeTrue(each, scan, rows)) > 0;
      case "=", "<", "<=" ->
          mayCompare(parts.getFirst(), condition.getInfix(), parts.getLast(), scan, rows);
      case ">", ">=" ->
          mayCompare(
              parts.getLast(),
              condition.getInfix().replace('>', '<'),
              parts.getFirst(),
              scan,
              rows);
      default -> true;
    };
  }

  private static boolean mayCompare(
      PlanExpression left,
      String operator,
      PlanExpression right,
      FilteredScan scan,
      RowFacts rows) {
    ValueBounds first = ValueBounds.of(left, scan.columns, rows);
    ValueBounds second = ValueBounds.of(right, scan.columns, rows);
    if (!operator.equals("=")) {
      return first.mayBeBelow(second, operator.equals("<="));
    }
    return first.mayBeBelow(second, true)
        && second.mayBeBelow(first, true)
        && mayHold(left, second, scan, rows)
        && mayHold(right, first, scan, rows);
  }

  private static boolean mayHold(
      PlanExpression column, ValueBounds value, FilteredScan scan, RowFacts rows) {
    Integer place = column.hasColumn() ? scan.columns.get(column.getColumn()) : null;
    String key = value.key(column.getType());
    return place == null || key == null || rows.mayHold(place, key);
  }

  /** It tries them all, so that the facts are asked of every key that could matter. */
  private static <T> int count(List<T> items, Predicate<T> test) {
    int count = 0;
    for (T item : items) {
      count += test.test(item) ? 1 : 0;
    }
    return count;
  }
}
