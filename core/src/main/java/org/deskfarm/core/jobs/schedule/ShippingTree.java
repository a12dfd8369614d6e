package org.deskfarm.core.jobs.schedule;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.transfer.LargeShipments;
import org.deskfarm.format.wire.SubmitJob;
import org.jspecify.annotations.Nullable;

/**
 * From whom each PC fetches a job's large shipped files. A floor's first reads the few holders, and
 * each passes the chunks on to two later ones as they arrive. See journal/shipped-files.md.
 */
final class ShippingTree {
  private static final int BRANCHES = 2;

  private final boolean needed;
  private final SchedulerContext context;
  private final Map<String, List<WorkerState>> byFloor = new HashMap<>();
  private final Map<WorkerState, Integer> places = new HashMap<>();

  ShippingTree(SubmitJob job, SchedulerContext context) {
    this.context = context;
    needed = job.getShippedList().stream().anyMatch(LargeShipments::include);
  }

  /** For a PC that is being given a task. Null if it is to ask the holders. */
  @Nullable WorkerState of(WorkerState worker) {
    if (!needed) {
      return null;
    }
    List<WorkerState> floor =
        byFloor.computeIfAbsent(worker.session.floor(), _ -> new ArrayList<>());
    if (places.putIfAbsent(worker, floor.size()) == null) {
      floor.add(worker);
    }
    for (int place = places.getOrDefault(worker, 0); place > 0; ) {
      place = (place - 1) / BRANCHES;
      WorkerState earlier = floor.get(place);
      if (context.workers().contains(earlier) && !earlier.session.quiet(context.now())) {
        return earlier;
      }
    }
    return null;
  }
}
