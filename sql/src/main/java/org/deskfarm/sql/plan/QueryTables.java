package org.deskfarm.sql.plan;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.format.declared.ClusterHashes;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.schema.Doubt;
import org.deskfarm.format.schema.FolderColumns;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.text.ColumnReading;
import org.deskfarm.format.wire.Clustering;
import org.deskfarm.format.wire.ColumnDoubt.Allowed;
import org.deskfarm.format.wire.ColumnList;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.TableHeader;
import org.deskfarm.format.wire.TablePart;
import org.deskfarm.format.wire.TextOptions;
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
    FolderColumns folder = schema.folderColumns();
    Optional<String> problem = folder.problem();
    if (problem.isPresent()) {
      throw new RefusedStatementException(problem.get());
    }
    Map<Integer, Doubt> unapplied = unappliedOptions(schema);
    Map<String, List<String>> twins =
        schema.fields().stream()
            .map(field -> field.column().getName())
            .collect(Collectors.groupingBy(QueryTables::folded));
    var table =
        QueryTable.newBuilder()
            .setPath(path)
            .setRows(schema.rows())
            .setOfSideFiles(
                schema.files().stream()
                    .anyMatch(
                        each ->
                            TableNames.isSideFile(
                                each.file().getManifest().getTable().getKindCase())))
            .setBytes(
                schema.files().stream()
                    .mapToLong(each -> TableSchema.asRead(each.file()).getSize())
                    .sum());
    for (int place = 0; place < schema.fields().size(); place++) {
      TableSchema.Field field = schema.fields().get(place);
      String name = field.column().getName();
      if (name.indexOf(0) >= 0) {
        throw new RefusedStatementException(
            "%s has a zero byte in the name of column %d, which SQL can't spell. Mend the header, or put a text file with --skip-rows 1 and --columns."
                .formatted(path, place + 1));
      }
      if (field.column().getType() == ColumnType.UNSUPPORTED) {
        table.addUnreadable(name);
        continue;
      }
      Stream.of(
              field.doubt(),
              Optional.ofNullable(unapplied.get(place)),
              folder.doubt(name),
              twinDoubt(name, twins))
          .flatMap(Optional::stream)
          .forEach(
              doubt ->
                  table
                      .addDoubtsBuilder()
                      .setColumn(table.getColumnsCount())
                      .setAllowed(doubt.allowed())
                      .setReason(doubt.cause() + ". " + doubt.cure()));
      table.addColumnsBuilder().setName(name).setType(SqlTypes.of(field.column()));
    }
    if (table.getColumnsCount() == 0) {
      throw new RefusedStatementException(path + " has no columns that a query can read.");
    }
    TypeOrigins.note(schema, table);
    clustering(schema).ifPresent(table::setClustering);
    return table.addAllHeaders(headers(schema)).build();
  }

  private static Optional<Clustering> clustering(TableSchema schema) {
    Set<Integer> keys = new HashSet<>();
    long[] bytes = new long[Long.SIZE];
    int densest = 0;
    for (TableSchema.TableFile each : schema.files()) {
      Manifest file = each.file().getManifest();
      TablePart part = file.getTable().getPart();
      if (file.getSize() == 0) {
        continue;
      } else if (!part.hasKey()) {
        return Optional.empty();
      }
      int field = each.fields().get(part.getKey());
      TypedColumn own = each.own().getColumns(part.getKey());
      if (!ClusterHashes.followsEquality(own.getType())
          || !SqlTypes.of(own).equals(SqlTypes.of(schema.fields().get(field).column()))) {
        return Optional.empty();
      }
      keys.add(field);
      int density = ClusterHashes.density(part, file.getSize());
      bytes[density] += file.getSize();
      densest = Math.max(densest, density);
    }
    return keys.size() != 1
        ? Optional.empty()
        : Optional.of(
            Clustering.newBuilder()
                .setKey(schema.fields().get(keys.iterator().next()).column().getName())
                .addAllBytesByDensity(Arrays.stream(bytes, 0, densest + 1).boxed().toList())
                .build());
  }

  /** SQL ignores case, so either spelling would give the first of dx and Dx. */
  private static Optional<Doubt> twinDoubt(String name, Map<String, List<String>> twins) {
    List<String> alike = twins.getOrDefault(folded(name), List.of());
    return alike.size() < 2 || !alike.getFirst().equals(name)
        ? Optional.empty()
        : Optional.of(
            new Doubt(
                Allowed.UNNAMED,
                "can't be told from %s by its name, since SQL ignores case".formatted(alike.get(1)),
                "Give the columns other names, in their order, as in FROM '/table' AS t(a, b,"
                    + " c)."));
  }

  private static String folded(String name) {
    return name.toLowerCase(Locale.ROOT);
  }

  /** By field. A query reads a Parquet file's text as it is stored, though jobs respell it. */
  private static Map<Integer, Doubt> unappliedOptions(TableSchema schema) {
    Map<Integer, Doubt> doubts = new HashMap<>();
    for (TableSchema.TableFile file : schema.files()) {
      TextOptions options = file.file().getManifest().getReading();
      List<ColumnReading> readings =
          file.own().getParquet() ? ColumnReading.of(file.names(), options) : List.of();
      for (int place = 0; place < readings.size(); place++) {
        TypedColumn column = file.own().getColumns(place);
        if (column.getType() == ColumnType.VARCHAR
            && !column.getAllNull()
            && (readings.get(place).takesDateFormat(options)
                || readings.get(place).takesDecimalMark(options))) {
          doubts.putIfAbsent(
              file.fields().get(place),
              new Doubt(
                  Allowed.PRINTING,
                  "is text in the Parquet file %s, to which a query can't apply --date-format or --decimal-mark"
                      .formatted(file.file().getPath()),
                  "Read it with strptime() or replace(), or as text with concat(). If the options"
                      + " are for other columns, name those with --date-columns and"
                      + " --number-columns."));
        }
      }
    }
    return doubts;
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
