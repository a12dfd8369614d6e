package org.deskfarm.sql.plan;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.ColumnList;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.TableHeader;
import org.deskfarm.format.wire.TextKind;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.query.SqlTypes;

/** Tells the planner what a stored table is like. */
public final class QueryTables {
  private QueryTables() {}

  /**
   * Of the files at a path or a pattern.
   *
   * @throws RefusedStatementException if a query could miss a row of them
   */
  public static QueryTable of(String path, TableSchema schema) {
    if (!schema.unproven().isEmpty()) {
      throw new RefusedStatementException(schema.unproven().getFirst().headerDoubt());
    }
    var table =
        QueryTable.newBuilder()
            .setPath(path)
            .setRows(schema.rows())
            .setBytes(
                schema.files().stream()
                    .mapToLong(each -> TableSchema.asRead(each.file()).getSize())
                    .sum());
    for (TableSchema.Field field : schema.fields()) {
      TypedColumn column = field.column();
      if (column.getType() == ColumnType.UNSUPPORTED) {
        table.addUnreadable(column.getName());
      } else {
        table.addColumnsBuilder().setName(column.getName()).setType(SqlTypes.of(column));
      }
      if (column.getText() == TextKind.UNMARKED_NUMBERS) {
        table.addUnmarkedNumbers(column.getName());
      } else if (column.getText() == TextKind.UNFORMATTED_DATES) {
        table.addUnformattedDates(column.getName());
      }
    }
    if (table.getColumnsCount() == 0) {
      throw new RefusedStatementException(path + " has no columns that a query can read.");
    }
    return table.addAllHeaders(headers(schema)).build();
  }

  private static List<TableHeader> headers(TableSchema schema) {
    Map<ColumnList, List<Integer>> lists = new LinkedHashMap<>();
    schema.files().forEach(file -> lists.putIfAbsent(file.own(), file.fields()));
    Map<List<String>, String[]> names = new LinkedHashMap<>();
    lists.forEach(
        (own, fields) -> {
          String[] columns =
              names.computeIfAbsent(
                  own.getColumnsList().stream().map(TypedColumn::getName).toList(),
                  written -> written.toArray(String[]::new));
          for (int place = 0; place < columns.length; place++) {
            if (fields.get(place) >= 0) {
              columns[place] = schema.fields().get(fields.get(place)).column().getName();
            }
          }
        });
    return names.entrySet().stream()
        .map(
            each ->
                TableHeader.newBuilder()
                    .addAllWritten(each.getKey())
                    .addAllColumns(List.of(each.getValue()))
                    .build())
        .filter(header -> !header.getWrittenList().equals(header.getColumnsList()))
        .toList();
  }
}
