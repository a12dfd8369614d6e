package org.deskfarm.format.schema;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.wire.ColumnList;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.FileSummary;
import org.deskfarm.format.wire.FoundSchema;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.TypedColumn;

/**
 * Files as one table. Columns match by name, and come in the order in which they are first met.
 * Those that only folders name come last.
 *
 * @param files those that have columns, in the order in which they were given
 */
public record TableSchema(List<Field> fields, List<TableFile> files) {
  /**
   * A column of the table.
   *
   * @param column with a type that holds its values in every file
   * @param range unless it has none, or that of some file isn't known
   * @param files how many files have it. It is NULL in the others
   * @param doubt what its values keep a query from doing with it
   */
  public record Field(
      TypedColumn column, Optional<ValueRange> range, int files, Optional<Doubt> doubt) {}

  /**
   * A file of the table, whose manifest has its schema.
   *
   * @param fields for each of the file's own columns, its place in the table; or -1 for one with
   *     neither a name nor a value, which a delimiter at the end of each row makes
   */
  public record TableFile(NamedFile file, ColumnList own, List<Integer> fields) {
    public FileSummary summary() {
      return file.getManifest().getSummary();
    }

    /** As its header has them. */
    public List<String> names() {
      return own.getColumnsList().stream().map(TypedColumn::getName).toList();
    }

    /** What to tell the user, if it is one of the {@link TableSchema#unproven} files. */
    public String headerDoubt() {
      return file.getPath()
          + ": nothing shows that the first row is a header; put the file with --has-header"
          + " if it is, or else with --columns";
    }

    public List<FolderValue> folderValues() {
      return FolderValue.of(FilePlace.of(file), file.getPath().contains("=") ? names() : List.of());
    }

    /** For each of the file's own columns. */
    public List<Optional<ValueRange>> ranges() {
      return ValueRanges.unpack(own.getColumnsList(), summary().getRangesList());
    }
  }

  /**
   * Joins files that have their schemas.
   *
   * @throws IllegalArgumentException with a message for the user, if two files' types conflict
   */
  public static TableSchema of(List<NamedFile> judged) {
    Map<String, Integer> places = new HashMap<>();
    List<Widening> columns = new ArrayList<>();
    Map<ByteString, TableFile> alike = new HashMap<>();
    List<TableFile> files = new ArrayList<>();
    for (NamedFile file : judged) {
      TableFile first =
          alike.computeIfAbsent(file.getManifest().getColumns(), _ -> place(file, places, columns));
      var member = new TableFile(file, first.own, first.fields);
      List<Optional<ValueRange>> ranges = member.ranges();
      for (int own = 0; own < ranges.size(); own++) {
        if (member.fields.get(own) >= 0) {
          columns.get(member.fields.get(own)).add(member, own, ranges.get(own));
        }
      }
      if (!ranges.isEmpty()) {
        files.add(member);
      }
    }
    addFolderValues(files, columns);
    return new TableSchema(columns.stream().map(Widening::field).toList(), List.copyOf(files));
  }

  /** The schema of a file, from those of all its splits. */
  public static FoundSchema ofSplits(List<FoundSchema> splits) {
    FoundSchema first = splits.getFirst();
    ColumnList own = ColumnTypes.unpack(first.getColumns());
    Optional<FoundSchema> failed =
        splits.stream().filter(each -> !each.getProblem().isEmpty()).findFirst();
    if (failed.isPresent() || own.getParquet() || splits.size() == 1) {
      // Every split of a Parquet file has read the one footer.
      return failed.orElse(first);
    }
    List<Widening> columns =
        own.getColumnsList().stream().map(each -> new Widening(each.getName())).toList();
    var summary = FileSummary.newBuilder();
    for (FoundSchema split : splits) {
      var manifest = Manifest.newBuilder().setSummary(split.getSummary());
      var part =
          new TableFile(
              NamedFile.newBuilder().setManifest(manifest).build(),
              ColumnTypes.unpack(split.getColumns()),
              List.of());
      List<Optional<ValueRange>> ranges = part.ranges();
      for (int place = 0; place < ranges.size(); place++) {
        columns.get(place).add(part, place, ranges.get(place));
      }
      summary.setRows(summary.getRows() + split.getSummary().getRows());
    }
    // One split can't tell totals, but it can have a value that refutes the header.
    summary
        .getVerdictBuilder()
        .setHeaderUnproven(
            splits.stream().anyMatch(each -> each.getSummary().getVerdict().getHeaderUnproven()));
    List<TypedColumn> types = columns.stream().map(Widening::column).toList();
    summary.addAllRanges(ValueRanges.pack(types, columns.stream().map(Widening::range).toList()));
    summary
        .setLeadsOmitMarkers(first.getSummary().getLeadsOmitMarkers())
        .setLeadsCountCodes(first.getSummary().getLeadsCountCodes())
        .addAllTextLeads(
            TextLeads.pack(columns.stream().mapToLong(Widening::textLead), summary.getRows()));

    return first.toBuilder()
        .setColumns(ColumnList.newBuilder().addAllColumns(types).build().toByteString())
        .setSummary(summary)
        .build();
  }

