package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;
import static org.deskfarm.format.wire.Refusal.Reason.NOT_FOUND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.Clearance.Spot;
import org.deskfarm.core.store.state.FolderSnapshots.Kept;
import org.deskfarm.format.wire.Grant;
import org.deskfarm.format.wire.GroupChange;
import org.deskfarm.format.wire.HeldRight;
import org.deskfarm.format.wire.RightsChange;
import org.deskfarm.format.wire.RightsReport;
import org.deskfarm.format.wire.Sharing;
import org.jspecify.annotations.Nullable;

/** Changes and shows who owns a file or folder, and whom it is shared with. */
public final class Rights {
  /** They are in the tag of each file below. */
  private static final int MOST_NAMES = 100;

  private final Namespace names;
  private final SnapshotRights ofSnapshots;

  public Rights(Namespace names) {
    this.names = names;
    ofSnapshots = new SnapshotRights(names);
  }

  /** Returns a notice for the user, which may be empty. */
  String apply(RightsChange change, Identity user) {
    String path = Paths.tidy(change.getPath());
    Clearance clearance = names.clearance(user);
    Kept snapshot = snapshotAt(path);
    if (snapshot != null) {
      return ofSnapshots.apply(change, snapshot, clearance);
    }
    clearance.requireSight(path);
    names.snapshots.requireOutside(path);
    names.requireOutsideTables(path);
    Inode node = names.get(path);
    String owner = clearance.audienceAt(path).owner();
    requireOwner(path, owner, clearance);
    if (path.equals(Paths.ROOT) && change.getKind() != RightsChange.Kind.UNSHARE) {
      throw new Refused(
          INVALID, "the top of the store can't be shared or given away; name a folder");
    }
    String name = change.getName();
    return switch (change.getKind()) {
      case SHARE ->
          share(
              path,
              Grant.newBuilder().setPrincipal(name).setWrite(change.getWrite()).build(),
              clearance);
      case UNSHARE -> new Withdrawal(names, name).unshare(path, clearance);
      case CHOWN -> new OwnerChange(names, clearance, path, node.owner, name.intern()).apply();
      case UNRECOGNIZED -> throw new Refused(INVALID, "this version doesn't know that change");
    };
  }

  static void requireOwner(String path, String owner, Clearance clearance) {
    if (!clearance.governs(owner)) {
      throw new Refused(
          FORBIDDEN,
          owner.equals(Inode.SHARED)
              ? path + " is common to all, so only an administrator may change the rights to it"
              : "%s belongs to %s; only its owner or an administrator may change the rights to it"
                  .formatted(path, owner));
    }
  }

  /** The one that a path names whole. */
  private @Nullable Kept snapshotAt(String path) {
    Kept snapshot = names.snapshots.holding(path);
    return snapshot != null && Paths.names(snapshot.path()).size() == Paths.names(path).size()
        ? snapshot
        : null;
  }

  public void apply(GroupChange change) {
    String group = change.getGroup().getName();
    boolean existed = names.groups.has(group);
    if (change.getRemove()) {
      names.groups.remove(change.getGroup());
    } else {
      names.groups.add(change.getGroup());
    }
    // Or the next group of that name would have its rights.
    var withdrawal = new Withdrawal(names, Principals.ofGroup(group));
    if (!names.groups.has(group)) {
      withdrawal.fromAllGrants();
    }
    // At a group's start too, since release 0.4.0 left those that ended in outputs' limits.
    if (existed != names.groups.has(group)) {
      withdrawal.fromAllLimits();
    }
  }

  /** Who has rights to what is at a tidy path, for a user who may read it. */
  public RightsReport.Builder report(String path, Identity user) {
    Clearance clearance = names.clearance(user);
    Kept snapshot = names.snapshots.holding(path);
    if (snapshot != null) {
      RightsReport.Builder whole = ofSnapshots.report(snapshot, clearance);
      if (names.findReadable(path) == null) {
        throw new Refused(NOT_FOUND, path + " does not exist");
      }
      return whole;
    }
    clearance.requireRead(path);
    var _ = names.get(path);
    List<HeldRight.Builder> rights = new ArrayList<>();
    String owner = Inode.SHARED;
    for (Spot spot : clearance.wayTo(path)) {
      Sharing sharing = spot.node().sharing();
      rights.removeIf(right -> sharing.getWithheldList().contains(right.getGrant().getPrincipal()));
      for (HeldRight.Builder right : rights) {
        var own = List.of(right.getGrant().getPrincipal(), Principals.EVERYONE);
        sharing.getInputReadersList().stream()
            .filter(set -> Collections.disjoint(own, set.getPrincipalsList()))
            .forEach(right::addOnly);
      }
      List<Grant> grants = new ArrayList<>(sharing.getGrantsList());
      if (!spot.audience().owner().equals(owner)) {
        owner = spot.audience().owner();
        grants.addFirst(Grant.newBuilder().setPrincipal(owner).setWrite(true).build());
      }
      grants.forEach(grant -> rights.add(held(grant, spot)));
    }
    var report = RightsReport.newBuilder().setOwner(owner);
    rights.forEach(report::addRights);
    return report;
  }

