package org.deskfarm.sql.change;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.deskfarm.sql.plan.RefusedStatementException;
import org.deskfarm.sql.plan.StatementText;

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

    When withCondition(String other) {
      return new When(match, other, action, set);
    }
  }

  /** Every join reads the same rows of it, however it breaks ties. */
  private static final String SOURCE = "\"the source\"";

  private static final String CHOICE = "\"the clause\"";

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
    List<Match> matches = clauses.stream().map(When::match).distinct().sorted().toList();
    Subqueries.Shared on =
        matches.size() == 1 ? new Subqueries.Shared(joining, List.of()) : sharedJoining(describer);
    return "%s FROM (WITH %s AS (FROM %s)%s %s)"
        .formatted(
            with,
            SOURCE,
            source,
            on.tables().stream().map(each -> ", " + each).collect(Collectors.joining()),
            matches.stream()
                .map(match -> select(table, match, on.text(), given))
                .collect(Collectors.joining(" UNION ALL ")));
  }

  /** The joins must agree on which rows match. */
  private Subqueries.Shared sharedJoining(Describer describer)
      throws IOException, InterruptedException {
    Subqueries.Shared on = Subqueries.shared(joining, with, describer);
    if (Subqueries.areIn(on.text()) && StatementText.choicesAmongTies(on.text()) > 0) {
      throw new RefusedStatementException(
          "The MERGE's ON has a subquery that may choose among ties for each row, and it has"
              + " several kinds of WHEN. Make that choice in its USING.");
    }
    return on;
  }

  private String select(ChangedTable table, Match match, String on, List<String> given) {
    List<When> written = clauses.stream().filter(when -> when.match == match).toList();
    // Every value repeats the conditions, so any that have subqueries are worked out beforehand.
    boolean chosen = written.stream().map(When::condition).anyMatch(Subqueries::areIn);
    List<When> own = chosen ? byNumber(written) : written;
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
    return "%s FROM %s %s%s WHERE %s"
        .formatted(
            table.row(values, ofTable(match, ChangedTable.source(alias)), dying, born),
            join,
            on,
            chosen ? choice(written) : "",
            firstOf(own, acts));
  }

  /** For a FROM: the number of the clause that acts on each row, if any does. */
  private static String choice(List<When> own) {
    List<String> numbers = IntStream.range(0, own.size()).mapToObj(String::valueOf).toList();
    return ", LATERAL (SELECT %s) AS %s(%2$s)".formatted(firstOf(own, numbers), CHOICE);
  }

  private static List<When> byNumber(List<When> own) {
    return IntStream.range(0, own.size())
        .mapToObj(at -> own.get(at).withCondition(CHOICE + "." + CHOICE + " = " + at))
        .toList();
  }

  /** An ERROR is raised here, since a WHERE may be tested on rows that the join would drop. */
  private String dying(When when) {
    return when.action == Action.ERROR
        ? "error(concat('The MERGE reached its ERROR. ', (%s)))::BIGINT"
            .formatted(when.set.values().getFirst())
        : ofTable(when.match, ChangedTable.position(alias));
  }

  private static String ofTable(Match match, String hidden) {
    return match == Match.SOURCE_ONLY ? ChangedTable.NO_NUMBER : hidden;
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
