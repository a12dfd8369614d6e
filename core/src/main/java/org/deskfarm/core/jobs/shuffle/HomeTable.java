package org.deskfarm.core.jobs.shuffle;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.RangeSizes;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.Gather;
import org.deskfarm.format.wire.HomeRole;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.RangeSource;

/**
 * Which peers gather each unfinished range, as those peers and the log are told. A peer that leaves
 * keeps its ranges for as long as gathering them again would take, if the job can wait.
 */
final class HomeTable {
  static final double GATHERED_BYTES_PER_MILLI = 50_000;

  /** Once the maps are done, a peer has its port to itself. */
  static final double PORT_BYTES_PER_MILLI = 110_000;

  /** A range of this many times the mean size is placed by itself. */
  private static final int OUTSIZED = 2;

  private record Absence(List<Integer> ranges, long until) {}

  final Map<WorkerState, NavigableSet<Integer>> homes = new LinkedHashMap<>();

  /** The ranges that want one more home than they have. */
  final NavigableSet<Integer> homeless = new TreeSet<>();

  private final LoggedJob job;
  private final SchedulerContext context;
  private final RangeSizes sizes;
  private final BiConsumer<WorkerState, Integer> gathers;
  private final Map<String, Absence> absences = new LinkedHashMap<>();

  /** The homes that an earlier leader chose, and that have yet to find this one. */
  private final Map<String, List<Integer>> inherited = new LinkedHashMap<>();

  /** By home, its ranges, if they have grown or been taken away since the log last heard. */
  private final Map<String, List<Integer>> unlogged = new LinkedHashMap<>();

  /** The ranges that get several homes, with an attempt on each, and how many. */
  private final Map<Integer, Integer> replicated = new HashMap<>();

  private boolean stale = true;

  HomeTable(
      LoggedJob job,
      SchedulerContext context,
      RangeSizes sizes,
      BiConsumer<WorkerState, Integer> gathers) {
    this.job = job;
    this.context = context;
    this.sizes = sizes;
    this.gathers = gathers;
    job.shuffle.roles.homes().forEach(home -> inherited.put(home.getPeer(), home.getRangesList()));
    recount(false);
  }

  /** What the log lacks, which is then taken to have it. */
  List<HomeRole> takeChanges() {
    List<HomeRole> changes = new ArrayList<>();
    unlogged.forEach(
        (peer, ranges) ->
            changes.add(HomeRole.newBuilder().setPeer(peer).addAllRanges(ranges).build()));
    unlogged.clear();
    return changes;
  }

  /** The job has been laid out, or a range has been won or put out. */
  void invalidate() {
    stale = true;
  }

  /**
   * Drops the ranges that have been won, and takes back those whose winner was put out.
   *
   * @param patient whether there is still time to wait for absent homes
   */
  void recount(boolean patient) {
    stale |= absences.values().removeIf(absence -> !patient || context.now() >= absence.until);
    for (String peer : List.copyOf(inherited.keySet())) {
      if (context.sessionManager.session(peer) != null || !context.store.isAwaited(peer)) {
        inherited.remove(peer);
        unlogged.putIfAbsent(peer, List.of());
        stale = true;
      }
    }
    if (!stale) {
      return;
    }
    stale = false;
    var unfinished = new TreeSet<Integer>();
    for (int range = 0; range < job.shuffle.ranges().count(); range++) {
      if (job.winners.open(Tasks.reduce(range)) && !job.shuffle.ranges().isMerge(range)) {
        unfinished.add(range);
      }
    }
    for (var home : homes.entrySet()) {
      if (home.getValue().retainAll(unfinished)) {
        order(home.getKey());
      }
    }
    int[] housed = new int[job.shuffle.ranges().count()];
    homes.values().forEach(ranges -> ranges.forEach(range -> housed[range]++));
    absences.values().forEach(absence -> absence.ranges.forEach(range -> housed[range]++));
    inherited.values().forEach(ranges -> ranges.forEach(range -> housed[range]++));
    unfinished.removeIf(range -> housed[range] >= wanted(range));
    homeless.clear();
    homeless.addAll(unfinished);
  }

  /**
   * Has the log count the absence of inherited homes, or each of many short reigns would wait for
   * them afresh.
   */
  void awaitInherited() {
    inherited.keySet().forEach(context.store::awaited);
  }

