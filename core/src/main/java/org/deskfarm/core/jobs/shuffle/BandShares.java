package org.deskfarm.core.jobs.shuffle;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.format.Replication;

/**
 * Chooses each floor's share of a job's keys: the shares with which its slots, its disks and the
 * trunk would finish soonest. The rates are rough. An error toward one floor costs little, as the
 * others still map for it as fast as the trunk allows; so they are those of a quick job.
 *
 * @param trunk bytes a second, each way
 * @param orphans the part of the input that no present peer holds
 * @param pure whether each floor may map what it holds for its own band alone
 */
record BandShares(
    List<Floor> floors,
    double inputBytes,
    double shuffleBytes,
    double orphans,
    double trunk,
    boolean pure) {
  /**
   * Peers of one machine share a disk. {@code reach} is the part of the input that a present peer
   * of the floor holds.
   */
  record Floor(String name, int machines, int slots, long freeBytes, double reach) {}

  private static final double MAPPED_BYTES_PER_SLOT_SECOND = 200e6;
  private static final double REDUCED_BYTES_PER_SLOT_SECOND = 25e6;

  /** A desktop's disk, which reads and writes in turn. */
  private static final double DISK_BYTES_PER_SECOND = 100e6;

  /** What a byte of input takes on disk. */
  private static final double STORED_SHARE = 0.25;

  /** What a map reads of it, since most jobs skip some columns. */
  private static final double READ_SHARE = 0.2;

  /** A PC that gathers more than this writes it to disk, on top of the three copies. */
  private static final double GATHERED_IN_MEMORY_BYTES = 2e9;

  private static final int STEPS = 20;

  /** In the order of the floors. They are tried between shares by slots and one floor alone. */
  double[] best() {
    double[] best = bySlots();
    double[] even = best;
    for (int favourite = 0; favourite < floors.size(); favourite++) {
      for (int step = 1; step <= STEPS; step++) {
        double bias = (double) step / STEPS;
        double[] shares = Arrays.stream(even).map(share -> (1 - bias) * share).toArray();
        shares[favourite] += bias;
        best =
            overflow(shares) < overflow(best)
                    || (overflow(shares) == overflow(best) && seconds(shares) < seconds(best))
                ? shares
                : best;
      }
    }
    return best;
  }

  /**
   * Whether the floors could gather from each other in the time that the maps take anyway. One band
   * then serves them all, and each map stores one run, on its own floor. A trunk of unknown speed
   * may be narrow. Disks may be far quicker than a desktop's, and a pure job loses little by bands,
   * so it doesn't count on waiting for them.
   */
  boolean oneBandWillDo() {
    double[] shares = bySlots();
    double crossing = Arrays.stream(shares).map(share -> share * (1 - share)).max().orElse(0);
    double mapping =
        pure
            ? inputBytes
                / floors.stream().mapToInt(Floor::slots).sum()
                / MAPPED_BYTES_PER_SLOT_SECOND
            : new BandShares(
                    floors, inputBytes, shuffleBytes, orphans, Double.POSITIVE_INFINITY, pure)
                .mapSeconds(shares, false);
    return Double.isFinite(trunk) && crossing * shuffleBytes < trunk * mapping;
  }

  private double[] bySlots() {
    double slots = floors.stream().mapToInt(Floor::slots).sum();
    return floors.stream().mapToDouble(floor -> floor.slots / slots).toArray();
  }

  double seconds(double[] shares) {
    double mapping = Math.min(mapSeconds(shares, false), mapSeconds(shares, pure));
    double reducing = 0;
    for (int i = 0; i < shares.length; i++) {
      reducing = Math.max(reducing, shares[i] / floors.get(i).slots);
    }
    return mapping + reducing * shuffleBytes / REDUCED_BYTES_PER_SLOT_SECOND;
  }

  /** Each floor maps all that it holds if {@code twice}, and otherwise its share of the input. */
  private double mapSeconds(double[] shares, boolean twice) {
    double seconds = 0;
    for (int i = 0; i < shares.length; i++) {
      Floor floor = floors.get(i);
      double mapped = shares[i] == 0 ? 0 : Math.min(floor.reach, twice ? 1 : shares[i]);
      double computing = mapped * inputBytes / floor.slots / MAPPED_BYTES_PER_SLOT_SECOND;
      // The other floor's part of a rebuild crosses as one chunk's worth.
      double rebuilding = shares[i] * orphans * inputBytes * STORED_SHARE;
      double arriving = (shares[i] * (1 - mapped) * shuffleBytes + rebuilding) / trunk;
      double diskBytes = mapped * inputBytes * READ_SHARE + writtenBytes(floor, shares[i]);
      double disks = diskBytes / floor.machines / DISK_BYTES_PER_SECOND;
      seconds = Math.max(seconds, Math.max(Math.max(computing, disks), arriving));
    }
    return seconds;
  }

  private double writtenBytes(Floor floor, double share) {
    double band = share * shuffleBytes;
    return Replication.COPIES * band
        + (band > GATHERED_IN_MEMORY_BYTES * floor.machines ? band : 0);
  }

  /** The bytes that the floors' disks would have no room for, were nothing gathered in memory. */
  private double overflow(double[] shares) {
    return IntStream.range(0, shares.length)
        .mapToDouble(
            i ->
                Math.max(
                    0,
                    (Replication.COPIES + 1) * shares[i] * shuffleBytes - floors.get(i).freeBytes))
        .sum();
  }
}
