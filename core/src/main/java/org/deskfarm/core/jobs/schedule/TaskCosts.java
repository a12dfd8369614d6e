package org.deskfarm.core.jobs.schedule;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.Bands;
import org.deskfarm.core.jobs.layout.PeerBlocklist;
import org.deskfarm.core.jobs.layout.SplitIndex;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.TaskName;

/**
 * What a given task, such as a retry or a backup, costs on a given peer. In falling order: the
 * peer's failures, input from another floor, output to another floor, and a cold worker. A task
 * waits for the cheapest peer, but for a warm worker, or one that another job occupies, only
 * briefly (delay scheduling).
 */
final class TaskCosts {
  private static final int SEVERAL_MAPS = 4;
  private static final long COLD_WAIT_MILLIS = 4_000;
  private static final long WARM_WAIT_MILLIS = 400;
  private static final long UNTRIED_WAIT_MILLIS = 2_000;

  /** Each failure brings the job's end nearer, so it makes a better peer worth a longer wait. */
  private static final int WAIT_GROWTH_PER_FAILURE = 3;

  /**
   * A job that bears more failures than this is in no danger from one, and its last try waits
   * apart.
   */
  private static final int MOST_GROWTHS = 3;

  private static final long LONGEST_WAIT_MILLIS = Timing.NAP_MILLIS;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final SplitIndex index;
  private final Bands bands;
  private final PeerBlocklist blocklist;
  private final Predicate<WorkerState> onDuty;

  // The peers that have finished a task of each kind, so their connections are open too.
  private final Set<String> mappers = new HashSet<>();
  private final Set<String> reducers = new HashSet<>();
  private final Map<TaskName, Long> offeredAt = new HashMap<>();
  private final Map<TaskName, Long> urgentSince = new HashMap<>();

  /** Tries on a PC whose failures no longer count don't begin this wait again. */
  private final Map<TaskName, Long> lastTrySince = new HashMap<>();

  private boolean mapperIdle;
  private boolean reducerIdle;

  TaskCosts(
      LoggedJob job,
      SchedulerContext context,
      SplitIndex index,
      Bands bands,
      PeerBlocklist blocklist,
      Predicate<WorkerState> onDuty) {
    this.onDuty = onDuty;
    this.job = job;
    this.context = context;
    this.index = index;
    this.bands = bands;
    this.blocklist = blocklist;
    job.winners.maps().forEach(map -> mappers.add(map.getPeer()));
    job.winners.reduces().forEach(reduce -> reducers.add(reduce.getPeer()));
  }

  void finished(WorkerState worker, TaskName task) {
    (task.hasRange() ? reducers : mappers).add(worker.name());
  }

  boolean hasRun(WorkerState worker, boolean reduce) {
    return (reduce ? reducers : mappers).contains(worker.name());
  }

  /** Whether the peer has finished none of the job's tasks, though every slot has had several. */
  boolean isCold(WorkerState worker) {
    return job.winners.maps().size() >= SEVERAL_MAPS * (long) context.slots()
        && (worker.coldAmongOthers() || !(hasRun(worker, false) || hasRun(worker, true)));
  }

  void left(WorkerState worker) {
    mappers.remove(worker.name());
    reducers.remove(worker.name());
  }

  /**
   * Names the tasks that may wait for a warm worker from now on, and those that want the cheapest.
   */
  void offer(Collection<TaskName> tasks, Collection<TaskName> urgent) {
    date(tasks, offeredAt);
    date(urgent, urgentSince);
    mapperIdle = anyIdle(mappers);
    reducerIdle = anyIdle(reducers);
  }

  private void date(Collection<TaskName> tasks, Map<TaskName, Long> since) {
    since.keySet().retainAll(Set.copyOf(tasks));
    tasks.forEach(task -> since.putIfAbsent(task, context.now()));
  }

