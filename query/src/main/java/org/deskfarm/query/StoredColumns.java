package org.deskfarm.query;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.TypedColumn;

/** The columns that an answer has once it is stored as a table. */
public final class StoredColumns {
  private StoredColumns() {}

  /**
   * Of the plan's answer.
   *
   * @throws IllegalArgumentException with a message for the user, if it can't be stored
   */
  public static List<TypedColumn> of(QueryPlan plan) {
    return of(Cutter.answerColumns(plan));
  }

  /** As {@link #of(QueryPlan)}. */
  public static List<TypedColumn> of(List<SqlColumn> answer) {
    Set<String> names = new HashSet<>();
    for (SqlColumn column : answer) {
      if (!names.add(column.getName().toLowerCase(Locale.ROOT))) {
        throw new IllegalArgumentException(
            "Two of the output's columns are named " + column.getName() + ". Rename one with AS.");
      }
    }
    return answer.stream().map(each -> type(each).setName(each.getName()).build()).toList();
  }

  private static TypedColumn.Builder type(SqlColumn column) {
    SqlType type = column.getType();
    var stored = TypedColumn.newBuilder();
    return switch (type.getKind()) {
      case UTINYINT, USMALLINT, UINTEGER ->
          stored.setType(ColumnType.BIGINT).setOriginalType(type.getKind().name());
      case UBIGINT, HUGEINT ->
          ColumnTypes.decimal(ColumnTypes.LONG_PRECISION, 0).setOriginalType(type.getKind().name());
      case DECIMAL ->
          stored
              .setType(ColumnType.DECIMAL)
              .setPrecision(type.getPrecision())
              .setScale(type.getScale())
              .setGuessed(column.getGuessed());
      case INTERVAL, LIST, STRUCT, UNRECOGNIZED ->
          throw new IllegalArgumentException(
              "An output can't hold the %s in column %s. Cast it, as with ::VARCHAR."
                  .formatted(type.getKind(), column.getName()));
      default -> stored.setType(ColumnType.valueOf(type.getKind().name()));
    };
  }
}
