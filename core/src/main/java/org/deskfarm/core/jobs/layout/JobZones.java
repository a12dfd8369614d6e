package org.deskfarm.core.jobs.layout;

import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.topology.Floors;
import org.jspecify.annotations.Nullable;

/**
 * The places between which a job spares the links: its sites, if several have a fair part of the
 * PCs, and otherwise its floors. A zone is known by its path, and a set of them is a bit mask.
 */
public final class JobZones {
  /** The smallest zones share the last bit. They have no bands of their own. */
  public static final int BITS = 14;

  /** Beside a site with this many times its PCs, another counts only as some more floors. */
  private static final int OUTNUMBERED = 4;

  private final SchedulerContext context;
  final boolean areSites;

  /** A floor behind a slow link is a zone of its own, or its whole site would wait for it. */
  private final Set<String> slowFloors;

  private final List<String> numbered = new ArrayList<>();
  private final Object2IntMap<String> bits = new Object2IntOpenHashMap<>();
  private final Map<String, Double> rates = new HashMap<>();
  private final Map<String, Double> floorRates = new HashMap<>();
  private final Map<String, List<String>> floorsByZone = new HashMap<>();
  private Map<String, List<WorkerState>> working = Map.of();
  private Map<String, List<WorkerState>> byFloor = Map.of();
  private String largest = "";

  JobZones(LoggedJob job, SchedulerContext context) {
    this.context = context;
    List<String> ofBands = job.shuffle.floors();
    areSites =
        ofBands.isEmpty()
            ? hasSeveralSites(context.workers())
            : ofBands.stream().anyMatch(place -> Floors.sitePath(place).equals(place));
    slowFloors = new HashSet<>(context.trunk.slowFloors());
    slowFloors.addAll(ofBands);
    ofBands.forEach(this::bit);
    review(context.workers());
    largestFirst().forEach(this::bit);
  }

  public String of(WorkerState worker) {
    return of(worker.session.floor());
  }

  /** That of a floor, or of a zone itself. */
  public String of(String place) {
    return areSites && !slowFloors.contains(place) ? Floors.sitePath(place) : place;
  }

  public int bit(String place) {
    int bit = bits.getInt(place);
    if (bit == 0) {
      String zone = of(place);
      if (!numbered.contains(zone)) {
        numbered.add(zone);
      }
      bit = 1 << Math.min(numbered.indexOf(zone), BITS - 1);
      bits.put(place, bit);
    }
    return bit;
  }

  boolean hasOwnBit(String zone) {
    return bit(zone) < 1 << (BITS - 1);
  }

  /** What the zone's link carries each way, as far as any other's can take it. */
  public double bytesPerSecond(String zone) {
    return rates.computeIfAbsent(
        zone,
        _ ->
            working.keySet().stream()
                .filter(other -> !other.equals(zone))
                .mapToDouble(other -> context.trunk.bytesPerSecond(zone, other))
                .max()
                .orElseGet(context.trunk::bytesPerSecond));
  }

  /**
   * How many stored bytes the zone's floors' links let it rebuild in a second. Each other floor
   * sends a sum as long as the chunk.
   */
  public double rebuiltBytesPerSecond(String zone) {
    return floorsBytesPerSecond(zone) / Math.max(1, floorsOf(zone).size() - 1);
  }

  /** What the links of the zone's floors carry together. Infinite if it has only one. */
  public double floorsBytesPerSecond(String zone) {
    List<String> floors = floorsOf(zone);
    return floors.size() < 2
        ? Double.POSITIVE_INFINITY
        : floorRates.computeIfAbsent(
            zone,
            _ -> floors.size() * context.trunk.bytesPerSecond(floors.getFirst(), floors.getLast()));
  }

  private List<String> floorsOf(String zone) {
    return floorsByZone.computeIfAbsent(
        zone, _ -> byFloor.keySet().stream().filter(floor -> of(floor).equals(zone)).toList());
  }

  public List<String> slowerThan(String zone) {
    return working.keySet().stream()
        .filter(other -> bytesPerSecond(other) < bytesPerSecond(zone))
        .toList();
  }

  /** Where a peer's run for this zone is stored: on its own floor, or on any PC's there. */
  public String floorFor(String zone, WorkerState writer) {
    List<WorkerState> there = working.get(zone);
    if (zone.equals(of(writer))) {
      return writer.session.floor();
    }
    return !areSites || there == null
        ? zone
        : there.get(context.loop.random().nextInt(there.size())).session.floor();
  }

  /** One of the peer's floor, at random. Null if its zone has no links between floors to spare. */
  public @Nullable WorkerState anyOnFloorOf(WorkerState worker) {
    List<WorkerState> there = byFloor.get(worker.session.floor());
    if (there == null || there.size() == working.getOrDefault(of(worker), there).size()) {
      return null;
    }
    WorkerState drawn = there.get(context.loop.random().nextInt(there.size()));
    // The list is as of the last review.
    return context.worker(drawn.session) == null ? worker : drawn;
  }

  /** {@code fit} are the peers that the job may use. Returns them by zone. */
  Map<String, List<WorkerState>> review(Collection<WorkerState> fit) {
    rates.clear();
    floorRates.clear();
    floorsByZone.clear();
    working = group(fit, this::of);
    byFloor = areSites ? group(fit, floor -> floor) : Map.of();
    largest = working.isEmpty() ? largest : largestFirst().getFirst();
    return working;
  }

  String largest() {
    return largest;
  }

  private List<String> largestFirst() {
    return working.entrySet().stream()
        .sorted(Comparator.comparingInt(zone -> -zone.getValue().size()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static boolean hasSeveralSites(Collection<WorkerState> workers) {
    List<Integer> sizes =
        group(workers, Floors::sitePath).values().stream().map(List::size).toList();
    return sizes.stream().filter(size -> OUTNUMBERED * size > Collections.max(sizes)).count() > 1;
  }

  private static Map<String, List<WorkerState>> group(
      Collection<WorkerState> workers, UnaryOperator<String> placeOfFloor) {
    Map<String, List<WorkerState>> groups = new TreeMap<>();
    Map<String, List<WorkerState>> byFloor = new HashMap<>();
    for (WorkerState worker : workers) {
      byFloor
          .computeIfAbsent(
              worker.session.floor(),
              floor -> groups.computeIfAbsent(placeOfFloor.apply(floor), _ -> new ArrayList<>()))
          .add(worker);
    }
    return groups;
  }
}
