package org.deskfarm.lab.office;

/** What a modelled job may still use in this step. A debt is carried into the next step. */
final class Capacity {
  /**
   * In seconds of a core. The others are in bytes, and the trunk's are for each way of each zone's
   * link.
   */
  double cpu;

  double disks;
  double uplinks;
  double trunk;

  private final StorageOffice office;
  private final Hardware hardware;
  private final JobPlan plan;
  private long uplinkBytesSeen;
  private long trunkBytesSeen;

  Capacity(StorageOffice office, Hardware hardware, JobPlan plan) {
    this.office = office;
    this.hardware = hardware;
    this.plan = plan;
    uplinkBytesSeen = office.cabling.uplinkBytes;
    trunkBytesSeen = office.cabling.trunkBytes;
  }

  /** Maps may run ahead of the trunk. */
  boolean canMap() {
    return cpu > 0 && disks > 0 && uplinks > 0;
  }

  void dropUnused() {
    cpu = Math.min(cpu, 0);
    disks = Math.min(disks, 0);
    uplinks = Math.min(uplinks, 0);
    trunk = Math.min(trunk, 0);
  }

  /** The store's own transfers come first. */
  void refill(double seconds, int workers) {
    Cabling cabling = office.cabling;

    cpu += seconds * workers * hardware.processor().cores() * Prices.BUSY;
    disks += seconds * workers * hardware.diskBytesPerSecond();
    uplinks += seconds * hardware.networkBytesPerSecond(office.present);
    trunk += seconds * hardware.zoneBytesPerSecond() * Hardware.PAYLOAD;
    send((double) (cabling.uplinkBytes - uplinkBytesSeen));
    trunk -= (double) (cabling.trunkBytes - trunkBytesSeen) / plan.zones;
    uplinkBytesSeen = cabling.uplinkBytes;
    trunkBytesSeen = cabling.trunkBytes;
  }

  /** Charges for bytes that one working PC reads and another writes. */
  void send(double bytes) {
    cpu -= bytes * plan.movingCpu;
    disks -= 2 * bytes;
    uplinks -= bytes;
  }
}
