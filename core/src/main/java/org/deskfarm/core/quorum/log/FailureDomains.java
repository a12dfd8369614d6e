package org.deskfarm.core.quorum.log;

import org.deskfarm.format.wire.PeerInfo;

/** How likely two peers are to fail together. */
public final class FailureDomains {
  private FailureDomains() {}

  /** A shared machine outweighs any number of shared switches, and those of floors. */
  public static int overlap(PeerInfo one, PeerInfo other) {
    return (one.getMachine().equals(other.getMachine()) ? 100 : 0)
        + (one.getSwitchName().equals(other.getSwitchName()) ? 10 : 0)
        + (one.getContact().getFloor().equals(other.getContact().getFloor()) ? 1 : 0);
  }
}
