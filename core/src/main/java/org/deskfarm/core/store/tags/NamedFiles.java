package org.deskfarm.core.store.tags;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.deskfarm.core.store.state.CommitDraft;
import org.deskfarm.core.store.state.Inode;
import org.deskfarm.core.store.state.Namespace;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.Principals;
import org.deskfarm.core.store.state.RecoveredFolders;
import org.deskfarm.core.store.state.TaggedTree;
import org.deskfarm.format.wire.Naming;
import org.deskfarm.format.wire.PrincipalSet;
import org.deskfarm.format.wire.Sharing;
import org.deskfarm.format.wire.TaggedFolder;
import org.jspecify.annotations.Nullable;

/**
 * Files as they were named at one moment. They are all taken at once, so nothing is worked out here
 * that can wait. Kept states are left out, since they can be made again.
 */
final class NamedFiles {
  /**
   * {@code closures} are those that it has from where it was, if it is at the top of the trash or
   * only in a snapshot.
   */
  record Named(Folder folder, String name, Inode file, Sharing closures) {
    Sharing sharing() {
      return closed(file, closures);
    }
  }

  /** The top and the trash are folders with no parent. */
  static final class Folder {
    final @Nullable Folder parent;
    final Inode node;
    private final String name;
    private long id;
    private Sharing closures = OPEN;

    /** It has yet to be made, by the commit that names it or something in it. */
    private boolean drafted;

    private Folder(@Nullable Folder parent, String name, Inode node) {
      this.parent = parent;
      this.name = name;
      this.node = node;
    }

    long id() {
      if (id == 0 && parent != null) {
        id = node.folderId(parent.id(), name);
      }
      return id;
    }

    /** Whether it is in, or is, a folder in which a recovery gathers a large commit. */
    boolean isStaged() {
      return RecoveredFolders.isStage(node) || (parent != null && parent.isStaged());
    }

    Sharing sharing() {
      Sharing sharing = closed(node, closures);
      boolean guests =
          node.origin != null
              && parent != null
              && !parent.node.owner.equals(Inode.SHARED)
              && !parent.node.owner.equals(node.owner);
      // A tag names no job, and an output that passed for none would be its owner's to rewrite.
      return guests && sharing.getInputReadersCount() == 0
          ? sharing.toBuilder()
              .addInputReaders(PrincipalSet.newBuilder().addPrincipals(Principals.EVERYONE))
              .build()
          : sharing;
    }

    TaggedFolder describe() {
      var folder = TaggedFolder.newBuilder();
      if (!sharing().equals(OPEN)) {
        folder.setSharing(sharing());
      }
      return folder
          .setId(id())
          .setName(name)
          .setParent(parent == null ? TaggedTree.TOP : parent.id())
          .setOwner(node.owner)
          .setCreatedMillis(node.createdMillis)
          .setInner(isInner())
          .build();
    }

    /** A put names only its top, and gives all its folders one date, which a move changes. */
    private boolean isInner() {
      Naming naming = node.naming();
      return parent != null
          && !drafted
          && (naming == null || naming.getSerial() == 0)
          && (parent.node.createdMillis == node.createdMillis || parent.node.birth != 0);
    }
  }

  static final Sharing OPEN = Sharing.getDefaultInstance();

  /** Ends a snapshot's name, since the files that only it has must not pass for all of it. */
  private static final String REMAINS = "-remains";

  private final Predicate<Inode> wanted;

  /**
   * Of the snapshot that is being walked. Its folders are all its owner's, who would pass limits
   * that lay on them.
   */
  private Sharing limitsOfOthers = OPEN;

  private final Deque<Named> files = new ArrayDeque<>();

  private NamedFiles(Predicate<Inode> wanted) {
    this.wanted = wanted;
  }

  /** As they would be named if the commit were made now, or as they just have been. */
  static Deque<Named> of(CommitDraft draft, Namespace names) {
    var found = new NamedFiles(_ -> true);
    Map<String, Folder> folders = new HashMap<>();
    folders.put(Paths.ROOT, new Folder(null, "", names.get(Paths.ROOT)));
    draft
        .nodes()
        .forEach(
            (path, node) -> {
              Folder folder = folderAt(Paths.parent(path), node, folders);
              if (node.isFolder()) {
                var top = new Folder(folder, Paths.name(path), node);
                top.drafted = true;
                found.addChildren(top);
              } else {
                found.add(folder, Paths.name(path), node, OPEN);
              }
            });
    return found.files;
  }

  private static Folder folderAt(String path, Inode drafted, Map<String, Folder> known) {
    Folder folder = known.get(path);
    if (folder == null) {
      Folder parent = folderAt(Paths.parent(path), drafted, known);
      Inode there = parent.node.children().get(Paths.name(path));
      folder =
          new Folder(
              parent,
              Paths.name(path),
              there == null ? Inode.folder(drafted.owner, drafted.createdMillis) : there);
      folder.drafted = there == null;
      known.put(path, folder);
    }
    return folder;
  }

  /** What is left of these files' commits. The ring of a part would pass for the whole. */
  static Deque<Named> committedWith(List<Inode> files, Namespace names) {
    var dates = LongOpenHashSet.toSet(files.stream().mapToLong(file -> file.createdMillis));
    return all(names, file -> dates.contains(file.createdMillis));
  }

  /**
   * In the tree and in the trash. What only snapshots have counts as trash, under the first of
   * them.
   */
  static Deque<Named> all(Namespace names, Predicate<Inode> wanted) {
    var found = new NamedFiles(wanted);
    found.addChildren(new Folder(null, "", names.get(Paths.ROOT)));
    var trash = new Folder(null, "", Inode.folder(Inode.SHARED, 0));
    trash.id = TaggedTree.TRASH;
    names
        .trash
        .items()
        .forEach(item -> found.add(trash, item.path(), item.node(), item.closures()));
    Set<Inode> seen = new HashSet<>();
    var kept = new NamedFiles(file -> file.onlyInSnapshots && wanted.test(file) && seen.add(file));
    names.snapshots.forEach(
        (path, node) -> {
          kept.limitsOfOthers = names.snapshots.limitsOf(path);
          kept.add(trash, path + REMAINS, node, OPEN);
        });
    found.files.addAll(kept.files);
    return found.files;
  }

  private void add(Folder parent, String name, Inode node, Sharing closures) {
    if (node.isFolder()) {
      var folder = new Folder(parent, name, node);
      folder.closures = closures;
      addChildren(folder);
    } else if (!node.isKeptState() && wanted.test(node)) {
      boolean limited = !limitsOfOthers.equals(OPEN) && !node.owner.equals(parent.node.owner);
      files.add(new Named(parent, name, node, limited ? limitsOfOthers : closures));
    }
  }

  private static Sharing closed(Inode node, Sharing closures) {
    return closures.equals(OPEN)
        ? node.sharing()
        : node.sharing().toBuilder().mergeFrom(closures).build();
  }

  private void addChildren(Folder folder) {
    folder.node.children().forEach((name, child) -> add(folder, name, child, OPEN));
  }
}
