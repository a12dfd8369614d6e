package org.deskfarm.core.jobs.shuffle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Set;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.Bands;
import org.deskfarm.core.jobs.layout.RangeSizes;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.wire.Band;

/**
 * Finds homes for the ranges that have none. A peer's ranges are consecutive where they can be, so
 * that one read fetches them, and lie in its floor's band.
 *
 * <p>A range that is far larger than the others sets the job's time. So it gets its homes to
 * itself, and has two or three if it is long to do again. All of them reduce it.
 */
final class HomeSettler {
  /** Gathering and reducing so much again takes about a minute. */
  private static final long LONG_BYTES = 1_500_000_000;

  /** In an exodus, two homes of a range that takes this much longer are too often both lost. */
  private static final int VERY_LONG = 3;

  /** A peer that may be given ranges. Its load is in usual ranges. */
  private static final class Candidate {
    final WorkerState worker;
    final int turn;
    final double slowness;
    double load;
    int usualRanges;

    Candidate(WorkerState worker, int turn, double slowness, double load) {
      this.slowness = slowness;
      this.worker = worker;
      this.turn = turn;
      this.load = load;
    }
  }

  private final LoggedJob job;
  private final SchedulerContext context;
  private final Bands bands;
  private final RangeSizes sizes;
  private final HomeTable table;

  HomeSettler(
      LoggedJob job, SchedulerContext context, Bands bands, RangeSizes sizes, HomeTable table) {
    this.job = job;
    this.context = context;
    this.bands = bands;
    this.sizes = sizes;
    this.table = table;
  }

  /**
   * Shares the ranges that have no fit home out between those of the {@code workers} that read
   * their band.
   */
  void settle(Homes.Outlook outlook, Set<WorkerState> workers) {
    Set<WorkerState> fit = outlook.fit();
    // One that has just found a new leader is not fit until its disk has been compared with the
    // log.
    table.homes.keySet().stream()
        .filter(worker -> !fit.contains(worker))
        .filter(
            worker -> context.sessionManager.settled() || context.store.reconciled(worker.session))
        .toList()
        .forEach(table::evict);
    if (job.kept.hasBase() && !table.homeless.isEmpty()) {
      settleAtBase(workers);
    }
    for (Band band : job.shuffle.bands()) {
      int first = band.getFirstRange();
      NavigableSet<Integer> ranges =
          table.homeless.subSet(first, true, first + band.getRanges(), false);
      double mapped = job.winners.mapped(band.getNumber());
      if (!ranges.isEmpty() && mapped > 0) {
        settle(
            ranges,
            workers.stream().filter(worker -> bands.reads(worker, first)).toList(),
            outlook);
      }
    }
  }

  /** The band has moved, so its ranges need homes on its new floor. */
  void moved() {
    for (WorkerState worker : List.copyOf(table.homes.keySet())) {
      if (!table.at(worker).stream().allMatch(range -> bands.reads(worker, range))) {
        table.evict(worker);
      }
    }
  }

  /** By the time that each slot will take, as far as the peers' disks have room. */
  private void settle(
      NavigableSet<Integer> ranges, List<WorkerState> workers, Homes.Outlook outlook) {
    if (workers.isEmpty()) {
      return;
    }
    double meanBytes = sizes.mean() / job.winners.mapped();
    Map<WorkerState, Integer> turns = turns(workers);
    List<Candidate> candidates = new ArrayList<>();
    for (WorkerState worker : workers) {
      double load = table.at(worker).stream().mapToDouble(table::weight).sum();
      boolean late =
          job.winners.mapsComplete() && !table.homes.isEmpty() && !table.homes.containsKey(worker);
      load += Math.max(late ? HomeBalance.start(meanBytes) : 0, outlook.coldStart(worker));
      // Slight differences would only override the turns.
      double times = Math.max(1, Math.rint(outlook.slowness().applyAsDouble(worker)));
      candidates.add(new Candidate(worker, requireNonNull(turns.get(worker)), times, load));
    }
    Set<String> queryUser =
        job.spec.getProgram().hasStage() ? Set.of(job.history.user()) : Set.of();
    var queue =
        new PriorityQueue<>(
            Comparator.comparing(
                    (Candidate each) -> !HomeTable.hasRoom(each.worker, each.load + 1, meanBytes))
                .thenComparingDouble(each -> (each.load + 1) * each.slowness / each.worker.slots())
                .thenComparing(each -> !each.worker.isWarmFor(queryUser, context.now()))
                .thenComparingInt(each -> each.turn)
                .thenComparing(each -> each.worker.name()));
    queue.addAll(candidates);
    Set<Candidate> chosen = new LinkedHashSet<>();
    for (int range : outsized(ranges)) {
      ranges.remove(range);
      double length = table.weight(range) * meanBytes / LONG_BYTES;
      if (length > 1) {
        table.replicate(range, length > VERY_LONG ? 3 : 2);
      }
      List<Candidate> passed = new ArrayList<>();
      while (queue.size() > 1 && table.at(queue.element().worker).contains(range)) {
        passed.add(queue.remove());
      }
      Candidate home = queue.remove();
      home.load += table.weight(range);
      // The next review finds it one more home, if it wants one and there was a peer for this.
      if (table.add(home.worker, range) && length > 1) {
        table.invalidate();
      }
      chosen.add(home);
      queue.add(home);
      queue.addAll(passed);
    }
    for (int left = ranges.size(); left > 0; left--) {
      Candidate home = queue.remove();
      home.load++;
      home.usualRanges++;
      chosen.add(home);
      queue.add(home);
    }
    for (Candidate home : chosen) {
      for (int i = 0; i < home.usualRanges; i++) {
        table.add(home.worker, ranges.removeFirst());
      }
      table.tell(home.worker);
    }
  }

  /** The largest first. */
  private List<Integer> outsized(Collection<Integer> ranges) {
    return ranges.stream()
        .filter(range -> table.weight(range) > 1 || table.isReplicated(range))
        .sorted(Comparator.comparingDouble(range -> -table.weight(range)))
        .toList();
  }

  /** With fewer ranges than peers, floors take turns, and so do the machines of a floor. */
  private static Map<WorkerState, Integer> turns(List<WorkerState> workers) {
    Map<WorkerState, Integer> turns = new HashMap<>();
    Map<String, Integer> onMachine = new HashMap<>();
    Map<String, Integer> onFloor = new HashMap<>();
    List<WorkerState> queue = new ArrayList<>(workers);
    for (WorkerState worker : queue) {
      turns.put(worker, onMachine.merge(worker.session.info().getMachine(), 1, Integer::sum));
    }
    queue.sort(Comparator.comparing(turns::get));
    queue.forEach(
        worker -> turns.put(worker, onFloor.merge(worker.session.floor(), 1, Integer::sum)));
    return turns;
  }

  private void settleAtBase(Set<WorkerState> workers) {
    Map<Integer, WorkerState> chosen =
        BaseHomes.choose(job, context, sizes, table.homeless, table.homes, workers);
    chosen.forEach((range, home) -> table.add(home, range));
    table.homeless.removeAll(chosen.keySet());
    chosen.values().stream().distinct().forEach(table::tell);
  }
}
