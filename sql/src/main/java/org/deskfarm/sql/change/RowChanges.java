package org.deskfarm.sql.change;

import java.io.IOException;
import java.util.List;

/** What a statement does to a table's rows. */
public interface RowChanges {
  /** Gives the names of a query's columns. */
  interface Describer {
    List<String> columnsOf(String query) throws IOException, InterruptedException;
  }

  /** Whether any row may die. */
  boolean kills();

  /** Whether any may be born. */
  boolean bears();

  /** Whether any that is born may have a key which the table has had erased. */
  default boolean bringsKeys(ChangedTable table) {
    return bears();
  }

  /** A query whose rows are those of {@link ChangedTable#row}. */
  String select(ChangedTable table, Describer describer) throws IOException, InterruptedException;
}
