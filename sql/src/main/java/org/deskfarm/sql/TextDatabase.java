package org.deskfarm.sql;

import java.util.List;

/**
 * What the planner needs of DuckDB: a new, empty database in memory, which it locks down itself.
 */
public interface TextDatabase extends AutoCloseable {
  /**
   * Runs a statement, and gives its rows. Every value that the planner selects is text, not NULL.
   *
   * @throws IllegalArgumentException with DuckDB's message, if the statement fails
   */
  List<List<String>> run(String statement);

  @Override
  void close();
}
