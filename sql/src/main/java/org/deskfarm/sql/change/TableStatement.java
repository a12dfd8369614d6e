package org.deskfarm.sql.change;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that is no SELECT. */
public sealed interface TableStatement {
  /** The path that it makes, changes or drops. */
  String path();

  /** Whether other input could make it do something else, once it has acted. */
  default boolean dependsOnInput() {
    return switch (this) {
      case Create create -> !create.ifAbsent;
      case CreateView _, Drop _ -> false;
      case Change _ -> true;
    };
  }

  /**
   * Makes a table.
   *
   * @param columns they have no types if there is a query, and may then be too few
   * @param query its first rows
   */
  record Create(
      String path,
      boolean replaces,
      boolean ifAbsent,
      List<Declared> columns,
      @Nullable String clusterKey,
      @Nullable String query)
      implements TableStatement {}

  record Declared(String name, String type, boolean notNull) {}

  record CreateView(
      String path, boolean replaces, boolean ifAbsent, List<String> columns, String query)
      implements TableStatement {}

  record Drop(String path, boolean view, boolean ifPresent) implements TableStatement {}

  record Change(String path, RowChanges rows) implements TableStatement {}
}
