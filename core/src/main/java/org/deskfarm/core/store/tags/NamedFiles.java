package org.deskfarm.core.store.tags;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.deskfarm.core.store.state.Inode;
import org.deskfarm.core.store.state.Namespace;
import org.deskfarm.core.store.state.Paths;
import org.deskfarm.core.store.state.RecoveredFolders;
import org.deskfarm.core.store.state.TaggedTree;
import org.deskfarm.format.wire.TaggedFolder;
import org.deskfarm.format.wire.UntaggedCommit;
import org.jspecify.annotations.Nullable;

/**
 * Files as they were named at one moment. They are all taken at once, so nothing is worked out here
 * that can wait. Kept states are left out, since they can be made again.
 */
final class NamedFiles {
  record Named(Folder folder, String name, Inode file) {}

  /** The top and the trash are folders with no parent. */
  static final class Folder {
    final @Nullable Folder parent;
    final Inode node;
    private final String name;
    private long id;

    /** The commit of the first of its own files that has a chunk, or 0. For {@link TagRings}. */
    long firstCommit;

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

    TaggedFolder describe() {
      return TaggedFolder.newBuilder()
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
      return parent != null
          && node.naming() == null
          && (parent.node.createdMillis == node.createdMillis || parent.node.birth != 0);
    }
  }

  private final Predicate<Inode> wanted;
  private final Deque<Named> files = new ArrayDeque<>();

  private NamedFiles(Predicate<Inode> wanted) {
    this.wanted = wanted;
  }

  /** What is left of a commit. All names are searched only if some of it has left its place. */
  static Deque<Named> of(UntaggedCommit commit, Namespace names) {
    Predicate<Inode> wanted = file -> file.birth == commit.getNumber();
    Deque<Named> files = at(commit.getPath(), names, wanted);
    return files.size() == commit.getFiles() ? files : all(names, wanted);
  }

  /** What is left of these files' commits. The ring of a part would pass for the whole. */
  static Deque<Named> committedWith(List<Inode> files, Namespace names) {
    var dates = LongOpenHashSet.toSet(files.stream().mapToLong(file -> file.createdMillis));
    return all(names, file -> dates.contains(file.createdMillis));
  }

  /** In the tree and in the trash. */
  static Deque<Named> all(Namespace names, Predicate<Inode> wanted) {
    var found = new NamedFiles(wanted);
    found.addChildren(new Folder(null, "", names.get(Paths.ROOT)));
    var trash = new Folder(null, "", Inode.folder(Inode.SHARED, 0));
    trash.id = TaggedTree.TRASH;
    names.trash.items().forEach(item -> found.add(trash, item.path(), item.node()));
    return found.files;
  }

  private static Deque<Named> at(String path, Namespace names, Predicate<Inode> wanted) {
    var found = new NamedFiles(wanted);
    Inode node = names.find(path);
    if (node != null) {
      var folder = new Folder(null, "", names.get(Paths.ROOT));
      for (String name : Paths.names(Paths.parent(path))) {
        folder = new Folder(folder, name, folder.node.child(name));
      }
      found.add(folder, Paths.name(path), node);
    }
    return found.files;
  }

  private void add(Folder parent, String name, Inode node) {
    if (node.isFolder()) {
      addChildren(new Folder(parent, name, node));
    } else if (!node.isKeptState() && wanted.test(node)) {
      files.add(new Named(parent, name, node));
    }
  }

  private void addChildren(Folder folder) {
    folder.node.children().forEach((name, child) -> add(folder, name, child));
  }
}
