package org.deskfarm.core.store.state;

import static java.util.Objects.requireNonNull;
import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;
import static org.deskfarm.format.wire.Refusal.Reason.NOT_FOUND;

import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.SnapshotCopied;
import org.jspecify.annotations.Nullable;

/**
 * Restores a snapshot, as a put of its files in place of the folder would, but with their own
 * objects. So a file may then share its objects with its twin in the trash.
 */
public final class SnapshotCopies {
  private final Catalogue catalogue;
  private final Namespace names;

  public SnapshotCopies(Catalogue catalogue) {
    this.catalogue = catalogue;
    names = catalogue.names;
  }

  /** For the leader, with a tidy path. Changes nothing. */
  public SnapshotCopied decide(String path, String name, Identity user) {
    Clearance clearance = names.clearance(user);
    FolderSnapshots.Kept snapshot = find(path, name);
    if (snapshot == null) {
      clearance.requireRead(path);
      throw new Refused(NOT_FOUND, path + " has no snapshot named " + name);
    }
    names.selection(user).requireReadable(snapshot.readAs());
    if (!clearance.governs(snapshot.owner())) {
      throw new Refused(
          FORBIDDEN,
          "%s belongs to %s; only its owner or an administrator may restore it"
              .formatted(snapshot.readAs(), snapshot.owner()));
    } else if (new SnapshotRights(names).hasLimits(snapshot)) {
      throw new Refused(
          FORBIDDEN,
          snapshot.readAs()
              + " has another user's private output, which a restore would open to the folder's"
              + " readers");
    }
    names.checkMayReplace(path, user);
    names.reservations.checkFree(path, clearance);
    names.checkHidesNoSnapshot(path, snapshot.node());
    TableVersions.requireErasuresKept(names, snapshot);
    String owner = names.ownerAt(path, snapshot.owner());
    if (!owner.equals(snapshot.owner())) {
      throw new Refused(
          FORBIDDEN,
          "%s now belongs to %s, and %s to %s"
              .formatted(path, owner, snapshot.readAs(), snapshot.owner()));
    }
    return SnapshotCopied.newBuilder().setPath(path).setName(name).setOwner(owner).build();
  }

  /** About how much of a seat's memory the copy takes. */
  public long weigh(SnapshotCopied copied) {
    Inode kept = requireNonNull(find(copied.getPath(), copied.getName())).node();
    return FolderSnapshots.weigh(kept) + kept.files().mapToLong(Inode::footprint).sum();
  }

  /** Returns a notice, which may be empty. */
  String apply(SnapshotCopied copied) {
    FolderSnapshots.Kept snapshot = find(copied.getPath(), copied.getName());
    if (snapshot == null) {
      throw new Refused(NOT_FOUND, "the snapshot has just been removed");
    }
    Inode copy = snapshot.node().twin(copied.getOwner(), catalogue.clock.date);
    String notice = new Publication(names, copy, names.find(copied.getPath())).asRestored(snapshot);
    markTwinned(snapshot.node());
    TableBranches.separate(names, copied.getPath(), copy, List.of());
    copy.files().forEach(file -> file.packed().forEachObject(catalogue.holdings::hold));
    names.attach(copied.getPath(), copy, copied.getOwner(), false);
    return notice;
  }

  private void markTwinned(Inode kept) {
    BiConsumer<UsageLedger, Inode> mark =
        (ledger, file) -> ledger.recount(file, _ -> file.twinned = true);
    Set<Inode> left = kept.files().filter(file -> !file.twinned).collect(Collectors.toSet());
    for (Trash.Item item : names.trash.items()) {
      item.node()
          .forEachNode(
              node -> {
                if (left.remove(node)) {
                  mark.accept(names.trash.usage, node);
                }
              });
    }
    left.forEach(
        file -> mark.accept(file.onlyInSnapshots ? names.snapshots.usage : names.usage, file));
  }

  private FolderSnapshots.@Nullable Kept find(String path, String name) {
    return names
        .snapshots
        .of(path)
        .filter(each -> each.fact().getEntry().getName().equals(name))
        .findAny()
        .orElse(null);
  }
}
