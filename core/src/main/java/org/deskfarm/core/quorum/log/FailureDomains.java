package org.deskfarm.core.quorum.log;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.deskfarm.format.topology.Tier;
import org.deskfarm.format.wire.PeerInfo;

/** How likely two peers are to fail together. */
public final class FailureDomains {
  private static final int SHORTLISTED = 300;
  private static final int SHORTLISTED_PER_FLOOR = 8;

  private FailureDomains() {}

  /**
   * As {@link #overlap}, where a shared site counts too: for more than all floors, and less than a
   * machine.
   */
  public static int overlapWithSites(PeerInfo one, PeerInfo other) {
    boolean sameSite = place(Tier.SITE, one).equals(place(Tier.SITE, other));
    return overlap(one, other) + (sameSite ? 100 : 0);
  }

  /**
   * As {@link Tier#of}, except that a witness is in a third place. It is not in the site that has
   * no name, just because it names none either.
   */
  public static String place(Tier tier, PeerInfo peer) {
    String named = tier.of(peer);
    boolean witness = peer.getStoresNothing() && peer.getSlots() == 0;
    return witness && named.isEmpty() ? "/" + Tier.FLOOR.of(peer) : named;
  }

  /**
   * Among a group's members, a shared machine outweighs all shared floors, and a floor all
   * switches. Or a floor with many switches would draw most of the seats.
   */
  public static int overlap(PeerInfo one, PeerInfo other) {
    boolean sameFloor = one.getContact().getFloor().equals(other.getContact().getFloor());
    return (one.getMachine().equals(other.getMachine()) ? 1_000 : 0)
        + (sameFloor ? 10 : 0)
        + (sameFloor && one.getSwitchName().equals(other.getSwitchName()) ? 1 : 0);
  }

  /**
   * The first few hundred, and the first few of every floor: enough to find a good spread among.
   */
  public static List<PeerInfo> shortlist(Stream<PeerInfo> peers) {
    List<PeerInfo> listed = new ArrayList<>();
    Map<String, Integer> byFloor = new HashMap<>();
    peers.forEachOrdered(
        peer -> {
          int place = byFloor.merge(peer.getContact().getFloor(), 1, Integer::sum);
          if (listed.size() < SHORTLISTED || place <= SHORTLISTED_PER_FLOOR) {
            listed.add(peer);
          }
        });
    return listed;
  }
}
