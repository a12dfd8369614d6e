package org.deskfarm.lab.office;

import org.deskfarm.core.jobs.schedule.Sizing;
import org.deskfarm.lab.office.Scenario.Start;

/** One night's job on the PCs that are present as it starts: its shape, its floors and its CPU. */
final class JobPlan {
  /** Measured as stored, for each byte of raw input. */
  static final double SHUFFLE = 0.13;

  static final double OUTPUT = 0.018;

  /** A map's output is written three times, then read and written once more to be gathered. */
  static final double SHUFFLE_ON_DISKS = 5 * SHUFFLE;

  static final double SHUFFLE_SENT = 3 * SHUFFLE;

  /** A job on both floors sends this much of its shuffle each way. */
  static final double CROSSING = 0.25;

  /** Mapping a chunk for each of two bands, over mapping it once. Measured. */
  private static final double MAPPING_TWICE = 2 * 3.3 / 4.3;

  /** As with the store's depots, a reducer reads from a tenth of the PCs, or one for each GB. */
  private static final double SOURCES_PER_PC = 0.1;

  private static final double BYTES_PER_SOURCE = 1e9;
  private static final int FEWEST_SOURCES = 32;

  final double inputBytes;
  final double mapBytes;
  final int ranges;

  /** Whether each floor maps all the input for its own half of the keys, so that little crosses. */
  final boolean banded;

  /** In seconds of these PCs' cores, for each byte of input. */
  final double mapCpu;

  final double reduceCpu;

  /**
   * The same, for each byte that is sent apart from the job's own, and for a PC that comes cold.
   */
  final double movingCpu;

  final double newcomerCpu;

  private final Scenario.Job job;
  private final Hardware hardware;

  JobPlan(Scenario scenario, double inputBytes, int present) {
    this.inputBytes = inputBytes;
    job = scenario.job();
    hardware = scenario.hardware();
    Processor processor = hardware.processor();
    var sizing =
        new Sizing(true, (long) inputBytes, job.maps(), Math.max(1, present) * processor.slots());
    mapBytes = Math.max(1, sizing.mapBytes());
    ranges = Math.max(1, Math.max(job.reducers(), sizing.ranges()));
    int workers = Math.max(1, present);
    banded = outrunsTrunk(workers / 2.0, workers);
    mapCpu = mapCpu(workers, banded ? MAPPING_TWICE : 1);
    double standard = (1 - Prices.BEFORE_REDUCES) * sharedCpu(workers) + ranges * Prices.RANGE;
    reduceCpu = perByte(standard, 2 * OUTPUT);
    movingCpu = Prices.BYTE_MOVED / processor.speed() + processor.networkSecondsPerGigabyte() / 1e9;
    newcomerCpu = (Prices.WORKER + Prices.warming(inputBytes / workers)) / processor.speed();
  }

  /** What the working PCs must have to spare until the commit. */
  double temporaryBytes() {
    return inputBytes * (4 * SHUFFLE + 3 * OUTPUT);
  }

  /** Bands pay if half the PCs, mapping once, could fill the trunk. */
  private boolean outrunsTrunk(double half, int workers) {
    double byCores = hardware.processor().cores() * Prices.BUSY / mapCpu(workers, 1);
    double byDisks = hardware.diskBytesPerSecond() / (1 / Scenario.COMPRESSION + SHUFFLE_ON_DISKS);
    double shuffled = half * Math.min(byCores, byDisks) * SHUFFLE;
    return shuffled * CROSSING > hardware.trunkBytesPerSecond();
  }

  private double mapCpu(int workers, double times) {
    double starting = job.start() == Start.COLD ? workers * Prices.WORKER : 0;
    double connecting = job.start() == Start.WARM ? 0 : connections(workers) * Prices.CONNECTION;
    double standard = times * Prices.BEFORE_REDUCES * sharedCpu(workers) + starting + connecting;
    return perByte(standard, SHUFFLE_SENT);
  }

  /** What falls on maps and reduces alike. */
  private double sharedCpu(int workers) {
    double each = inputBytes / workers;
    double before = job.start() == Start.WARM ? each : 0;
    return inputBytes / 1e9 * job.cpuSecondsPerGigabyte()
        + inputBytes / mapBytes * ranges * Prices.PIECE
        + workers * (Prices.warming(before + each) - Prices.warming(before));
  }

  private double connections(int workers) {
    double sources = Math.max(workers * SOURCES_PER_PC, inputBytes * SHUFFLE / BYTES_PER_SOURCE);
    return Math.min(ranges, workers) * Math.min(workers, Math.max(FEWEST_SOURCES, sources));
  }

  private double perByte(double standardSeconds, double sent) {
    Processor processor = hardware.processor();
    return standardSeconds / processor.speed() / Math.max(1, inputBytes)
        + sent * processor.networkSecondsPerGigabyte() / 1e9;
  }
}
