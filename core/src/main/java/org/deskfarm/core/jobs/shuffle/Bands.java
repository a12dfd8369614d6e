package org.deskfarm.core.jobs.shuffle;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.wire.BandMove;
import org.deskfarm.format.wire.SubmitJob;
import org.jspecify.annotations.Nullable;

/** Which floors can work for a job just now, and which of its bands each of them reads. */
public final class Bands {
  /** A floor with so much less than the largest has as good as emptied. */
  private static final int WEAKNESS = 4;

  private static final long LEAST_GRACE_MILLIS = 1_000;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final Map<String, Integer> slots = new TreeMap<>();
  private final Map<Integer, Long> movesAt = new TreeMap<>();
  private int workingFloors;

  public Bands(LoggedJob job, SchedulerContext context) {
    this.job = job;
    this.context = context;
  }

  /** {@code fit} are the peers that the job may use. */
  public void review(Collection<WorkerState> fit) {
    slots.clear();
    fit.forEach(worker -> slots.merge(worker.session.floor(), worker.slots(), Integer::sum));
    workingFloors = slots.keySet().stream().mapToInt(context::floorBit).reduce(0, (a, b) -> a | b);
  }

  /** As bits. */
  public int workingFloors() {
    return workingFloors;
  }

  /**
   * Whether two floors give a split's records to the same bands. A script that combines may choose
   * keys by what else it was given, and each floor packs splits into maps in its own way.
   */
  static boolean mapsAlikeEverywhere(SubmitJob spec) {
    List<String> combiner = spec.getProgram().getStreaming().getCombinerList();
    return spec.getPureMap() && (combiner.isEmpty() || combiner.equals(List.of("aggregate")));
  }

  /** Whether a pure map may cover only some bands. */
  public boolean divisible() {
    return mapsAlikeEverywhere(job.spec) && !job.shuffle.mapsOnce() && job.splits.generators() == 0;
  }

  /** The bands whose readers are on any of these floors, which are given as bits. */
  public int on(int floorBits) {
    List<String> floors = job.shuffle.floors();
    int mask = floors.isEmpty() && floorBits != 0 ? 1 : 0;
    for (int band = 0; band < floors.size(); band++) {
      mask |= (context.floorBit(floors.get(band)) & floorBits) != 0 ? 1 << band : 0;
    }
    return mask;
  }

  public int of(WorkerState worker) {
    return on(context.floorBit(worker.session.floor()));
  }

  public boolean reads(WorkerState worker, int range) {
    return (of(worker) >> job.shuffle.bandOf(range).getNumber() & 1) != 0;
  }

  public int slots(String floor) {
    return Math.max(1, slots.getOrDefault(floor, 0));
  }

  /** Of the band's floor. */
  public int slots(int band) {
    List<String> floors = job.shuffle.floors();
    return floors.isEmpty() ? Math.max(1, context.slots()) : slots(floors.get(band));
  }

  /**
   * A band whose floor has emptied goes to the largest. That may mean mapping it all again, so the
   * floor first gets as long to come back as the job has run.
   */
  public @Nullable BandMove dueMove(long ranMillis) {
    long now = context.now();
    String largest = slots.keySet().stream().max(Comparator.comparing(slots::get)).orElse(null);
    List<String> floors = job.shuffle.floors();
    for (int band = 0; band < floors.size(); band++) {
      if (largest == null
          || !context.sessionManager.settled()
          || WEAKNESS * slots.getOrDefault(floors.get(band), 0) >= slots(largest)) {
        movesAt.remove(band);
        continue;
      }
      long grace = Math.clamp(ranMillis, LEAST_GRACE_MILLIS, Timing.NAP_MILLIS);
      if (now >= movesAt.computeIfAbsent(band, _ -> now + grace)) {
        return BandMove.newBuilder().setBand(band).setFloor(largest).build();
      }
    }
    return null;
  }
}
