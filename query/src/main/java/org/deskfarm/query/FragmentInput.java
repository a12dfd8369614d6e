package org.deskfarm.query;

import java.util.List;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlSource;

/** A source of a fragment that is still growing. */
sealed interface FragmentInput {
  /** A table, or a committed intermediate. */
  record Stored(SqlSource source) implements FragmentInput {}

  /**
   * What a map fragment of the same job sends.
   *
   * @param partitions as in {@code SqlProgram}
   * @param keys as in {@code SqlFragment}
   * @param divisible as in {@code SqlSource}
   */
  record Exchanged(
      SelectText map,
      List<SqlColumn> columns,
      int partitions,
      List<Integer> keys,
      boolean divisible)
      implements FragmentInput {}
}
