package org.deskfarm.client.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.deskfarm.client.Jobs;
import org.deskfarm.client.Names;
import org.deskfarm.client.Store;
import org.deskfarm.client.get.NotATable;
import org.deskfarm.client.put.PutOptions;
import org.deskfarm.client.put.PutReadings;
import org.deskfarm.client.put.PutSource;
import org.deskfarm.core.store.state.PackedManifest;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.schema.TableSchema;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.LoadedFile;
import org.deskfarm.format.wire.NamedFile;
import org.deskfarm.format.wire.QueryStatus;
import org.deskfarm.format.wire.StampedFile;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.TableChange;
import org.deskfarm.format.wire.TableDefinition;
import org.deskfarm.format.wire.TypedColumn;
import org.deskfarm.sql.change.Loading;
import org.deskfarm.sql.plan.RefusedStatementException;
import org.jspecify.annotations.Nullable;

/** Moves the rows of files that a sync has staged into a declared table. */
public final class TableLoader {
  /**
   * What was found of some staged files, by their paths.
   *
   * @param misfits why some can't be loaded
   */
  public record Fit(Map<String, String> misfits, Set<String> withRows) {
    public static final Fit NONE = new Fit(Map.of(), Set.of());

    /** Throws if it can't be loaded. */
    public boolean hasRows(String path) throws IOException {
      String misfit = misfits.get(path);
      if (misfit != null) {
        throw new IOException(misfit);
      }
      return withRows.contains(path);
    }
  }

  /**
   * A file of the source.
   *
   * @param entry without its number, if it is staged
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
  private int lists;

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

  public LoadLedger ledger() throws IOException, InterruptedException {
    return LoadLedger.of(names, table);
  }

  public Fit fit(String folder, TableDefinition definition)
      throws IOException, InterruptedException {
    var found = new Fit(new TreeMap<>(), new HashSet<>());
    var fit = new FileFit(table, definition);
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
        fit.require(alone);
        if (alone.rows() > 0) {
          found.withRows.add(file.getPath());
        }
      } catch (NotATable why) {
        found.misfits.put(file.getPath(), String.valueOf(why.getMessage()));
      }
    }
    return found;
  }

  /**
   * Loads them in one commit, and gives its counts of rows.
   *
   * @throws NotATable if the files are at fault, and nothing has changed
   */
  public QueryStatus load(Store store, String folder, List<Arriving> files)
      throws IOException, InterruptedException {
    String list = storeList(store, folder, files);
    JobStatus ended;
    try {
      ended =
          jobs.await(
              statements
                  .submit(table, drafts, draft -> plan(draft, folder, list, files), watcher)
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

  /** Gives its path, which the folder's readers take for litter. Empty if none is staged. */
  private String storeList(Store store, String folder, List<Arriving> files)
      throws IOException, InterruptedException {
    var lines = new StringBuilder();
    long place = 0;
    for (Arriving file : files) {
      if (file.staged != null) {
        lines.append(
            Loading.line(
                Paths.join(folder, file.staged.getName()),
                ++place,
                file.earlier == null ? 0 : file.earlier.getNumber()));
      }
    }
    if (place == 0) {
      return "";
    }
    String path = folder + "/_logs/" + ++lists + ".csv";
    var _ =
        store.put(
            PutSource.of(new ByteArrayInputStream(lines.toString().getBytes(UTF_8))),
            path,
            PutOptions.DEFAULT.readAs(new PutReadings(Loading.LIST, PutReadings.Earlier.DROP)),
            (_, _) -> {});
    return path;
  }

  private SubmitJob plan(ChangeDraft draft, String folder, String list, List<Arriving> files)
      throws IOException, InterruptedException {
    StoredTable stored = draft.open(table);
    Map<String, LoadedFile> loaded = LoadLedger.of(names, stored).loaded();
    long last = loaded.values().stream().mapToLong(LoadedFile::getNumber).max().orElse(0);
    var change = TableChange.newBuilder();
    Map<String, Long> starts = new HashMap<>();
    List<Long> replaced = new ArrayList<>();
    for (Arriving file : files) {
      if (!Objects.equals(loaded.get(file.entry.getName()), file.earlier)) {
        throw new IOException(
            "another sync has loaded "
                + file.entry.getName()
                + " into "
                + table
                + " meanwhile; sync again");
      }
      LoadedFile.Builder entry = file.entry.toBuilder();
      if (file.staged != null) {
        starts.put(Paths.join(folder, file.staged.getName()), file.staged.getStart());
        entry.setNumber(last + starts.size());
        Optional.ofNullable(file.earlier).ifPresent(old -> replaced.add(old.getNumber()));
      }
      change.getLoadsBuilder().addFiles(entry);
    }
    TableDefinition definition = stored.head().getDefinition();
    List<String> columns = definition.getColumnsList().stream().map(TypedColumn::getName).toList();
    String source = "";
    if (!starts.isEmpty() && requireStaged(draft.filesOf(folder), starts).rows() > 0) {
      columns = new FileFit(table, definition).columnsOf(draft.filesOf(folder).table());
      source = draft.withPaths(folder, starts.keySet());
    }
    return draft.change(
        stored, new Loading(source, columns, list, last, replaced), change, _ -> true);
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
}
