package org.deskfarm.lab.night;

import java.util.List;
import org.deskfarm.format.wire.TrunkAllowance;
import org.deskfarm.format.wire.TrunkUse;
import org.deskfarm.lab.pc.ModelStorage;
import org.deskfarm.lab.pc.Station;

/**
 * A store that keeps to its allowance of the trunk, and reports its use, as {@code TrunkPacer}
 * does.
 */
final class PacedStorage extends ModelStorage {
  private final Site site;
  private final NightPc pc;

  // As of the last report.
  private long reportedAt;
  private double sent;
  private double received;
  private long heldMillis;

  PacedStorage(Site site, NightPc pc, Station station) {
    super(pc, station);
    this.site = site;
    this.pc = pc;
    startMeasuring();
  }

  @Override
  public List<TrunkUse> takeTrunkUses() {
    var use =
        TrunkUse.newBuilder()
            .setMillis((int) Math.max(1, site.timeline.millis() - reportedAt))
            .setSentBytes((long) (pc.allowance.carried - sent))
            .setReceivedBytes((long) (pc.imports.carried - received))
            .setHeldMillis((int) (pc.allowance.fullMillis - heldMillis))
            .setFarDelayMillis((int) roundTripMillis(1 - pc.floor))
            .setNearDelayMillis((int) roundTripMillis(pc.floor));
    startMeasuring();
    return List.of(
        use.getSentBytes() + use.getReceivedBytes() > 0
            ? use.build()
            : TrunkUse.getDefaultInstance());
  }

  @Override
  public void limitTrunks(List<TrunkAllowance> allowances) {
    long bytesPerSecond = allowances.getFirst().getBytesPerSecond();
    pc.allowance.capacity = bytesPerSecond == 0 ? NightPc.UNLIMITED : (double) bytesPerSecond;
  }

  private long roundTripMillis(int toFloor) {
    return site.delayMillis(pc.portOut, pc.floor, toFloor)
        + site.delayMillis(pc.portIn, toFloor, pc.floor);
  }

  private void startMeasuring() {
    reportedAt = site.timeline.millis();
    sent = pc.allowance.carried;
    received = pc.imports.carried;
    heldMillis = pc.allowance.fullMillis;
  }
}
