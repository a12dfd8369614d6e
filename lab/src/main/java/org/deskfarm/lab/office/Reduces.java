package org.deskfarm.lab.office;

import static org.deskfarm.lab.office.JobPlan.OUTPUT;
import static org.deskfarm.lab.office.JobPlan.SHUFFLE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A modelled job's key ranges, each with a PC that gathers it and then reduces it. */
final class Reduces {

  /** Over the mean. The scheduler splits a partition only from this size on. */
  private static final double LARGEST_RANGE = 1.5;

  private static final class Range {
    final double inputBytes;
    StoragePc home;
    long session;
    double fetchingSeconds;
    double bytesLeft;

    Range(double inputBytes, StoragePc home) {
      this.inputBytes = inputBytes;
      this.home = home;
      session = home.session();
      bytesLeft = inputBytes;
    }
  }

  private final JobPlan plan;
  private final Hardware hardware;
  private final Supplier<StoragePc> anyWorker;
  private final List<Range> ranges = new ArrayList<>();

  Reduces(JobPlan plan, Hardware hardware, Supplier<StoragePc> anyWorker) {
    this.plan = plan;
    this.hardware = hardware;
    this.anyWorker = anyWorker;
    double largest = Math.min(LARGEST_RANGE / plan.ranges, 1);
    for (int i = 0; i < plan.ranges; i++) {
      double share = i == 0 ? largest : (1 - largest) / (plan.ranges - 1);
      ranges.add(new Range(plan.inputBytes * share, anyWorker.get()));
    }
  }

  boolean done() {
    return ranges.isEmpty();
  }

  /**
   * A range whose PC has left is fetched again by another, and starts afresh.
   *
   * @param mapped the share of the input that has been mapped
   * @return the bytes that must be fetched again
   */
  double followDepartures(double seconds, double mapped) {
    double lost = 0;
    for (Range range : ranges) {
      range.fetchingSeconds -= seconds;
      if (range.home.session() != range.session || !range.home.present()) {
        StoragePc next = anyWorker.get();
        double gathered = next.present() ? range.inputBytes * SHUFFLE * mapped : 0;
        lost += gathered;
        range.home = next;
        range.session = next.session();
        range.fetchingSeconds = gathered / hardware.intakeBytesPerSecond();
        range.bytesLeft = range.inputBytes;
      }
    }
    return lost;
  }

  /** The ranges share what the PCs have, but none can use more than one core or one disk. */
  Bottleneck advance(double seconds, double coreSeconds, int workers) {
    double byCores = Math.min(seconds * Prices.BUSY, coreSeconds / ranges.size()) / plan.reduceCpu;
    double disks = Math.min(1, (double) workers / ranges.size());
    double byDisks = seconds * disks * hardware.diskBytesPerSecond() / (SHUFFLE + 3 * OUTPUT);
    for (Range range : ranges) {
      boolean running = range.home.present() && range.fetchingSeconds <= 0;
      range.bytesLeft -= running ? Math.min(byCores, byDisks) : 0;
    }
    ranges.removeIf(range -> range.bytesLeft <= 0);
    return byCores < byDisks ? Bottleneck.CORES : Bottleneck.DISKS;
  }
}
