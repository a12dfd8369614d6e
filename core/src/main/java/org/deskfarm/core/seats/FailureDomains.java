package org.deskfarm.core.seats;

import org.deskfarm.format.wire.PeerInfo;

/** How likely two peers are to fail together. */
final class FailureDomains {
  private FailureDomains() {}

  /** A shared machine outweighs any number of shared switches, and those of floors. */
  static int overlap(PeerInfo one, PeerInfo other) {
    return (one.getMachine().equals(other.getMachine()) ? 100 : 0)
        + (one.getSwitchName().equals(other.getSwitchName()) ? 10 : 0)
        + (one.getContact().getFloor().equals(other.getContact().getFloor()) ? 1 : 0);
  }
}
