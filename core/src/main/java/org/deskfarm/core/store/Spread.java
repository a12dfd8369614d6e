package org.deskfarm.core.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts where some copies are, to tell how much another would have in common with them. */
final class Spread {
  private final Map<String, Integer> peers = new HashMap<>();
  private final Map<String, Integer> machines = new HashMap<>();
  private final Map<List<String>, Integer> switches = new HashMap<>();
  private final Map<String, Integer> floors = new HashMap<>();

  Spread(List<Peer> holders) {
    holders.forEach(this::add);
  }

  void add(Peer peer) {
    peers.merge(peer.name(), 1, Integer::sum);
    machines.merge(peer.info.getMachine(), 1, Integer::sum);
    switches.merge(switchOf(peer), 1, Integer::sum);
    floors.merge(peer.floor(), 1, Integer::sum);
  }

  int onPeer(Peer peer) {
    return peers.getOrDefault(peer.name(), 0);
  }

  int onMachine(Peer peer) {
    return machines.getOrDefault(peer.info.getMachine(), 0);
  }

  int onSwitch(Peer peer) {
    return switches.getOrDefault(switchOf(peer), 0);
  }

  int onFloor(Peer peer) {
    return floors.getOrDefault(peer.floor(), 0);
  }

  int floors() {
    return floors.size();
  }

  /** Packs costs into one number that compares them in the order given. */
  static long rank(int... costs) {
    long rank = 0;
    for (int cost : costs) {
      rank = rank << 8 | Math.min(cost, 255);
    }
    return rank;
  }

  static List<String> switchOf(Peer peer) {
    return List.of(peer.floor(), peer.info.getSwitchName());
  }
}
