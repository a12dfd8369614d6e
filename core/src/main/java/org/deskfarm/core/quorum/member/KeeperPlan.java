package org.deskfarm.core.quorum.member;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.core.quorum.log.FailureDomains;
import org.deskfarm.format.wire.PeerInfo;

/**
 * Which peers should keep sealed copies: those least likely to fail with the seats, or together.
 */
final class KeeperPlan {
  static final int KEEPERS = 12;

  private final Map<String, PeerInfo> present = new LinkedHashMap<>();
  private final Set<String> members;

  KeeperPlan(List<PeerInfo> peers, Set<String> members) {
    peers.forEach(peer -> present.put(peer.getContact().getName(), peer));
    this.members = members;
  }

  /** The best peer to add to these keepers, leaving out those that are shunned. */
  Optional<PeerInfo> newcomer(Set<String> keepers, Set<String> shunned) {
    List<PeerInfo> holders = holders(keepers);
    PeerInfo best = null;
    int least = Integer.MAX_VALUE;
    Set<String> passed = new HashSet<>(members);
    passed.addAll(keepers);
    passed.addAll(shunned);
    for (PeerInfo peer :
        FailureDomains.shortlist(
            present.values().stream()
                .filter(any -> !passed.contains(any.getContact().getName())))) {
      int crowding = crowding(peer, holders);
      if (crowding < least) {
        least = crowding;
        best = peer;
      }
    }
    return Optional.ofNullable(best);
  }

  /** A keeper in whose place a newcomer would improve the spread. */
  Optional<String> replaceable(Set<String> keepers, Set<String> shunned) {
    List<PeerInfo> holders = holders(keepers);
    return holders.stream()
        .filter(holder -> keepers.contains(holder.getContact().getName()))
        .max(Comparator.comparingInt(keeper -> crowding(keeper, holders)))
        .filter(
            worst -> {
              Set<String> rest = new LinkedHashSet<>(keepers);
              rest.remove(worst.getContact().getName());
              return newcomer(rest, shunned)
                  .filter(best -> crowding(best, holders(rest)) < crowding(worst, holders))
                  .isPresent();
            })
        .map(worst -> worst.getContact().getName());
  }

  boolean isPresent(String name) {
    return present.containsKey(name);
  }

  private List<PeerInfo> holders(Set<String> keepers) {
    return Stream.concat(members.stream(), keepers.stream())
        .map(present::get)
        .filter(Objects::nonNull)
        .toList();
  }

  /** The few desktops that may hold a seat are often bought, imaged and replaced together. */
  private static int crowding(PeerInfo peer, List<PeerInfo> holders) {
    int crowding = peer.getDraining() ? 100_000 : 0;
    for (PeerInfo other : holders) {
      if (!other.getContact().getName().equals(peer.getContact().getName())) {
        crowding +=
            FailureDomains.overlapWithSites(peer, other)
                + (peer.getMayHoldSeat() == other.getMayHoldSeat() ? 10 : 0);
      }
    }
    return crowding;
  }
}
