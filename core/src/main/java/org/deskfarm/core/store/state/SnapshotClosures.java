package org.deskfarm.core.store.state;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.Clearance.Spot;
import org.deskfarm.core.store.state.FolderSnapshots.Kept;
import org.deskfarm.format.wire.ClosedPart;
import org.deskfarm.format.wire.ClosedParts;
import org.deskfarm.format.wire.Sharing;
import org.jspecify.annotations.Nullable;

/**
 * Notes which parts of a snapshot were closed to someone, or limited as outputs, once it diverges
 * from its folder. {@link Publication} closes them again at a restore.
 */
final class SnapshotClosures {
  private final Namespace names;
  private final Kept snapshot;

  /** By their paths from the snapshot's top. */
  private final Map<String, ClosedPart> parts = new TreeMap<>();

  SnapshotClosures(Namespace names, Kept snapshot) {
    this.names = names;
    this.snapshot = snapshot;
    snapshot.fact().getClosed().getPartsList().forEach(part -> parts.put(part.getName(), part));
  }

  /** To be called while its files are still in place. */
  ClosedParts asInFolder() {
    String path = snapshot.path();
    note(
        Paths.ROOT,
        names.spot(path),
        names.spot(Paths.parent(path)).audience(),
        snapshot.node(),
        false);
    Sharing above = Arrival.closuresAbove(path, names);
    Sharing own = names.get(path).sharing();
    List<String> withheld =
        above.getWithheldList().stream().filter(each -> !Sharings.grants(own, each)).toList();
    if (above.getInputReadersCount() + withheld.size() > 0) {
      edit(
          Paths.ROOT,
          sharing ->
              Sharings.withholding(sharing, withheld)
                  .clearGrants()
                  .addAllGrants(own.getGrantsList())
                  .addAllInputReaders(
                      Sharings.narrowed(above.getInputReadersList(), own.getWithheldList()))
                  .build());
    }
    return toMessage();
  }

  private void note(String name, Spot live, Audience above, Inode kept, boolean inClosed) {
    Sharing own = live.node().sharing();
    Sharing sharing =
        Sharing.newBuilder()
            .addAllGrants(own.getGrantsList())
            .addAllWithheld(MissingParts.withheldAt(live, above))
            .addAllInputReaders(own.getInputReadersList())
            .build();
    boolean closed = inClosed || closes(sharing);
    if (closed) {
      var part = ClosedPart.newBuilder().setName(name).setOwner(live.audience().owner());
      parts.put(name, part.setSharing(sharing).build());
    }
    for (String child : live.node().childrenWithOtherRights()) {
      if (kept.find(child) != null) {
        note(
            Paths.join(name, child), live.child(child), live.audience(), kept.child(child), closed);
      }
    }
  }

  private static boolean closes(Sharing sharing) {
    return sharing.getWithheldCount() + sharing.getInputReadersCount() > 0;
  }

  /** For a path that has been closed. Its files may have had other names in a snapshot. */
  static void afterUnshare(Namespace names, String path, String principal, Clearance clearance) {
    Predicate<Inode> isClosed = null;
    for (Kept each : diverged(names)) {
      var closures = new SnapshotClosures(names, each);
      List<String> closed = new ArrayList<>();
      if (clearance.governs(each.owner())) {
        Stream.ofNullable(Spellings.within(each.path(), path) ? Paths.ROOT : closures.nameOf(path))
            .forEach(closed::add);
      }
      if (!closed.contains(Paths.ROOT)
          && (Spellings.within(path, each.path()) || names.find(each.path()) == null)) {
        isClosed = isClosed == null ? among(names.get(path)) : isClosed;
        closed.addAll(largestOf(Paths.ROOT, each.node(), isClosed));
      }
      for (String name : closed) {
        closures.edit(
            name,
            sharing ->
                Sharings.withholding(
                        Sharings.withoutGrant(sharing, principal).build(), List.of(principal))
                    .build());
      }
      closures.save();
    }
  }

  /** Sharing a part by its own name opens it. */
  static void afterShare(Namespace names, String path, String principal, Clearance clearance) {
    for (Kept each : diverged(names)) {
      var closures = new SnapshotClosures(names, each);
      String name = clearance.governs(each.owner()) ? closures.nameOf(path) : null;
      if (name != null && closures.parts.containsKey(name)) {
        closures.edit(
            name,
            sharing ->
                sharing.toBuilder()
                    .clearWithheld()
                    .addAllWithheld(Sharings.without(sharing.getWithheldList(), List.of(principal)))
                    .build());
        closures.save();
      }
    }
  }

  /** Takes a principal out of all limits. */
  static void narrowAll(Namespace names, String principal) {
    for (Kept each : diverged(names)) {
      var closures = new SnapshotClosures(names, each);
      for (String name : List.copyOf(closures.parts.keySet())) {
        closures.edit(
            name,
            sharing ->
                Sharings.narrowed(Sharings.withoutGrant(sharing, principal).build(), principal)
                    .build());
      }
      closures.save();
    }
  }

  private static List<Kept> diverged(Namespace names) {
    return names.snapshots.atOrBelow(Paths.ROOT).filter(each -> each.fact().hasClosed()).toList();
  }

  private @Nullable String nameOf(String path) {
    List<String> way =
        Spellings.within(path, snapshot.path())
            ? Spellings.wayIn(snapshot.node(), snapshot.path(), path)
            : null;
    return way == null ? null : Paths.ROOT + String.join("/", way);
  }

  /** A restored file is another with the same objects. */
  private static Predicate<Inode> among(Inode tree) {
    Set<Inode> files = new HashSet<>();
    LongSet twins = new LongOpenHashSet();
    tree.forEachNode(
        node -> {
          if (!node.isFolder() && node.isInSnapshot()) {
            files.add(node);
          }
          if (node.twinned && node.packed().chunkCount() > 0) {
            twins.add(node.packed().start());
          }
        });
    return file -> files.contains(file) || twins.contains(file.packed().start());
  }

  private static List<String> largestOf(String name, Inode tree, Predicate<Inode> wanted) {
    if (!tree.isFolder()) {
      return wanted.test(tree) ? List.of(name) : List.of();
    }
    List<String> found = new ArrayList<>();
    boolean whole = true;
    for (var child : tree.children().entrySet()) {
      Inode node = child.getValue();
      if (!node.isFolder() && !wanted.test(node)) {
        whole = false;
        continue;
      }
      String path = Paths.join(name, child.getKey());
      List<String> below = largestOf(path, node, wanted);
      whole &= below.equals(List.of(path));
      found.addAll(below);
    }
    return whole && !found.isEmpty() ? List.of(name) : found;
  }

  private void edit(String name, UnaryOperator<Sharing> change) {
    ClosedPart part = parts.getOrDefault(name, ClosedPart.newBuilder().setName(name).build());
    parts.put(name, part.toBuilder().setSharing(change.apply(part.getSharing())).build());
  }

  private ClosedParts toMessage() {
    return ClosedParts.newBuilder().addAllParts(parts.values()).build();
  }

  private void save() {
    names.snapshots.put(snapshot.fact().toBuilder().setClosed(toMessage()), snapshot.node());
  }
}
