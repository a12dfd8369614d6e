package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.TableLineage;
import org.jspecify.annotations.Nullable;

/** Every folder in the tree, the snapshots and the trash that is a table or a job's output. */
final class TableVersions {
  /**
   * @param path as it is read, or as it was before it went to the trash
   * @param snapshot the one that it is in
   * @param trashed the item of the trash that it is in
   */
  record Found(
      String path,
      Inode node,
      FolderSnapshots.@Nullable Kept snapshot,
      Trash.@Nullable Item trashed) {
    TableFolder table() {
      return requireNonNull(TableFolder.of(node));
    }
  }

  final List<Found> tables = new ArrayList<>();
  final List<Found> outputs = new ArrayList<>();
  private final Map<Long, Set<Long>> erasures = new HashMap<>();

  TableVersions(Namespace names) {
    add(Paths.ROOT, names.get(Paths.ROOT), null, null);
    names
        .snapshots
        .atOrBelow(Paths.ROOT)
        .forEach(each -> add(each.readAs(), each.node(), each, null));
    names.trash.items().forEach(item -> add(item.path(), item.node(), null, item));
  }

  private void add(
      String top, Inode node, FolderSnapshots.@Nullable Kept snapshot, Trash.@Nullable Item item) {
    TableFolder.walk(
        top,
        node,
        (path, table) -> {
          tables.add(new Found(path, table.node(), snapshot, item));
          TableLineage lineage = table.lineage();
          erasuresOf(lineage.getId()).addAll(lineage.getErasuresList());
        },
        (path, folder) -> {
          if (folder.origin != null) {
            outputs.add(new Found(path, folder, snapshot, item));
          }
        });
  }

  /** Those that have reached any version of a table. */
  Set<Long> erasuresOf(long table) {
    return erasures.computeIfAbsent(table, _ -> new HashSet<>());
  }

  boolean isBehind(TableLineage version) {
    return version.getErasuresCount() < erasuresOf(version.getId()).size();
  }

  /** Refuses to restore a snapshot that would bring erased rows back. */
  static void requireErasuresKept(Namespace names, FolderSnapshots.Kept snapshot) {
    Map<String, TableFolder> restored = new LinkedHashMap<>();
    TableFolder.walk(snapshot.path(), snapshot.node(), restored::put, (_, _) -> {});
    if (!restored.isEmpty()) {
      var all = new TableVersions(names);
      restored.forEach((path, table) -> require(!all.isBehind(table.lineage()), snapshot, path));
    }
    Inode live = names.find(snapshot.path());
    if (live != null) {
      TableFolder.walk(
          snapshot.path(),
          live,
          (path, table) -> {
            TableFolder twin = restored.get(path);
            require(
                table.lineage().getErasuresCount() == 0
                    || !snapshot.hasAnyOf(path)
                    || (twin != null && twin.lineage().getId() == table.lineage().getId()),
                snapshot,
                path);
          },
          (_, _) -> {});
    }
  }

  private static void require(boolean safe, FolderSnapshots.Kept snapshot, String table) {
    if (!safe) {
      throw new Refused(
          INVALID,
          "%s may have rows that have been erased from %s since, so it can't be restored; `deskfarm table erasures` says more"
              .formatted(snapshot.readAs(), table));
    }
  }
}
