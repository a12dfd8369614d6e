package org.deskfarm.lab.night;

import org.deskfarm.format.wire.TrunkUse;

/** What one PC sends across a link, at the rate that the leader allows, and gets across it. */
final class PacedLink {
  private static final double UNLIMITED = 1e15;

  final Resource allowance;
  final Resource imports;

  /** The floor at the other end of its latest transfer. */
  int farFloor;

  // As of the last report.
  private double sent;
  private double received;
  private long heldMillis;

  PacedLink(Flows flows) {
    allowance = flows.newResource(UNLIMITED);
    imports = flows.newResource(UNLIMITED);
  }

  void limit(long bytesPerSecond) {
    allowance.setCapacity(bytesPerSecond == 0 ? UNLIMITED : (double) bytesPerSecond);
  }

  /** Since the last call. */
  TrunkUse.Builder takeUse() {
    var use =
        TrunkUse.newBuilder()
            .setSentBytes((long) (allowance.carried() - sent))
            .setReceivedBytes((long) (imports.carried() - received))
            .setHeldMillis((int) (allowance.fullMillis() - heldMillis));
    sent = allowance.carried();
    received = imports.carried();
    heldMillis = allowance.fullMillis();
    return use;
  }
}