  /** Returns whether the peer had an unfinished range. The maps have {@code slackMillis} to run. */
  boolean left(WorkerState worker, long slackMillis) {
    List<Integer> ranges = List.copyOf(at(worker));
    boolean hadAny = evict(worker);
    ranges = ranges.stream().filter(homeless::contains).toList();
    long cost = (long) (ranges.stream().mapToLong(sizes::bytes).sum() / GATHERED_BYTES_PER_MILLI);
    long wait = Math.min(Math.min(cost, slackMillis - cost), Timing.NAP_MILLIS);
    if (hadAny && wait > 0) {
      ranges.forEach(homeless::remove);
      absences.put(worker.name(), new Absence(ranges, context.now() + wait));
    }
    return hadAny;
  }

  /** The peer is back. Its ranges are its own again if it {@linkplain #adopt still has them}. */
  void joined(WorkerState worker) {
    Absence absence = absences.remove(worker.name());
    if (absence != null) {
      homeless.addAll(absence.ranges);
      invalidate();
    }
    List<Integer> logged = inherited.remove(worker.name());
    if (logged != null) {
      logged.stream().filter(range -> job.winners.open(Tasks.reduce(range))).forEach(homeless::add);
      unlogged.put(worker.name(), List.of());
      invalidate();
    }
  }

  /** Keeps what a joining peer has gathered, where no other peer has been given it since. */
  void adopt(WorkerState worker, List<Integer> ranges) {
    for (int range : ranges) {
      if (homeless.remove(range)) {
        add(worker, range);
      }
    }
    tell(worker);
  }

  /** Returns whether it is new there. The peer has yet to be {@linkplain #tell told}. */
  boolean add(WorkerState home, int range) {
    return homes.computeIfAbsent(home, _ -> new TreeSet<>()).add(range);
  }

  /** Gives the range one more home, which copies it from {@code source}. */
  void copy(int range, WorkerState source, WorkerState home) {
    add(home, range);
    var from = RangeSource.newBuilder().setRange(range).setHome(source.session.info().getContact());
    home.order(JobOrder.newBuilder().setGather(gather(home).addSources(from)));
    tell(home);
  }

  /** Looks at every home. */
  List<WorkerState> homesOf(int range) {
    return homes.entrySet().stream()
        .filter(home -> home.getValue().contains(range))
        .map(Map.Entry::getKey)
        .toList();
  }

  boolean evict(WorkerState worker) {
    boolean hadAny = at(worker).stream().anyMatch(range -> job.winners.open(Tasks.reduce(range)));
    at(worker).stream()
        .filter(range -> homesOf(range).size() <= wanted(range))
        .forEach(homeless::add);
    stale |= at(worker).stream().anyMatch(replicated::containsKey);
    if (homes.remove(worker) != null) {
      tell(worker);
    }
    return hadAny;
  }

  void replicate(int range, int count) {
    replicated.merge(range, count, Math::max);
  }

  /** An attempt at the range has succeeded, so it wants no other. */
  void reduced(int range) {
    replicated.remove(range);
  }

  boolean isReplicated(int range) {
    return replicated.containsKey(range);
  }

  int wanted(int range) {
    return replicated.getOrDefault(range, 1);
  }

  /** In usual ranges. */
  double size(int range) {
    return (double) sizes.bytes(range) / Math.max(1, sizes.mean());
  }

  /** The same, but 1 unless it is outsized. */
  double weight(int range) {
    double size = size(range);
    return size > OUTSIZED ? size : 1;
  }

  Collection<Integer> at(WorkerState worker) {
    Collection<Integer> ranges = homes.get(worker);
    return ranges == null ? List.of() : ranges;
  }

  /** One that stores nothing has no room to tell, but would fetch a range for each slot anyway. */
  static boolean hasRoom(WorkerState worker, double ranges, double meanBytes) {
    return worker.session.info().getStoresNothing()
        ? ranges <= worker.slots()
        : ranges * meanBytes <= worker.session.disk().getFreeBytes();
  }

  boolean isHome(WorkerState worker) {
    return !at(worker).isEmpty();
  }

  void tell(WorkerState worker) {
    if (isHome(worker)
        || unlogged.containsKey(worker.name())
        || job.shuffle.roles.isHome(worker.name())) {
      unlogged.put(worker.name(), List.copyOf(at(worker)));
    }
    order(worker);
    List.copyOf(at(worker)).forEach(range -> gathers.accept(worker, range));
  }

  private void order(WorkerState worker) {
    worker.order(JobOrder.newBuilder().setGather(gather(worker)));
  }

  private Gather.Builder gather(WorkerState worker) {
    return Gather.newBuilder()
        .setJob(job.id())
        .addAllRanges(at(worker))
        .addAllBands(job.shuffle.bands());
  }
}
