package org.deskfarm.lab.office;

import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.topology.Tier;
import org.deskfarm.format.topology.Topology;
import org.deskfarm.format.wire.PolicyChange;
import org.jspecify.annotations.Nullable;

/**
 * The buildings, all alike. Floors are numbered from 0 through all of them. As in the store, a zone
 * is a site if there are several, and otherwise a floor.
 *
 * @param siteMillis the round trip between two sites
 * @param laptops whether every third PC is a laptop, which computes and keeps no copies
 * @param dark what loses its power each night, a different one each time
 */
public record Premises(
    int sites,
    int floorsPerSite,
    long siteBitsPerSecond,
    long siteMillis,
    boolean laptops,
    @Nullable Tier dark) {
  public static final Premises TWO_FLOORS = new Premises(1, 2, Long.MAX_VALUE, 0, false, null);

  public int floors() {
    return sites * floorsPerSite;
  }

  public int siteOf(int floor) {
    return floor / floorsPerSite;
  }

  public int zones() {
    return sites > 1 ? sites : floorsPerSite;
  }

  public int zoneOf(int floor) {
    return sites > 1 ? siteOf(floor) : floor;
  }

  /** Whether the floors' links are the two ends of one trunk. */
  public boolean hasOneTrunk() {
    return sites == 1 && floorsPerSite == 2;
  }

  public double siteBytesPerSecond() {
    return (double) siteBitsPerSecond / Byte.SIZE;
  }

  public String floorPath(int floor) {
    return hasOneTrunk() ? (floor == 0 ? "lower" : "upper") : numbered(floor);
  }

  /** As a trace names it. */
  String numbered(int floor) {
    return Floors.path(sites > 1 ? "" + (1 + siteOf(floor)) : "", "" + (1 + floor % floorsPerSite));
  }

  String zonePath(int zone) {
    return sites > 1 ? Floors.sitePath(floorPath(zone * floorsPerSite)) : floorPath(zone);
  }

  /** What an administrator would state. */
  public PolicyChange links() {
    var change = PolicyChange.newBuilder().setReplaceLinks(true);
    if (sites > 1) {
      change
          .addLinksBuilder()
          .setTier(Tier.SITE.toString())
          .setPlace(Topology.EVERY)
          .setBitsPerSecond(siteBitsPerSecond);
    }

    return change.build();
  }
}
