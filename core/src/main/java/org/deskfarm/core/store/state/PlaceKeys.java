package org.deskfarm.core.store.state;

import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.PeerInfo;

/**
 * Hashes of the names of a peer's places. Each new copy is weighed against a hundred peers, and
 * every name that is followed costs a cache miss.
 */
public record PlaceKeys(PeerInfo source, long machine, long networkSwitch, long floor, long site) {
  static PlaceKeys of(PeerInfo peer) {
    String path = peer.getContact().getFloor();
    long floor = hash(1, path);
    return new PlaceKeys(
        peer,
        hash(2, peer.getMachine()),
        hash(floor, peer.getSwitchName()),
        floor,
        hash(3, Floors.sitePath(path)));
  }

  private static long hash(long seed, String name) {
    return name.chars()
        .asLongStream()
        .reduce(ObjectIds.hash(seed), (sum, letter) -> ObjectIds.hash(sum + letter));
  }
}
