package org.deskfarm.query;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.util.List;
import org.deskfarm.format.wire.PlanColumn;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.query.StageChain.UncommittedException;

/**
 * Some rows of each task, at uneven steps: even ones could fall in with the rows' own pattern.
 *
 * @param perTask how many of them stand for one task's worth of the whole
 */
record RowSample(Relation rows, long perTask) {
  private static final int WANTED_PER_TASK = 100;

  /** Fewer, since keys may be long too. A task has room for many times its worth. */
  private static final int WEIGHED_PER_TASK = 16;

  /** A weighed sample of more tasks' worth is thinned, since one task must sort it. */
  private static final int MOST_TASKS = 4;

  private static final int LEAST_PER_TASK = 3;
  private static final int SHORTEST_KEY = 100;

  // The sample is drawn from stretches of each chunk, which hold so many rows in all.
  private static final long LEAST_SAMPLED_ROWS = 1_000_000;
  private static final long SAMPLED_ROWS_PER_TASK = 10_000;
  private static final int THINNEST = 64;

  /** Some values of a relation with a ceiling. */
  static RowSample of(StageChain chain, Relation whole, List<PlanColumn> made, List<String> values)
      throws UncommittedException {
    int tasks = LeafRelations.partitions(whole.mostBytes(), chain.limits());
    if (!chain.stepwise()) {
      RowSample first = ofFirstRows(whole, tasks);
      return new RowSample(first.rows.project(made, values), first.perTask);
    }
    Relation all = chain.store(byBytes(chain, whole, tasks).project(made, values));
    long room = MOST_TASKS * chain.limits().getTaskBytes();
    long part = Math.min(WEIGHED_PER_TASK, 1 + all.mostBytes() / room);
    Relation some = every(part, all);
    if (all.mostBytes() / part > room) {
      // The start of a sort key is a bound too, though a coarser one.
      long length = Math.max(SHORTEST_KEY, room / Math.max(1, rows(all) / part));
      some =
          some.project(
              made,
              made.stream()
                  .map(
                      each ->
                          ExpressionPrinter.name(each)
                              + (each.getType().getKind() == Kind.BLOB ? "[:" + length + "]" : ""))
                  .toList());
    }
    return new RowSample(some, Math.max(LEAST_PER_TASK, WEIGHED_PER_TASK / part));
  }

  private static RowSample ofFirstRows(Relation whole, int tasks) {
    long sampled = Math.max(LEAST_SAMPLED_ROWS, SAMPLED_ROWS_PER_TASK * tasks);
    Relation some = whole.thinned(Math.clamp(rows(whole) / sampled, 1, THINNEST));
    long share = Math.max(1, rows(some) / tasks);
    long step = Math.max(1, share / WANTED_PER_TASK);
    return new RowSample(every(step, some), share / step);
  }

  private static Relation every(long step, Relation rows) {
    return rows.choose("", " QUALIFY hash(row_number() OVER () - 1) % " + step + " = 0");
  }

  /** Looks at every row, and takes a long one more often. */
  private static Relation byBytes(StageChain chain, Relation whole, int tasks) {
    long step = Math.max(1, whole.mostBytes() / tasks / WEIGHED_PER_TASK);
    String bytes =
        whole.columns().stream().map(RowSample::bytes).collect(joining(" + ", "(0 + ", " + 1)"));
    Relation once =
        whole.choose("", " QUALIFY hash(row_number() OVER ()) % " + step + " < " + bytes);
    String copies = "unnest(range(greatest(1, " + bytes + " // " + step + ")))";
    return once.select(whole.columns(), List.of(chain.column(Kind.BIGINT)), List.of(copies), "");
  }

  /** About what a value counts for in a {@code StageSize}. */
  private static String bytes(PlanColumn column) {
    String value = ExpressionPrinter.name(column);
    return switch (column.getType().getKind()) {
      case VARCHAR, LIST, STRUCT -> "16 + coalesce(strlen(CAST(" + value + " AS VARCHAR)), 0)";
      case BLOB -> "16 + coalesce(octet_length(" + value + "), 0)";
      default -> "8";
    };
  }

  private static long rows(Relation rows) {
    return requireNonNull(rows.ceiling()).rows();
  }
}
