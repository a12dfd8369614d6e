package org.deskfarm.client.table;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.Names;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.LoadedFile;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.QueryStatus;
import org.deskfarm.format.wire.StampedFile;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TableChange;
import org.deskfarm.format.wire.TableDefinition;
import org.deskfarm.format.wire.TableFile;
import org.deskfarm.format.wire.TableHead;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.sql.change.Loading;
import org.deskfarm.sql.plan.RefusedStatementException;
import org.jspecify.annotations.Nullable;

/** Moves the rows of files that a sync has staged into a declared table. */
public final class TableLoader {
  /**
   * What a table says of itself to a sync.
   *
   * @param loaded by their names
   */
  public record Ledger(TableHead head, Map<String, LoadedFile> loaded) {}

  /**
   * A file of the source.
   *
   * @param entry without its number
   * @param earlier what the table had under its name, when that was looked at
   * @param staged null if the table has its bytes already, and needs only its new stamp
   */
  public record Arriving(
      LoadedFile entry, @Nullable LoadedFile earlier, @Nullable StampedFile staged) {}

  private final Names names;
  private final TableStatements statements;
  private final Tables tables;
  private final Jobs jobs;
  private final String table;
  private final Supplier<ChangeDraft> drafts;
  private final Jobs.Watcher watcher;

  TableLoader(
      Names names,
      TableStatements statements,
      Tables tables,
      Jobs jobs,
      String table,
      Supplier<ChangeDraft> drafts,
      Jobs.Watcher watcher) {
    this.names = names;
    this.statements = statements;
    this.tables = tables;
    this.jobs = jobs;
    this.table = table;
    this.drafts = drafts;
    this.watcher = watcher;
  }

  public Ledger ledger() throws IOException, InterruptedException {
    Map<String, TableFile> files = new HashMap<>();
    names
        .openWithLoads(table)
        .getFilesList()
        .forEach(file -> files.put(Paths.name(file.getPath()), file.getManifest().getTable()));
    TableHead head =
        files.values().stream()
            .filter(TableFile::hasHead)
            .findAny()
            .orElseThrow(() -> StoredTable.notDeclared(table))
            .getHead();
    Map<String, LoadedFile> loaded = new HashMap<>();
    for (long commit : head.getLoadCommitsList()) {
      requireNonNull(files.get(TableNames.loads(commit)))
          .getLoads()
          .getFilesList()
          .forEach(file -> loaded.put(file.getName(), file));
    }
    return new Ledger(head, loaded);
  }

  /** By their paths, why some of the files in a folder can't be loaded. */
  public Map<String, String> misfits(String folder, TableDefinition definition)
      throws IOException, InterruptedException {
    List<String> declared = definition.getColumnsList().stream().map(TypedColumn::getName).toList();
    Map<String, String> misfits = new TreeMap<>();
    TableDescription all = tables.describe(folder, watcher);
    for (NamedFile file : all.files()) {
      try {
        String problem =
            all.problems().stream()
                .filter(each -> each.contains(file.getPath()))
                .findAny()
                .orElse(null);
        TableSchema alone =
            new TableDescription(
                    List.of(file),
                    List.of(),
                    List.of(),
                    Stream.ofNullable(problem).toList(),
                    0,
                    false)
                .table();
        if (alone.rows() > 0) {
          var _ = columnsFor(declared, alone, true);
        }
      } catch (NotATable why) {
        misfits.put(file.getPath(), String.valueOf(why.getMessage()));
      }
    }
    return misfits;
  }

