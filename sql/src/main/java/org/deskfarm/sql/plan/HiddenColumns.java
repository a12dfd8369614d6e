package org.deskfarm.sql.plan;

import java.util.List;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.query.SqlText;

/**
 * What a statement's own table has beyond its columns, as the planner names it. Each name is one
 * control character, so it takes none from the user, and a pattern that matches one matches all.
 */
public final class HiddenColumns {
  /** See {@link TableNames#SOURCE}. */
  public static final String SOURCE = "\1";

  /** See {@link TableNames#ROW}. */
  public static final String ROW = "\2";

  /** It can't be read, so that nothing takes in the others unawares. */
  public static final String GUARD = "\3";

  public static final List<String> ALL = List.of(SOURCE, ROW, GUARD);

  private HiddenColumns() {}

  /** Whether a user's statement spells one. */
  public static boolean areNamedIn(String statement) {
    List<String> spelled = ALL.stream().map(SqlText::identifier).toList();
    return spelled.stream().anyMatch(statement::contains)
        && StatementText.flattened(SqlPhrase.of(statement))
            .anyMatch(phrase -> spelled.contains(phrase.word()));
  }

  /** One of DuckDB's messages, without those among the names that it suggests. */
  public static String leftOutOf(String message) {
    String name = "(\"[^\"]*\"\\.)?\"([^\"]*\\.)?[\1\2\3]\"";
    return message
        .replaceAll(", " + name, "")
        .replaceAll(name + ", ", "")
        .replaceAll("\\s*Candidate bindings:[: ]*" + name, "");
  }

  static String shownName(QueryTable table, String column) {
    return switch (table.getShowsHidden() ? column : "") {
      case TableNames.SOURCE -> SOURCE;
      case TableNames.ROW -> ROW;
      default -> column;
    };
  }
}
