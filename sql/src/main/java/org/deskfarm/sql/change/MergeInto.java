package org.deskfarm.sql.change;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.deskfarm.format.declared.TableNames;

/**
 * A MERGE. Each of its three kinds of match is a join of its own, in which only the sides that have
 * a row can be named.
 *
 * @param with what comes before the statement's first word
 * @param source as a FROM has it, with any alias
 * @param joining its ON or USING
 */
record MergeInto(
    String with,
    String alias,
    String source,
    String sourceAlias,
    String joining,
    List<When> clauses)
    implements RowChanges {
  enum Match {
    BOTH,
    SOURCE_ONLY,
    TABLE_ONLY
  }

  enum Action {
    /** An UPDATE, or an INSERT where the table has no row. */
    SET,
    /** The same, with the source's columns by their places, or by their names. */
    BY_POSITION,
    BY_NAME,
    DELETE,
    NOTHING,
    /** Its one value is the message. */
    ERROR
  }

  /** An INSERT that names no columns has none in its assignments. */
  record When(Match match, String condition, Action action, Assignments set) {
    boolean bears() {
      return action == Action.SET || action == Action.BY_POSITION || action == Action.BY_NAME;
    }
  }

  /** Every join reads the same rows of it, however it breaks ties. */
  private static final String SOURCE = "\"the source\"";

  @Override
  public boolean kills() {
    return clauses.stream().anyMatch(when -> when.match != Match.SOURCE_ONLY);
  }

  @Override
  public boolean bears() {
    return clauses.stream().anyMatch(When::bears);
  }

  @Override
  public String select(ChangedTable table, Describer describer)
      throws IOException, InterruptedException {
    List<String> given =
        clauses.stream().anyMatch(when -> when.bears() && when.action != Action.SET)
            ? describer.columnsOf(with + " FROM " + source)
            : List.of();
    List<String> joins = new ArrayList<>();
    for (Match match : Match.values()) {
      List<When> own = clauses.stream().filter(when -> when.match == match).toList();
      if (!own.isEmpty()) {
        joins.add(select(table, match, own, given));
      }
    }
    return "%s FROM (WITH %s AS (FROM %s) %s)"
        .formatted(with, SOURCE, source, String.join(" UNION ALL ", joins));
  }

  private String select(ChangedTable table, Match match, List<When> own, List<String> given) {
    List<List<String>> rows = own.stream().map(when -> values(table, when, given)).toList();
    List<String> values =
        IntStream.range(0, table.width())
            .mapToObj(place -> pick(own, rows.stream().map(row -> row.get(place)).toList()))
            .toList();
    String born = pick(own, own.stream().map(when -> String.valueOf(when.bears())).toList());
    String from = SOURCE + " AS " + sourceAlias;
    String join =
        switch (match) {
          case BOTH -> table.as(alias) + " JOIN " + from;
          case SOURCE_ONLY -> from + " ANTI JOIN " + table.as(alias);
          case TABLE_ONLY -> table.as(alias) + " ANTI JOIN " + from;
        };

    String dying = pick(own, own.stream().map(this::dying).toList());
    List<String> acts =
        own.stream().map(when -> String.valueOf(when.action != Action.NOTHING)).toList();
    return "%s FROM %s %s WHERE %s"
        .formatted(
            table.row(values, hidden(match, TableNames.SOURCE), dying, born),
            join,
            joining,
            firstOf(own, acts));
  }

  /** An ERROR is raised here, since a WHERE may be tested on rows that the join would drop. */
  private String dying(When when) {
    return when.action == Action.ERROR
        ? "error(concat('The MERGE reached its ERROR. ', (%s)))::BIGINT"
            .formatted(when.set.values().getFirst())
        : hidden(when.match, TableNames.ROW);
  }

  private String hidden(Match match, String column) {
    return match == Match.SOURCE_ONLY ? ChangedTable.NO_NUMBER : ChangedTable.column(alias, column);
  }

  private List<String> values(ChangedTable table, When when, List<String> given) {
    List<String> columns = List.of();
    List<String> values = List.of();
    if (when.action == Action.SET) {
      values = when.set.values();
      columns =
          when.set.columns().isEmpty() && !values.isEmpty() ? table.names() : when.set.columns();
    } else if (when.bears()) {
      values = given.stream().map(name -> ChangedTable.column(sourceAlias, name)).toList();
      columns = when.action == Action.BY_NAME ? given : table.names();
    }
    return when.match == Match.SOURCE_ONLY
        ? table.newRow(columns, values)
        : table.changedRow(alias, columns, values);
  }

  /** For a row that some clause acts on. */
  private static String pick(List<When> clauses, List<String> values) {
    return values.stream().distinct().count() == 1 ? values.getFirst() : firstOf(clauses, values);
  }

  private static String firstOf(List<When> clauses, List<String> values) {
    return IntStream.range(0, clauses.size())
        .mapToObj(at -> " WHEN (%s) THEN %s".formatted(clauses.get(at).condition, values.get(at)))
        .collect(Collectors.joining("", "CASE", " END"));
  }
}
