package org.deskfarm.sql.change;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.wire.TableDefinition;
import org.deskfarm.query.SqlText;

/** The SELECT that a change runs as. Its columns are those of {@code ChangeColumns}. */
public final class ChangeQuery {
  private ChangeQuery() {}

  /**
   * Gives the SELECT that stands for a change.
   *
   * @param vectors the path of the table's vectors, if it has any
   */
  public static String of(
      ChangedTable table,
      RowChanges changes,
      Optional<String> vectors,
      RowChanges.Describer describer)
      throws IOException, InterruptedException {
    String rows = changes.select(table, describer);
    TableDefinition definition = table.definition();
    int width = table.width();
    boolean sorted = definition.hasClusterKey() && changes.bears();
    String born =
        "SELECT %s, %s, %s IS NULL"
            .formatted(
                IntStream.rangeClosed(0, width).mapToObj(ChangedTable::item).collect(joining(", ")),
                sorted
                    ? ChangedTable.hash(ChangedTable.item(definition.getClusterKey()))
                    : "0::BIGINT",
                ChangedTable.item(width + 1));
    String order = sorted ? " ORDER BY " + (width + 2) : "";
    if (!changes.kills()) {
      return born + " FROM (" + rows + ")" + order;
    }
    String news = news(table, vectors, sorted);
    return "WITH \"the changes\" AS (%s) %s%s"
        .formatted(
            rows,
            changes.bears()
                ? "%s, NULL::INTEGER, NULL::INTEGER[], NULL::VARCHAR FROM \"the changes\" WHERE %s UNION ALL %s"
                    .formatted(born, ChangedTable.item(width + 2), news)
                : news,
            order);
  }

  /** One row for each part, so that any task can write that part's vector. */
  private static String news(ChangedTable table, Optional<String> vectors, boolean sorted) {
    String dying = ChangedTable.item(table.width() + 1);
    return """
    SELECT %1$s, NULL::BIGINT, %2$s, false, part, list(line ORDER BY line) FILTER (line IS NOT NULL), max(vector)
    FROM (
      SELECT (%3$s >> %4$d)::INTEGER AS part, (%3$s & %5$d)::INTEGER AS line, NULL::VARCHAR AS vector
      FROM "the changes" WHERE %3$s IS NOT NULL %6$s)
    GROUP BY part
    """
        .formatted(
            String.join(", ", table.newRow(List.of(), List.of())),
            sorted ? ChangedTable.hash("part") : "0::BIGINT",
            dying,
            TableNames.LINE_BITS,
            (1L << TableNames.LINE_BITS) - 1,
            vectors
                .map(path -> "UNION ALL SELECT part, NULL, vector FROM " + SqlText.identifier(path))
                .orElse(""));
  }
}
