package org.deskfarm.core.store.placement;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.deskfarm.core.store.state.PeerRecord;
import org.deskfarm.core.store.state.PlaceKeys;
import org.deskfarm.format.topology.Floors;

/** Counts where some copies are, to tell how much another would have in common with them. */
public final class Spread {
  /** By {@link PlaceKeys}. */
  private final Long2IntOpenHashMap copies = new Long2IntOpenHashMap();

  private final List<String> floors = new ArrayList<>();
  private int sites;

  public Spread(List<PeerRecord> holders) {
    holders.forEach(this::add);
  }

  public void add(PeerRecord peer) {
    PlaceKeys keys = peer.placeKeys();
    copies.addTo(peer.number, 1);
    copies.addTo(keys.machine(), 1);
    copies.addTo(keys.networkSwitch(), 1);
    sites += copies.addTo(keys.site(), 1) == 0 ? 1 : 0;
    if (copies.addTo(keys.floor(), 1) == 0) {
      floors.add(peer.floor());
    }
  }

  public int onPeer(PeerRecord peer) {
    return copies.get(peer.number);
  }

  public int onMachine(PeerRecord peer) {
    return copies.get(peer.placeKeys().machine());
  }

  public int onSwitch(PeerRecord peer) {
    return copies.get(peer.placeKeys().networkSwitch());
  }

  public int onFloor(PeerRecord peer) {
    return copies.get(peer.placeKeys().floor());
  }

  public int onSite(PeerRecord peer) {
    return copies.get(peer.placeKeys().site());
  }

  /** {@link Floors#distance} from the nearest copy. */
  public int distance(PeerRecord peer) {
    return onFloor(peer) > 0 ? 0 : onSite(peer) > 0 ? 1 : 2;
  }

  public Stream<String> eachFloor() {
    return floors.stream();
  }

  public int sites() {
    return sites;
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