  private static HeldRight.Builder held(Grant grant, Spot spot) {
    var right = HeldRight.newBuilder().setPath(spot.path());
    right.setGrant(grant.toBuilder().setWrite(grant.getWrite() && !spot.audience().isGuest()));
    var own = List.of(grant.getPrincipal(), Principals.EVERYONE);
    return right.addAllOnly(
        Sharings.fewest(
            spot.audience().limits().stream().filter(set -> Collections.disjoint(own, set))));
  }

  /** For a catalogue from before 0.4.0, in which everyone read everything. */
  void openToEveryone() {
    names.edit(Paths.ROOT, Rights::openToEveryone);
    names.trash.rewrite(
        item -> {
          // One that goes back into a folder is to be as open as that folder is then.
          Inode parent = names.find(Paths.parent(item.path()));
          if (parent == null || parent.owner.equals(Inode.SHARED)) {
            openToEveryone(item.node());
          }
        });
  }

  private static void openToEveryone(Inode node) {
    if (node.owner.equals(Inode.SHARED)) {
      node.children().keySet().forEach(name -> node.edit(List.of(name), Rights::openToEveryone));
    } else {
      node.setSharing(
          Sharing.newBuilder()
              .addGrants(
                  Grant.newBuilder().setPrincipal(Principals.EVERYONE).setFromUpgrade(true)));
    }
  }

  /** The owner's outputs that are in a folder now are shared with it. Later ones are not. */
  private String share(String path, Grant grant, Clearance clearance) {
    Audience audience = clearance.audienceAt(path);
    if (grant.getWrite() && audience.isGuest()) {
      throw new Refused(
          FORBIDDEN,
          "%s is an output in a folder that belongs to %s, and only that folder's writers may write to it"
              .formatted(path, audience.host()));
    }
    String principal = grant.getPrincipal();
    Inode shared = names.get(path);
    requireRoom(path, Sharings.grantsBut(shared.sharing().getGrantsList(), principal).size());
    names.edit(path, node -> node.setSharing(Sharings.withGrant(node.sharing(), grant)));
    SnapshotClosures.afterShare(names, path, principal, clearance);
    if (!grant.getWrite()) {
      new Withdrawal(names, principal).writingInTrash(path, clearance);
    }
    Predicate<Inode> closed =
        node ->
            node.sharing().getWithheldList().contains(principal)
                && !Sharings.grants(node.sharing(), principal);
    Consumer<Inode> widen =
        node -> {
          if (node.owner.equals(audience.owner()) && !node.equals(shared)) {
            node.setSharing(Sharings.widened(node.sharing(), principal));
          }
        };
    names.edit(path, node -> node.rewriteRights(closed, widen));
    return (leftClosed(path, principal, clearance)
            + " "
            + ofSnapshots.leftClosed(path, principal, clearance))
        .strip();
  }

  private String leftClosed(String path, String principal, Clearance clearance) {
    Spot closed =
        Clearance.firstFailing(
            names.spot(path),
            audience ->
                !clearance.reads(audience) || audience.readers().getFirst().contains(principal));
    return closed == null
        ? ""
        : "This leaves out %s, which was unshared with %s. Sharing it by its own name opens it."
            .formatted(closed.path(), Principals.name(principal));
  }

  static boolean hasRoom(int principals) {
    return principals < MOST_NAMES;
  }

  static void requireRoom(String path, int principals) {
    if (!hasRoom(principals)) {
      throw new Refused(
          INVALID,
          "the rights to %s may list %d names; share it with a group".formatted(path, MOST_NAMES));
    }
  }
}
