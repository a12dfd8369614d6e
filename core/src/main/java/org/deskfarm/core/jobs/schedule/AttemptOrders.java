package org.deskfarm.core.jobs.schedule;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.TaskName;

/** Words the orders that start one job's attempts. */
final class AttemptOrders {
  private final LoggedJob job;
  private final SchedulerContext context;
  private final Planner planner;

  /** The peers that have been sent the boundaries of the ranges. */
  private final Set<WorkerState> informed = new HashSet<>();

  AttemptOrders(LoggedJob job, SchedulerContext context, Planner planner) {
    this.job = job;
    this.context = context;
    this.planner = planner;
  }

  StartAttempt.Builder start(Attempt attempt) {
    TaskName task = attempt.task;
    String floor = attempt.worker.session.floor();
    var start =
        StartAttempt.newBuilder()
            .setTask(job.task(attempt.id, task))
            .setName(task)
            .setPriority(job.spec.getPriority())
            .setOutputStays(planner.outputStays());
    if (task.hasRange()) {
      return job.shuffle.isMerge(task) ? start : start.setBand(job.shuffle.bandOf(task.getRange()));
    }
    if (task.getCheck()) {
      // Its hashes are of all that it emits, so it keeps as little of that as it can.
      start.getTaskBuilder().getMapBuilder().addBandsBuilder().setRanges(1);
    } else if (task.getSample()) {
      start.getTaskBuilder().getMapBuilder().setSampleKeys(planner.sampler.keysPerTask());
    } else if (!informed.add(attempt.worker)) {
      start.setSameBoundaries(true).getTaskBuilder().getMapBuilder().clearBoundaries();
    }
    if (planner.rebuilds(attempt)) {
      List<Chunk> chunks =
          task.getSplitsList().stream().flatMap(s -> job.splits.chunks(s).stream()).toList();
      start.setRecipes(context.store.recipesOn(Tasks.objects(chunks), floor));
    }
    return start.addAllBandFloors(job.shuffle.floors());
  }

  void left(WorkerState worker) {
    informed.remove(worker);
  }
}
