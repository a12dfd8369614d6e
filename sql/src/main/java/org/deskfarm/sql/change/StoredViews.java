package org.deskfarm.sql.change;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.wire.TableDefinition;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.format.wire.ViewCheck;
import org.deskfarm.query.SqlText;
import org.deskfarm.sql.plan.SqlPhrase;
import org.deskfarm.sql.plan.StatementText;

/** Gives a statement the views that it reads, as the first tables of its WITH. */
public final class StoredViews {
  private StoredViews() {}

  /**
   * Gives the statement with each view's query in the place of its name.
   *
   * @param views by their paths. Each comes after those that it reads
   */
  public static String expand(String statement, Map<String, TableDefinition> views) {
    if (views.isEmpty()) {
      return statement;
    }
    String plain = StatementText.withPlainSpaces(statement);
    var words = new Clause(plain, SqlPhrase.of(plain));
    // There, DuckDB would take a UNION for a recursion, and give it its first branch's types.
    String table = words.at("with", "recursive") ? "%s%s AS (FROM (%s))" : "%s%s AS (%s)";
    String tables =
        views.entrySet().stream()
            .map(
                view ->
                    table.formatted(
                        SqlText.identifier(view.getKey()),
                        givenNames(view.getValue()),
                        view.getValue().getView()))
            .collect(joining(", "));
    if (!words.take("with")) {
      return "WITH " + tables + " " + plain;
    }
    var _ = words.take("recursive");
    return plain.substring(0, words.position())
        + " "
        + tables
        + ", "
        + plain.substring(words.position());
  }

  /** Names are given by place, so each of those places must still have its column. */
  public static List<ViewCheck> checks(Map<String, TableDefinition> views) {
    List<ViewCheck> checks = new ArrayList<>();
    Map<String, TableDefinition> earlier = new LinkedHashMap<>();
    views.forEach(
        (path, view) -> {
          if (!renamed(view).isEmpty()) {
            checks.add(
                ViewCheck.newBuilder()
                    .setPath(path)
                    .setQuery(expand(view.getView(), earlier))
                    .addAllNames(renamed(view))
                    .build());
          }
          earlier.put(path, view);
        });
    return checks;
  }

  /** Release 0.6.0 didn't note which names were listed, so all are taken for the query's own. */
  private static List<String> renamed(TableDefinition view) {
    return view.hasRenamed()
        ? view.getRenamed().getNamesList()
        : view.getColumnsList().stream().map(TypedColumn::getName).toList();
  }

  private static String givenNames(TableDefinition view) {
    return renamed(view).isEmpty()
        ? ""
        : view.getColumnsList().stream()
            .limit(renamed(view).size())
            .map(column -> SqlText.identifier(column.getName()))
            .collect(joining(", ", "(", ")"));
  }
}
