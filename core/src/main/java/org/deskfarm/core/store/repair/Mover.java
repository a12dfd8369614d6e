package org.deskfarm.core.store.repair;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.deskfarm.core.store.placement.Balance;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.placement.Spread;
import org.deskfarm.core.store.state.Catalogue;
import org.deskfarm.core.store.state.PeerRecord;

/**
 * Ends a move as soon as its new copy has been read: the disk that made way gives its own up. The
 * object then has as many copies as before, and as many present, so its other holders may be away.
 * See journal/even-disks.md.
 */
final class Mover {
  private final Catalogue catalogue;
  private final Members members;
  private final Balance balance;
  private final Trimmer trimmer;
  private final PendingRepairs underway;
  private final Function<Member, Reconciler> reconcilers;

  Mover(
      Catalogue catalogue,
      Members members,
      Balance balance,
      Trimmer trimmer,
      PendingRepairs underway,
      Function<Member, Reconciler> reconcilers) {
    this.catalogue = catalogue;
    this.members = members;
    this.balance = balance;
    this.trimmer = trimmer;
    this.underway = underway;
    this.reconcilers = reconcilers;
  }

  /** The present holders that would give the object up to even the disks out. */
  List<Member> makingWay(long id) {
    return members.reconciled(catalogue.objects.holders(id)).stream()
        .filter(holder -> balance.sheds(id, holder.peer))
        .toList();
  }

  /** The log has the target's copy. If none of these can go, it is left to count as surplus. */
  void finish(long id, List<Member> makingWay, Member target) {
    if (!catalogue.objects.contains(id)) {
      return;
    }
    List<PeerRecord> holders = catalogue.objects.holders(id);
    var spread = new Spread(holders);
    makingWay.stream()
        .filter(old -> old.reconciled && reconcilers.apply(old).canTrim())
        .filter(
            old -> holders.contains(old.peer) && suffice(id, keepers(holders, old), old, target))
        .max(
            Comparator.comparingLong(
                old -> Spread.rank(spread.onSite(old.peer), spread.onFloor(old.peer))))
        .ifPresent(
            old -> trimmer.replace(old, id, keepers(holders, old), target, underway.rest(id)));
  }

  private boolean suffice(long id, List<PeerRecord> keepers, Member old, Member target) {
    List<PeerRecord> others = new ArrayList<>(keepers);
    return others.remove(target.peer)
        && balance.separation.movesOf(id, old.peer, others).test(target.peer)
        && keepers.size() >= catalogue.holdings.wantedCopies(id)
        && (keepers.size() == 1
            || !(members.confined(keepers) || members.inOneOfSeveralSites(keepers)));
  }

  private static List<PeerRecord> keepers(List<PeerRecord> holders, Member old) {
    List<PeerRecord> keepers = new ArrayList<>(holders);
    keepers.removeIf(holder -> holder.equals(old.peer) || !holder.stays());
    return keepers;
  }
}
