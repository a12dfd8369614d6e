package org.deskfarm.query;

import java.util.List;

/** What DuckDB must be set to, if a statement is to mean the same wherever a part of it runs. */
public final class FragmentSettings {
  /**
   * For a task's database. A fragment has been optimised already. A second round could undo the
   * cutter's choice of sides, read a source twice, or move a cast to rows on which it fails.
   */
  public static final List<String> STATEMENTS =
      withOnly("expression_rewriter in_clause unused_columns column_lifetime top_n");

  private FragmentSettings() {}

  /** Also overrules the PC's own region. The optimiser's passes are named with spaces between. */
  public static List<String> withOnly(String passes) {
    return List.of(
        "SET TimeZone = 'UTC'",
        "SET Calendar = 'gregorian'",
        // A source's rows are only guessed, and few would have it compare every pair in an ASOF
        // JOIN.
        "SET asof_loop_join_threshold = 0",
        // From so many ranges on, a join by BETWEEN is quicker if it sorts by both ends.
        "SET merge_join_threshold = 100",
        "SET VARIABLE others = (SELECT string_agg(name) FROM duckdb_optimizers() WHERE name NOT IN"
            + " ('"
            + passes.strip().replaceAll("\\s+", "', '")
            + "'))",
        "SET disabled_optimizers = getvariable('others')");
  }
}