  /**
   * Loads them in one commit, and gives its counts of rows.
   *
   * @throws NotATable if the files are at fault, and nothing has changed
   */
  public QueryStatus load(String folder, List<Arriving> files)
      throws IOException, InterruptedException {
    JobStatus ended;
    try {
      ended =
          jobs.await(
              statements
                  .submit(table, drafts, draft -> plan(draft, folder, files), watcher)
                  .orElseThrow(),
              watcher);
    } catch (RefusedStatementException refused) {
      throw new NotATable(String.valueOf(refused.getMessage()), refused);
    }
    if (ended.getState() == JobState.FAILED) {
      throw new NotATable(ended.getFailure());
    } else if (ended.getState() != JobState.COMMITTED) {
      throw new IOException(
          "job " + ended.getJob() + ", which loads " + table + ", was " + ended.getFailure());
    }
    return ended.getQuery();
  }

  private SubmitJob plan(ChangeDraft draft, String folder, List<Arriving> files)
      throws IOException, InterruptedException {
    StoredTable stored = draft.open(table);
    Ledger ledger = ledger();
    if (ledger.head.getCommit() != stored.head().getCommit()) {
      throw Tables.changed(table);
    }
    long next = ledger.loaded.values().stream().mapToLong(LoadedFile::getNumber).max().orElse(0);
    var change = TableChange.newBuilder();
    Map<String, Long> numbers = new LinkedHashMap<>();
    Map<String, Long> starts = new HashMap<>();
    List<Long> replaced = new ArrayList<>();
    for (Arriving file : files) {
      if (!Objects.equals(ledger.loaded.get(file.entry.getName()), file.earlier)) {
        throw new IOException(
            "another sync has loaded "
                + file.entry.getName()
                + " into "
                + table
                + " meanwhile; sync again");
      }
      long number = file.earlier == null ? ++next : file.earlier.getNumber();
      change.getLoadsBuilder().addFiles(file.entry.toBuilder().setNumber(number));
      if (file.staged != null) {
        numbers.put(Paths.join(folder, file.staged.getName()), number);
        starts.put(Paths.join(folder, file.staged.getName()), file.staged.getStart());
        Optional.ofNullable(file.earlier).ifPresent(_ -> replaced.add(number));
      }
    }
    List<String> columns =
        stored.head().getDefinition().getColumnsList().stream().map(TypedColumn::getName).toList();
    String source = "";
    if (!numbers.isEmpty() && requireStaged(draft.filesOf(folder), starts).rows() > 0) {
      columns = columnsFor(columns, draft.filesOf(folder).table(), false);
      source = draft.withPaths(folder, numbers.keySet());
    } else {
      numbers.clear();
    }
    return draft.change(stored, new Loading(source, columns, numbers, replaced), change, _ -> true);
  }

  /** Or a file would count as loaded, and have given no rows. */
  private static TableSchema requireStaged(TableDescription staged, Map<String, Long> starts)
      throws IOException {
    long found =
        staged.files().stream()
            .filter(
                file ->
                    Objects.equals(
                        starts.get(file.getPath()), PackedManifest.startOf(file.getManifest())))
            .count();
    if (found < starts.size()) {
      throw new IOException(
          "the staged files were removed before they were loaded, as by another run of this sync");
    }
    return staged.table();
  }

  /** The files' names for a table's columns, which may differ in case and layout. */
  private List<String> columnsFor(List<String> declared, TableSchema files, boolean noOthers)
      throws NotATable {
    List<String> own = files.fields().stream().map(field -> field.column().getName()).toList();
    List<String> keys = ColumnNames.comparable(own);
    List<String> wanted = ColumnNames.comparable(declared);
    String path = files.files().getFirst().file().getPath();
    for (String name : noOthers ? files.files().getFirst().names() : List.<String>of()) {
      if (own.contains(name) && !wanted.contains(keys.get(own.indexOf(name)))) {
        throw new NotATable("%s has a column %s, which %s lacks".formatted(path, name, table));
      }
    }
    for (int place = 0; place < wanted.size(); place++) {
      if (!keys.contains(wanted.get(place))) {
        throw new NotATable(
            "%s lacks the column %s, which %s has".formatted(path, declared.get(place), table));
      }
    }
    return wanted.stream().map(key -> own.get(keys.indexOf(key))).toList();
  }
}
