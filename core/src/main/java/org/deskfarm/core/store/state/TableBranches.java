package org.deskfarm.core.store.state;

import java.util.List;
import java.util.Map;
import org.deskfarm.core.store.state.TableVersions.Found;
import org.deskfarm.format.wire.Manifest;
import org.deskfarm.format.wire.TableLineage;

/**
 * A version that comes back beside its table is a copy. It starts a branch of its own, so that an
 * erasure from either leaves the other's snapshots and trash alone.
 */
final class TableBranches {
  private TableBranches() {}

  /**
   * For a tree from the trash or a snapshot, which is about to take the place of all at a path.
   *
   * @param later the items of the trash that may have the table itself, of which this is an earlier
   *     version
   */
  static void separate(Namespace names, String path, Inode tree, List<Trash.Item> later) {
    Map<String, TableFolder> arriving = TableVersions.tablesIn(path, tree);
    if (arriving.isEmpty()) {
      return;
    }
    var all = new TableVersions(names);
    arriving.forEach(
        (at, table) -> {
          TableLineage lineage = table.lineage();
          if (TableVersions.onBranchOf(lineage, all.kinOf(lineage))
              .anyMatch(other -> staysBeside(other, path, later))) {
            long branch = Inode.hashed(names.clock.date + names.namings.serial(), at);
            String head = Paths.join(at, table.headName()).substring(path.length());
            begin(names, tree, Paths.names(head), branch);
          }
        });
  }

  private static boolean staysBeside(Found other, String path, List<Trash.Item> later) {
    return other.isLive()
        ? !Paths.within(other.path(), path)
        : other.trashed() != null && later.contains(other.trashed());
  }

  /** Snapshots may share the old head, so it stays as it is. */
  private static void begin(Namespace names, Inode tree, List<String> head, long branch) {
    Inode old = tree.detach(head);
    Manifest.Builder manifest = old.manifest().toBuilder();
    manifest.getTableBuilder().getHeadBuilder().getLineageBuilder().setBranch(branch);
    tree.attach(head, old.with(manifest.build()), tree.owner, 0);
    var _ = names.snapshots.keeps(old);
  }
}
