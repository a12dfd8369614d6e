package org.deskfarm.lab.night;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.wire.TrunkAllowance;
import org.deskfarm.format.wire.TrunkUse;
import org.deskfarm.lab.pc.ModelStorage;
import org.deskfarm.lab.pc.Station;

/**
 * A store that keeps to its allowance of each link, and reports its use, as {@code TrunkPacers}
 * does.
 */
final class PacedStorage extends ModelStorage {
  private final Site site;
  private final NightPc pc;

  private long reportedAt;

  PacedStorage(Site site, NightPc pc, Station station) {
    super(pc, station);
    this.site = site;
    this.pc = pc;
    var _ = takeTrunkUses();
  }

  @Override
  public List<TrunkUse> takeTrunkUses() {
    List<TrunkUse> uses = new ArrayList<>(List.of(takeUse(pc.ownLink).build()));
    pc.namedLinks.forEach(
        (place, link) -> {
          TrunkUse.Builder use = takeUse(link);
          if (use.getMillis() > 0) {
            uses.add(use.setPlace(place).build());
          }
        });
    reportedAt = site.timeline.millis();
    return uses;
  }

  @Override
  public void limitTrunks(List<TrunkAllowance> allowances) {
    for (TrunkAllowance allowed : allowances) {
      PacedLink link =
          allowed.hasPlace()
              ? pc.namedLinks.computeIfAbsent(allowed.getPlace(), _ -> new PacedLink(site.flows))
              : pc.ownLink;
      link.limit(allowed.getBytesPerSecond());
    }
  }

  private TrunkUse.Builder takeUse(PacedLink link) {
    TrunkUse.Builder use = link.takeUse();
    return use.getSentBytes() + use.getReceivedBytes() == 0
        ? use.clear()
        : use.setMillis((int) Math.max(1, site.timeline.millis() - reportedAt))
            .setFarDelayMillis((int) roundTripMillis(link.farFloor))
            .setNearDelayMillis((int) roundTripMillis(pc.floor));
  }

  private long roundTripMillis(int toFloor) {
    return site.delayMillis(pc.portOut, pc.floor, toFloor)
        + site.delayMillis(pc.portIn, toFloor, pc.floor);
  }
}
