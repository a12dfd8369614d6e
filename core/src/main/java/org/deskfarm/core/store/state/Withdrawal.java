package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.INVALID;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.Clearance.Spot;
import org.deskfarm.format.wire.Grant;
import org.deskfarm.format.wire.Sharing;

/** Takes a principal's rights away, in the tree, the trash and the snapshots. */
final class Withdrawal {
  private final Namespace names;
  private final SnapshotRights ofSnapshots;
  private final String principal;

  Withdrawal(Namespace names, String principal) {
    this.names = names;
    this.principal = principal;
    ofSnapshots = new SnapshotRights(names);
  }

  void fromAllGrants() {
    everywhere(node -> node.setSharing(Sharings.withoutGrant(node.sharing(), principal)));
    ofSnapshots.revoke(names.snapshots.overlapping(Paths.ROOT), principal);
  }

  void fromAllLimits() {
    everywhere(node -> node.setSharing(Sharings.narrowed(node.sharing(), principal)));
    names.trash.rewriteClosures(item -> Sharings.narrowed(item.closures(), principal).build());
    names.reservations.narrow(principal);
    ofSnapshots.narrowAll(principal);
    SnapshotClosures.narrowAll(names, principal);
  }

  private void everywhere(Consumer<Inode> change) {
    names.rewriteRights(Paths.ROOT, change);
    names.trash.rewrite(item -> item.node().rewriteRights(change));
  }

  /** Returns a notice of what stays open, which may be empty. */
  String unshare(String path, Clearance clearance) {
    Spot spot = names.spot(path);
    String owner = spot.audience().owner();
    Sharing sharing = spot.node().sharing();
    Audience above = clearance.audienceAt(Paths.parent(path));
    boolean inherited = !path.equals(Paths.ROOT) && above.readers().getFirst().contains(principal);
    boolean withheld = sharing.getWithheldList().contains(principal);
    boolean granted = Sharings.grants(sharing, principal);
    if (principal.equals(owner)) {
      throw new Refused(
          INVALID, principal + " owns " + path + "; `deskfarm chown` gives it to another");
    } else if ((withheld || !inherited) && !granted && !otherWays(spot.audience()).isEmpty()) {
      throw new Refused(
          INVALID,
          "%s is not shared with %s by name, but with %s"
              .formatted(path, Principals.name(principal), otherWays(spot.audience())));
    }
    // It holds when the folder above is shared later, too. But a full list keeps no grant in place.
    boolean closes =
        inherited
            || withheld
            || (!above.isCommon() && (!granted || Rights.hasRoom(sharing.getWithheldCount())));
    if (closes && !withheld) {
      Rights.requireRoom(path, sharing.getWithheldCount());
    }
    names.edit(path, top -> withdraw(top, owner, closes, clearance));
    inTrash(path, owner, closes, clearance);
    if (closes) {
      SnapshotClosures.afterUnshare(names, path, principal, clearance);
    }
    ofSnapshots.revoke(ofSnapshots.governed(path, clearance), principal);
    return (leftOpen(path, clearance)
            + " "
            + ofSnapshots.leftOpen(ofSnapshots.governed(path, clearance), principal, clearance))
        .strip();
  }

  /** For a right that is lowered to reading. */
  void writingInTrash(String path, Clearance clearance) {
    Consumer<Inode> lower =
        part -> {
          if (clearance.governs(part.owner)) {
            Sharing.Builder sharing = part.sharing().toBuilder();
            sharing.getGrantsBuilderList().stream()
                .filter(grant -> grant.getPrincipal().equals(principal))
                .forEach(Grant.Builder::clearWrite);
            part.setSharing(sharing);
          }
        };
    names.trash.rewrite(
        item ->
            Stream.concat(Stream.of(path), names.trash.movesOf(item).formerNames(path))
                .filter(name -> Spellings.within(name, item.path()))
                .forEach(name -> item.editPartAt(name, lower)));
  }

  private void withdraw(Inode top, String owner, boolean closes, Clearance clearance) {
    // A share widens the limits of its own owner's outputs, and of no others.
    Set<String> sharers = new HashSet<>(Set.of(owner));
    top.rewriteRights(
        node -> {
          if (Sharings.grants(node.sharing(), principal)
              && (clearance.governs(node.owner) || node.owner.equals(Inode.SHARED))) {
            sharers.add(node.owner);
            node.setSharing(Sharings.withoutGrant(node.sharing(), principal));
          }
          if (sharers.contains(node.owner)) {
            node.setSharing(Sharings.narrowed(node.sharing(), principal));
          }
        });
    if (closes && (clearance.governs(top.owner) || top.owner.equals(Inode.SHARED))) {
      top.setSharing(Sharings.withholding(top.sharing(), List.of(principal)));
    }
  }

  /** Or a restore would bring the right back. */
  private void inTrash(String path, String owner, boolean closes, Clearance clearance) {
    names.trash.rewrite(
        item -> {
          item.editPartAt(
              path, part -> withdraw(part, owner, closes || !part.equals(item.node()), clearance));
          // It would come back to its old place, which may be more open.
          names
              .trash
              .movesOf(item)
              .formerNamesAtOrBelow(path)
              .forEach(
                  name -> item.editPartAt(name, part -> withdraw(part, owner, true, clearance)));
        });
    names.trash.rewriteClosures(
        item ->
            item.closures().getInputReadersCount() > 0
                    && Stream.concat(
                            Stream.of(path), names.trash.movesOf(item).formerNamesAtOrBelow(path))
                        .anyMatch(name -> Spellings.within(item.path(), name))
                    && clearance.governs(item.node().owner)
                ? Sharings.narrowed(item.closures(), principal).build()
                : item.closures());
  }

  private String leftOpen(String path, Clearance clearance) {
    Set<String> standing = names.groups.standingFor(principal);
    Spot open = Clearance.firstFailing(names.spot(path), audience -> !audience.includes(standing));
    if (open == null) {
      return "";
    }
    String ways = otherWays(open.audience());
    return ways.isEmpty() || !clearance.reads(open.audience())
        ? "%s can still read some of what belongs to %s in %s."
            .formatted(Principals.name(principal), open.audience().owner(), path)
        : "%s can still read %s, which is shared with %s."
            .formatted(Principals.name(principal), open.path(), ways);
  }

  /** For people: the other principals through which this one reads. */
  private String otherWays(Audience audience) {
    Set<String> standing = names.groups.standingFor(principal);
    return standing.stream()
        .filter(other -> audience.includes(standing) && !other.equals(principal))
        .filter(audience.readers().getFirst()::contains)
        .map(Principals::name)
        .sorted()
        .collect(Collectors.joining(" and "));
  }
}
