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

  /** A new, empty database of the same kind. */
  TextDatabase another();

  /**
   * From now on it can open no file, address or extension, never spills, and keeps its settings.
   */
  default void lockDown(long memoryBytes) {
    run("SET memory_limit = '" + memoryBytes + "B'");
    run("SET temp_directory = ''");
    run("SET autoinstall_known_extensions = false");
    run("SET autoload_known_extensions = false");
    run("SET enable_external_access = false");
    run("SET lock_configuration = true");
  }

  /** One of DuckDB's messages, less the line of the statement that it quotes. */
  static String withoutStatement(String message) {
    return message.split("\\s+LINE \\d+:", -1)[0];
  }

  @Override
  void close();
}
