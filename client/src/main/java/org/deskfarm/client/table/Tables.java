package org.deskfarm.client.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.deskfarm.api.Column;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.Names;
import org.deskfarm.client.Store;
import org.deskfarm.client.get.InputFiles;
import org.deskfarm.client.get.RangeReader;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.OpenedVersion;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.engine.TaskException;
import org.deskfarm.engine.input.infer.Inference;
import org.deskfarm.engine.input.scan.Readers;
import org.deskfarm.engine.input.scan.RowInput;
import org.deskfarm.engine.input.scan.RowReader;
import org.deskfarm.format.schema.FolderValue;
import org.deskfarm.format.schema.Judgements;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.schema.TextLeads;
import org.deskfarm.format.text.OptionsInForce;
import org.deskfarm.format.wire.ColumnType;
import org.deskfarm.format.wire.Entry;
import org.deskfarm.format.wire.FoundSchema;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.OpenedFiles;
import org.deskfarm.format.wire.RecordKind;
import org.deskfarm.format.wire.Refusal;
import org.deskfarm.format.wire.TextOptions;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.query.PartitionedOutput;

/**
 * Finds the table at a name or a pattern. A put stores its files' schemas. Those of older files and
 * of jobs' outputs are found by reading them once, and are then kept with them.
 */
public final class Tables {
  private final Names names;
  private final Store store;
  private final Jobs jobs;
  private final Surveys surveys;

  public Tables(Names names, Store store, Jobs jobs) {
    this(names, store, jobs, 0);
  }

  private Tables(Names names, Store store, Jobs jobs, int priority) {
    this.names = names;
    this.store = store;
    this.jobs = jobs;
    surveys = new Surveys(names, store, jobs, priority);
  }

  /** Whether a declared table or a view has had this name, unreplaced, since before then. */
  boolean hasStoodSince(String path, long millis) throws IOException, InterruptedException {
    String table = Paths.tidyPattern(path);
    if (table.contains("@")) {
      return false;
    }
    // It may have come with a folder that it is in.
    for (String at = table; !at.equals(Paths.ROOT); at = Paths.parent(at)) {
      List<Entry> found = names.find(at);
      if (found.size() != 1
          || !found.getFirst().getPath().equals(at)
          || found.getFirst().getClosed()
          || found.getFirst().getNaming().getMillis() >= millis
          || (at.equals(table) && !found.getFirst().getTable())) {
        return false;
      }
    }
    return true;
  }

  /** For a query of this priority. */
  Tables withPriority(int priority) {
    return new Tables(names, store, jobs, priority);
  }

  /**
   * The files as of one moment. {@link TableDescription#table} gives the table, or says why there
   * is none.
   *
   * @param watcher hears of the job, if one is needed
   */
  public TableDescription describe(String path, Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    return describe(path, false, TextOptions.getDefaultInstance(), _ -> false, watcher);
  }

  /**
   * As {@link #describe}, but a large table's files list only their first chunks.
   *
   * @param forOutputs how a query is to read those files that jobs wrote
   * @param wanted the files that are to be read though they have their types
   */
  TableDescription outline(
      String path, TextOptions forOutputs, Predicate<NamedFile> wanted, Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    return describe(path, true, forOutputs, wanted, watcher);
  }

  /** Throws {@link ViewFound} if it is a view. A job may yet write it, or make a table of it. */
  void lookForView(String path) throws IOException, InterruptedException {
    try {
      if (names.find(path).stream().anyMatch(Entry::getView)) {
        var _ = InputFiles.of(names.outline(path));
      }
    } catch (Refused refused) {
      if (refused.reason() != Refusal.Reason.NOT_FOUND) {
        throw refused;
      }
    }
  }

  /** Whether a description still holds. It is refused as describing it afresh would be. */
  boolean isCurrent(String path, TableDescription known) throws IOException, InterruptedException {
    return names.versionOf(path) == known.version();
  }

  /** Some files of an outline. It is refused as CHANGED if one has gone. */
  List<NamedFile> withAllChunks(String path, List<NamedFile> files)
      throws IOException, InterruptedException {
    return withAllChunks(names, path, files);
  }

  static List<NamedFile> withAllChunks(Names names, String path, List<NamedFile> files)
      throws IOException, InterruptedException {
    if (files.stream().allMatch(file -> file.getOutlinedChunks() == 0)) {
      return files;
    }
    Function<NamedFile, Long> start = file -> PackedManifest.startOf(file.getManifest());
    // Two paths may have one stored file, and so one start.
    Map<String, NamedFile> whole = new HashMap<>();
    names
        .openSome(path, files.stream().map(start).toList())
        .getFilesList()
        .forEach(file -> whole.put(file.getPath(), file));
    List<NamedFile> found = new ArrayList<>();
    for (NamedFile file : files) {
      NamedFile listed = whole.get(file.getPath());
      if (listed == null || !start.apply(listed).equals(start.apply(file))) {
        throw changed(path);
      }
      found.add(listed);
    }
    return found;
  }

  static Refused changed(String path) {
    return new Refused(Refusal.Reason.CHANGED, path + " changed while the query was being planned");
  }

