package org.deskfarm.client.table;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.deskfarm.client.Names;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.format.declared.TableNames;
import org.deskfarm.format.text.ColumnNames;
import org.deskfarm.format.wire.LoadedFile;
import org.deskfarm.format.wire.LoadedFiles;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.TableDefinition;
import org.deskfarm.format.wire.TableFile;
import org.deskfarm.format.wire.TableHead;
import org.deskfarm.format.wire.TypedColumn;
import org.jspecify.annotations.Nullable;

/**
 * What a table says of itself to a sync.
 *
 * @param loaded by their names
 */
public record LoadLedger(TableHead head, Map<String, LoadedFile> loaded) {
  static LoadLedger of(Names names, String table) throws IOException, InterruptedException {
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
    Map<String, LoadedFile> loaded = new TreeMap<>();
    for (long commit : head.getLoadCommitsList()) {
      requireNonNull(files.get(TableNames.loads(commit)))
          .getLoads()
          .getFilesList()
          .forEach(file -> loaded.put(file.getName(), file));
    }
    return new LoadLedger(head, loaded);
  }

  /** That of just this version. */
  static LoadLedger of(Names names, StoredTable table) throws IOException, InterruptedException {
    LoadLedger ledger = of(names, table.path());
    if (!ledger.head.equals(table.head())) {
      throw Tables.changed(table.path());
    }
    return ledger;
  }

  /**
   * A table that is others made anew has their rows, so a sync mustn't load them again. Those are
   * the one that it replaces, and any with much the same columns.
   *
   * @param read what its query reads
   * @param declared those of them that are declared tables, by their paths
   */
  static Optional<LoadedFiles> inherited(
      Names names,
      TableDefinition made,
      @Nullable StoredTable replaced,
      List<QueryTable> read,
      Map<String, StoredTable> declared)
      throws IOException, InterruptedException {
    List<StoredTable> origins = new ArrayList<>();
    boolean unloadedRows = false;
    for (QueryTable each : read) {
      StoredTable table = declared.get(each.getPath());
      boolean loaded = table != null && table.head().getLoadCommitsCount() > 0;
      if (table != null && loaded && (isVersionOf(replaced, table) || areAlike(made, each))) {
        origins.add(isVersionOf(replaced, table) ? 0 : origins.size(), table);
      } else {
        unloadedRows |= areAlike(made, each);
      }
    }
    // With no list, its first sync is refused.
    if (origins.isEmpty() || (unloadedRows && !isVersionOf(replaced, origins.getFirst()))) {
      return Optional.empty();
    }
    Map<String, LoadedFile> files = new TreeMap<>();
    for (StoredTable origin : origins) {
      for (LoadedFile file : of(names, origin).loaded.values()) {
        LoadedFile namesake = files.get(file.getName());
        // A sync still knows it by its place.
        String name =
            namesake == null || namesake.getPlace() == file.getPlace()
                ? file.getName()
                : file.getName() + " of " + origin.path();
        files.putIfAbsent(name, file.toBuilder().setName(name).clearNumber().build());
      }
    }
    return Optional.of(LoadedFiles.newBuilder().addAllFiles(files.values()).build());
  }

  private static boolean isVersionOf(@Nullable StoredTable table, StoredTable other) {
    return table != null && table.head().getLineage().getId() == other.head().getLineage().getId();
  }

  /** Whether they share most of the columns of each. */
  private static boolean areAlike(TableDefinition made, QueryTable read) {
    List<String> own =
        ColumnNames.withoutLayout(
            made.getColumnsList().stream().map(TypedColumn::getName).toList());
    long shared =
        read.getColumnsList().stream()
            .filter(column -> own.contains(ColumnNames.withoutLayout(column.getName())))
            .count();
    return 2 * shared > Math.max(own.size(), read.getColumnsCount());
  }
}
