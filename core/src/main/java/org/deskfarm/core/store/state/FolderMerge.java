package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNullElse;
import static org.deskfarm.format.wire.Refusal.Reason.CHANGED;

import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.Naming;
import org.deskfarm.format.wire.Sharing;
import org.deskfarm.format.wire.StampedFile;

/**
 * The commit of a sync: files join a folder, and others leave it, in one step. All that it doesn't
 * name stays, so any number of clients can merge into one folder.
 */
final class FolderMerge {
  private final Namespace names;
  private final String folder;
  private final Identity user;
  private final List<StampedFile> kept;

  /** By path: each file, and each folder that the tree lacks. */
  private final NavigableMap<String, Inode> added = new TreeMap<>();

  private final NavigableSet<String> removed = new TreeSet<>();

  /** Refuses whatever {@link #apply} couldn't do, and changes nothing. */
  FolderMerge(Namespace names, String folder, PutTree tree, Identity user) {
    this.names = names;
    this.folder = folder;
    this.user = user;
    kept = tree.kept;
    for (StampedFile file : kept) {
      if (!isInPlace(file)) {
        throw new Refused(
            CHANGED, pathOf(file) + " was changed in the store meanwhile; sync again");
      }
    }
    place(folder, tree.top());
    tree.removed.stream()
        .filter(this::isInPlace)
        .map(this::pathOf)
        .filter(path -> !added.containsKey(path))
        .forEach(removed::add);
    removeEmptiedFolders();
  }

  CommitDraft draft(String maker, long date, long number) {
    added.forEach(
        (path, node) -> {
          node.draftedAs(names.ownerAt(path, maker), date, number).sharedLike(names.find(path));
          // The new folders of one commit need ids of their own.
          node.birth = node.birth == 0 ? 0 : Inode.hashed(node.birth, path);
        });
    return new CommitDraft(added);
  }

  /** After {@link #draft}. */
  void apply() {
    correctedFolders().forEach(this::countCorrection);
    kept.forEach(file -> names.get(pathOf(file)).stamp = file.getStamp());
    for (String path : removed) {
      var closures = MissingParts.closuresIn(path, names.get(path));
      names.moveToTrash(path);
      names.missingParts.uphold(closures);
    }
    added.forEach((path, node) -> names.attach(path, node, node.owner, false));
  }

  /** From the synced folder down to each file that is replaced or removed. */
  private Set<String> correctedFolders() {
    Set<String> lost = new TreeSet<>(removed);
    added.keySet().stream().filter(path -> names.find(path) != null).forEach(lost::add);
    Set<String> folders = new TreeSet<>();
    for (String path : lost) {
      String above = Paths.parent(path);
      while (!above.equals(Paths.ROOT) && Paths.within(above, folder) && folders.add(above)) {
        above = Paths.parent(above);
      }
    }
    return folders;
  }

  /** Readers see a new naming. Its serial stays, since the folder's identity comes from that. */
  private void countCorrection(String path) {
    List<String> name = List.of(Paths.name(path));
    names.edit(
        Paths.parent(path),
        parent -> {
          Inode node = parent.detach(name);
          Naming old = requireNonNullElse(node.naming(), Naming.getDefaultInstance());
          Naming next = old.toBuilder().setCorrected(old.getCorrected() + 1).build();
          parent.attach(name, node.named(next), parent.owner, 0);
        });
  }

  private void place(String path, Inode node) {
    Inode old = names.find(path);
    Puts.requireSameKind(path, old, node);
    if (old != null && old.isFolder()) {
      // Another client may have made a name in its other spelling since this one listed the folder.
      var stored = new Spellings.Lookup(old.children().keySet());
      Set<String> placed = new HashSet<>();
      node.children()
          .forEach(
              (name, child) -> {
                String same = stored.find(name);
                if (!placed.add(same == null ? Spellings.composed(name) : same)) {
                  throw Spellings.twins(Paths.join(path, name));
                }
                place(Paths.join(path, same == null ? name : same), child);
              });
    } else {
      names.checkReplaceable(path, user);
      names.checkNewNames(path, node);
      added.put(path, node);
    }
  }

  /**
   * Such a folder goes to the trash as one thing, and can be restored as one. One with rights of
   * its own stays, so that they cover what comes there later.
   */
  private void removeEmptiedFolders() {
    NavigableSet<String> parents = new TreeSet<>();
    removed.forEach(path -> parents.add(Paths.parent(path)));
    // A folder sorts before all that is in it.
    for (String path = parents.pollLast();
        path != null && !path.equals(folder);
        path = parents.pollLast()) {
      String prefix = Paths.prefix(path);
      List<String> children =
          names.get(path).children().keySet().stream().map(prefix::concat).toList();
      if (removed.containsAll(children)
          && !hasOwnRights(path)
          && added.subMap(prefix, prefix + Character.MAX_VALUE).isEmpty()) {
        children.forEach(removed::remove);
        removed.add(path);
        parents.add(Paths.parent(path));
      }
    }
  }

  private boolean hasOwnRights(String path) {
    Sharing sharing = names.get(path).sharing();
    Audience own = names.spot(path).audience();
    return !own.isGuest()
        && (sharing.getGrantsCount() + sharing.getWithheldCount() > 0
            || !own.owner().equals(names.spot(Paths.parent(path)).audience().owner()));
  }

  private boolean isInPlace(StampedFile file) {
    Inode node = names.find(pathOf(file));
    return node != null
        && !node.isFolder()
        && !node.isKeptState()
        && node.packed().start() == file.getStart();
  }

  private String pathOf(StampedFile file) {
    return Paths.tidy(Paths.join(folder, file.getName()));
  }
}
