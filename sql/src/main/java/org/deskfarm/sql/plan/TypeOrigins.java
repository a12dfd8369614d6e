package org.deskfarm.sql.plan;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.ColumnList;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.SqlColumn;
import org.deskfarm.format.wire.SqlType.Kind;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.query.SqlTypes;

/** Tells how a table's columns came by their types: by a guess, or in place of a query's own. */
final class TypeOrigins {
  private final TableSchema schema;

  /** By field, what the files that have values in it call it. */
  private final Map<Integer, Set<TypedColumn>> own = new HashMap<>();

  private TypeOrigins(TableSchema schema) {
    this.schema = schema;
    Set<ColumnList> seen = new HashSet<>();
    Set<TypedColumn> partitions = new HashSet<>();
    for (TableSchema.TableFile file : schema.files()) {
      partitions.addAll(file.file().getManifest().getPartitionsList());
      if (seen.add(file.own())) {
        for (int place = 0; place < file.fields().size(); place++) {
          TypedColumn column = file.own().getColumns(place);
          if (column.getType() != ColumnType.NO_VALUES) {
            own.computeIfAbsent(file.fields().get(place), _ -> new HashSet<>()).add(column);
          }
        }
      }
    }
    for (TypedColumn column : partitions) {
      for (int field = 0; field < schema.fields().size(); field++) {
        if (schema.fields().get(field).column().getName().equalsIgnoreCase(column.getName())) {
          own.computeIfAbsent(field, _ -> new HashSet<>()).add(column);
        }
      }
    }
  }

  /** Adds them to a table that has the schema's readable columns. */
  static void note(TableSchema schema, QueryTable.Builder table) {
    var origins = new TypeOrigins(schema);
    int place = 0;
    for (int field = 0; field < schema.fields().size(); field++) {
      if (schema.fields().get(field).column().getType() != ColumnType.UNSUPPORTED) {
        origins.note(field, table.getColumnsBuilder(place++));
      }
    }
  }

  private void note(int field, SqlColumn.Builder column) {
    TypedColumn joined = schema.fields().get(field).column();
    Set<TypedColumn> files = own.getOrDefault(field, Set.of());
    List<String> originals = files.stream().map(TypedColumn::getOriginalType).distinct().toList();
    // An answer or a Parquet file must have a type, and has text for a column that had none.
    column.setUntyped(
        joined.getType() == ColumnType.NO_VALUES
            || (joined.getType() == ColumnType.VARCHAR && joined.getAllNull()));
    if (originals.size() == 1 && !originals.getFirst().isEmpty()) {
      column.setOriginal(SqlTypes.of(Kind.valueOf(originals.getFirst())));
    } else if (joined.getType() == ColumnType.DECIMAL) {
      if (files.stream().allMatch(TypeOrigins::isWhole)) {
        column.setOriginal(SqlTypes.of(Kind.HUGEINT));
      } else {
        column.setGuessed(
            files.stream()
                .anyMatch(each -> each.getGuessed() || (each.getTraits() != 0 && !isWhole(each))));
      }
    }
  }

  private static boolean isWhole(TypedColumn column) {
    return ColumnTypes.bits(column.getType()) > 0 || !column.getOriginalType().isEmpty();
  }
}
