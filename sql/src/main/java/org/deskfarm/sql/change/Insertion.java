package org.deskfarm.sql.change;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.sql.plan.RefusedStatementException;

/**
 * An INSERT.
 *
 * @param with what comes before the statement's first word
 * @param named the columns that get values; if there are none, all do
 * @param byName those that the query has get them
 * @param values the rows of a bare VALUES, whose cells are cast one by one; or else none
 */
public record Insertion(
    String with, List<String> named, boolean byName, String query, List<List<String>> values)
    implements RowChanges {
  /** Of all of a query's columns, in their order. */
  public static Insertion of(String query) {
    return new Insertion("", List.of(), false, query, List.of());
  }

  @Override
  public boolean kills() {
    return false;
  }

  @Override
  public boolean bears() {
    return true;
  }

  @Override
  public String select(ChangedTable table, Describer describer)
      throws IOException, InterruptedException {
    List<String> given = values.isEmpty() ? describer.columnsOf(source(query)) : values.getFirst();
    List<String> columns = byName ? given : named.isEmpty() ? table.names() : named;
    List<String> fields =
        IntStream.range(0, given.size()).mapToObj(place -> "field" + place).toList();
    String start =
        table.row(
            table.newRow(columns, fields), ChangedTable.NO_NUMBER, ChangedTable.NO_NUMBER, "true");
    return "%s FROM (%s) AS source(%s)"
        .formatted(
            start,
            source(values.isEmpty() ? query : castValues(table, columns)),
            String.join(", ", fields));
  }

  private String source(String rows) {
    return with.isEmpty() ? rows : with + " FROM (" + rows + ")";
  }

  private String castValues(ChangedTable table, List<String> columns) {
    List<Integer> places = table.places(columns);
    if (values.stream().anyMatch(row -> row.size() != places.size())) {
      throw new RefusedStatementException("The rows of VALUES must all be of one length.");
    }
    return values.stream()
        .map(
            row ->
                IntStream.range(0, row.size())
                    .mapToObj(at -> table.cast(row.get(at), places.get(at)))
                    .collect(joining(", ", "(", ")")))
        .collect(joining(", ", "VALUES ", ""));
  }
}
