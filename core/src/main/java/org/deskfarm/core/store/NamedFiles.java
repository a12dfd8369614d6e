package org.deskfarm.core.store;

import java.util.ArrayDeque;
import java.util.Deque;
import org.deskfarm.format.wire.TaggedFolder;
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

    /** The commit of the first of its own files that has a chunk, or 0. For {@link Rings}. */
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

  private NamedFiles() {}

  /** At or under this path. */
  static Deque<Named> at(String path, Namespace names) {
    var folder = new Folder(null, "", names.get(Paths.ROOT));
    for (String name : Paths.names(Paths.parent(path))) {
      folder = new Folder(folder, name, folder.node.child(name));
    }
    Deque<Named> files = new ArrayDeque<>();
    add(folder, Paths.name(path), names.get(path), files);
    return files;
  }

  /** In the tree and in the trash. */
  static Deque<Named> all(Namespace names) {
    Deque<Named> files = new ArrayDeque<>();
    addChildren(new Folder(null, "", names.get(Paths.ROOT)), files);
    var trash = new Folder(null, "", Inode.folder(Inode.SHARED, 0));
    trash.id = TaggedTree.TRASH;
    names.trash.items().forEach(item -> add(trash, item.path(), item.node(), files));
    return files;
  }

  private static void add(Folder parent, String name, Inode node, Deque<Named> files) {
    if (node.isFolder()) {
      addChildren(new Folder(parent, name, node), files);
    } else if (!node.isKeptState()) {
      files.add(new Named(parent, name, node));
    }
  }

  private static void addChildren(Folder folder, Deque<Named> files) {
    folder.node.children().forEach((name, child) -> add(folder, name, child, files));
  }
}
