package org.deskfarm.format.topology;

import java.util.List;
import java.util.Locale;
import org.deskfarm.format.wire.PeerInfo;

/** The kinds of place, each inside the one before. Every place has one link to the rest. */
public enum Tier {
  SITE,
  FLOOR,
  SWITCH,
  MACHINE;

  private static final List<Tier> ALL = List.of(values());

  /** The name of the place of this kind that has the peer. No other place of its kind has it. */
  public String of(PeerInfo peer) {
    String floor = peer.getContact().getFloor();
    return switch (this) {
      case SITE -> Floors.site(floor);
      case FLOOR -> Floors.label(floor);
      case SWITCH -> Floors.label(floor) + "/" + peer.getSwitchName();
      case MACHINE -> peer.getMachine();
    };
  }

  /** The tiers whose links bytes cross between two peers, out of one place and into another. */
  public static List<Tier> between(PeerInfo one, PeerInfo other) {
    int shared = 2 - Floors.distance(one.getContact().getFloor(), other.getContact().getFloor());
    if (shared == 2 && one.getSwitchName().equals(other.getSwitchName())) {
      shared += one.getMachine().equals(other.getMachine()) ? 2 : 1;
    }
    return ALL.subList(shared, ALL.size());
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
