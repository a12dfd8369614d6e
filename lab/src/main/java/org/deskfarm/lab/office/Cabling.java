package org.deskfarm.lab.office;

import java.util.Arrays;
import java.util.List;
import org.deskfarm.lab.sim.Timeline;

/** The switches' uplinks and the trunk, as queues that the store's own transfers wait in. */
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
  private final Lane[] intoFloor;

  /** Totals so far, so that the job can be given what is left. */
  long uplinkBytes;

  long trunkBytes;

  Cabling(Timeline timeline, Hardware hardware) {
    this.timeline = timeline;
    up = lanes(hardware.switches(), hardware.uplinkBytesPerSecond());
    down = lanes(hardware.switches(), hardware.uplinkBytesPerSecond());
    intoFloor = lanes(2, hardware.trunkBytesPerSecond());
  }

  /**
   * Returns the milliseconds until this many bytes from each source have arrived. If they are
   * {@code summed}, the other floor adds up its terms first, and the trunk carries them once.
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
    long far = sources.stream().filter(source -> source.floor != target.floor).count();
    if (far > 0) {
      long crossing = summed ? bytes : far * bytes;
      done = Math.max(done, intoFloor[target.floor].carry(crossing));
      trunkBytes += crossing;
    }
    return (long) done - timeline.millis();
  }

  private Lane[] lanes(int count, double bytesPerSecond) {
    var lanes = new Lane[count];
    Arrays.setAll(lanes, _ -> new Lane(bytesPerSecond));
    return lanes;
  }
}
