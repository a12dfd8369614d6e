package org.deskfarm.query;

import java.util.List;
import java.util.stream.Stream;

/** What DuckDB must be set to, if a statement is to mean the same wherever a part of it runs. */
public final class FragmentSettings {
  /** For the planner too. Both would otherwise follow the PC's own region. */
  public static final List<String> REGION =
      List.of("SET TimeZone = 'UTC'", "SET Calendar = 'gregorian'");

  /**
   * For a task's database. The cutter has chosen each join's order and sides, and the other passes
   * would read a source twice, or hold all its rows to avoid that.
   */
  public static final List<String> STATEMENTS =
      Stream.concat(
              REGION.stream(),
              Stream.of(
                  "SET disabled_optimizers ="
                      + " 'join_order,build_side_probe_side,common_subplan,late_materialization,window_self_join,top_n_window_elimination,distinct_aggregate_rewrite,grouping_sets'"))
          .toList();

  private FragmentSettings() {}
}
