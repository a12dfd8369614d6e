package org.deskfarm.sql.plan;

import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.query.PartitionedOutput;
import org.deskfarm.query.StoredColumns;

/** What is asked of a plan whose answer is stored. */
public final class StoredAnswers {
  private StoredAnswers() {}

  /**
   * The plan, for the format that its submit asks for.
   *
   * @throws IllegalArgumentException with a message for the user, if a column can't be stored so
   */
  public static QueryPlan checked(QueryPlan plan, QueryPlan asked) {
    DoubtfulColumns.refuseStoring(plan);
    var _ = StoredColumns.of(plan);
    return asked.hasParquet() ? PartitionedOutput.of(plan, asked.getParquet()) : plan;
  }
}
