package org.deskfarm.core.jobs.layout;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.format.Replication;

/**
 * Chooses each zone's share of a job's keys: the shares with which its slots, its disks and the
 * trunk would finish soonest. The rates are rough. An error toward one zone costs little, as the
 * others still map for it as fast as the trunk allows; so they are those of a quick job.
 *
 * @param orphans the part of the input that no present peer holds
 * @param pure whether each zone may map what it holds for its own band alone
 * @param groupWidth how many blocks a rebuild reads, or 0 if none is to be counted on
 */
record BandShares(
    List<Zone> zones,
    double inputBytes,
    double shuffleBytes,
    double orphans,
    boolean pure,
    int groupWidth) {
  /**
   * Peers of one machine share a disk. {@code reach} is the part of the input that a present peer
   * of the zone holds, {@code sole} the part that no other zone does, and {@code link} the bytes a
   * second that it can send, and receive.
   */
  record Zone(
      String name,
      int machines,
      int slots,
      long freeBytes,
      double reach,
      double sole,
      double link) {}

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

  /** With this much of the chunks and its third of the parity, a zone has enough of most groups. */
  private static final double REBUILDING_REACH = 0.72;

  /** Of the keys: how many one zone hands to another, at first and at last. */
  private static final double LARGEST_STEP = 0.25;

  private static final double SMALLEST_STEP = 0.002;

  private static final double LEAST_GAIN = 1e-6;

  /** In the order of the zones. From shares by slots, keys are moved for as long as that helps. */
  double[] best() {
    double[] best = bySlots();
    for (int zone = 0; zone < zones.size(); zone++) {
      double[] alone = new double[zones.size()];
      alone[zone] = 1;
      best = better(alone, best);
    }
    best = improve(best);
    return better(improve(bySlots()), best);
  }

  private double[] improve(double[] start) {
    double[] best = start;
    for (double step = LARGEST_STEP; step > SMALLEST_STEP; ) {
      double[] before = best;
      for (int zone = 0; zone < zones.size(); zone++) {
        best = better(withShare(best, zone, best[zone] + step), best);
        best = better(withShare(best, zone, best[zone] - step), best);
      }
      step /= Arrays.equals(before, best) ? 2 : 1;
    }
    return best;
  }

  /** The others keep their proportions. */
  private static double[] withShare(double[] shares, int zone, double wanted) {
    double share = Math.clamp(wanted, 0, 1);
    double others =
        IntStream.range(0, shares.length).filter(i -> i != zone).mapToDouble(i -> shares[i]).sum();
    if (others == 0) {
      return shares;
    }
    double[] changed = Arrays.stream(shares).map(each -> each / others * (1 - share)).toArray();
    changed[zone] = share;
    return changed;
  }

  private double[] better(double[] challenger, double[] best) {
    double spilled = overflow(challenger) - overflow(best);
    return spilled < -1 || (spilled <= 0 && seconds(challenger) < (1 - LEAST_GAIN) * seconds(best))
        ? challenger
        : best;
  }

  /**
   * Whether the zones could gather from each other in the time that the maps take anyway. One band
   * then serves them all, and each map stores one run, on its own zone. A trunk of unknown speed
   * may be narrow. Disks may be far quicker than a desktop's, and a pure job loses little by bands,
   * so it doesn't count on waiting for them.
   */
  boolean oneBandWillDo() {
    double[] shares = bySlots();
    double gathering = 0;
    double mapping = 0;
    for (int i = 0; i < shares.length; i++) {
      Zone zone = zones.get(i);
      double mapped = Math.min(zone.reach, shares[i]);
      gathering = Math.max(gathering, shares[i] * (1 - shares[i]) * shuffleBytes / zone.link);
      mapping = Math.max(mapping, computingSeconds(zone, mapped));
      mapping = Math.max(mapping, pure ? 0 : diskSeconds(zone, mapped, shares[i]));
    }
    return zones.stream().allMatch(zone -> Double.isFinite(zone.link)) && gathering < mapping;
  }

  BandShares among(List<Zone> some) {
    return new BandShares(some, inputBytes, shuffleBytes, orphans, pure, groupWidth);
  }

  /** The same, if one zone had so many times its PCs, and with them this reach. */
  BandShares grown(Zone grower, double times, double reach) {
    double stillLacked = grower.reach < 1 ? (1 - reach) / (1 - grower.reach) : 1;
    List<Zone> changed = new ArrayList<>();
    for (Zone zone : zones) {
      changed.add(
          zone.name.equals(grower.name)
              ? new Zone(
                  zone.name,
                  (int) (times * zone.machines),
                  (int) (times * zone.slots),
                  (long) (times * zone.freeBytes),
                  reach,
                  zone.sole + orphans * (1 - stillLacked),
                  zone.link)
              : new Zone(
                  zone.name,
                  zone.machines,
                  zone.slots,
                  zone.freeBytes,
                  zone.reach,
                  zone.sole * stillLacked,
                  zone.link));
    }
    return new BandShares(
        changed, inputBytes, shuffleBytes, orphans * stillLacked, pure, groupWidth);
  }

  double secondsWithOneBand() {
    return mapSeconds(bySlots(), false) + reduceSeconds(bySlots());
  }

  private double[] bySlots() {
    double slots = zones.stream().mapToInt(Zone::slots).sum();
    return zones.stream().mapToDouble(zone -> zone.slots / slots).toArray();
  }

  double seconds(double[] shares) {
    return Math.min(mapSeconds(shares, false), mapSeconds(shares, pure)) + reduceSeconds(shares);
  }

  private double reduceSeconds(double[] shares) {
    double reducing = 0;
    for (int i = 0; i < shares.length; i++) {
      reducing = Math.max(reducing, shares[i] / zones.get(i).slots);
    }
    return reducing * shuffleBytes / REDUCED_BYTES_PER_SLOT_SECOND;
  }

  /** Each zone maps all that it holds if {@code twice}, and otherwise its share of the input. */
  private double mapSeconds(double[] shares, boolean twice) {
    double seconds = 0;
    for (int i = 0; i < shares.length; i++) {
      Zone zone = zones.get(i);
      double mapped = shares[i] == 0 ? 0 : Math.min(zone.reach, twice ? 1 : shares[i]);
      double computing = computingSeconds(zone, mapped);
      // The other zone's part of a rebuild crosses as one chunk's worth.
      double rebuilding = shares[i] * orphans * inputBytes * STORED_SHARE;
      double arriving = (shares[i] * (1 - mapped) * shuffleBytes + rebuilding) / zone.link;
      double disks = diskSeconds(zone, mapped, shares[i]);
      arriving = twice ? withRebuilding(zone, arriving, disks) : arriving;
      double sent = twice ? zone.sole : Math.max(zone.sole, mapped);
      double leaving = sent * (1 - shares[i]) * shuffleBytes / zone.link;
      seconds =
          Math.max(seconds, Math.max(Math.max(computing, disks), Math.max(arriving, leaving)));
    }
    return seconds;
  }

  /**
   * A zone that has most of each parity group rebuilds what it lacks while it waits for its link.
   */
  private double withRebuilding(Zone zone, double arriving, double disks) {
    double unaided = Crossings.longestWaitForLink(disks);
    if (groupWidth == 0 || zone.reach < REBUILDING_REACH || arriving <= unaided) {
      return arriving;
    }
    double all =
        (1 - zone.reach)
            * inputBytes
            * STORED_SHARE
            * groupWidth
            / zone.machines
            / DISK_BYTES_PER_SECOND;
    return Math.max(unaided, (disks + all) / (1 + all / arriving));
  }

  private double computingSeconds(Zone zone, double mapped) {
    return mapped * inputBytes / zone.slots / MAPPED_BYTES_PER_SLOT_SECOND;
  }

  private double diskSeconds(Zone zone, double mapped, double share) {
    double bytes = mapped * inputBytes * READ_SHARE + writtenBytes(zone, share);
    return bytes / zone.machines / DISK_BYTES_PER_SECOND;
  }

  private double writtenBytes(Zone zone, double share) {
    double band = share * shuffleBytes;
    return Replication.COPIES * band + (band > GATHERED_IN_MEMORY_BYTES * zone.machines ? band : 0);
  }

  /**
   * Grows with the bytes that the zones' disks would have no room for, were nothing gathered in
   * memory. If every zone is short, it is least when all fill up together: a full zone's runs are
   * stored in another, and cross back to be gathered.
   */
  private double overflow(double[] shares) {
    double overflow = 0;
    for (int i = 0; i < shares.length; i++) {
      long free = zones.get(i).freeBytes;
      double lacking = Math.max(0, (Replication.COPIES + 1) * shares[i] * shuffleBytes - free);
      overflow += lacking * (1 + lacking / Math.max(1, free));
    }
    return overflow;
  }
}
