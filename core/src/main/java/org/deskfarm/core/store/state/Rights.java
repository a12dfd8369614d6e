package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;
import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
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
    Inode node = names.get(path);
    String owner = clearance.audienceAt(path).owner();
    requireOwner(path, owner, clearance);
    if (path.equals(Paths.ROOT) && change.getKind() != RightsChange.Kind.UNSHARE) {
      throw new Refused(
          INVALID, "the top of the store can't be shared or given away; name a folder");
    }
    String name = change.getName();
    String notice =
        switch (change.getKind()) {
          case SHARE -> {
            share(
                path,
                owner,
                Grant.newBuilder().setPrincipal(name).setWrite(change.getWrite()).build());
            yield ofSnapshots.leftClosed(path, name, clearance);
          }
          case UNSHARE -> unshare(path, name, clearance);
          case CHOWN -> {
            chown(path, node.owner, name.intern());
            if (clearance.user.role() == Identity.Role.ADMIN) {
              names.usage.recount(
                  node,
                  tree ->
                      tree.files()
                          .filter(file -> file.owner.equals(name))
                          .forEach(file -> file.payer = file.owner));
            }
            yield "";
          }
          case UNRECOGNIZED -> throw new Refused(INVALID, "this version doesn't know that change");
        };
    ofSnapshots.afterChangeAt(path);
    return notice;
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
    if (!change.getRemove()) {
      names.groups.add(change.getGroup());
      return;
    }
    names.groups.remove(change.getGroup());
    if (!names.groups.has(change.getGroup().getName())) {
      // Or the next group of that name would have its rights.
      String principal = Principals.ofGroup(change.getGroup().getName());
      Consumer<Inode> revoke = node -> node.setSharing(without(node.sharing(), principal));
      names.rewriteRights(Paths.ROOT, revoke);
      names.trash.rewrite(item -> item.node().rewriteRights(revoke));
      ofSnapshots.revoke(names.snapshots.overlapping(Paths.ROOT), principal);
      ofSnapshots.afterChangeAt(Paths.ROOT);
    }
  }

  /** Who has rights to what is at a tidy path, for a user who may read it. */
  public RightsReport.Builder report(String path, Identity user) {
    Clearance clearance = names.clearance(user);
    Kept snapshot = snapshotAt(path);
    if (snapshot != null) {
      return ofSnapshots.report(snapshot, clearance);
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
      grants.forEach(
          grant -> rights.add(HeldRight.newBuilder().setGrant(grant).setPath(spot.path())));
    }
    var report = RightsReport.newBuilder().setOwner(owner);
    rights.forEach(report::addRights);
    return report;
  }

  /** How the folders above a path keep rights from further up away from it. */
  Sharing closuresAbove(String path) {
    List<Spot> way = Clearance.wayTo(Paths.parent(path), names.spot(Paths.ROOT));
    List<Set<String>> readers = way.getLast().audience().readers();
    var closures = Sharing.newBuilder();
    way.stream()
        .flatMap(spot -> spot.node().sharing().getWithheldList().stream())
        .filter(principal -> !readers.getFirst().contains(principal))
        .distinct()
        .forEachOrdered(closures::addWithheld);
    readers.stream()
        .skip(1)
        .forEachOrdered(
            set -> closures.addInputReadersBuilder().addAllPrincipals(new TreeSet<>(set)));
    return closures.getWithheldCount() + closures.getInputReadersCount() == 0
        ? Sharing.getDefaultInstance()
        : closures.build();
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
  private void share(String path, String owner, Grant grant) {
    String principal = grant.getPrincipal();
    Sharing.Builder sharing = without(names.get(path).sharing(), principal);
    requireRoom(path, sharing.getGrantsCount());
    long before =
        sharing.getGrantsList().stream()
            .filter(other -> other.getPrincipal().compareTo(principal) < 0)
            .count();
    names.edit(path, node -> node.setSharing(sharing.addGrants((int) before, grant)));
    Inode shared = names.get(path);
    names.rewriteRights(
        path,
        node -> {
          if (node.owner.equals(owner) && !node.equals(shared)) {
            Sharing.Builder widened = node.sharing().toBuilder();
            widened.getInputReadersBuilderList().stream()
                .filter(set -> !set.getPrincipalsList().contains(principal))
                .forEach(set -> set.addPrincipals(principal));
            node.setSharing(widened);
          }
        });
  }

  private String unshare(String path, String principal, Clearance clearance) {
    Sharing sharing = names.get(path).sharing();
    boolean withhold =
        !sharing.getWithheldList().contains(principal)
            && clearance.audienceAt(Paths.parent(path)).readers().getFirst().contains(principal);
    if (principal.equals(clearance.audienceAt(path).owner())) {
      throw new Refused(
          INVALID, principal + " owns " + path + "; `deskfarm chown` gives it to another");
    } else if (withhold) {
      requireRoom(path, sharing.getWithheldCount());
      names.edit(path, node -> node.setSharing(sharing.toBuilder().addWithheld(principal)));
    } else if (without(sharing, principal).getGrantsCount() == sharing.getGrantsCount()
        && !otherWays(path, principal, clearance).isEmpty()) {
      throw new Refused(
          INVALID,
          "%s is not shared with %s by name, but with %s"
              .formatted(path, Principals.name(principal), otherWays(path, principal, clearance)));
    }
    var kept = new TreeSet<String>();
    names.rewriteRights(
        path,
        node -> {
          Sharing.Builder less = without(node.sharing(), principal);
          if (clearance.governs(node.owner) || node.owner.equals(Inode.SHARED)) {
            node.setSharing(less);
          } else if (less.getGrantsCount() < node.sharing().getGrantsCount()) {
            kept.add(node.owner);
          }
          if (node.owner.equals(principal)) {
            kept.add(node.owner);
          }
        });
    names.trash.rewrite(item -> unshareInTrash(item, path, principal, clearance));
    ofSnapshots.revoke(ofSnapshots.governed(path, clearance), principal);
    String ways = otherWays(path, principal, clearance);
    if (!ways.isEmpty()) {
      return "%s can still read %s, which is shared with %s."
          .formatted(Principals.name(principal), path, ways);
    }
    return kept.isEmpty()
        ? ofSnapshots.leftOpen(ofSnapshots.governed(path, clearance), principal, clearance)
        : "%s can still read some of what belongs to %s in %s."
            .formatted(Principals.name(principal), String.join(" and ", kept), path);
  }

  /** Or a restore would bring the right back. */
  private static void unshareInTrash(
      Trash.Item item, String path, String principal, Clearance clearance) {
    Consumer<Inode> revoke =
        node -> {
          if (clearance.governs(node.owner)) {
            node.setSharing(without(node.sharing(), principal));
          }
        };
    if (Paths.within(item.path(), path)) {
      item.node().rewriteRights(revoke);
    } else if (Paths.within(path, item.path())) {
      List<String> inside = Paths.names(path.substring(item.path().length()));
      Inode part = item.node().find(inside);
      if (part != null && clearance.governs(part.owner)) {
        item.node()
            .edit(
                inside,
                node -> {
                  node.rewriteRights(revoke);
                  if (!node.sharing().getWithheldList().contains(principal)) {
                    node.setSharing(node.sharing().toBuilder().addWithheld(principal));
                  }
                });
      }
    }
  }

  /** For people: the other principals through which this one reads a path. */
  private String otherWays(String path, String principal, Clearance clearance) {
    Set<String> others = standingFor(principal);
    Audience audience = clearance.audienceAt(path);
    if (!audience.includes(others)) {
      return "";
    }
    others.remove(principal);
    others.retainAll(audience.readers().getFirst());
    return others.stream().map(Principals::name).sorted().collect(Collectors.joining(" and "));
  }

  /** A principal, and those that it is part of. */
  Set<String> standingFor(String principal) {
    return Principals.isGroup(principal)
        ? new HashSet<>(Set.of(Principals.EVERYONE, principal))
        : names.groups.principalsOf(principal);
  }

  private void chown(String path, String from, String to) {
    names.reservations.checkFree(path);
    names.edit(path, node -> node.changeOwner(from, to));
    names.snapshots.changeOwner(path, from, to);
  }

  static void requireRoom(String path, int principals) {
    if (principals >= MOST_NAMES) {
      throw new Refused(
          INVALID,
          "the rights to %s may list %d names; share it with a group".formatted(path, MOST_NAMES));
    }
  }

  private static Sharing.Builder without(Sharing sharing, String principal) {
    return sharing.toBuilder()
        .clearGrants()
        .addAllGrants(
            sharing.getGrantsList().stream()
                .filter(grant -> !grant.getPrincipal().equals(principal))
                .toList());
  }
}
