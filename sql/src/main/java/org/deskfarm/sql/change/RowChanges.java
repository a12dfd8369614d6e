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

  /** A query whose rows are those of {@link ChangedTable#row}. */
  String select(ChangedTable table, Describer describer) throws IOException, InterruptedException;
}