  private TableDescription describe(
      String path,
      boolean outlines,
      TextOptions forOutputs,
      Predicate<NamedFile> wanted,
      Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    for (int tries = 1; ; tries++) {
      try {
        return describe(
            path,
            outlines ? names.outline(path) : names.openWithColumns(path),
            forOutputs,
            wanted,
            watcher);
      } catch (Refused refused) {
        if (refused.reason() != Refusal.Reason.CHANGED || tries == Jobs.MOST_SUBMITS) {
          throw refused;
        }
      }
    }
  }

  /** A table's first rows, in the plain spellings of its types. NULL is empty. */
  public List<List<String>> head(TableSchema table, int count)
      throws IOException, InterruptedException {
    List<List<String>> rows = new ArrayList<>();
    var readers =
        new Readers(RecordKind.CSV_ROWS, TextOptions.getDefaultInstance(), new Inference());
    try (RangeReader chunks = store.rangeReader()) {
      List<TableSchema.TableFile> files = inOrder(table);
      for (int next = 0; next < files.size() && rows.size() < count; next++) {
        TableSchema.TableFile file = files.get(next);
        List<Column> named = List.of(Column.named(file.own().getColumns(0).getName()));
        try (RowInput input =
            readers.rows(
                new FetchedBytes(store.withVectors(List.of(file.file())).getFirst(), chunks)
                    .source(),
                named)) {
          while (rows.size() < count && input.next()) {
            rows.add(spell(table, file, input));
          }
        }
      }
    } catch (TaskException e) {
      throw new IOException(e.getMessage(), e);
    }
    return rows;
  }

  /** Writes a table as one local Parquet file, which must not exist yet. */
  public void toParquet(TableSchema table, Path local) throws IOException, InterruptedException {
    try (RangeReader chunks = store.rangeReader()) {
      ParquetDownload.write(
          table,
          store.withVectors(inOrder(table).stream().map(TableSchema.TableFile::file).toList()),
          chunks,
          local);
    }
  }

  private static List<TableSchema.TableFile> inOrder(TableSchema table) {
    return PartitionedOutput.inOrderOfRows(table.files(), TableSchema.TableFile::file);
  }

  private static List<String> spell(TableSchema table, TableSchema.TableFile file, RowInput row) {
    String[] values = new String[table.fields().size()];
    Arrays.fill(values, "");
    for (int place = 0; place < file.fields().size(); place++) {
      int field = file.fields().get(place);
      if (field >= 0 && file.own().getColumns(place).getType() != ColumnType.UNSUPPORTED) {
        values[field] =
            row instanceof RowReader text
                ? text.typedValue(place)
                    .spell(text.field(place), table.fields().get(field).column())
                : new String(row.plainField(place).toByteArray(), UTF_8);
      }
    }
    for (int field = 0; field < values.length; field++) {
      TypedColumn column = table.fields().get(field).column();
      Optional<FolderValue> named = FolderValue.in(column, file.folderValues());
      if (named.isPresent()) {
        values[field] = new String(named.get().bytes(), UTF_8);
      }
    }
    return List.of(values);
  }

  private TableDescription describe(
      String path,
      OpenedFiles opened,
      TextOptions forOutputs,
      Predicate<NamedFile> wanted,
      Jobs.Watcher watcher)
      throws IOException, InterruptedException {
    var input = InputFiles.of(opened);
    long version = OpenedVersion.of(opened);
    Predicate<NamedFile> odd =
        OddAnswers.among(input.files()).or(TextLeads.unsure(input.files())).or(wanted);
    Predicate<NamedFile> readOtherwise =
        file ->
            OptionsInForce.any(forOutputs)
                && OptionsInForce.takesThoseOfQuery(file.getManifest().getReading());
    // A file that is no table is read again too, since the reason may quote it and isn't stored.
    List<NamedFile> unknown =
        input.files().stream()
            .filter(readOtherwise.negate())
            .filter(file -> !file.getManifest().hasTable())
            .filter(
                file ->
                    file.getManifest().getColumns().isEmpty()
                        || !Judgements.isCurrent(file.getManifest())
                        || odd.test(file))
            .toList();
    Map<String, FoundSchema> found = new HashMap<>(surveys.judge(path, version, unknown, watcher));
    List<NamedFile> outputs = input.files().stream().filter(readOtherwise).toList();
    if (!outputs.isEmpty()) {
      found.putAll(surveys.judgeAs(forOutputs, path, version, outputs, watcher));
    }

    List<NamedFile> files = new ArrayList<>();
    List<String> problems = new ArrayList<>();
    for (NamedFile file : input.files()) {
      FoundSchema schema = found.get(file.getPath());
      files.add(schema == null ? file : withSchema(file, schema));
      if (schema != null && !schema.getProblem().isEmpty()) {
        problems.add(schema.getProblem());
      }
    }
    return new TableDescription(
        files, input.sideFiles(), input.leftOut(), problems, version, !found.isEmpty());
  }

  private static NamedFile withSchema(NamedFile file, FoundSchema schema) {
    NamedFile.Builder known = file.toBuilder();
    known.getManifestBuilder().setColumns(schema.getColumns()).setSummary(schema.getSummary());
    return known.build();
  }
}
