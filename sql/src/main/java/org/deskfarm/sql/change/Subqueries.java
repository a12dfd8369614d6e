package org.deskfarm.sql.change;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.sql.plan.RefusedStatementException;
import org.deskfarm.sql.plan.SqlPhrase;

/**
 * Finds the subqueries in a user's text. All else in it follows from the row at hand, but two
 * copies of a subquery may break ties in different ways.
 */
final class Subqueries {
  /**
   * Text in which subqueries have given way to tables.
   *
   * @param tables each as a WITH has it
   */
  record Shared(String text, List<String> tables) {}

  private Subqueries() {}

  static boolean areIn(String text) {
    return outermost(SqlPhrase.of(text)).anyMatch(Subqueries::isOne);
  }

  /** The phrases, but for those inside subqueries. */
  static Stream<SqlPhrase> outermost(List<SqlPhrase> phrases) {
    return phrases.stream()
        .flatMap(
            each ->
                Stream.concat(Stream.of(each), outermost(isOne(each) ? List.of() : each.inside())));
  }

  /** Makes a table of each that doesn't depend on the row, so that all copies read the same. */
  static Shared shared(String text, String with, RowChanges.Describer describer)
      throws IOException, InterruptedException {
    var rest = new StringBuilder();
    List<String> tables = new ArrayList<>();
    int done = 0;
    SqlPhrase last = null;
    for (SqlPhrase each : outermost(SqlPhrase.of(text)).toList()) {
      String written = text.substring(each.start(), each.end());
      // A table would lose the order that ARRAY keeps.
      if (isOne(each)
          && (last == null || !last.is("array"))
          && standsAlone(with + " SELECT 1 FROM " + written, describer)) {
        String name = "\"the subquery " + tables.size() + "\"";
        tables.add(name + " AS MATERIALIZED " + written);
        rest.append(text, done, each.start()).append("(FROM ").append(name).append(")");
        done = each.end();
      }
      last = each;
    }
    return new Shared(rest + text.substring(done), tables);
  }

  private static boolean standsAlone(String query, RowChanges.Describer describer)
      throws IOException, InterruptedException {
    try {
      var _ = describer.columnsOf(query);
      return true;
    } catch (RefusedStatementException _) {
      return false;
    }
  }

  private static boolean isOne(SqlPhrase phrase) {
    return phrase.is("(")
        && !phrase.inside().isEmpty()
        && StatementReader.QUERY_STARTS.contains(phrase.inside().getFirst().word());
  }
}
