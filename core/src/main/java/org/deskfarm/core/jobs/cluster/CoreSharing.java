package org.deskfarm.core.jobs.cluster;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import org.deskfarm.format.wire.CorePool;

/**
 * Where peers have more slots than the cores that they share, keeps only enough of them on duty to
 * fill those cores. The rest are a reserve: each that worked would start and warm a worker of its
 * own, and add nothing. See journal/sharing-cores.md.
 */
public final class CoreSharing {
  /** What rounding leaves of a pool is no reason to call up another peer. */
  private static final double LEAST_CORES = 0.01;

  /**
   * The faster peers go, the less of its cores a cold peer is called up to staff. Renewal uses the
   * rest, and a new worker would often leave before it had repaid its start.
   */
  private static final double UNSTAFFED_PER_RATE = 100;

  /** So few departures in a second cause little renewal, however small the office. */
  private static final double ODD_DEPARTURES = 0.8;

  private static final double LEAST_STAFFED = 0.5;

  /** Each change has every peer's duty chosen again. */
  private static final int STAFFING_STEPS = 4;

  /** Warm workers stay on duty. Names decide the rest, so that every leader chooses alike. */
  private static final Comparator<WorkerState> SENIORITY =
      Comparator.comparingLong((WorkerState worker) -> worker.firstWorkedAt)
          .thenComparing(WorkerState::name, Comparator.reverseOrder());

  private static final class Pool {
    final List<WorkerState> members = new ArrayList<>();
    int slots;
  }

  private final Map<Long, Pool> pools = new LinkedHashMap<>();
  private final Map<WorkerState, List<WorkerState>> neighbours = new HashMap<>();
  private final Set<WorkerState> present = new HashSet<>();
  private final Predicate<WorkerState> ready;
  private final DoubleSupplier departureRate;

  /** The members of pools that have too few cores, by seniority. */
  private List<WorkerState> crowded = new ArrayList<>();

  private boolean changed;
  private double staffedByCold = 1;
  private int reserveSlots;

  /** A peer that isn't {@code ready} for tasks is on duty only if no other can have its cores. */
  CoreSharing(Predicate<WorkerState> ready, DoubleSupplier departureRate) {
    this.ready = ready;
    this.departureRate = departureRate;
  }

  void joined(WorkerState worker) {
    present.add(worker);
    forgetNeighbours(worker);
    for (CorePool stated : worker.pools()) {
      Pool pool = pools.computeIfAbsent(stated.getId(), _ -> new Pool());
      pool.members.add(worker);
      pool.slots += worker.slots();
    }
    setReserve(worker, isCrowded(worker));
    changed = true;
  }

  void left(WorkerState worker) {
    present.remove(worker);
    forgetNeighbours(worker);
    neighbours.remove(worker);
    for (CorePool stated : worker.pools()) {
      Pool pool = pool(stated);
      pool.members.remove(worker);
      pool.slots -= worker.slots();
      if (pool.members.isEmpty()) {
        pools.remove(stated.getId());
      }
    }
    setReserve(worker, false);
    changed = true;
  }

  /** Chooses who is on duty. While no job runs, only an arrival or a departure can change that. */
  public void review(boolean jobsRun, long now) {
    double unstaffed =
        UNSTAFFED_PER_RATE
            * Math.max(
                0, departureRate.getAsDouble() - ODD_DEPARTURES / Math.max(1, present.size()));
    double staffed =
        Math.max(LEAST_STAFFED, 1 - Math.floor(STAFFING_STEPS * unstaffed) / STAFFING_STEPS);
    changed |= staffed != staffedByCold;
    staffedByCold = staffed;
    if (changed) {
      Set<WorkerState> found = new LinkedHashSet<>();
      pools.values().forEach(pool -> found.addAll(pool.members));
      found.forEach(worker -> setReserve(worker, false));
      found.forEach(worker -> worker.crowded = isCrowded(worker));
      found.removeIf(worker -> !worker.crowded);
      crowded = new ArrayList<>(found);
    } else if (!jobsRun) {
      return;
    }
    for (WorkerState worker : crowded) {
      changed |= worker.noteWork(ready.test(worker), now);
    }
    if (!changed) {
      return;
    }
    changed = false;
    crowded.sort(SENIORITY);
    Set<WorkerState> onDuty = choose(_ -> true);
    crowded.forEach(worker -> setReserve(worker, !onDuty.contains(worker)));
  }

