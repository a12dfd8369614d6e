package org.deskfarm.lab.office;

import org.deskfarm.core.jobs.schedule.Sizing;
import org.deskfarm.format.Replication;
import org.deskfarm.lab.office.Scenario.Start;

/** One night's job on the PCs that are present as it starts: its shape, its zones and its CPU. */
final class JobPlan {
  /** Measured as stored, for each byte of raw input. */
  static final double SHUFFLE = 0.13;

  static final double OUTPUT = 0.018;

  /** A map's output is written three times, then read and written once more to be gathered. */
  static final double SHUFFLE_ON_DISKS = 5 * SHUFFLE;

  static final double SHUFFLE_SENT = 3 * SHUFFLE;

  /** What mapping a chunk for a second band adds to mapping it once. Measured. */
  private static final double MAPPING_AGAIN = 2 * 3.3 / 4.3 - 1;

  /** As with the store's depots, a reducer reads from a tenth of the PCs, or one for each GB. */
  private static final double SOURCES_PER_PC = 0.1;

  private static final double BYTES_PER_SOURCE = 1e9;
  private static final int FEWEST_SOURCES = 32;

  final double inputBytes;
  final double mapBytes;
  final int ranges;

  /** Those that have a PC present. */
  final int zones;

  /** Whether each zone maps what it holds for its own part of the keys, so that little crosses. */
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

  JobPlan(Scenario scenario, double inputBytes, int present, int zones) {
    this.zones = zones;
    this.inputBytes = inputBytes;
    job = scenario.job();
    hardware = scenario.hardware();
    Processor processor = hardware.processor();
    var sizing =
        new Sizing(true, (long) inputBytes, job.maps(), Math.max(1, present) * processor.slots());
    mapBytes = Math.max(1, sizing.mapBytes());
    ranges = Math.max(1, Math.max(job.reducers(), sizing.ranges()));
    int workers = Math.max(1, present);
    banded = outrunsTrunk((double) workers / zones, workers);
    int holding = Math.min(zones, hardware.premises().sites() > 1 ? Replication.COPIES : 2);
    mapCpu = mapCpu(workers, banded ? 1 + (holding - 1) * MAPPING_AGAIN : 1);
    double standard = (1 - Prices.BEFORE_REDUCES) * sharedCpu(workers) + ranges * Prices.RANGE;
    reduceCpu = perByte(standard, 2 * OUTPUT);
    movingCpu = Prices.BYTE_MOVED / processor.speed() + processor.networkSecondsPerGigabyte() / 1e9;
    newcomerCpu = (Prices.WORKER + Prices.warming(inputBytes / workers)) / processor.speed();
  }

  /** What the working PCs must have to spare until the commit. */
  double temporaryBytes() {
    return inputBytes * (4 * SHUFFLE + 3 * OUTPUT);
  }

  /** The part of a chunk's shuffle that each link carries each way, if so many zones map it. */
  double crossing(long mappers) {
    return (double) Math.max(0, zones - mappers) / zones / zones;
  }

  /** Bands pay if one zone's PCs, mapping once, could fill its link. */
  private boolean outrunsTrunk(double inAZone, int workers) {
    double byCores = hardware.processor().cores() * Prices.BUSY / mapCpu(workers, 1);
    double byDisks = hardware.diskBytesPerSecond() / (1 / Scenario.COMPRESSION + SHUFFLE_ON_DISKS);
    double shuffled = inAZone * Math.min(byCores, byDisks) * SHUFFLE;
    return shuffled * crossing(1) > hardware.zoneBytesPerSecond();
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
