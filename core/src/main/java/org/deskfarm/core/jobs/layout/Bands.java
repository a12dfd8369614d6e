package org.deskfarm.core.jobs.layout;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.wire.BandMove;
import org.deskfarm.format.wire.SubmitJob;
import org.jspecify.annotations.Nullable;

/** Which zones can work for a job just now, and which of its bands each of them reads. */
public final class Bands {
  /** A zone with so much less than the largest has as good as emptied. */
  private static final int WEAKNESS = 4;

  private static final long LEAST_GRACE_MILLIS = 1_000;

  public final JobZones zones;
  public final Influx influx = new Influx();

  private final LoggedJob job;
  private final SchedulerContext context;
  private final Map<String, Integer> slots = new TreeMap<>();
  private final Map<Integer, Long> movesAt = new TreeMap<>();
  private int workingZones;
  private int strongZones;

  public Bands(LoggedJob job, SchedulerContext context, JobZones zones) {
    this.zones = zones;
    this.job = job;
    this.context = context;
  }

  /** {@code fit} are the peers that the job may use. */
  public void review(Collection<WorkerState> fit) {
    slots.clear();
    zones
        .review(fit)
        .forEach(
            (zone, workers) ->
                slots.put(zone, workers.stream().mapToInt(WorkerState::slots).sum()));
    int most = slots.values().stream().mapToInt(each -> each).max().orElse(0);
    workingZones = zonesWith(0);
    strongZones = zonesWith(most / 2);
    if (context.sessionManager.settled()) {
      influx.note(context.now(), context.slots(), context.waveIsToCome);
    }
  }

  private int zonesWith(int leastSlots) {
    return slots.keySet().stream()
        .filter(zone -> slots(zone) >= leastSlots)
        .mapToInt(zones::bit)
        .reduce(0, (a, b) -> a | b);
  }

  /** As bits, those that have half of the largest one's slots. */
  public int strongZones() {
    return strongZones;
  }

  public int all() {
    return job.shuffle.allBands();
  }

  /** As bits. */
  public int workingZones() {
    return workingZones;
  }

  /**
   * Whether two zones give a split's records to the same bands. A script that combines may choose
   * keys by what else it was given, and each zone packs splits into maps in its own way.
   */
  static boolean mapsAlikeEverywhere(SubmitJob spec) {
    List<String> combiner = spec.getProgram().getStreaming().getCombinerList();
    return spec.getPureMap() && (combiner.isEmpty() || combiner.equals(List.of("aggregate")));
  }

  /** Whether a pure map may cover only some bands. */
  public boolean divisible() {
    return mapsAlikeEverywhere(job.spec) && !job.shuffle.mapsOnce() && job.splits.generators() == 0;
  }

  /** The bands whose readers are on any of these zones, which are given as bits. */
  public int on(int zoneBits) {
    List<String> places = job.shuffle.floors();
    int mask = places.isEmpty() && zoneBits != 0 ? 1 : 0;
    for (int band = 0; band < places.size(); band++) {
      mask |= (zones.bit(places.get(band)) & zoneBits) != 0 ? 1 << band : 0;
    }
    return mask;
  }

  public int of(WorkerState worker) {
    return on(zones.bit(worker.session.floor()));
  }

  public boolean reads(WorkerState worker, int range) {
    return (of(worker) >> job.shuffle.bandOf(range).getNumber() & 1) != 0;
  }

  public int slots(String zone) {
    return Math.max(1, slots.getOrDefault(zone, 0));
  }

  /** Of the band's zone. */
  public int slots(int band) {
    List<String> places = job.shuffle.floors();
    return places.isEmpty() ? Math.max(1, context.slots()) : slots(places.get(band));
  }

  /**
   * A band whose zone has emptied goes to the largest. That may mean mapping it all again, so the
   * zone first gets as long to come back as the job has run, unless its PCs are {@code shunned} for
   * longer.
   */
  public @Nullable BandMove dueMove(long ranMillis, Predicate<WorkerState> shunned) {
    long now = context.now();
    String largest = slots.keySet().stream().max(Comparator.comparing(slots::get)).orElse(null);
    List<String> places = job.shuffle.floors();
    for (int band = 0; band < places.size(); band++) {
      if (largest == null
          || !context.sessionManager.settled()
          || WEAKNESS * slots.getOrDefault(places.get(band), 0) >= slots(largest)) {
        movesAt.remove(band);
        continue;
      }
      long grace = Math.clamp(ranMillis, LEAST_GRACE_MILLIS, Timing.NAP_MILLIS);
      if (now >= movesAt.computeIfAbsent(band, _ -> now + grace) || readersAre(band, shunned)) {
        return BandMove.newBuilder().setBand(band).setFloor(largest).build();
      }
    }
    return null;
  }

  /** Whether that holds for several of the band's readers, and for most of them. */
  private boolean readersAre(int band, Predicate<WorkerState> shunned) {
    List<WorkerState> readers =
        context.eligible.of(job).stream().filter(worker -> (of(worker) >> band & 1) != 0).toList();
    return readers.stream().filter(shunned).count() > Math.max(1, readers.size() / 2);
  }
}
