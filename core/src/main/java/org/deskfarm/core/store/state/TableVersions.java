package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.core.store.state.Spellings.composed;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.KeptVersion;
import org.deskfarm.format.wire.TableLineage;
import org.jspecify.annotations.Nullable;

/**
 * Every folder in the tree, the snapshots and the trash that is a table, and which live table each
 * version is of. An erasure destroys nothing but that table's versions.
 */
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

    Found child(String name) {
      return new Found(Paths.join(path, name), node.child(name), snapshot, trashed);
    }

    TableLineage lineage() {
      return table().lineage();
    }

    boolean isLive() {
      return snapshot == null && trashed == null;
    }

    /** The name that the table had. */
    String place() {
      if (snapshot != null) {
        return snapshot.path() + path.substring(snapshot.readAs().length());
      }
      return trashed != null && Paths.name(path).equals(TableCommits.REPLACED)
          ? Paths.parent(path)
          : path;
    }

    KeptVersion asKept() {
      return KeptVersion.newBuilder().setPath(path).setCommit(table().head().getCommit()).build();
    }

    /** Whether it may have rows that have been erased from that table. */
    boolean lacks(TableLineage other) {
      return !new HashSet<>(lineage().getErasuresList()).containsAll(other.getErasuresList())
          || (other.getErasuresCount() > 0 && !table().strays().isEmpty());
    }
  }

  final List<Found> tables = new ArrayList<>();

  /** The whole tree, each snapshot, and each item of the trash. */
  final List<Found> tops = new ArrayList<>();

  private final Namespace names;

  /** By their lineages' ids. */
  private final Map<Long, List<Found>> kin = new HashMap<>();

  private final Map<Long, List<Found>> liveKin = new HashMap<>();

  TableVersions(Namespace names) {
    this.names = names;
    add(Paths.ROOT, names.get(Paths.ROOT), null, null);
    names
        .snapshots
        .atOrBelow(Paths.ROOT)
        .forEach(each -> add(each.readAs(), each.node(), each, null));
    names.trash.items().forEach(item -> add(item.path(), item.node(), null, item));
  }

  private void add(
      String top, Inode node, FolderSnapshots.@Nullable Kept snapshot, Trash.@Nullable Item item) {
    tops.add(new Found(top, node, snapshot, item));
    TableFolder.walk(
        top,
        node,
        (path, table) -> {
          var found = new Found(path, table.node(), snapshot, item);
          long id = table.lineage().getId();
          tables.add(found);
          kin.computeIfAbsent(id, _ -> new ArrayList<>()).add(found);
          if (found.isLive()) {
            liveKin.computeIfAbsent(id, _ -> new ArrayList<>()).add(found);
          }
        },
        (_, _) -> {});
  }

  /** For a folder that is a table. */
  Found at(Inode table) {
    return tables.stream().filter(each -> each.node.equals(table)).findFirst().orElseThrow();
  }

  /** The versions of a table, and those of its copies. */
  List<Found> kinOf(TableLineage lineage) {
    return kin.getOrDefault(lineage.getId(), List.of());
  }

  /**
   * The live table that a version is of: the one of its kin that has its name, or else the one that
   * has been moved from there. It is null if that isn't certain, as when a recovery or release
   * 0.6.0 has left two on one branch.
   */
  @Nullable Found tableOf(Found version) {
    if (version.isLive()) {
      return version;
    }
    TableLineage lineage = version.lineage();
    List<Found> live = liveKin.getOrDefault(lineage.getId(), List.of());
    for (Found each : live) {
      if (samePlace(each, version)) {
        return each;
      }
    }
    List<Found> alike = onBranchOf(lineage, live).toList();
    return alike.size() == 1 && hasMoved(version, alike.getFirst()) ? alike.getFirst() : null;
  }

  boolean isOf(Found version, Found table) {
    return table.equals(tableOf(version));
  }

  /** Only the trash follows moves. A snapshot may as well be of a table that has been removed. */
  private boolean hasMoved(Found version, Found table) {
    Trash.Item item = version.trashed;
    if (item == null) {
      return onBranchOf(version.lineage(), kinOf(version.lineage()))
          .noneMatch(
              each -> each.trashed != null && samePlace(each, version) && !hasMoved(each, table));
    }
    return names
        .trash
        .movesOf(item)
        .formerNames(table.path + version.path.substring(version.place().length()))
        .anyMatch(name -> composed(name).equals(composed(version.path)));
  }

  private static boolean samePlace(Found one, Found other) {
    return composed(one.place()).equals(composed(other.place()));
  }

  static Stream<Found> onBranchOf(TableLineage lineage, List<Found> kin) {
    return kin.stream().filter(each -> each.lineage().getBranch() == lineage.getBranch());
  }

  /** Those that have reached any version on its branch. */
  Set<Long> erasuresOf(TableLineage lineage) {
    Set<Long> erasures = new HashSet<>();
    onBranchOf(lineage, kinOf(lineage))
        .forEach(each -> erasures.addAll(each.lineage().getErasuresList()));
    return erasures;
  }

  /** A table's head has a say too, since that outlasts a recovery of an older catalogue. */
  boolean isSpared(Found version) {
    Found table = tableOf(version);
    return version.snapshot != null
        && (version.snapshot.fact().getSpared().getPathsList().contains(version.path)
            || (table != null && table.lineage().getKeptList().contains(version.asKept())));
  }

  /** Those in the trash that an erasure from a live table takes with it. */
  List<Found> doomedBy(Found table) {
    return kinOf(table.lineage()).stream()
        .filter(each -> each.trashed != null && each.node.owner.equals(table.node.owner))
        .filter(each -> each.lacks(table.lineage()) && isOf(each, table))
        .toList();
  }

  /** Refuses to restore an item that would bring erased rows back. */
  static void requireErasuresKept(Namespace names, Trash.Item item) {
    if (tablesIn(item.path(), item.node()).isEmpty()) {
      return;
    }
    var all = new TableVersions(names);
    for (Found version : all.tables) {
      Found table = item.equals(version.trashed) ? all.tableOf(version) : null;
      if (table != null && all.doomedBy(table).contains(version)) {
        throw new Refused(
            INVALID,
            "%s may have rows that have been erased from %s since; `deskfarm table erase %2$s` takes them out of the trash"
                .formatted(item.path(), table.path));
      }
    }
  }

  /** Those that a snapshot's version must have had, to be restored. */
  private List<Long> erasuresDue(Found version) {
    Found table = tableOf(version);
    List<Found> kindred = kinOf(version.lineage());
    // The table that spared it may be on any branch by now, and anywhere.
    Stream<Found> erased =
        isSpared(version)
            ? kindred.stream()
            : table == null ? onBranchOf(version.lineage(), kindred) : Stream.of(table);
    return erased.flatMap(each -> each.lineage().getErasuresList().stream()).toList();
  }

  /** The same for a snapshot. */
  static void requireErasuresKept(Namespace names, FolderSnapshots.Kept snapshot) {
    Map<String, TableFolder> restored = tablesIn(snapshot.path(), snapshot.node());
    if (!restored.isEmpty()) {
      var all = new TableVersions(names);
      restored.forEach(
          (path, version) -> {
            require(
                new HashSet<>(version.lineage().getErasuresList())
                    .containsAll(all.erasuresDue(all.at(version.node()))),
                snapshot,
                path);
          });
    }
    Inode live = names.find(snapshot.path());
    if (live != null) {
      tablesIn(snapshot.path(), live)
          .forEach(
              (path, table) -> {
                TableFolder twin = restored.get(path);
                require(
                    table.lineage().getErasuresCount() == 0
                        || !snapshot.hasAnyOf(path)
                        || (twin != null && twin.lineage().getId() == table.lineage().getId()),
                    snapshot,
                    path);
              });
    }
  }

  static Map<String, TableFolder> tablesIn(String path, Inode tree) {
    Map<String, TableFolder> tables = new LinkedHashMap<>();
    TableFolder.walk(path, tree, tables::put, (_, _) -> {});
    return tables;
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
