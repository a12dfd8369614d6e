package org.deskfarm.lab.night;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.lab.office.Hardware;
import org.deskfarm.lab.office.Premises;

/** The links of the floors and of the sites. */
final class Backbone {
  /** The same floor, the same site, and another. */
  static final int DISTANCES = 3;

  private static final long QUEUE_MILLIS = 400;

  final List<Resource> intoFloor;
  final List<Resource> intoSite;
  private final List<Resource> outOfFloor;
  final List<Resource> outOfSite;
  private final Premises premises;
  private final List<String> paths;

  Backbone(Flows flows, Hardware hardware) {
    premises = hardware.premises();
    paths = IntStream.range(0, premises.floors()).mapToObj(premises::floorPath).toList();
    intoFloor = Site.links(flows, premises.floors(), hardware.trunkBytesPerSecond());
    outOfFloor = Site.links(flows, premises.floors(), hardware.trunkBytesPerSecond());

    intoSite = Site.links(flows, premises.sites(), premises.siteBytesPerSecond());
    outOfSite = Site.links(flows, premises.sites(), premises.siteBytesPerSecond());
  }

  /** Adds the sender's half of the way to a floor. */
  void leave(ResourceDemand demand, NightPc from, int toFloor, double bytes) {
    if (from.floor != toFloor && bytes > 0) {
      demand.add(outOfFloor.get(from.floor), premises.hasOneTrunk() ? 0 : bytes);
      demand.add(
          outOfSite.get(premises.siteOf(from.floor)), sameSite(from.floor, toFloor) ? 0 : bytes);
      crossed(from, toFloor).forEach(link -> demand.add(link.allowance, bytes));
    }
  }

  /** Adds the receiver's half of the way from a floor. */
  void enter(ResourceDemand demand, int fromFloor, NightPc to, double bytes) {
    if (fromFloor != to.floor && bytes > 0) {
      demand.add(intoFloor.get(to.floor), bytes);
      demand.add(
          intoSite.get(premises.siteOf(to.floor)), sameSite(fromFloor, to.floor) ? 0 : bytes);
      crossed(to, fromFloor).forEach(link -> demand.add(link.imports, bytes));
    }
  }

  /** What a small message loses between these floors, to distance and to a full link. */
  long delayMillis(int from, int to) {
    boolean full = from != to && (outOfFloor.get(from).full() || intoFloor.get(to).full());
    if (sameSite(from, to)) {
      return full ? QUEUE_MILLIS : 0;
    }
    full |= outOfSite.get(premises.siteOf(from)).full() || intoSite.get(premises.siteOf(to)).full();
    return premises.siteMillis() / 2 + (full ? QUEUE_MILLIS : 0);
  }

  int distance(int floor, int other) {
    return floor == other ? 0 : sameSite(floor, other) ? 1 : 2;
  }

  private boolean sameSite(int floor, int other) {
    return premises.siteOf(floor) == premises.siteOf(other);
  }

  private List<PacedLink> crossed(NightPc pc, int farFloor) {
    List<PacedLink> crossed = new ArrayList<>();
    pc.namedLinks.forEach(
        (place, link) -> {
          if (Floors.separates(place, paths.get(pc.floor), paths.get(farFloor))) {
            link.farFloor = farFloor;
            crossed.add(link);
          }
        });
    if (crossed.isEmpty()) {
      pc.ownLink.farFloor = farFloor;
    }
    crossed.add(pc.ownLink);
    return crossed;
  }
}
