package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.format.wire.Refusal.Reason.CHANGED;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.Clearance.Spot;
import org.deskfarm.format.wire.Sharing;
import org.deskfarm.format.wire.StampedFile;
import org.jspecify.annotations.Nullable;

/**
 * The commit of a sync: files join a folder, and others leave it, in one step. All that it doesn't
 * name stays, so any number of clients can merge into one folder.
 */
final class FolderMerge {
  private record Restamp(Inode file, long stamp, long place) {}

  private final Namespace names;
  private final Put put;
  private final String prefix;
  private final Clearance clearance;
  private final long date;
  private final long number;
  private final List<Restamp> kept = new ArrayList<>();

  /** By path: each file, and each folder that the tree lacks. */
  private final Map<String, Inode> added = new LinkedHashMap<>();

  private final Map<String, Spot> removed = new LinkedHashMap<>();

  /** The stored folders in or below which something is added. */
  private final Set<String> growing = new HashSet<>();

  /** From the synced folder down to each file that is replaced or removed. */
  private final Set<String> corrected = new LinkedHashSet<>();

  /** Nearly all files have the audience of the one before. */
  private @Nullable Audience lastWritten;

  /**
   * Refuses whatever {@link #apply} couldn't do, and changes only the put's own tree. It relies on
   * {@link Namespace#checkMergeable} for reservations, and for the folder itself.
   *
   * @param number that of the commit's preparation
   */
  FolderMerge(Namespace names, Put put, PutTree tree, Identity user, long date, long number) {
    this.names = names;
    this.put = put;
    this.date = date;
    this.number = number;
    prefix = Paths.prefix(put.path());
    clearance = names.clearance(user);
    var stored = new TreeCursor(names);
    for (StampedFile file : tree.kept) {
      Spot spot = inPlace(file, stored);
      if (spot == null) {
        String path = Paths.tidy(prefix + file.getName());
        throw new Refused(CHANGED, path + " was changed in the store meanwhile; sync again");
      }
      kept.add(new Restamp(spot.node(), file.getStamp(), file.getPlace()));
    }
    Spot top = stored.find(put.path());
    if (top == null) {
      Audience above = stored.folderOf(put.path()).audience();
      add(put.path(), tree.top(), above, names.ownerAt(put.path(), put.owner), null);
    } else {
      merge(top, tree.top());
    }
    for (StampedFile file : tree.removed) {
      Spot spot = inPlace(file, stored);
      if (spot != null && !added.containsKey(spot.path())) {
        removed.put(spot.path(), spot);
      }
    }
    removeEmptiedFolders(stored);
    removed.keySet().forEach(path -> correct(stored.folderOf(path).path()));
  }

  CommitDraft draft() {
    return new CommitDraft(added);
  }

  void apply() {
    for (Restamp each : kept) {
      each.file.stamp = each.stamp;
      each.file.place = each.place;
    }
    TreeCursor.change(
        names,
        tree -> {
          corrected.forEach(tree::countCorrection);
          for (Spot spot : removed.values()) {
            tree.keepClosed(spot);
            tree.moveToTrash(spot);
          }
          added.forEach((path, node) -> tree.attach(path, node, node.owner, false));
        });
  }

  private boolean writes(Spot spot) {
    if (!spot.audience().equals(lastWritten) && !clearance.writes(spot.audience())) {
      return false;
    }
    lastWritten = spot.audience();
    return true;
  }

  private void requireWrite(Spot spot) {
    if (!writes(spot)) {
      throw Namespace.foreign(spot, clearance.user);
    }
  }

  private void correct(String folder) {
    if (corrected.add(folder) && !folder.equals(put.path())) {
      correct(Paths.parent(folder));
    }
  }

  private void merge(Spot folder, Inode arriving) {
    requireWrite(folder);
    if (TableFolder.is(folder.node())) {
      throw TableFolder.unnameable(folder.path());
    }
    int before = added.size();
    // Another client may have made a name in its other spelling since this one listed the folder.
    var stored = new Spellings.Lookup(folder.node().children().keySet());
    Set<String> placed = new HashSet<>();
    for (String name : arriving.children().keySet()) {
      String same = null;
      if (!Spellings.isPlain(name)) {
        same = stored.find(name);
        String taken = same == null ? Spellings.composed(name) : same;
        // A few signs, such as Kelvin's, are other spellings of plain letters.
        if (!placed.add(taken) || (Spellings.isPlain(taken) && arriving.find(taken) != null)) {
          throw Spellings.twins(Paths.join(folder.path(), name));
        }
      }
      String spelt = same == null ? name : same;
      arriving.edit(List.of(name), child -> place(folder, spelt, child));
    }
    if (added.size() > before) {
      growing.add(folder.path());
    }
  }

  private void place(Spot folder, String name, Inode node) {
    String path = Paths.join(folder.path(), name);
    Inode old = folder.node().find(name);
    Puts.requireSameKind(path, old, node);
    Audience audience = old == null ? folder.audience() : folder.audience().below(old);
    if (old != null && old.isFolder()) {
      merge(new Spot(path, old, audience), node);
      return;
    }
    Namespace.checkNoGuests(folder, clearance);
    if (old != null) {
      requireWrite(new Spot(path, old, audience));
      correct(folder.path());
    } else if (name.contains("@")) {
      names.snapshots.requireNoneAt(path);
    }
    Audience deciding = audience.isGuest() ? folder.audience() : audience;
    String owner = deciding.isCommon() ? put.owner : deciding.owner();
    add(path, node, folder.audience(), owner, old);
  }

  private void add(String path, Inode node, Audience above, String owner, @Nullable Inode old) {
    if (node.isFolder()) {
      names.checkNewNames(path, node);
    }
    new Publication(names, node, old).asPut(above, owner, put.owner, date, number);
    // The new folders of one commit need ids of their own.
    node.birth = node.birth == 0 ? 0 : Inode.hashed(node.birth, path);
    added.put(path, node);
  }

  /**
   * Such a folder goes to the trash as one thing, and can be restored as one. One with rights of
   * its own stays, so that they cover what comes there later.
   */
  private void removeEmptiedFolders(TreeCursor stored) {
    NavigableSet<String> parents = new TreeSet<>();
    removed.keySet().forEach(path -> parents.add(Paths.parent(path)));
    // A folder sorts before all that is in it.
    for (String path = parents.pollLast();
        path != null && !path.equals(put.path());
        path = parents.pollLast()) {
      Spot folder = requireNonNull(stored.find(path));
      String inside = Paths.prefix(path);
      Set<String> children = folder.node().children().keySet();
      if (!growing.contains(path)
          && !hasOwnRights(folder, stored.folderOf(path))
          && children.stream().map(inside::concat).allMatch(removed::containsKey)) {
        children.forEach(name -> removed.remove(inside + name));
        removed.put(path, folder);
        parents.add(Paths.parent(path));
      }
    }
  }

  private static boolean hasOwnRights(Spot folder, Spot parent) {
    Sharing sharing = folder.node().sharing();
    return !folder.audience().isGuest()
        && (sharing.getGrantsCount() + sharing.getWithheldCount() > 0
            || !folder.audience().owner().equals(parent.audience().owner()));
  }

  private @Nullable Spot inPlace(StampedFile file, TreeCursor stored) {
    Spot spot = stored.find(prefix + file.getName());
    return spot != null
            && writes(spot)
            && !spot.node().isFolder()
            && !spot.node().isKeptState()
            && !spot.node().packed().isOfTable()
            && spot.node().packed().start() == file.getStart()
        ? spot
        : null;
  }
}
