package org.deskfarm.lab.office;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.deskfarm.lab.sim.Timeline;

/**
 * The switches' uplinks and the floors' and sites' links, as queues that the store's own transfers
 * wait in.
 */
final class Cabling {
  /** One direction of a link. */
  private final class Lane {
    private final double bytesPerMilli;
    private double freeAt;

    Lane(double bytesPerSecond) {
      bytesPerMilli = bytesPerSecond / 1_000;
    }

    double carry(long bytes) {
      freeAt = Math.max(freeAt, (double) timeline.millis()) + bytes / bytesPerMilli;
      return freeAt;
    }
  }

  private final Timeline timeline;
  private final Lane[] up;
  private final Lane[] down;
  private final Premises premises;
  private final Lane[] outOfFloor;
  private final Lane[] intoFloor;
  private final Lane[] outOfSite;
  private final Lane[] intoSite;

  /** Totals so far, so that the job can be given what is left. */
  long uplinkBytes;

  long trunkBytes;

  Cabling(Timeline timeline, Hardware hardware) {
    this.timeline = timeline;
    up = lanes(hardware.switches(), hardware.uplinkBytesPerSecond());
    down = lanes(hardware.switches(), hardware.uplinkBytesPerSecond());
    premises = hardware.premises();
    outOfFloor = lanes(premises.floors(), hardware.trunkBytesPerSecond());
    intoFloor = lanes(premises.floors(), hardware.trunkBytesPerSecond());
    outOfSite = lanes(premises.sites(), premises.siteBytesPerSecond());
    intoSite = lanes(premises.sites(), premises.siteBytesPerSecond());
  }

  /**
   * Returns the milliseconds until this many bytes from each source have arrived. If they are
   * {@code summed}, each other place adds up its terms first, and its link carries them once.
   */
  long carry(List<StoragePc> sources, StoragePc target, long bytes, boolean summed) {
    double done = (double) timeline.millis();
    for (StoragePc source : sources) {
      if (source.switchNumber != target.switchNumber) {
        done = Math.max(done, up[source.switchNumber].carry(bytes));
        done = Math.max(done, down[target.switchNumber].carry(bytes));
        uplinkBytes += bytes;
      }
    }
    var floors = new BitSet();
    var sites = new BitSet();
    for (StoragePc source : sources) {
      if (source.floor != target.floor && !floors.get(source.floor)) {
        done = Math.max(done, outOfFloor[source.floor].carry(bytes));
        done = Math.max(done, intoFloor[target.floor].carry(bytes));
        trunkBytes += premises.sites() == 1 ? bytes : 0;
      }
      if (source.site != target.site && !sites.get(source.site)) {
        done = Math.max(done, outOfSite[source.site].carry(bytes));
        done = Math.max(done, intoSite[target.site].carry(bytes));
        trunkBytes += bytes;
      }
      floors.set(source.floor, summed);
      sites.set(source.site, summed);
    }
    return (long) done - timeline.millis();
  }

  private Lane[] lanes(int count, double bytesPerSecond) {
    var lanes = new Lane[count];
    Arrays.setAll(lanes, _ -> new Lane(bytesPerSecond));
    return lanes;
  }
}
