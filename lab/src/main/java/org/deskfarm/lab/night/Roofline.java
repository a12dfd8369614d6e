package org.deskfarm.lab.night;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.deskfarm.core.store.state.StateRuns;
import org.deskfarm.format.Replication;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.lab.office.Bottleneck;
import org.deskfarm.lab.office.Hardware;
import org.deskfarm.lab.office.Premises;

/**
 * The least time that the cores, disks, ports and trunk of the PCs present at the start allow. Both
 * floors may map a chunk, and no reduce starts before the last map.
 */
record Roofline(double seconds, Bottleneck bottleneck) {
  private static final int STEPS = 20;

  static Roofline of(Site site, StoredHistory history) {
    List<Roofline> plans = new ArrayList<>();
    Premises premises = site.scenario.hardware().premises();
    double[] awake = new double[premises.zones()];
    site.pcs.stream().filter(NightPc::couldWork).forEach(pc -> awake[premises.zoneOf(pc.floor)]++);
    int steps = STEPS / 2 * awake.length;
    for (int share = Arrays.stream(awake).sum() == awake[0] ? steps : 0; share <= steps; share++) {
      for (int twice = 0; twice <= STEPS; twice++) {
        plans.add(of(site, history, awake, (double) share / steps, (double) twice / STEPS));
      }
    }
    return Collections.min(plans, Comparator.comparingDouble(Roofline::seconds));
  }

  /**
   * @param awake how many PCs each zone has
   * @param firstShare the part of the keys that the first zone reduces. The others share the rest
   * @param twice of the chunks that several zones hold, the part that each of those maps
   */
  private static Roofline of(
      Site site, StoredHistory history, double[] awake, double firstShare, double twice) {
    Hardware hardware = site.scenario.hardware();
    RiskCosts costs = site.costs;
    double input = (double) history.chunks * ChunkCutter.DEFAULT_CHUNK_SIZE;
    double shuffle = input * RiskCosts.SHUFFLED;
    double both = 1 - (double) Arrays.stream(history.heldOnlyIn).sum() / history.chunks;
    double others = Math.max(1, Arrays.stream(awake).skip(1).sum());
    double reducing = 0;
    List<Roofline> limits = new ArrayList<>();
    for (int zone = 0; zone < awake.length; zone++) {
      double pcs = Math.max(awake[zone], Double.MIN_NORMAL);
      double share = zone == 0 ? firstShare : (1 - firstShare) * awake[zone] / others;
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
      double disks = input * (whole + halved) * RiskCosts.STORED + Replication.COPIES * band;
      double trunk = arriving / hardware.zoneBytesPerSecond() / Hardware.PAYLOAD;
      limits.add(new Roofline(cpu / cores, Bottleneck.CORES));
      limits.add(new Roofline(disks / disk(hardware, pcs), Bottleneck.DISKS));
      limits.add(new Roofline(trunk, Bottleneck.TRUNK));
      double uplinks = hardware.networkBytesPerSecond(hardware.peers()) / awake.length;
      // A run leaves its writer's switch once to be stored, and a holder's once to be gathered.
      limits.add(new Roofline(2 * band / uplinks, Bottleneck.SWITCHES));
      limits.add(new Roofline(moved / pcs / hardware.portBytesPerSecond(), Bottleneck.SWITCHES));
      double output = Replication.COPIES * share * input * RiskCosts.OUTPUT;
      double reduceDisks = (pcs * uncached(band / pcs) + output) / disk(hardware, pcs);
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
    double recent = Math.max(0, input * RiskCosts.SHUFFLED - base / RiskCosts.FOLDED);
    double unfolded = site.costs.reducing(recent);
    double cores =
        (site.costs.reducingBase(base, 0) + unfolded) / pcs / hardware.processor().cores();
    double disks =
        (base + recent + Replication.COPIES * input * RiskCosts.OUTPUT) / disk(hardware, pcs);
    return cores > disks
        ? new Roofline(cores, Bottleneck.CORES)
        : new Roofline(disks, Bottleneck.DISKS);
  }

  private static double disk(Hardware hardware, double pcs) {
    return pcs * hardware.diskBytesPerSecond();
  }

  private static double uncached(double bytes) {
    return Math.max(0, bytes - RiskCosts.CACHED_BYTES);
  }
}
