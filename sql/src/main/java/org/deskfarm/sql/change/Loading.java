package org.deskfarm.sql.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import java.util.Collections;
import java.util.List;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.query.SqlText;

/**
 * Adds the rows of stored files to a table, and notes with each which file it came from. The files
 * may be too many to be spelled, so a stored list names them.
 *
 * @param files the name of a table that has {@link #PATH}; empty if they have no rows
 * @param columns its column for each of the table's
 * @param list the path of a file that has a {@link #line} for each
 * @param lastNumber the first of the list gets the number after this
 * @param replaced the numbers of the files whose rows are to die
 */
public record Loading(
    String files, List<String> columns, String list, long lastNumber, List<Long> replaced)
    implements RowChanges {
  public static final String PATH = "the path of its file";

  /** How the list is read. */
  public static final TextOptions LIST =
      TextOptions.newBuilder()
          .addAllColumns(List.of("path", "place", "earlier"))
          .addAllTypes(ColumnTypes.parse("path VARCHAR, place BIGINT, earlier BIGINT"))
          .addAllowed("totals")
          .build();

  /**
   * A row of the list.
   *
   * @param place from 1
   * @param earlier the number of the file that it replaces, or 0
   */
  public static String line(String path, long place, long earlier) {
    return Base64.getEncoder().encodeToString(path.getBytes(UTF_8))
        + ","
        + place
        + ","
        + earlier
        + "\n";
  }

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
        files.isEmpty()
            ? table.row(table.newRow(List.of(), List.of()), none, none, "true") + " WHERE false"
            : "%s FROM %s stored JOIN %s loaded ON %s = decode(from_base64(loaded.path))"
                .formatted(
                    table.row(values, "loaded.place + " + lastNumber, none, "true"),
                    SqlText.identifier(files),
                    SqlText.identifier(list),
                    ChangedTable.column("stored", PATH));
    if (!kills()) {
      return born;
    }
    // The range lets it skip the parts that other nights wrote.
    String condition =
        "%1$s BETWEEN %2$d AND %3$d AND %1$s IN (SELECT loaded.earlier FROM %4$s loaded)"
            .formatted(
                ChangedTable.source("earlier"),
                Collections.min(replaced),
                Collections.max(replaced),
                SqlText.identifier(list));
    return born
        + " UNION ALL "
        + new Correction("", "earlier", null, "", condition).select(table, describer);
  }
}
