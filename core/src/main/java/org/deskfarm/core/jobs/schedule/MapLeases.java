package org.deskfarm.core.jobs.schedule;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.ToDoubleFunction;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.format.wire.TaskTimes;
import org.jspecify.annotations.Nullable;

/**
 * The maps of one job that peers hold and have yet to begin. A peer holds some seconds of work at
 * its own measured pace, and less as the maps run out. A lease is only a hint: if two peers map one
 * split, {@link Winners} admits one. See journal/leases.md.
 */
final class MapLeases {
  /**
   * How much a peer may hold.
   *
   * @param shares times its share of the pending maps, so that all run out together
   */
  private record Length(double millis, double shares) {}

  /** A cold successor needs seconds to deal many maps (journal/cold-successors.md). */
  private static final Length OF_SHORT_MAPS = new Length(10_000, 4);

  /** Long maps are few, and those that are made up later suit the office better. */
  private static final Length OF_LONG_MAPS = new Length(5_000, 0.5);

  /** Bounds the length of a lease of tiny maps. */
  private static final long LEAST_MAP_MILLIS = 40;

  /** A map that begins this little too late would gain nothing elsewhere. */
  private static final long TOLERATED_MILLIS = 300;

  /**
   * A peer whose maps have shown no progress for so long is expected to stand for as long again.
   */
  private static final long STANDSTILL_MILLIS = 2_000;

  /** How long recent maps took a slot, by their weight. */
  private static final class Pace {
    private double millis;
    private double weight;

    void note(double mapMillis, long mapWeight, double kept) {
      millis = kept * millis + mapMillis;
      weight = kept * weight + (double) mapWeight;
    }

    double millis(double ofWeight) {
      return weight == 0 ? 0 : ofWeight * millis / weight;
    }
  }

  private static final class Lease {
    final SequencedSet<Attempt> maps = new LinkedHashSet<>();
    final Pace pace = new Pace();
    long weight;
    long advancedAt;
  }

  private final long job;
  private final SchedulerContext context;
  private final BooleanSupplier mapsAreShort;
  private final Map<WorkerState, Lease> leases = new LinkedHashMap<>();
  private final Map<Long, Attempt> byId = new LinkedHashMap<>();
  private final Pace usualPace = new Pace();
  private long weight;

  MapLeases(long job, SchedulerContext context, BooleanSupplier mapsAreShort) {
    this.mapsAreShort = mapsAreShort;
    this.job = job;
    this.context = context;
  }

  Collection<Attempt> all() {
    return byId.values();
  }

  @Nullable Attempt get(long id) {
    return byId.get(id);
  }

  /** The last to begin comes first. */
  List<Attempt> of(WorkerState worker) {
    Lease lease = leases.get(worker);
    return lease == null ? List.of() : List.copyOf(lease.maps.reversed());
  }

  boolean heldBy(WorkerState worker) {
    return countOf(worker) > 0;
  }

  int countOf(WorkerState worker) {
    Lease lease = leases.get(worker);
    return lease == null ? 0 : lease.maps.size();
  }

  /** Only a peer that has finished one of the job's maps gets a lease. */
  boolean measured(WorkerState worker) {
    Lease lease = leases.get(worker);
    return lease != null && lease.pace.weight > 0;
  }

  void add(Attempt map) {
    Lease lease = leaseOf(map.worker);
    lease.maps.add(map);
    lease.weight += map.weight;
    weight += map.weight;
    byId.put(map.id, map);
  }

  /** Returns whether it is still leased. */
  boolean moveToFront(Attempt map) {
    boolean leased = byId.containsKey(map.id);
    if (leased) {
      leaseOf(map.worker).maps.addFirst(map);
    }
    return leased;
  }

  /** Returns whether it was leased until now. */
  boolean remove(Attempt map) {
    if (byId.remove(map.id) == null) {
      return false;
    }
    Lease lease = leaseOf(map.worker);
    lease.maps.remove(map);
    lease.weight -= map.weight;
    weight -= map.weight;
    return true;
  }

