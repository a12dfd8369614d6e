package org.deskfarm.core.store.state;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.core.store.state.FolderSnapshots.Kept;

/** The snapshots that may diverge when a name is taken from one folder. */
final class SnapshotsAround {
  /** The folder as a snapshot of it, or of one above it, has it. */
  private record View(Kept snapshot, Inode folder) {}

  private final Namespace names;
  private final List<View> views = new ArrayList<>();
  private boolean anyBelow;

  /** For the top. */
  SnapshotsAround(Namespace names) {
    this.names = names;
    anyBelow = !names.snapshots.isEmpty();
  }

  SnapshotsAround child(String path) {
    var child = new SnapshotsAround(names);
    String name = Paths.name(path);
    for (View view : views) {
      Inode folder = view.folder.find(name);
      if (folder != null) {
        child.views.add(new View(view.snapshot, folder));
      }
    }
    child.anyBelow = anyBelow && names.snapshots.below(path).findAny().isPresent();
    if (anyBelow) {
      names
          .snapshots
          .of(path)
          .filter(each -> !each.fact().getDiverged())
          .forEach(each -> child.views.add(new View(each, each.node())));
    }
    return child;
  }

  void beforeDetaching(String path) {
    String name = Paths.name(path);
    for (int at = views.size() - 1; at >= 0; at--) {
      if (views.get(at).folder.find(name) != null) {
        names.snapshots.diverge(views.remove(at).snapshot);
      }
    }
    if (anyBelow) {
      names.snapshots.atOrBelow(path).toList().forEach(names.snapshots::diverge);
    }
  }
}
