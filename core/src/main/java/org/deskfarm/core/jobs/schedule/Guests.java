package org.deskfarm.core.jobs.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.Stage;

/**
 * Lets a short query's task share a slot with another job's, which it would otherwise have to wait
 * for or kill. A slot has one such guest at most, and the PC's memory allowance still holds. See
 * journal/pre-emption.md.
 */
final class Guests {
  /** By then it is no short task, and its PC has run more than its owner allows for long enough. */
  private static final long LONGEST_STAY_MILLIS = 30_000;

  /** A query that has no task for so many peers is held up by something else. */
  private static final int MOST_REFUSALS = 50;

  private final SchedulerContext context;
  private final Map<Long, JobExecution> runs;

  Guests(SchedulerContext context, Map<Long, JobExecution> runs) {
    this.context = context;
    this.runs = runs;
  }

  /** Only a short query. A Python function may take any time, whatever its input. */
  static boolean admit(LoggedJob job, Planner planner) {
    Program program = job.spec.getProgram();
    return planner.sizer.passing() && program.hasStage() && program.getPythonsCount() == 0;
  }

  /** Returns those of the jobs that can't be guests, and so may take slots back. */
  List<JobExecution> review(List<JobExecution> ranked, Preemption.Starter dealer) {
    List<JobExecution> claimants = new ArrayList<>();
    for (JobExecution run : ranked) {
      if (run.job.spec.getProgram().hasStage()) {
        endLongStays(run);
      }
      if (!admit(run.job, run.planner) || !run.hasWork() || !lodge(run, dealer)) {
        claimants.add(run);
      }
    }
    return claimants;
  }

  /** Returns whether any PC takes its tasks as guests, now or when an earlier guest has left. */
  private boolean lodge(JobExecution query, Preemption.Starter dealer) {
    long now = context.now();
    long memory = query.job.taskMemory();
    List<WorkerState> hosts = new ArrayList<>();
    boolean anyHasGuest = false;
    for (WorkerState worker : context.workers()) {
      if (worker.load(now) >= worker.slots() && context.ready(worker)) {
        anyHasGuest |= worker.load(now) > worker.slots() && sharedSlots(worker, query) > 0;
        if (worker.hasRoomForGuest(memory, sharedSlots(worker, query), now)) {
          hosts.add(worker);
        }
      }
    }
    hosts.sort(Comparator.comparing(worker -> !query.chooser.prefers(worker)));
    int refusals = 0;
    for (int next = 0; next < hosts.size() && refusals < MOST_REFUSALS && query.hasWork(); next++) {
      refusals += dealer.deal(query, hosts.get(next)) ? 0 : 1;
    }
    return anyHasGuest || !hosts.isEmpty();
  }

  /** A guest takes half a core from no job that outranks it. */
  private int sharedSlots(WorkerState worker, JobExecution query) {
    int slots = 0;
    for (Attempt each : worker.attempts) {
      JobExecution host = runs.get(each.job);
      if (host != null
          && each.needsSlot(context.now())
          && !admit(host.job, host.planner)
          && host.priority() <= query.priority()) {
        slots++;
      }
    }
    return Math.min(slots, worker.slots());
  }

  /** It goes by what the peers report, so a new leader knows it too. */
  private void endLongStays(JobExecution query) {

    query.attempts().stream()
        .filter(each -> each.stage == Stage.COMPUTING && spent(each) > LONGEST_STAY_MILLIS)
        .filter(each -> !each.reported && computingAhead(each) >= each.worker.slots())
        .toList()
        .forEach(query::preempt);
  }

  private int computingAhead(Attempt guest) {
    int ahead = 0;
    for (Attempt other : guest.worker.attempts) {
      if (other.stage == Stage.COMPUTING
          && (spent(other) > spent(guest)
              || (spent(other) == spent(guest) && other.id < guest.id))) {
        ahead++;
      }
    }
    return ahead;
  }

  private long spent(Attempt computing) {
    return computing.rate.spentMillis(context.now());
  }
}
