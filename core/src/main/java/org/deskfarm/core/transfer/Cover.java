package org.deskfarm.core.transfer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.Contact;

/**
 * Chooses whom to read each of many objects from: the nearest peers, and few of them, since each
 * costs a connection.
 */
final class Cover {
  private record Candidate(Contact peer, double luck, double worth) {}

  private Cover() {}

  /** Objects that have no holders are left out. */
  static Map<Contact, List<Long>> of(
      Map<Long, List<Contact>> holders,
      String floor,
      Predicate<Contact> connected,
      RandomGenerator random) {
    Map<Long, List<Contact>> nearest = new LinkedHashMap<>();
    Map<Contact, List<Long>> offers = new LinkedHashMap<>();
    ToIntFunction<Contact> distance = peer -> Floors.distance(floor, peer.getFloor());
    holders.forEach(
        (object, all) -> {
          int least = all.stream().mapToInt(distance).min().orElse(0);
          List<Contact> choices =
              all.stream().filter(peer -> distance.applyAsInt(peer) == least).toList();
          nearest.put(object, choices);
          choices.forEach(peer -> offers.computeIfAbsent(peer, _ -> new ArrayList<>()).add(object));
        });

    Map<Contact, List<Long>> shares = new LinkedHashMap<>();
    choosePeers(offers, connected, random).forEach(peer -> shares.put(peer, new ArrayList<>()));
    nearest.forEach(
        (object, choices) ->
            choices.stream()
                .flatMap(peer -> Stream.ofNullable(shares.get(peer)))
                .min(Comparator.comparingInt(List::size))
                .ifPresent(share -> share.add(object)));
    shares.values().removeIf(List::isEmpty);
    return shares;
  }

  /**
   * A greedy set cover. Luck keeps all the readers of one shuffle from making the same choice, and
   * each then keeps to the peers that it is connected to.
   */
  private static List<Contact> choosePeers(
      Map<Contact, List<Long>> offers, Predicate<Contact> connected, RandomGenerator random) {
    var queue = new PriorityQueue<>(Comparator.comparingDouble(Candidate::worth).reversed());
    offers.forEach(
        (peer, objects) -> {
          double luck = random.nextDouble(0.5, 1) * (connected.test(peer) ? 2 : 1);
          queue.add(new Candidate(peer, luck, luck * objects.size()));
        });
    List<Contact> chosen = new ArrayList<>();
    Set<Long> covered = new HashSet<>();
    while (!queue.isEmpty()) {
      Candidate best = queue.remove();
      List<Long> objects = offers.getOrDefault(best.peer(), List.of());
      double worth = best.luck() * objects.stream().filter(id -> !covered.contains(id)).count();
      if (worth == best.worth()) {
        chosen.add(best.peer());
        covered.addAll(objects);
      } else if (worth > 0) {
        queue.add(new Candidate(best.peer(), best.luck(), worth));
      }
    }
    return chosen;
  }
}
