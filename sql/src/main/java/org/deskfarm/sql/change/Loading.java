package org.deskfarm.sql.change;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Map;
import org.deskfarm.query.SqlText;

/**
 * Adds the rows of stored files to a table, and notes with each which file it came from.
 *
 * @param files the name of a table that has {@link #PATH}
 * @param columns its column for each of the table's
 * @param numbers by the paths of the files that are to be loaded
 * @param replaced the numbers of the files whose rows are to die
 */
public record Loading(
    String files, List<String> columns, Map<String, Long> numbers, List<Long> replaced)
    implements RowChanges {
  public static final String PATH = "the path of its file";

  @Override
  public boolean kills() {
    return !replaced.isEmpty();
  }

  @Override
  public boolean bears() {
    return true;
  }

  @Override
  public String select(ChangedTable table, Describer describer) {
    List<String> values =
        table.newRow(
            table.names(),
            columns.stream().map(name -> ChangedTable.column("stored", name)).toList());
    String none = ChangedTable.NO_NUMBER;
    String born =
        numbers.isEmpty()
            ? table.row(table.newRow(List.of(), List.of()), none, none, "true") + " WHERE false"
            : "%s FROM %s stored JOIN (VALUES %s) loaded(path, number) ON %s = loaded.path"
                .formatted(
                    table.row(values, "loaded.number::BIGINT", none, "true"),
                    SqlText.identifier(files),
                    numbers.entrySet().stream()
                        .map(
                            file ->
                                "(%s, %d)"
                                    .formatted(SqlText.literal(file.getKey()), file.getValue()))
                        .collect(joining(", ")),
                    ChangedTable.column("stored", PATH));
    if (!kills()) {
      return born;
    }
    String condition =
        replaced.stream()
            .map(String::valueOf)
            .collect(joining(", ", ChangedTable.source("earlier") + " IN (", ")"));
    return born
        + " UNION ALL "
        + new Correction("", "earlier", null, "", condition).select(table, describer);
  }
}
