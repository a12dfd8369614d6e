package org.deskfarm.client.table;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.sql.change.ChangedTable;
import org.deskfarm.sql.change.ErasedKeys;

/** A stored table that lists keys to erase. A key that was misread would stay, and nobody know. */
final class KeyRequest {
  private KeyRequest() {}

  /** Refuses unless each of its rows is exactly one value of the table's key. */
  static ErasedKeys read(ChangeDraft draft, String path, ChangedTable table)
      throws IOException, InterruptedException {
    TableSchema request = draft.filesOf(path).table();
    String key = table.key().getName();
    long columns = IntStream.range(0, request.fields().size()).filter(request::isInFiles).count();
    if (columns != 1) {
      throw new NotATable(
          "%s has %d columns, and must have just one, with values of %s"
              .formatted(path, columns, key));
    }
    TypedColumn column = request.fields().getFirst().column();
    SqlType listed = SqlTypes.of(column);
    SqlType wanted = SqlTypes.of(table.key());
    if (!column.getName().equalsIgnoreCase(key)) {
      throw new NotATable(
          "%s has a column named %s, and the table's key is %s. If it does list keys, start it with the line %3$s, or put it with --columns %3$s"
              .formatted(path, column.getName(), key));
    } else if (request.rows() == 0) {
      return ErasedKeys.NONE;
    } else if (wanted.getKind() == SqlType.Kind.VARCHAR
        && column.getType() == ColumnType.BIGINT
        && isJudged(request)) {
      // A put takes "  12" and "(5)" for numbers, and they are other keys than "12" and "-5".
      return ErasedKeys.listedIn(draft.asText(path), table);
    } else if (wanted.getKind() == SqlType.Kind.VARCHAR
        && column.getType() != ColumnType.VARCHAR
        && (column.getTraits() != 0
            || !Set.of(ColumnType.BIGINT, ColumnType.INTEGER).contains(column.getType()))) {
      throw new NotATable(
          "%s is text, and %s has %s, whose spelling may differ; put it with --types %1$s=VARCHAR"
              .formatted(key, path, SqlTypes.spell(listed)));
    }
    List<String> misfits =
        listed.equals(wanted) ? List.of() : draft.ask(ErasedKeys.misfitIn(path, table, listed));
    if (!misfits.isEmpty()) {
      throw new NotATable(
          "%s has %s, which is no value of %s %s"
              .formatted(path, misfits.getFirst(), key, SqlTypes.spell(wanted)));
    }
    return ErasedKeys.listedIn(path, table);
  }

  /** Whether all its files are text whose types nobody has declared. */
  private static boolean isJudged(TableSchema request) {
    return request.files().stream()
        .allMatch(
            file ->
                file.summary().getRows() == 0
                    || (!file.own().getParquet() && file.own().getColumns(0).getTraits() != 0));
  }
}
