package org.deskfarm.sql.plan;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.deskfarm.query.SqlText;

/**
 * A column of a PIVOT that doesn't list its values. DuckDB makes two statements of that, and gives
 * no syntax tree for them. So it is found among the words, and a query of its own then lists the
 * values.
 *
 * @param values that query, whose answer is one column of text
 * @param complete it gives every value of the source, and not those of a subquery
 * @param before the statement up to the PIVOT's source
 * @param between the statement from that source to the column
 * @param value the column as text
 */
public record OpenPivot(
    String values,
    boolean complete,
    String before,
    String source,
    String between,
    String value,
    String after) {
  private static final String UNLISTED =
      "A PIVOT's source gave other rows than when its columns were found. Break the ties in its"
          + " ORDER BY, list the values with IN, or store the source first with --output.";
  private static final int MOST_VALUES = 10_000;
  private static final Set<String> SET_OPERATIONS = Set.of("union", "except", "intersect");
  private static final Set<String> AFTER_COLUMNS =
      Set.of("using", "group", "order", "limit", "offset", ";");
  private static final Set<String> QUERY_STARTS = Set.of("select", "from", "with", "values");

  /** The first that depends on no other. */
  static Optional<OpenPivot> find(String statement) {
    return find(statement, SqlPhrase.of(statement), "", "");
  }

  /** The statement, with the answer to {@link #values} written out. */
  public String listing(List<String> found) {
    if (found.isEmpty() || found.size() > MOST_VALUES) {
      throw new RefusedStatementException(
          "A PIVOT has "
              + (found.isEmpty() ? "no" : "over " + MOST_VALUES)
              + " values to make columns of.");
    }
    String listed =
        found.stream()
            .distinct()
            .map(SqlText::literal)
            .collect(joining(", ", value + " IN (", ")"));
    String rows = complete ? checkedSource(listed, Set.copyOf(found).size()) : source;
    return before + rows + between + listed + after;
  }

  /**
   * The source runs a second time. A row with another value would fall in no column, and a value
   * with no row would make an empty one. To count the values it must be stored, so that is done
   * only if ties could change them.
   */
  private String checkedSource(String listed, int count) {
    String rows = "FROM (FROM " + source + ")";
    String differs = "NOT (" + listed + ")";
    // One LIMIT is that of the search for values.
    if (StatementText.choicesAmongTies(values) > 1) {
      rows = "WITH deskfarm_source AS MATERIALIZED (FROM " + source + ") FROM deskfarm_source";
      differs +=
          " OR (SELECT count(DISTINCT %s) FROM deskfarm_source) < %s".formatted(value, count);
    }
    return " (%s WHERE CASE WHEN %s THEN error(%s) ELSE true END) "
        .formatted(rows, differs, SqlText.literal(UNLISTED));
  }

  /**
   * A query between {@code scope} and {@code scopeEnd} sees the WITH clauses that these phrases do.
   */
  private static Optional<OpenPivot> find(
      String statement, List<SqlPhrase> phrases, String scope, String scopeEnd) {
    String defined = "";
    for (int at = 0; at < phrases.size(); at++) {
      Optional<OpenPivot> inner =
          find(statement, phrases.get(at).inside(), scope + defined + " FROM (", ")" + scopeEnd);
      if (inner.isPresent()) {
        return inner;
      } else if (phrases.getFirst().is("with")
          && phrases.get(at).is("(")
          && (phrases.get(at - 1).is("as") || phrases.get(at - 1).is("materialized"))) {
        defined = text(statement, phrases.subList(0, at + 1));
      }
    }
    for (List<SqlPhrase> operand : SqlPhrase.split(phrases, SET_OPERATIONS)) {
      List<String> words = operand.stream().map(SqlPhrase::word).toList();
      int pivot = Math.max(words.indexOf("pivot"), words.indexOf("pivot_wider"));
      int on = words.lastIndexOf("on");
      // After a FROM it is the standard's PIVOT, which has its list.
      if (pivot < 0 || on < pivot + 2 || words.subList(0, pivot).contains("from")) {
        continue;
      }
      String source = text(statement, operand.subList(pivot + 1, on));
      List<SqlPhrase> columns =
          SqlPhrase.split(operand.subList(on + 1, operand.size()), AFTER_COLUMNS).getFirst();
      for (List<SqlPhrase> column : SqlPhrase.split(columns, Set.of(","))) {
        boolean hasIn =
            column.size() > 2 && column.get(column.size() - 2).is("in") && column.getLast().is("(");
        if (hasIn ? isQuery(column.getLast()) : !column.isEmpty()) {
          String value =
              "CAST("
                  + text(statement, column.subList(0, column.size() - (hasIn ? 2 : 0)))
                  + " AS VARCHAR)";
          String values =
              hasIn
                  ? "SELECT coalesce(v::VARCHAR, error('A PIVOT''s subquery gives a NULL')) FROM %s t(v)"
                      .formatted(text(statement, List.of(column.getLast())))
                  : "FROM (SELECT DISTINCT %s FROM %s) t(v) WHERE v IS NOT NULL ORDER BY concat(v)"
                      .formatted(value, source);
          return Optional.of(
              new OpenPivot(
                  scope + defined + " " + values + " LIMIT " + (MOST_VALUES + 1) + scopeEnd,
                  !hasIn,
                  statement.substring(0, operand.get(pivot + 1).start()),
                  source,
                  statement.substring(operand.get(on - 1).end(), column.getFirst().start()) + " ",
                  value,
                  statement.substring(column.getLast().end())));
        }
      }
    }
    return Optional.empty();
  }

  private static boolean isQuery(SqlPhrase brackets) {
    return brackets.inside().stream()
        .limit(1)
        .anyMatch(first -> QUERY_STARTS.contains(first.word()));
  }

  private static String text(String statement, List<SqlPhrase> phrases) {
    return statement.substring(phrases.getFirst().start(), phrases.getLast().end());
  }
}
