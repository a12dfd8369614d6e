package org.deskfarm.cli.tables;

import com.google.gson.JsonObject;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.cli.text.Units;
import org.deskfarm.format.schema.ColumnTypes;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.schema.TableSchema.Field;
import org.deskfarm.format.schema.ValueRange;
import org.deskfarm.format.text.OptionWords;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.NamedFile;
import org.jspecify.annotations.Nullable;

/**
 * What {@code describe} prints.
 *
 * @param table null if the files make none. Their options are shown all the same
 */
record TableReport(
    String path, List<NamedFile> files, @Nullable TableSchema table, @Nullable String problem) {
  JsonObject json() {
    var json = new JsonObject();
    json.addProperty("path", path);
    json.addProperty("files", files.size());
    json.addProperty("size", size());
    json.addProperty("rows", table == null ? null : table.rows());
    json.add("columns", JsonOption.array(fields(), TableReport::json));
    json.add("reading", JsonOption.array(byReading(), TableReport::json));
    json.addProperty("problem", problem);
    return json;
  }

  String text() {
    var text = new StringBuilder(path + ": ");
    text.append(table == null ? "" : Units.count(table.rows(), "row") + " in ");
    text.append(Units.count(files.size(), "file") + ", " + Units.bytes(size()) + "\n");
    if (table != null && !table.fields().isEmpty()) {
      var columns = new TextTable("llrrl");
      columns.row("COLUMN", "TYPE", "LEAST", "GREATEST", "");
      for (Field field : table.fields()) {
        columns.row(
            field.column().getName(),
            ColumnTypes.spell(field.column()),
            end(field, ValueRange::least).orElse(""),
            end(field, ValueRange::greatest).orElse(""),
            remark(field, table.files().size()));
      }
      text.append("\n");
      columns.toString().lines().forEach(line -> text.append(line.stripTrailing()).append("\n"));
    }
    for (List<NamedFile> alike : byReading()) {
      String options = options(alike.getFirst());
      String others = alike.size() == 1 ? "" : " and " + (alike.size() - 1) + " more";
      text.append(
          "\n"
              + (alike.size() == files.size()
                  ? "Options"
                  : "Options of " + alike.getFirst().getPath() + others));
      text.append(": " + (options.isEmpty() ? "none" : options));
    }
    return text.toString();
  }

  private static JsonObject json(Field field) {
    var json = new JsonObject();
    json.addProperty("name", field.column().getName());
    json.addProperty("type", ColumnTypes.spell(field.column()));
    json.addProperty("min", end(field, ValueRange::least).orElse(null));
    json.addProperty("max", end(field, ValueRange::greatest).orElse(null));
    json.addProperty("files", field.files());
    return json;
  }

  private static JsonObject json(List<NamedFile> alike) {
    var json = new JsonObject();
    json.addProperty("options", options(alike.getFirst()));
    json.addProperty("files", alike.size());
    json.addProperty("first", alike.getFirst().getPath());
    return json;
  }

  private static Optional<String> end(Field field, Function<ValueRange, BigDecimal> which) {
    return field.range().map(which).map(value -> ValueRange.spell(field.column(), value));
  }

  private static String remark(Field field, int files) {
    if (field.doubt().isPresent()) {
      return field.doubt().get().cause();
    } else if (field.column().getType() == ColumnType.NO_VALUES) {
      return "always NULL";
    }
    return field.files() < files
        ? "NULL in " + Units.count((long) files - field.files(), "file")
        : "";
  }

  private List<Field> fields() {
    return table == null ? List.of() : table.fields();
  }

  private long size() {
    return files.stream().mapToLong(file -> file.getManifest().getSize()).sum();
  }

  private List<List<NamedFile>> byReading() {
    return List.copyOf(
        files.stream()
            .collect(
                Collectors.groupingBy(
                    TableReport::options, LinkedHashMap::new, Collectors.toList()))
            .values());
  }

  private static String options(NamedFile file) {
    return OptionWords.of(file.getManifest().getReading());
  }
}
