package org.deskfarm.lab.night;

import org.deskfarm.lab.office.Prices;
import org.deskfarm.lab.office.Processor;
import org.deskfarm.lab.office.Scenario;

/** What the risk job costs for each byte of input, as measured on real peers. */
final class RiskCosts {
  static final double STORED = 0.245;

  /** Of the stored bytes, the columns that the job reads. */
  static final double READ = 0.63;

  static final double OUTPUT = 0.013;

  /** A folded base, over the shuffle that it stands for. */
  static final double FOLDED = Prices.FOLDED_BYTES;

  static final long TASK_MEMORY_BYTES = 1L << 30;

  /** A map whose output outgrows its memory writes runs of about this size. */
  static final long LARGEST_RUN_BYTES = 450_000_000;

  /** The gathered pieces that {@code PieceMemory} keeps for each slot, with 4 GB for each. */
  static final double PIECE_MEMORY_BYTES = 1e9;

  /** Of what a PC has just written, this much is read back from memory. */
  private static final double CACHED_BYTES = 2e9;

  // CPU seconds for each GB, of a job whose workers take 9 when both floors map.
  private static final double WORKERS = 9;
  private static final double READING = 2.3;
  private static final double SORTING = 2;
  private static final double REDUCING = 3;

  /** At each end, for each GB that is sent. */
  private static final double MOVING = 5;

  private static final double GIGABYTE = 1e9;

  // The shuffle's share of the input, as measured at two sizes. A longer history has longer ids.
  private static final double SMALL_HISTORY = 400e9;
  private static final double SMALL_SHUFFLE = 0.12;
  private static final double LARGE_HISTORY = 60e12;
  private static final double LARGE_SHUFFLE = 0.14;

  final double shuffled;

  private final double scale;
  private final Processor processor;

  RiskCosts(Scenario scenario) {
    processor = scenario.hardware().processor();
    double size =
        Math.log(scenario.dataBytes() / SMALL_HISTORY) / Math.log(LARGE_HISTORY / SMALL_HISTORY);
    shuffled = SMALL_SHUFFLE + (LARGE_SHUFFLE - SMALL_SHUFFLE) * Math.clamp(size, 0, 1);
    scale = scenario.job().cpuSecondsPerGigabyte() / WORKERS / processor.speed() / GIGABYTE;
  }

  /** In seconds of a core, for a map that keeps {@code share} of what it emits. */
  double mapping(double inputBytes, double share) {
    return scale * inputBytes * (READING + SORTING * share);
  }

  double reducing(double shuffledBytes) {
    return scale * shuffledBytes / shuffled * REDUCING;
  }

  /** Of which {@code busy} is the part that is one key's. */
  double reducingBase(double baseBytes, double busy) {
    double price = busy * Prices.FOLDED_REDUCE_OF_KEY + (1 - busy) * Prices.FOLDED_REDUCE;
    return price * reducing(baseBytes / FOLDED);
  }

  double folding(double shuffledBytes) {
    return Prices.FOLD * reducing(shuffledBytes);
  }

  double moving(double bytes) {
    return bytes
        / GIGABYTE
        * (MOVING / processor.speed() + processor.networkSecondsPerGigabyte() / 2);
  }

  /** For what takes a standard core so many seconds. */
  double fixed(double seconds) {
    return seconds / processor.speed();
  }

  /** Of so many bytes that a PC has just written, those that it must read from its disk. */
  static double uncached(double bytes) {
    return Math.max(0, bytes - CACHED_BYTES);
  }
}
