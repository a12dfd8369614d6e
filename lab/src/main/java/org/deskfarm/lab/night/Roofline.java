package org.deskfarm.lab.night;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.deskfarm.core.store.state.StateRuns;
import org.deskfarm.format.Replication;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.lab.office.Bottleneck;
import org.deskfarm.lab.office.Hardware;

/**
 * The least time that the cores, disks, ports and links of the PCs that the job could have allow.
 * Several zones may map a chunk, none rebuilds one that another has, and no reduce starts before
 * the last map.
 */
record Roofline(double seconds, Bottleneck bottleneck) {
  private static final int STEPS = 20;

  static Roofline of(Site site, StoredHistory history) {
    Hardware hardware = site.scenario.hardware();
    double[] awake = new double[hardware.premises().zones()];
    double[] storing = new double[awake.length];
    history.usable.stream().forEach(pc -> awake[hardware.zoneOf(pc)]++);
    history.usable.stream().filter(hardware::stores).forEach(pc -> storing[hardware.zoneOf(pc)]++);
    List<Roofline> plans = new ArrayList<>();
    for (double[] shares : sharings(awake)) {
      for (int twice = 0; twice <= (site.scenario.job().pure() ? STEPS : 0); twice++) {
        plans.add(of(site, history, awake, storing, shares, (double) twice / STEPS));
      }
    }
    return Collections.min(plans, Comparator.comparingDouble(Roofline::seconds));
  }

  /** Of the keys. The first two zones may have any part, and the others share the rest by size. */
  private static List<double[]> sharings(double[] awake) {
    int steps = awake.length > 2 ? STEPS * awake.length : STEPS;
    double others = Math.max(1, Arrays.stream(awake).skip(2).sum());
    List<double[]> sharings = new ArrayList<>();
    for (int first = 0; first <= steps; first++) {
      for (int second = 0; first + second <= steps; second++) {
        int[] parts = {first, second, steps - first - second};
        sharings.add(
            IntStream.range(0, awake.length)
                .mapToDouble(
                    zone -> (zone < 2 ? parts[zone] : parts[2] * awake[zone] / others) / steps)
                .toArray());
      }
    }
    sharings.removeIf(shares -> Arrays.stream(shares).sum() < 1 - 0.5 / steps);
    return sharings;
  }

  /**
   * @param awake how many PCs each zone has, of which so many are {@code storing}
   * @param twice of the chunks that several zones hold, the part that each of those maps
   */
  private static Roofline of(
      Site site,
      StoredHistory history,
      double[] awake,
      double[] storing,
      double[] shares,
      double twice) {
    Hardware hardware = site.scenario.hardware();
    RiskCosts costs = site.costs;
    double input = (double) history.chunks * ChunkCutter.DEFAULT_CHUNK_SIZE;
    double shuffle = input * site.costs.shuffled;
    double both = 1 - (double) Arrays.stream(history.heldOnlyIn).sum() / history.chunks;

    double reducing = 0;
    List<Roofline> limits = new ArrayList<>();
    for (int zone = 0; zone < awake.length; zone++) {
      double pcs = Math.max(awake[zone], Double.MIN_NORMAL);
      double share = shares[zone];
      double shared = (double) (history.heldAlsoIn[zone] + history.orphans) / history.chunks;
      double whole =
          (double) history.heldOnlyIn[zone] / history.chunks + both * (1 - twice) * share;
      double halved = share == 0 ? 0 : shared * twice;
      double band = share * shuffle;
      double arriving = band * (1 - whole - halved);
      double moved = Replication.COPIES * band + arriving;
      double cores = pcs * hardware.processor().cores();
      double cpu =
          costs.mapping(input * whole, 1)
              + costs.mapping(input * halved, share)
              + 2 * costs.moving(moved);
      double read = input * (whole + halved) * RiskCosts.STORED * RiskCosts.READ;
      double spilled =
          Math.max(0, band - pcs * hardware.processor().slots() * RiskCosts.PIECE_MEMORY_BYTES);
      double leaving = whole * (1 - share) * shuffle;
      double trunk = Math.max(arriving, leaving) / hardware.zoneBytesPerSecond() / Hardware.PAYLOAD;
      limits.add(new Roofline(cpu / cores, Bottleneck.CORES));
      limits.add(
          new Roofline(
              hardware.diskSeconds(read, Replication.COPIES * band + spilled * storing[zone] / pcs)
                  / Math.max(storing[zone], Double.MIN_NORMAL),
              Bottleneck.DISKS));
      limits.add(new Roofline(trunk, Bottleneck.TRUNK));
      int floors = hardware.premises().floors() / awake.length;
      double risers = floors * hardware.trunkBytesPerSecond() * Hardware.PAYLOAD;
      limits.add(
          new Roofline((band * (floors - 1) / floors + arriving) / risers, Bottleneck.TRUNK));
      double uplinks = hardware.switchedBytesPerSecond(hardware.peers()) / awake.length;
      // A run leaves its writer's switch once to be stored, and a holder's once to be gathered.
      limits.add(new Roofline(2 * band / uplinks, Bottleneck.SWITCHES));
      limits.add(new Roofline(moved / pcs / hardware.portBytesPerSecond(), Bottleneck.SWITCHES));
      double output = Replication.COPIES * share * input * RiskCosts.OUTPUT;
      double reduceDisks =
          hardware.diskSeconds(pcs * RiskCosts.uncached(spilled / pcs), output) / pcs;
      reducing = Math.max(reducing, Math.max(costs.reducing(band) / cores, reduceDisks));
    }
    Roofline mapping = Collections.max(limits, Comparator.comparingDouble(Roofline::seconds));
    return new Roofline(mapping.seconds + reducing, mapping.bottleneck);
  }

  /** With kept state: reducing it all. The day's maps are left out. */
  static Roofline ofNextNight(Site site, KeptState state) {
    Hardware hardware = site.scenario.hardware();
    double pcs =
        Math.max(Double.MIN_NORMAL, (double) site.pcs.stream().filter(NightPc::couldWork).count());
    double input = (double) site.scenario.job().readBytes();
    double base = (double) StateRuns.objects(state.getBase()).mapToLong(ObjectRef::getSize).sum();
    double recent = Math.max(0, input * site.costs.shuffled - base / RiskCosts.FOLDED);
    double unfolded = site.costs.reducing(recent);
    double cores =
        (site.costs.reducingBase(base, 0) + unfolded) / pcs / hardware.processor().cores();
    double disks =
        hardware.diskSeconds(base + recent, Replication.COPIES * input * RiskCosts.OUTPUT) / pcs;
    return cores > disks
        ? new Roofline(cores, Bottleneck.CORES)
        : new Roofline(disks, Bottleneck.DISKS);
  }
}
