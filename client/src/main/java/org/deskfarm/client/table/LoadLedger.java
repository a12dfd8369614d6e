package org.deskfarm.client.table;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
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
   * A table that is another made anew has that one's rows, so a sync mustn't load them again. That
   * other is the one which it replaces, or else the one of which it keeps most columns.
   *
   * @param read the declared tables that its query reads
   */
  static Optional<LoadedFiles> inherited(
      Names names,
      TableDefinition made,
      @Nullable StoredTable replaced,
      Collection<StoredTable> read)
      throws IOException, InterruptedException {
    Optional<StoredTable> origin =
        read.stream()
            .filter(each -> each.head().getLoadCommitsCount() > 0)
            .filter(each -> isVersionOf(replaced, each) || shareKept(made, each) > 0.5)
            .max(
                Comparator.comparing((StoredTable each) -> isVersionOf(replaced, each))
                    .thenComparingDouble(each -> shareKept(made, each))
                    .thenComparingLong(each -> each.head().getCommit())
                    .thenComparing(StoredTable::path));
    if (origin.isEmpty()) {
      return Optional.empty();
    }
    var files = LoadedFiles.newBuilder();
    of(names, origin.get())
        .loaded
        .values()
        .forEach(file -> files.addFiles(file.toBuilder().clearNumber()));
    return Optional.of(files.build());
  }

  private static boolean isVersionOf(@Nullable StoredTable table, StoredTable other) {
    return table != null && table.head().getLineage().getId() == other.head().getLineage().getId();
  }

  private static double shareKept(TableDefinition made, StoredTable origin) {
    List<String> old = namesOf(origin.head().getDefinition());
    return (double) old.stream().filter(namesOf(made)::contains).count() / old.size();
  }

  private static List<String> namesOf(TableDefinition table) {
    return ColumnNames.withoutLayout(
        table.getColumnsList().stream().map(TypedColumn::getName).toList());
  }
}