  /** That of its stored text, if it is compressed and has one. */
  public static Manifest asRead(NamedFile file) {
    Manifest own = file.getManifest();
    return own.hasUnpacked() ? own.getUnpacked() : own;
  }

  public FolderColumns folderColumns() {
    var folder = new FolderColumns();
    for (TableFile each : files) {
      folder.add(each.file.getPath(), each.names(), each.summary().getRows() > 0);
    }
    return folder;
  }

  /** The places of those that are a query's columns. */
  public int[] readableFields() {
    return IntStream.range(0, fields.size())
        .filter(field -> fields.get(field).column().getType() != ColumnType.UNSUPPORTED)
        .toArray();
  }

  /** Whether some file has the field itself, and not just in a folder's name. */
  public boolean isInFiles(int field) {
    return files.stream().anyMatch(file -> file.fields.contains(field));
  }

  public long rows() {
    return files.stream().mapToLong(file -> file.summary().getRows()).sum();
  }

  /**
   * The files in which nothing shows that the first row is a header, and whose names no other file
   * shows to be one.
   */
  public List<TableFile> unproven() {
    List<TableFile> doubted = files.stream().filter(TableSchema::isDoubted).toList();
    if (doubted.isEmpty()) {
      return doubted;
    }
    Set<List<Integer>> headers =
        files.stream()
            .filter(file -> !isDoubted(file))
            .map(TableFile::fields)
            .collect(Collectors.toSet());
    return doubted.stream().filter(file -> !headers.contains(file.fields)).toList();
  }

  private static boolean isDoubted(TableFile file) {
    return file.summary().getVerdict().getHeaderUnproven();
  }

  private static void addFolderValues(List<TableFile> files, List<Widening> columns) {
    Map<String, List<Widening>> byName = new HashMap<>();
    for (TableFile file : files) {
      for (FolderValue value : file.folderValues()) {
        for (Widening column :
            byName.computeIfAbsent(
                value.hasNamesake() ? "=" + value.name() : ColumnNames.withoutLayout(value.name()),
                _ -> findOrAdd(value, columns))) {
          column.add(file, value);
        }
      }
    }
  }

  private static List<Widening> findOrAdd(FolderValue value, List<Widening> columns) {
    List<Widening> found = columns.stream().filter(each -> value.isOf(each.name())).toList();
    if (!found.isEmpty()) {
      return found;
    }
    columns.add(new Widening(value.name()));
    return List.of(columns.getLast());
  }

  /** Finds a file's columns in the table, and adds those that are new. */
  private static TableFile place(
      NamedFile file, Map<String, Integer> places, List<Widening> columns) {
    ColumnList own = ColumnTypes.unpack(file.getManifest().getColumns());
    List<String> names = distinctNames(own);
    List<String> keys = ColumnNames.comparable(names);
    List<Integer> fields = new ArrayList<>();
    for (int place = 0; place < names.size(); place++) {
      TypedColumn column = own.getColumns(place);
      if (column.getName().isEmpty() && column.getType() == ColumnType.NO_VALUES) {
        fields.add(-1);
        continue;
      }
      // The very spelling comes first, since a file may have Dx alone and another both dx and Dx.
      String spelling = "=" + names.get(place);
      Integer known = places.getOrDefault(spelling, places.get(keys.get(place)));
      int field = known == null || fields.contains(known) ? columns.size() : known;
      if (field == columns.size()) {
        columns.add(new Widening(names.get(place)));
        places.putIfAbsent(spelling, field);
        places.putIfAbsent(keys.get(place), field);
      }
      fields.add(field);
    }
    return new TableFile(file, own, List.copyOf(fields));
  }

  /** As DuckDB names them: column0 for one that has no name, and paid_1 for the second paid. */
  private static List<String> distinctNames(ColumnList own) {
    Set<String> names = new LinkedHashSet<>();
    for (TypedColumn column : own.getColumnsList()) {
      String written = column.getName().isEmpty() ? "column" + names.size() : column.getName();
      String name = written;
      for (int repeat = 1; !names.add(name); repeat++) {
        name = written + "_" + repeat;
      }
    }
    return List.copyOf(names);
  }
}
