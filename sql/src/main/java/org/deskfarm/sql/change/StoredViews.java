package org.deskfarm.sql.change;

import static java.util.stream.Collectors.joining;

import java.util.Map;
import org.deskfarm.format.wire.TableDefinition;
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
    String tables =
        views.entrySet().stream()
            .map(
                view ->
                    "%s(%s) AS (%s)"
                        .formatted(
                            SqlText.identifier(view.getKey()),
                            view.getValue().getColumnsList().stream()
                                .map(column -> SqlText.identifier(column.getName()))
                                .collect(joining(", ")),
                            view.getValue().getView()))
            .collect(joining(", "));
    String plain = StatementText.withPlainSpaces(statement);
    var words = new Clause(plain, SqlPhrase.of(plain));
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
}
