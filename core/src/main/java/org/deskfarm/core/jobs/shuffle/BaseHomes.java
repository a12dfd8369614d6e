package org.deskfarm.core.jobs.shuffle;

import it.unimi.dsi.fastutil.objects.Object2DoubleOpenHashMap;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.RangeSizes;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.wire.MapOutput;

/**
 * Gives ranges to the holders of their runs in a kept base, on any floor, since the base is most of
 * what a reduce reads. The largest go first, each to the holder that would be done with it soonest.
 */
final class BaseHomes {
  // What fetching a byte costs, over reducing it.
  private static final double FROM_OWN_FLOOR = 0.5;
  private static final double FROM_OWN_SITE = 4;
  private static final double FROM_AFAR = 40;

  /** Disks fill a site at a time, so a full one's output is likely to leave that. */
  private static final double OUTPUT_SENT_AWAY = FROM_AFAR / 3;

  /** A holder with this many times its share takes no more: other peers fetch the rest. */
  private static final double OVERLOAD = 1.5;

  private record Run(long bytes, List<Session> holders) {
    double fetching(Session peer) {
      if (holders.contains(peer)) {
        return 0;
      }
      boolean afar =
          !holders.isEmpty()
              && holders.stream().noneMatch(holder -> holder.site().equals(peer.site()));
      return (double) bytes * (afar ? FROM_AFAR : onFloorOf(peer) ? FROM_OWN_FLOOR : FROM_OWN_SITE);
    }

    boolean onFloorOf(Session peer) {
      return holders.stream().anyMatch(holder -> holder.floor().equals(peer.floor()));
    }
  }

  private BaseHomes() {}

  /** Returns a home for each of the homeless ranges that a holder can take. */
  static Map<Integer, WorkerState> choose(
      LoggedJob job,
      SchedulerContext context,
      RangeSizes sizes,
      Collection<Integer> homeless,
      Map<WorkerState, NavigableSet<Integer>> homes,
      Set<WorkerState> workers) {
    var loads = new Object2DoubleOpenHashMap<WorkerState>();
    double all = (double) homeless.stream().mapToLong(sizes::bytes).sum();
    for (var home : homes.entrySet()) {
      loads.put(home.getKey(), (double) home.getValue().stream().mapToLong(sizes::bytes).sum());
      all += loads.getDouble(home.getKey());
    }
    long usual = sizes.mean();
    int slots =
        workers.stream().filter(each -> hasRoom(each, usual)).mapToInt(WorkerState::slots).sum();
    double most = OVERLOAD * all / Math.max(1, slots);
    Map<Integer, WorkerState> chosen = new LinkedHashMap<>();
    for (int range :
        homeless.stream().sorted(Comparator.comparingLong(range -> -sizes.bytes(range))).toList()) {
      List<Run> runs = runs(job, context, range);
      WorkerState best = null;
      double soonest = Double.POSITIVE_INFINITY;
      for (Session holder : runs.stream().flatMap(run -> run.holders.stream()).toList()) {
        WorkerState worker = context.worker(holder);
        if (worker == null
            || !workers.contains(worker)
            || loads.getDouble(worker) > most * worker.slots()
            || homes.getOrDefault(worker, Collections.emptyNavigableSet()).contains(range)) {
          continue;
        }
        double end =
            loads.getDouble(worker) / worker.slots()
                + runs.stream().mapToDouble(run -> run.fetching(holder)).sum()
                + (hasRoom(worker, usual) ? 0 : OUTPUT_SENT_AWAY * sizes.bytes(range));
        best = end < soonest ? worker : best;
        soonest = Math.min(soonest, end);
      }
      if (best != null) {
        chosen.put(range, best);
        loads.addTo(best, (double) sizes.bytes(range));
      }
    }
    return chosen;
  }

  private static boolean hasRoom(WorkerState worker, long bytes) {
    return worker.session.disk().getFreeBytes() > bytes;
  }

  /** Whether the peer lacks some of a range's runs, and its own floor has them all. */
  static boolean quickToFetch(LoggedJob job, SchedulerContext context, int range, Session peer) {
    List<Run> runs = runs(job, context, range);
    return runs.stream().allMatch(run -> run.onFloorOf(peer))
        && !runs.stream().allMatch(run -> run.holders.contains(peer));
  }

  private static List<Run> runs(LoggedJob job, SchedulerContext context, int range) {
    return job.kept.base(range).stream()
        .map(MapOutput::getObject)
        .map(run -> new Run(run.getSize(), context.store.presentHolders(run.getId())))
        .toList();
  }
}