  /** Whether no peer that is worth waiting for is cheaper. */
  boolean cheapest(WorkerState worker, TaskName task) {
    if (waitsForWarmer(worker, task)
        || isTooColdToRerun(worker, task)
        || !awaitedForLastTry(worker, task).isEmpty()) {
      return false;
    }
    int cost = cost(worker, task);
    if (cost == 0) {
      return true;
    }
    long now = context.now();
    double grown =
        WARM_WAIT_MILLIS
            * StrictMath.pow(
                WAIT_GROWTH_PER_FAILURE,
                Math.min(MOST_GROWTHS, blocklist.strikes(Tasks.key(task))));
    boolean patient = blocklist.banned(worker.name(), now) || waitedMillis(task) < grown;
    return context.eligible.of(job).stream()
        .filter(hasFailed(task) ? _ -> true : onDuty)
        .allMatch(any -> cost(any, task) >= cost || (!patient && occupied(any, now)));
  }

  /**
   * The PCs that have yet to try a task, if a second failure on this one would end the job. One of
   * them may have what the others lack.
   */
  List<String> awaitedForLastTry(WorkerState worker, TaskName task) {
    if (!job.endsIfFailsAgainOn(task, worker.name())
        || context.now() - lastTrySince.computeIfAbsent(task, _ -> context.now())
            >= LONGEST_WAIT_MILLIS) {
      return List.of();
    }
    return context.eligible.of(job).stream()
        .map(WorkerState::name)
        .filter(
            peer ->
                !job.failedOn(task).contains(peer)
                    && blocklist.doubt(Tasks.key(task), peer, context.now()) == 0)
        .toList();
  }

  /** Among busy peers a new worker's first map takes many seconds, which reduces would wait. */
  private boolean isTooColdToRerun(WorkerState worker, TaskName task) {
    return !task.hasRange()
        && waitedMillis(task) < COLD_WAIT_MILLIS
        && !mappers.isEmpty()
        && isCold(worker)
        && !job.winners.open(task);
  }

  /** Whether no idle PC is about to take it. */
  boolean hasWaitedAWhile(TaskName task) {
    return waitedMillis(task) > UNTRIED_WAIT_MILLIS;
  }

  private long waitedMillis(TaskName task) {
    return context.now() - urgentSince.getOrDefault(task, context.now());
  }

  boolean hasFailed(TaskName task) {
    return blocklist.failures(Tasks.key(task)) > 0;
  }

  /** The slots of this job's own attempts go to its urgent tasks next, and others' need not. */
  private boolean occupied(WorkerState worker, long now) {
    return !context.ready(worker)
        || (!worker.hasRoom(job.taskMemory(), now)
            && worker.attempts.stream().noneMatch(each -> each.job == job.id()));
  }

  boolean waitsForWarmer(WorkerState worker, TaskName task) {
    return warmerIdle(worker, task.hasRange()) && offeredWithin(task, WARM_WAIT_MILLIS);
  }

  /** Whether this peer has tried the task in vain, and others may still take it up. */
  boolean waitsForUntried(WorkerState worker, TaskName task) {
    return blocklist.doubt(Tasks.key(task), worker.name(), context.now()) > 0
        && offeredWithin(task, UNTRIED_WAIT_MILLIS);
  }

  private boolean offeredWithin(TaskName task, long millis) {
    Long since = offeredAt.get(task);
    return since != null && context.now() - since < millis;
  }

  /** Whether this peer is cold, and a warm one had a free slot at the last review. */
  boolean warmerIdle(WorkerState worker, boolean reduce) {
    return (reduce ? reducerIdle : mapperIdle) && !hasRun(worker, reduce);
  }

  /** Whether the peer can have the task's input without the trunk. */
  boolean near(WorkerState worker, TaskName task) {
    return task.hasRange()
        ? bands.reads(worker, task.getRange())
        : index.inZoneOf(task.getSplits(0), worker);
  }

  private boolean anyIdle(Set<String> peers) {
    long now = context.now();
    return context.workers().stream()
        .filter(onDuty)
        .anyMatch(worker -> worker.hasRoom(job.taskMemory(), now) && peers.contains(worker.name()));
  }

  private int cost(WorkerState worker, TaskName task) {
    return 8 * blocklist.doubt(Tasks.key(task), worker.name(), context.now())
        + (near(worker, task) ? 0 : 4)
        + (task.hasRange() || (job.shuffle.bandsOf(task) & bands.of(worker)) != 0 ? 0 : 2)
        + (onDuty.test(worker) ? 0 : 1);
  }
}
