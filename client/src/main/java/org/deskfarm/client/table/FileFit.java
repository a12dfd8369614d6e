package org.deskfarm.client.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.engine.input.infer.FileSchema;
import org.deskfarm.engine.input.scan.Source;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.schema.FolderValue;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.TableDefinition;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.format.wire.TypedColumn;

/**
 * Whether a staged file has just a declared table's columns, and values that a load leaves as they
 * are. The put has tested those that are text within the file.
 */
final class FileFit {
  private record FolderText(String text, TypedColumn column) {}

  private final String table;
  private final List<TypedColumn> declared;
  private final List<String> wanted;
  private final Map<FolderText, Boolean> tried = new HashMap<>();

  FileFit(String table, TableDefinition definition) {
    this.table = table;
    declared = definition.getColumnsList();
    wanted = ColumnNames.comparable(declared.stream().map(TypedColumn::getName).toList());
  }

  /** Of a table of one file. */
  void require(TableSchema alone) throws IOException {
    if (alone.files().isEmpty()) {
      return;
    }
    TableSchema.TableFile file = alone.files().getFirst();
    String path = file.file().getPath();
    List<String> keys = ColumnNames.comparable(namesOf(alone));
    for (int own = 0; own < file.fields().size(); own++) {
      int field = file.fields().get(own);
      if (field < 0) {
        continue;
      }
      TypedColumn column = file.own().getColumns(own);
      int place = column.getName().isEmpty() ? -1 : wanted.indexOf(keys.get(field));
      if (place < 0 && column.getName().isEmpty() && !wanted.contains(keys.get(field))) {
        throw new NotATable(
            "%s has values in column %d, which has no name and which %s lacks"
                .formatted(path, own + 1, table));
      } else if (!column.getName().isEmpty()
          && (place < 0
              || ColumnNames.mayDifferBySign(column.getName(), declared.get(place).getName()))) {
        throw new NotATable(
            "%s has a column %s, which %s lacks".formatted(path, namesOf(alone).get(field), table));
      } else if (place >= 0 && file.own().getParquet() && !holds(declared.get(place), column)) {
        throw new NotATable(
            "%s is a Parquet file whose column %s is %s, which the %s of %s may not hold unchanged. Save it with that type, or put it and use INSERT with a CAST"
                .formatted(
                    path,
                    column.getName(),
                    ColumnTypes.spell(column),
                    ColumnTypes.spell(declared.get(place)),
                    table));
      }
    }
    var _ = columnsOf(alone);
    for (TypedColumn column : declared) {
      Optional<FolderValue> value = FolderValue.named(column.getName(), file.folderValues());
      String text = value.map(FolderValue::text).orElse(null);
      if (value.isPresent() && ColumnNames.mayDifferBySign(value.get().name(), column.getName())) {
        throw lacks(path, column);
      } else if (text != null && !holds(new FolderText(text, column))) {
        throw new NotATable(
            "%s is in a folder whose %s is %s, which doesn't fit the %s of %s"
                .formatted(path, column.getName(), text, ColumnTypes.spell(column), table));
      }
    }
  }

  /** The files' names for the table's columns, which may differ in case and layout. */
  List<String> columnsOf(TableSchema files) throws NotATable {
    List<String> own = namesOf(files);
    List<String> keys = ColumnNames.comparable(own);
    for (int place = 0; place < wanted.size(); place++) {
      if (!keys.contains(wanted.get(place))) {
        throw lacks(files.files().getFirst().file().getPath(), declared.get(place));
      }
    }
    return wanted.stream().map(key -> own.get(keys.indexOf(key))).toList();
  }

  private NotATable lacks(String path, TypedColumn column) {
    return new NotATable(
        "%s lacks the column %s, which %s has".formatted(path, column.getName(), table));
  }

  private static List<String> namesOf(TableSchema files) {
    return files.fields().stream().map(field -> field.column().getName()).toList();
  }

  /** A number that is too large fails the load's own cast. */
  private static boolean holds(TypedColumn declared, TypedColumn parquet) {
    ColumnType to = declared.getType();
    ColumnType from = parquet.getType();
    if (ColumnTypes.isExact(from) && ColumnTypes.isExact(to)) {
      return parquet.getScale() <= declared.getScale();
    }
    return from == to
        || from == ColumnType.NO_VALUES
        || parquet.getAllNull()
        || (to == ColumnType.DOUBLE && (from == ColumnType.FLOAT || ColumnTypes.isExact(from)))
        || (to == ColumnType.TIMESTAMP && from == ColumnType.DATE);
  }

  /** It is judged as it would be within a file. */
  private boolean holds(FolderText value) throws IOException {
    if (!ColumnTypes.DECLARABLE.contains(value.column.getType())
        || value.column.getType() == ColumnType.VARCHAR) {
      return true;
    }
    Boolean known = tried.get(value);
    if (known == null) {
      byte[] text = ("v\n\"" + value.text.replace("\"", "\"\"") + "\"\n").getBytes(UTF_8);
      var reading =
          TextOptions.newBuilder()
              .setHasHeader(true)
              .addTypes(value.column.toBuilder().setName("v"));
      known = FileSchema.judge(Source.ofBytes("v.csv", text), reading.build()).problem() == null;
      tried.put(value, known);
    }
    return known;
  }
}
