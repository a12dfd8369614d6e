package org.deskfarm.client.table;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.TypedColumn;

/**
 * A stored answer has its types, but no facts about its values. Those matter only where its
 * folder's other files have another type: its text may be all NULL, or its numbers few enough
 * digits for a double.
 */
final class OddAnswers {
  private OddAnswers() {}

  /** Tells which of a table's files must be read to join their types. */
  static Predicate<NamedFile> among(List<NamedFile> files) {
    return among(files, ColumnTypes::isFloating);
  }

  /** The same for the files of tables that a UNION may join. It makes doubles of any numbers. */
  static Predicate<NamedFile> amongUnited(List<NamedFile> files) {
    return among(files, _ -> false).and(file -> !file.getManifest().getSummary().getRevised());
  }

  /** Tells which of them have text that may be all NULL, whatever it meets. */
  static Predicate<NamedFile> withText(List<NamedFile> files) {
    return having(columnsOf(files), column -> column.getType() == ColumnType.VARCHAR)
        .and(file -> !file.getManifest().getSummary().getRevised());
  }

  private static Map<ByteString, List<TypedColumn>> columnsOf(List<NamedFile> files) {
    Map<ByteString, List<TypedColumn>> lists = new HashMap<>();
    files.forEach(
        file ->
            lists.computeIfAbsent(
                file.getManifest().getColumns(),
                packed -> ColumnTypes.unpack(packed).getColumnsList()));
    return lists;
  }

  private static Predicate<NamedFile> among(List<NamedFile> files, Predicate<ColumnType> rounds) {
    Map<ByteString, List<TypedColumn>> lists = columnsOf(files);
    Set<String> typed = new HashSet<>();
    Set<String> floating = new HashSet<>();
    for (TypedColumn column : lists.values().stream().flatMap(List::stream).toList()) {
      if (column.getType() != ColumnType.VARCHAR && column.getType() != ColumnType.NO_VALUES) {
        typed.add(key(column));
      }
      if (rounds.test(column.getType())) {
        floating.add(key(column));
      }
    }
    Predicate<TypedColumn> odd =
        column ->
            column.getType() == ColumnType.VARCHAR
                ? typed.contains(key(column))
                : ColumnTypes.isExact(column.getType()) && floating.contains(key(column));
    return having(lists, odd);
  }

  private static Predicate<NamedFile> having(
      Map<ByteString, List<TypedColumn>> lists, Predicate<TypedColumn> odd) {
    lists.values().removeIf(columns -> columns.stream().noneMatch(odd));
    return file ->
        file.getManifest().getReading().getOutput().getFromQuery()
            && !file.getManifest().hasTable()
            && file.getManifest().getSummary().getRows() > 0
            && lists.containsKey(file.getManifest().getColumns());
  }

  private static String key(TypedColumn column) {
    return ColumnNames.withoutLayout(column.getName());
  }
}
