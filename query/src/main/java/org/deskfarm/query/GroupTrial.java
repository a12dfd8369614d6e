package org.deskfarm.query;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.StageChain.UncommittedException;

/**
 * Tries a large GROUP BY on the first rows of each task. If hardly any fall together, partial
 * totals would only add to the work, and the rows are better shuffled as they are.
 */
final class GroupTrial {
  /** With fewer tasks' worth of rows, the trial's job costs more than it can save. */
  private static final int LEAST_TASKS = 32;

  private static final int ROWS_PER_TASK = 100_000;

  /** Groups for each row. At this rate there are half a million in all. */
  private static final double SCATTERED = 0.9;

  /** No key may have more than so many tasks' worth of rows, within the two shares below. */
  private static final int MOST_TASKS_PER_KEY = 4;

  private static final double HARMLESS_SHARE = 1e-4;
  private static final double LARGEST_SHARE = 1.0 / 64;

  private GroupTrial() {}

  /**
   * The columns by which to shuffle the rows whole; or none, if they should be totalled first.
   *
   * @param coarse some of the keys. Rows that lie by these would need no second shuffle
   */
  static List<PlanColumn> shuffleKeys(
      StageChain chain, Relation rows, List<PlanColumn> keys, List<PlanColumn> coarse)
      throws UncommittedException {
    double tasks = (double) rows.mostBytes() / chain.limits().getTaskBytes();
    if (keys.isEmpty() || !rows.isRepeatable() || tasks < LEAST_TASKS) {
      return List.of();
    }
    Relation ofTasks =
        rows.ofFirstRows(ROWS_PER_TASK)
            .select(
                keys,
                counts(1, 1),
                List.of("count(*)"),
                " GROUP BY " + ExpressionPrinter.names(keys))
            .select(
                List.of(),
                counts(2, 4),
                List.of("sum(x1)", "count(*)", "max(x1)"),
                " GROUP BY " + ExpressionPrinter.names(coarse))
            .select(
                List.of(),
                counts(5, 8),
                // The rows, the groups, and the repeats of the busiest key and coarse key.
                Stream.of("sum(x2)", "sum(x3)", "max(x4) - 1", "max(x2) - 1")
                    .map(each -> "CAST(" + each + " AS BIGINT)")
                    .toList(),
                "");
    double share = Math.clamp(MOST_TASKS_PER_KEY / tasks, HARMLESS_SHARE, LARGEST_SHARE);
    // The cutter is told only a stage's size, so the verdict is a number of rows.
    String verdict =
        "if(sum(x6) > %s * sum(x5) AND sum(x7) <= %s * sum(x5), if(sum(x8) <= %2$s * sum(x5), 2, 1), 0)"
            .formatted(SCATTERED, share);
    Relation told =
        chain.store(
            chain
                .gather(ofTasks)
                .select(List.of(), counts(1, 1), List.of(verdict), "")
                .select(List.of(), counts(2, 2), List.of("unnest(range(x1))"), ""));
    long count = requireNonNull(told.ceiling()).rows();
    return count == 0 ? List.of() : count == 1 ? keys : coarse;
  }

  private static List<PlanColumn> counts(int first, int last) {
    return IntStream.rangeClosed(first, last)
        .mapToObj(number -> PlanColumns.temporary(number, Kind.BIGINT))
        .toList();
  }
}
