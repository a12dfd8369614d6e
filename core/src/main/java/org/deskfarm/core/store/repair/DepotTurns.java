package org.deskfarm.core.store.repair;

import java.util.List;
import java.util.function.Predicate;
import org.deskfarm.core.store.placement.Depots;
import org.deskfarm.core.store.placement.Member;
import org.deskfarm.core.store.placement.Members;
import org.deskfarm.core.store.state.PeerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Gives the renewed copies of small runs to a floor's depots in turn. A storm renews a thousand a
 * second, and to rank a sample of the office for each took a fifth of the leader's time.
 */
final class DepotTurns {
  private final Members members;
  private final Depots depots;
  private int turn;

  DepotTurns(Members members, Depots depots) {
    this.members = members;
    this.depots = depots;
  }

  /**
   * The next depot that is ready, and that shares no machine with the holders, nor a switch with
   * all of those present. If none is ready, one that could take the copy later. Null if none could.
   */
  @Nullable Member next(
      List<PeerRecord> holders,
      List<Member> present,
      Predicate<Member> ready,
      Predicate<Member> eligible) {
    List<PeerRecord> all = depots.on(present.getFirst().floor());
    List<Member> avoided =
        depots.countsAsOneSwitch(present.getFirst().floor()) ? List.of() : present;
    Member later = null;
    for (int i = 0; i < all.size(); i++) {
      turn = (turn + 1) % all.size();
      Member depot = members.reconciled(all.get(turn));
      if (depot == null) {
        continue;
      }
      boolean now = ready.test(depot);
      if ((now || later == null) && isApart(depot.peer, holders, avoided) && eligible.test(depot)) {
        if (now) {
          return depot;
        }
        later = depot;
      }
    }
    return later;
  }

  private static boolean isApart(PeerRecord depot, List<PeerRecord> holders, List<Member> present) {
    for (PeerRecord holder : holders) {
      if (holder.placeKeys().machine() == depot.placeKeys().machine()) {
        return false;
      }
    }
    for (Member holder : present) {
      if (holder.peer.placeKeys().networkSwitch() != depot.placeKeys().networkSwitch()) {
        return true;
      }
    }
    return present.isEmpty();
  }
}