  int reserveSlots() {
    return reserveSlots;
  }

  /** The reserves that work for a job in place of the peers on duty that aren't fit for it. */
  public Set<WorkerState> substitutes(Predicate<WorkerState> fit) {
    if (crowded.stream()
        .allMatch(worker -> worker.reserve || fit.test(worker) || !ready.test(worker))) {
      return Set.of();
    }
    Set<WorkerState> chosen = choose(fit);
    chosen.removeIf(worker -> !worker.reserve);
    return chosen;
  }

  /**
   * The other peers of this one's floor and crowded machine, whose disks are as near as its own.
   * Each peer has them in another order. One that has left has none.
   */
  public List<WorkerState> neighbours(WorkerState worker) {
    return !present.contains(worker)
        ? List.of()
        : neighbours.computeIfAbsent(worker, this::findNeighbours);
  }

  private List<WorkerState> findNeighbours(WorkerState worker) {
    for (CorePool stated : worker.pools()) {
      if (isCrowded(stated)) {
        List<WorkerState> others = new ArrayList<>(pool(stated).members);
        Collections.rotate(others, -others.indexOf(worker));
        others.removeIf(
            other -> other.equals(worker) || !other.session.floor().equals(worker.session.floor()));
        return List.copyOf(others);
      }
    }
    return List.of();
  }

  private void forgetNeighbours(WorkerState of) {
    for (CorePool stated : of.pools()) {
      Pool pool = pools.get(stated.getId());
      if (pool != null) {
        pool.members.forEach(neighbours::remove);
      }
    }
  }

  private Set<WorkerState> choose(Predicate<WorkerState> fit) {
    Set<WorkerState> chosen = new LinkedHashSet<>();
    Set<String> staffedFloors = new LinkedHashSet<>();
    Long2DoubleMap taken = new Long2DoubleOpenHashMap();
    for (Predicate<WorkerState> group : List.of(ready, ready.negate())) {
      for (WorkerState worker : floorsInTurn(fit.and(group))) {
        double cores = worker.slots();
        double staffed = worker.coldAmongOthers() ? staffedByCold : 1;
        for (CorePool pool : worker.pools()) {
          cores = Math.min(cores, staffed * pool.getCores() - taken.get(pool.getId()));
        }
        // A floor with nobody on duty could have no band.
        if (staffedFloors.add(worker.session.floor()) || cores >= LEAST_CORES) {
          chosen.add(worker);
          double used = worker.waiting ? 0 : Math.max(0, cores);
          worker.pools().forEach(pool -> taken.mergeDouble(pool.getId(), used, Double::sum));
        }
      }
    }
    return chosen;
  }

  private List<WorkerState> floorsInTurn(Predicate<WorkerState> wanted) {
    Map<String, Deque<WorkerState>> floors = new TreeMap<>();
    for (WorkerState worker : crowded) {
      if (wanted.test(worker)) {
        floors.computeIfAbsent(worker.session.floor(), _ -> new ArrayDeque<>()).add(worker);
      }
    }
    List<WorkerState> order = new ArrayList<>();
    while (!floors.isEmpty()) {
      floors.values().forEach(floor -> order.add(floor.remove()));
      floors.values().removeIf(Deque::isEmpty);
    }
    return order;
  }

  private void setReserve(WorkerState worker, boolean reserve) {
    reserveSlots += worker.slots() * ((reserve ? 1 : 0) - (worker.reserve ? 1 : 0));
    worker.reserve = reserve;
  }

  private boolean isCrowded(WorkerState worker) {
    return worker.pools().stream().anyMatch(this::isCrowded);
  }

  private boolean isCrowded(CorePool stated) {
    Pool pool = pool(stated);
    return pool.members.size() > 1 && pool.slots > stated.getCores();
  }

  private Pool pool(CorePool stated) {
    return requireNonNull(pools.get(stated.getId()));
  }
}
