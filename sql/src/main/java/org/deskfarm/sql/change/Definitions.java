package org.deskfarm.sql.change;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.wire.QueryPlan;
import org.deskfarm.format.wire.RenamedColumns;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType;
import org.deskfarm.format.wire.TableDefinition;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.query.Cutter;
import org.deskfarm.query.SqlText;
import org.deskfarm.query.SqlTypes;
import org.deskfarm.query.StoredColumns;
import org.deskfarm.sql.plan.DoubtfulColumns;
import org.deskfarm.sql.plan.HiddenColumns;
import org.deskfarm.sql.plan.RefusedStatementException;

/** Works out what a CREATE TABLE declares. */
public final class Definitions {
  private Definitions() {}

  /** A query whose answer has the table's types: its first rows, of which there may be none. */
  public static String firstRows(TableStatement.Create create) {
    return create.query() != null
        ? create.query()
        : create.columns().stream()
            .map(
                column ->
                    "CAST(NULL AS %s) AS %s"
                        .formatted(column.type(), SqlText.identifier(column.name())))
            .collect(joining(", ", "SELECT ", " WHERE false"));
  }

  /** From the plan of those. */
  public static TableDefinition of(TableStatement.Create create, QueryPlan firstRows) {
    DoubtfulColumns.refuseStoring(firstRows);
    List<SqlColumn> answer = new ArrayList<>(Cutter.answerColumns(firstRows));
    if (create.columns().size() > answer.size()) {
      throw new RefusedStatementException("The statement names more columns than its query has.");
    }
    var definition = TableDefinition.newBuilder();
    for (int place = 0; place < create.columns().size(); place++) {
      TableStatement.Declared declared = create.columns().get(place);
      answer.set(place, answer.get(place).toBuilder().setName(declared.name()).build());
      if (declared.notNull()) {
        definition.addNotNull(place);
      }
    }
    for (TypedColumn column : stored(answer)) {
      if (create.query() == null && !column.getOriginalType().isEmpty()) {
        throw new RefusedStatementException(
            "A table has no %s. Declare %s as %s."
                .formatted(
                    column.getOriginalType(),
                    column.getName(),
                    SqlTypes.spell(SqlTypes.of(column))));
      } else if (column.getName().equalsIgnoreCase(TableNames.ROW)
          || column.getName().equalsIgnoreCase(TableNames.SOURCE)
          || HiddenColumns.ALL.contains(column.getName())) {
        throw new RefusedStatementException(
            "A table keeps the name " + column.getName() + " for itself.");
      }
      definition.addColumns(column.toBuilder().clearGuessed().clearOriginalType());
    }
    if (create.clusterKey() != null) {
      int key =
          new ChangedTable(create.path(), definition.build())
              .places(List.of(create.clusterKey()))
              .getFirst();
      if (ColumnTypes.isFloating(definition.getColumns(key).getType())) {
        throw new RefusedStatementException("A table can't be clustered by a FLOAT or a DOUBLE.");
      }
      definition.setClusterKey(key);
    }
    return definition.build();
  }

  /** From the plan of its query. Its types are whatever that gives when it is read. */
  public static TableDefinition of(TableStatement.CreateView view, QueryPlan plan) {
    if (view.columns().size() > plan.getNamesCount()) {
      throw new RefusedStatementException("The statement names more columns than its query has.");
    }
    List<String> names =
        Stream.concat(
                view.columns().stream(), plan.getNamesList().stream().skip(view.columns().size()))
            .toList();
    List<SqlColumn> columns =
        names.stream()
            .map(
                name ->
                    SqlColumn.newBuilder()
                        .setName(name)
                        .setType(SqlTypes.of(SqlType.Kind.VARCHAR))
                        .build())
            .toList();
    return TableDefinition.newBuilder()
        .setView(view.query())
        .setRenamed(
            RenamedColumns.newBuilder()
                .addAllNames(plan.getNamesList().subList(0, view.columns().size())))
        .addAllColumns(stored(columns))
        .build();
  }

  private static List<TypedColumn> stored(List<SqlColumn> answer) {
    try {
      return StoredColumns.of(answer);
    } catch (IllegalArgumentException e) {
      throw new RefusedStatementException(
          String.valueOf(e.getMessage())
              .replace("An output", "A table")
              .replace("the output's", "the table's"));
    }
  }
}
