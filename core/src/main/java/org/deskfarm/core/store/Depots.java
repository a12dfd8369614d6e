package org.deskfarm.core.store;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The few peers of a large floor that take the copies of its map outputs for now. Every reducer
 * reads a piece of every output, so outputs that lay everywhere would have every PC connect to
 * every other, and the handshakes would cost more than the job.
 */
final class Depots {
  /** So many 1 Gb/s ports carry more than the link between floors does. */
  private static final int PER_FLOOR = Members.SMALL_FLOOR;

  /** A depot then makes way for another, so a large shuffle still spreads over the whole floor. */
  private static final long FULL_BYTES = 500_000_000;

  private final Members members;
  private final Predicate<Member> spared;

  /** By floor, the bytes that each depot has been given. */
  private final Map<String, Map<Member, Long>> open = new HashMap<>();

  Depots(Members members, Predicate<Member> spared) {
    this.members = members;
    this.spared = spared;
  }

  /** None on a small floor, where any peer will do. */
  List<Member> on(String floor) {
    if (members.reconciledOn(floor) <= PER_FLOOR) {
      return List.of();
    }
    Map<Member, Long> depots = open.computeIfAbsent(floor, _ -> new LinkedHashMap<>());
    depots.entrySet().removeIf(each -> !each.getKey().reconciled || each.getValue() > FULL_BYTES);
    for (int vacant = PER_FLOOR - depots.size(); vacant > 0; vacant--) {
      var spread = new Spread(depots.keySet().stream().map(depot -> depot.peer).toList());
      members.sample().stream()
          .filter(peer -> peer.floor().equals(floor) && !depots.containsKey(peer))
          .filter(spared.negate())
          .min(
              Comparator.comparingLong(
                  each -> Spread.rank(spread.onMachine(each.peer), spread.onSwitch(each.peer))))
          .ifPresent(chosen -> depots.put(chosen, 0L));
    }
    return List.copyOf(depots.keySet());
  }

  void given(Member depot, long bytes) {
    open.getOrDefault(depot.floor(), new HashMap<>())
        .computeIfPresent(depot, (_, before) -> before + bytes);
  }
}
