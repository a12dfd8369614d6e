package org.deskfarm.core.store.state;

import static org.deskfarm.format.wire.Refusal.Reason.FORBIDDEN;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.Clearance.Spot;
import org.deskfarm.format.wire.PrincipalSet;
import org.deskfarm.format.wire.Sharing;

/** What becomes of the rights to a file or folder that is moved, or restored from the trash. */
final class Arrival {
  private final Namespace names;
  private final Clearance clearance;
  private final String to;
  private final Inode node;
  private final Audience there;

  /** For a vacant path that the user may write to. */
  Arrival(Namespace names, Clearance clearance, String to, Inode node) {
    this.names = names;
    this.clearance = clearance;
    this.to = to;
    this.node = node;
    there = clearance.audienceAt(to);
  }

  /** How the folders above a path keep rights from further up away from it. */
  static Sharing closuresAbove(String path, Namespace names) {
    return closuresIn(Paths.parent(path), names);
  }

  /** The same for any name in this folder. */
  static Sharing closuresIn(String folder, Namespace names) {
    List<Spot> way = Clearance.wayTo(folder, names.spot(Paths.ROOT));
    Audience above = way.getLast().audience();
    var closures =
        Sharing.newBuilder().addAllInputReaders(Sharings.fewest(above.limits().stream()));
    if (above.isGuest() && above.limits().isEmpty()) {
      // This limits nobody, but a part that passed for no output would be its owner's to rewrite.
      closures.addInputReadersBuilder().addPrincipals(Principals.EVERYONE);
    }
    way.stream()
        .flatMap(spot -> spot.node().sharing().getWithheldList().stream())
        .filter(principal -> !above.readers().getFirst().contains(principal))
        .distinct()
        .forEachOrdered(closures::addWithheld);
    return closures.getWithheldCount() + closures.getInputReadersCount() == 0
        ? Sharing.getDefaultInstance()
        : closures.build();
  }

  /** A move takes on the rights of the new folder, and only an owner may add to them. */
  void checkNoWider(String from) {
    Spot before = clearance.wayTo(from).getLast();
    boolean changesHands =
        !clearance.ownersOnWayTo(from).containsAll(clearance.ownersOnWayTo(to))
            || (there.isCommon() && isAnothers(before.audience()));
    checkNoWider(before, there.below(node), changesHands);
  }

  private void checkNoWider(Spot before, Audience after, boolean changesHands) {
    if (isAnothers(before.audience()) && (changesHands || !after.isWithin(before.audience()))) {
      throw new Refused(
          FORBIDDEN,
          "%s belongs to %s, who alone may move it to where others have rights"
              .formatted(
                  clearance.isShown(before.path()) ? before.path() : "something in it",
                  before.audience().owner()));
    }
    for (String name : before.node().childrenWithOtherRights()) {
      Spot child = before.child(name);
      checkNoWider(child, after.below(child.node()), changesHands);
    }
  }

  private boolean isAnothers(Audience audience) {
    return !audience.isCommon() && !clearance.governs(audience.owner());
  }

  /**
   * Names the node, once it has left the tree or the trash.
   *
   * @param closures those of where it was. It takes on the ones that its new place lacks
   */
  void attach(Sharing closures, String parentOwner) {
    Sharing present = closuresAbove(to, names);
    // Another owner could lift the limits that are there.
    takeOn(
        there.owner().equals(node.owner)
            ? Sharings.without(closures.getInputReadersList(), present.getInputReadersList())
            : closures.getInputReadersList());
    node.setSharing(
        Sharings.withholding(
            node.sharing(),
            Sharings.without(closures.getWithheldList(), present.getWithheldList())));
    if (!there.isCommon()) {
      node.rewriteRights(each -> each.setSharing(Sharings.withoutUpgrades(each.sharing())));
    }
    if (isAnothers(there)) {
      giveToOwnerOfPlace();
    }
    names.attach(to, node, parentOwner, false);
  }

  private void takeOn(List<PrincipalSet> limits) {
    if (!limits.isEmpty()) {
      Sharing own = node.sharing();
      Stream<PrincipalSet> all =
          Stream.concat(
              own.getInputReadersList().stream(),
              Sharings.narrowed(limits, own.getWithheldList()).stream());
      node.setSharing(
          Sharings.withLimits(own, Sharings.fewest(all.map(PrincipalSet::getPrincipalsList))));
    }
  }

  /** As if the writer had put it there. His outputs stay his, since an owner always reads. */
  private void giveToOwnerOfPlace() {
    String writer = clearance.user.name();
    Predicate<Inode> staysHis =
        each -> each.isOutput() || each.sharing().getGivenIn().equals(there.owner());
    if (node.owner.equals(writer) || node.owner.equals(Inode.SHARED)) {
      node.rewriteRights(
          staysHis,
          each -> {
            if (each.owner.equals(writer)) {
              each.setSharing(each.sharing().toBuilder().clearGrants().clearGivenIn());
            }
          });
      node.changeOwner(writer, there.owner(), staysHis);
    }
  }
}
