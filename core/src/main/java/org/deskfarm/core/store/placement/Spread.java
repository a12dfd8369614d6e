package org.deskfarm.core.store.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.format.topology.Floors;

/** Counts where some copies are, to tell how much another would have in common with them. */
public final class Spread {
  private final Map<String, Integer> peers = new HashMap<>();
  private final Map<String, Integer> machines = new HashMap<>();
  private final Map<List<String>, Integer> switches = new HashMap<>();
  private final Map<String, Integer> floors = new HashMap<>();
  private final Map<String, Integer> sites = new HashMap<>();

  public Spread(List<PeerRecord> holders) {
    holders.forEach(this::add);
  }

  public void add(PeerRecord peer) {
    peers.merge(peer.name(), 1, Integer::sum);
    machines.merge(peer.info.getMachine(), 1, Integer::sum);
    switches.merge(switchOf(peer), 1, Integer::sum);
    sites.merge(Floors.sitePath(peer.floor()), 1, Integer::sum);
    floors.merge(peer.floor(), 1, Integer::sum);
  }

  public int onPeer(PeerRecord peer) {
    return peers.getOrDefault(peer.name(), 0);
  }

  public int onMachine(PeerRecord peer) {
    return machines.getOrDefault(peer.info.getMachine(), 0);
  }

  public int onSwitch(PeerRecord peer) {
    return switches.getOrDefault(switchOf(peer), 0);
  }

  public int onFloor(PeerRecord peer) {
    return floors.getOrDefault(peer.floor(), 0);
  }

  public int onSite(PeerRecord peer) {
    return sites.getOrDefault(Floors.sitePath(peer.floor()), 0);
  }

  /** {@link Floors#distance} from the nearest copy. */
  public int distance(PeerRecord peer) {
    return onFloor(peer) > 0 ? 0 : onSite(peer) > 0 ? 1 : 2;
  }

  public Stream<String> eachFloor() {
    return floors.keySet().stream();
  }

  public int sites() {
    return sites.size();
  }

  public int floors() {
    return floors.size();
  }

  /** Packs costs into one number that compares them in the order given. */
  public static long rank(int... costs) {
    long rank = 0;
    for (int cost : costs) {
      rank = rank << 8 | Math.min(cost, 255);
    }
    return rank;
  }

  static List<String> switchOf(PeerRecord peer) {
    return List.of(peer.floor(), peer.info.getSwitchName());
  }
}