  /** With so many maps under way in each slot, their transfers may be what sets the pace. */
  void finished(Attempt map, TaskTimes times, int window) {
    double whole =
        (double) (times.getFetchMillis() + times.getRunMillis() + times.getStoreMillis());
    double millis =
        Math.max((double) Math.max(LEAST_MAP_MILLIS, times.getRunMillis()), whole / window);
    Lease lease = leaseOf(map.worker);
    lease.pace.note(millis, map.weight, 0.5);
    lease.advancedAt = context.now();
    usualPace.note(millis, map.weight, 1 - 1.0 / Math.max(2, context.slots()));
  }

  /** Its maps must have been removed. */
  void left(WorkerState worker) {
    leases.remove(worker);
  }

  /** How long the leased maps will take, if all slots share them. */
  double millisForAll() {
    return usualPace.millis((double) weight / Math.max(1, context.slots()));
  }

  /**
   * {@code pendingWeight} is a slot's share of the maps that nobody has. Whoever asks first gets no
   * more than an even share of all that are unbegun, or it would end long after the others.
   */
  boolean wantsMore(WorkerState worker, double pendingWeight) {
    double pending = usualPace.millis(pendingWeight);
    double most = Math.min(length().shares * pending, pending + millisForAll());
    return measured(worker)
        && millisInHand(worker, leaseOf(worker)) < Math.min(length().millis, most);
  }

  /** The maps that would begin only when other peers have run out, or far later than was meant. */
  List<Attempt> surplus(ToDoubleFunction<WorkerState> pendingWeight) {
    List<Attempt> surplus = new ArrayList<>();
    long now = context.now();
    leases.forEach(
        (worker, lease) -> {
          if (lease.maps.isEmpty()) {
            return;
          }
          double share = usualPace.millis(pendingWeight.applyAsDouble(worker)) + millisForAll();
          double excess =
              worker.session.quiet(now) || worker.heldByOtherJobs(job, now)
                  ? Double.POSITIVE_INFINITY
                  : millisInHand(worker, lease)
                      - Math.min(2 * length().millis, share + TOLERATED_MILLIS);
          for (Attempt map : lease.maps.reversed()) {
            excess -=
                Math.min(length().millis, pace(lease).millis((double) map.weight)) / worker.slots();
            if (excess <= 0) {
              break;
            }
            surplus.add(map);
          }
        });
    return surplus;
  }

  /** For each slot. No map counts for more than a whole lease, since the other slots go on. */
  private double millisInHand(WorkerState worker, Lease lease) {
    long heardAt = worker.session.heardAt();
    double millis =
        Math.min(pace(lease).millis((double) lease.weight), length().millis * lease.maps.size());
    long advancedAt = lease.advancedAt;
    for (Attempt begun : worker.attempts) {
      if (begun.job == job && !begun.task.hasRange()) {
        millis +=
            Math.min(
                length().millis,
                begun.millisLeft(pace(lease).millis((double) begun.weight), heardAt));
        advancedAt = Math.max(advancedAt, begun.advancedAt);
      }
    }
    long still = heardAt - advancedAt;
    return Math.max(
        0,
        millis / worker.slots()
            + (double) (still > STANDSTILL_MILLIS ? still : heardAt - context.now()));
  }

  private Length length() {
    return mapsAreShort.getAsBoolean() ? OF_SHORT_MAPS : OF_LONG_MAPS;
  }

  /** A lease from an earlier leader may be on a peer that this one has yet to measure. */
  private Pace pace(Lease lease) {
    return lease.pace.weight > 0 ? lease.pace : usualPace;
  }

  private Lease leaseOf(WorkerState worker) {
    return leases.computeIfAbsent(
        worker,
        _ -> {
          var lease = new Lease();
          lease.advancedAt = context.now();
          return lease;
        });
  }
}
