package org.deskfarm.format.topology;

import org.deskfarm.format.wire.PeerInfo;

/** What links have been found to carry, which may be less than is stated. */
public interface LinkGauge {
  /** Of payload, on the link of this peer's place. Infinite if that isn't known. */
  double bytesPerSecond(Tier tier, PeerInfo peer);
}
