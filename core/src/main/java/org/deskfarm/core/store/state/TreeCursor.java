package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.deskfarm.core.store.state.Clearance.Spot;
import org.deskfarm.format.wire.Naming;
import org.deskfarm.format.wire.Sharing;
import org.jspecify.annotations.Nullable;

/**
 * Finds, gives and takes away names. One record may have a million, so all that depends on the
 * folders above a name is worked out only where its path parts from the one before.
 *
 * <p>Nothing else may change the tree while one is in use.
 */
final class TreeCursor {
  /** A folder on the way to the latest name. */
  private final class Level {
    final @Nullable Level parent;
    final Spot spot;
    final String prefix;
    private @Nullable Sharing closures;
    private @Nullable SnapshotsAround snapshots;
    private long id;

    Level(@Nullable Level parent, Spot spot) {
      this.parent = parent;
      this.spot = spot;
      prefix = Paths.prefix(spot.path());
    }

    Sharing closures() {
      if (closures == null) {
        closures =
            parent != null
                    && !spot.node().hasSharing()
                    && spot.audience().owner().equals(parent.spot.audience().owner())
                ? parent.closures()
                : Arrival.closuresIn(spot.path(), names);
      }
      return closures;
    }

    SnapshotsAround snapshots() {
      if (snapshots == null) {
        snapshots =
            parent == null ? new SnapshotsAround(names) : parent.snapshots().child(spot.path());
      }
      return snapshots;
    }

    long id() {
      if (id == TaggedTree.TOP && parent != null) {
        id = spot.node().folderId(parent.id(), Paths.name(spot.path()));
      }
      return id;
    }
  }

  private final Namespace names;
  private Level level;

  /** The folders above that one. */
  private final List<Inode> above = new ArrayList<>();

  // These change rights, so they wait until the levels are no longer needed.
  private final List<MissingParts.Closure> lostClosures = new ArrayList<>();
  private final List<Spot> lostPlaces = new ArrayList<>();
  private final Set<String> awaitingParts = new LinkedHashSet<>();

  /** One that only finds. */
  TreeCursor(Namespace names) {
    this.names = names;
    level = new Level(null, names.spot(Paths.ROOT));
  }

  static void change(Namespace names, Consumer<TreeCursor> changes) {
    var cursor = new TreeCursor(names);
    changes.accept(cursor);
    cursor.awaitingParts.forEach(names.missingParts::arrivedIn);
    names.missingParts.leaveEmpty(cursor.lostPlaces);
    names.missingParts.uphold(cursor.lostClosures);
  }

  /** The nearest folder above a path. */
  Spot folderOf(String path) {
    while (level.parent != null && !path.startsWith(level.prefix)) {
      level = level.parent;
      above.removeLast();
    }
    for (int end; (end = path.indexOf('/', level.prefix.length())) >= 0; ) {
      Inode child = level.spot.node().find(path.substring(level.prefix.length(), end));
      if (child == null || !child.isFolder()) {
        break;
      }
      above.add(level.spot.node());
      level =
          new Level(
              level, new Spot(path.substring(0, end), child, level.spot.audience().below(child)));
    }
    return level.spot;
  }

  /** Null for the top, too, and for a path that isn't tidy. */
  @Nullable Spot find(String path) {
    Spot folder = folderOf(path);
    Inode node = folder.node().find(rest(path));
    return node == null ? null : new Spot(path, node, folder.audience().below(node));
  }

  /** See {@link Namespace#attach}. */
  void attach(String path, Inode node, String parentOwner, boolean output) {
    Spot old = find(path);
    if (old != null) {
      keepClosed(old);
      lostPlaces.addAll(MissingParts.openedIn(old));
      names.trash.add(path, detach(old), output, level.closures(), names.namings.serial() + 1);
    }
    node.named(names.namings.give(names.clock.date));
    names.usage.add(node);
    List<String> way = Paths.names(rest(path));
    alter(folder -> folder.attach(way, node, parentOwner, names.clock.date));
    for (Level at = level; at.parent != null; at = at.parent) {
      if (at.spot.node().sharing().getMissingCount() > 0) {
        awaitingParts.add(at.spot.path());
      }
    }
  }

  /** For what is about to go. Whatever comes under the names of its closed parts is closed too. */
  void keepClosed(Spot spot) {
    lostClosures.addAll(MissingParts.closuresIn(spot, folderOf(spot.path()).audience()));
  }

  Inode detach(Spot spot) {
    String name = enter(spot);
    Inode node = spot.node();
    level.snapshots().beforeDetaching(spot.path());
    if (node.isFolder()) {
      node.birth = node.folderId(level.id(), name);
      names.reservations.keepClosed(
          spot.path(), path -> Arrival.closuresIn(path, names).getWithheldList());
    }
    names.namings.takeAway();
    names.usage.remove(node);
    alter(folder -> folder.detach(List.of(name)));
    return node;
  }

  void moveToTrash(Spot spot) {
    names.trash.add(spot.path(), detach(spot), false, level.closures(), names.namings.serial());
  }

  /** Readers see a new naming. Its serial stays, since the folder's identity comes from that. */
  void countCorrection(String path) {
    Spot spot = requireNonNull(find(path));
    List<String> name = List.of(rest(path));
    Naming old = spot.node().naming();
    Naming.Builder next = old == null ? Naming.newBuilder() : old.toBuilder();
    next.setCorrected(next.getCorrected() + 1);
    alter(folder -> folder.attach(name, folder.detach(name).named(next.build()), folder.owner, 0));
  }

  /** Goes to its folder, and returns its name there. */
  private String enter(Spot spot) {
    var _ = folderOf(spot.path());
    return rest(spot.path());
  }

  private String rest(String path) {
    return path.substring(level.prefix.length());
  }

  private void alter(Consumer<Inode> change) {
    level.spot.node().alterBelow(above, change);
  }
}
