package org.deskfarm.core.jobs.schedule;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.Crossings;
import org.deskfarm.core.jobs.schedule.TaskChooser.Search;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.TaskName;
import org.jspecify.annotations.Nullable;

/**
 * Shares the office's slots between the running jobs: a free slot goes to the highest priority, and
 * there to the job with the fewest attempts; equals take turns. A job that has less than its share
 * then {@linkplain Preemption takes slots back}.
 *
 * <p>While a job has work for the whole office, those of lower priority yield: they keep a small
 * part of the slots and of the trunk, and get no more even where slots are idle, since disks and
 * links are the limit there.
 */
final class Dealer {
  /**
   * A search far and wide that finds nothing has looked at every peer. A tick allows so many looks.
   */
  private static final int VAIN_LOOKS_PER_TICK = 40_000;

  /**
   * A pass ends after so many peers, or so much work, and the rest wait for the next turn of the
   * loop. The unit of work is handing out one split, which takes some microseconds.
   */
  private static final int PEERS_PER_PASS = 100;

  private static final int WORK_PER_PASS = 2_500;
  private static final int WORK_PER_ATTEMPT = 24;

  private static final int SPLITS_PASSED_PER_WORK = 50;

  /** A split that must be rebuilt needs a recipe. */
  private static final int WORK_PER_FOREIGN_SPLIT = 25;

  private static final List<Search> FAR_AND_NEAR = List.of(Search.LOCAL, Search.ANYWHERE);

  static final Comparator<JobExecution> FAIR =
      Comparator.<JobExecution>comparingLong(run -> -(long) run.priority())
          .thenComparingInt(JobExecution::demand)
          .thenComparingLong(JobExecution::servedAt);

  /**
   * A peer's lease grows by so many maps for each slot in one pass, so that none waits for the
   * others'.
   */
  private static final int LEASED_PER_PASS = 10;

  private final SchedulerContext context;
  private final Map<Long, JobExecution> runs;
  private final BooleanSupplier adopted;

  /** Peers that may have room since the last pass. */
  private final SequencedSet<WorkerState> stirred = new LinkedHashSet<>();

  private final Set<WorkerState> toppedUp = new HashSet<>();
  private boolean passDue;
  private int vainLooks;
  private int work;

  /** Vain looks don't cut these peers' turn in a pass short, or the next would only repeat them. */
  private final Set<WorkerState> begun = new HashSet<>();

  /** Nothing is dealt until the peers' own attempts have been {@code adopted}. */
  Dealer(SchedulerContext context, Map<Long, JobExecution> runs, BooleanSupplier adopted) {
    this.context = context;
    this.runs = runs;
    this.adopted = adopted;
  }

  void tick() {
    vainLooks = 0;
  }

  void heardFrom(WorkerState worker) {
    if (mayGetWork(worker)) {
      stir(worker);
    }
  }

  void left(WorkerState worker) {
    stirred.remove(worker);
  }

  /** On a peer that is about to have a free slot. Returns whether the job had a task for it. */
  boolean dealNow(JobExecution run, WorkerState worker) {
    return run.hasWork() && deal(worker, run, FAR_AND_NEAR);
  }

  /** Attempts that only fetch or store count too, since they fill the ports. */
  private boolean crowdsOthers(JobExecution run) {
    return !run.planner.sizer.passing() && 2 * run.attempts().size() >= context.slots();
  }

  private boolean mayGetWork(WorkerState worker) {
    for (JobExecution run : runs.values()) {
      if (run.chooser.mayHaveWorkFor(worker)) {
        return true;
      }
    }
    return false;
  }

  void stirAll() {
    List<WorkerState> workers = new ArrayList<>(context.workers());
    workers.removeIf(worker -> hasMapsEnough(worker) || !mayGetWork(worker));
    passSoon();
    Collections.shuffle(workers, context.loop.random());
    workers.sort(warmFirst());
    workers.forEach(this::stir);
  }

  /** Its next report will do for such a peer, unless a task must go ahead of its lease. */
  private boolean hasMapsEnough(WorkerState worker) {
    if (runs.size() != 1) {
      return false;
    }
    Planner only = runs.values().iterator().next().planner;
    return only.leases.countOf(worker) > worker.slots() && !only.hasUrgentWork();
  }

  /** A new worker takes ten times as long over a small query as one that has run another. */
  private Comparator<WorkerState> warmFirst() {
    Set<String> users =
        runs.values().stream()
            .filter(run -> run.job.spec.getProgram().hasStage())
            .map(run -> run.job.history.user())
            .collect(Collectors.toSet());
    long now = context.now();
    return Comparator.comparing(worker -> !worker.isWarmFor(users, now));
  }

  private void stir(WorkerState worker) {
    stirred.add(worker);
    passSoon();
  }

  /** However many events arrive together, they cause one pass. */
  private void passSoon() {
    if (!passDue) {
      passDue = true;
      context.loop.execute(this::pass);
    }
  }

  private void pass() {
    passDue = false;
    work = 0;
    context.splitsPassed = 0;
    begun.clear();
    toppedUp.clear();
    long now = context.now();
    List<WorkerState> workers = new ArrayList<>();
    while (workers.size() < PEERS_PER_PASS && !stirred.isEmpty()) {
      workers.add(stirred.removeFirst());
    }
    if (!stirred.isEmpty()) {
      passSoon();
    }
    workers.retainAll(context.workers());
    List<JobExecution> hungry = new ArrayList<>(runs.values());
    if (!adopted.getAsBoolean()) {
      return;
    }
    hungry.stream().filter(JobExecution::mayNumber).forEach(JobExecution::layOutIfDue);
    hungry.removeIf(run -> !run.hasWork());
    if (hungry.isEmpty()) {
      return;
    }
    workers.removeIf(worker -> !context.ready(worker));
    workers.sort(warmFirst().thenComparingInt(worker -> worker.load(now)));
    hungry.sort(FAIR);
    List<JobExecution> crowding = runs.values().stream().filter(this::crowdsOthers).toList();
    context.officeFull = !crowding.isEmpty();
    context.fullOfShortMaps = crowding.stream().anyMatch(run -> run.planner.mapsAreShort());
    boolean shared = hungry.size() > 1;
    if (!shared
        && hungry.getFirst().planner.mapsAreShort()
        && !hungry.getFirst().planner.reducing()) {
      // A leader that has fallen behind would otherwise get no further than one map for each peer.
      JobExecution only = hungry.getFirst();
      workers.forEach(worker -> dealAhead(worker, only, true, now));
    }
    // A job on its own gives every peer its local work before any peer fetches. Among several, the
    // job whose turn it is comes first, or one with its input everywhere would take every slot.
    if (!shared) {
      fill(workers, hungry, List.of(Search.LOCAL), 1, now);
    }
    fill(workers, hungry, FAR_AND_NEAR, 1, now);
    hungry.stream()
        .filter(run -> !run.planner.yielding())
        .forEach(run -> queueReruns(workers, run, now));
    hungry.stream()
        .filter(run -> run.planner.sizer.crowded())
        .forEach(run -> queueAtInput(workers, run));
    JobExecution queuing = queuing(hungry);
    if (queuing != null) {
      hungry.remove(queuing);
      hungry.forEach(run -> overtake(workers, run, queuing, hungry.size()));
      workers.forEach(worker -> dealAhead(worker, queuing, mayLease(queuing, shared), now));
    }
  }

  /** The one job that may have tasks before there are slots for them. The others overtake those. */
  private static @Nullable JobExecution queuing(List<JobExecution> hungry) {
    List<JobExecution> lasting =
        hungry.stream().filter(run -> hungry.size() == 1 || !run.planner.sizer.passing()).toList();
    List<JobExecution> large =
        lasting.size() == 1 ? lasting : lasting.stream().filter(run -> !run.slight()).toList();
    return large.size() == 1
        ? large.getFirst()
        : large.stream()
            .filter(run -> !run.planner.reducing() && leasesBeside(run, large))
            .findAny()
            .orElse(null);
  }

  /**
   * Other large jobs' tasks can go between this one's short maps. They get every second turn at
   * most, which is a fair share for one equal. Of two equals, the earlier has the leases.
   */
  private static boolean leasesBeside(JobExecution run, Collection<JobExecution> others) {
    List<JobExecution> rivals =
        others.stream()
            .filter(other -> !other.equals(run) && !other.slight())
            .filter(other -> other.priority() >= run.priority())
            .limit(2)
            .toList();
    return run.planner.mapsAreShort()
        && (rivals.isEmpty()
            || (rivals.size() == 1
                && rivals.getFirst().priority() == run.priority()
                && rivals.getFirst().job.id() > run.job.id()));
  }

  /** A long map would take the slot that a passing job is waiting for. */
  private static boolean mayLease(JobExecution queuing, boolean shared) {
    return !shared || queuing.planner.mapsAreShort();
  }

  /** Another job can do its work between leased maps only if those are short. */
  void takeBackLeasesInTheWay() {
    List<JobExecution> hungry = runs.values().stream().filter(JobExecution::hasWork).toList();
    for (JobExecution run : runs.values()) {
      if (!run.planner.leases.all().isEmpty()
          && hungry.stream().anyMatch(other -> !other.equals(run))
          && !leasesBeside(run, hungry)) {
        run.takeBackLeases();
      }
    }
  }

  /** Queues a reduce for each slot, or tops the peer's lease up. */
  private void dealAhead(WorkerState worker, JobExecution run, boolean mayLease, long now) {
    if (worker.heldByOtherJobs(run.job.id(), now)) {
      return;
    }
    List<JobExecution> alone = new ArrayList<>(List.of(run));
    fill(
        List.of(worker),
        alone,
        List.of(Search.URGENT),
        run.planner.leases.heldBy(worker) ? 2 : 1,
        now);
    if (run.planner.reducing()) {
      fill(List.of(worker), alone, List.of(Search.AHEAD), 2, now);
    } else if (mayLease && !run.planner.yielding()) {
      int room = toppedUp.add(worker) ? LEASED_PER_PASS * worker.slots() : 0;
      while (room > 0
          && run.mayLease()
          && withinBudget(worker)
          && deal(worker, run, List.of(Search.AHEAD))) {
        if (--room == 0) {
          stir(worker);
        }
      }
    }
  }

  /** If not, the peer's turn goes on in the next pass. */
  private boolean withinBudget(WorkerState worker) {
    int looking = begun.contains(worker) ? 0 : context.splitsPassed / SPLITS_PASSED_PER_WORK;
    if (work + looking >= WORK_PER_PASS) {
      stir(worker);
      return false;
    }
    begun.add(worker);
    return true;
  }

  /**
   * One of so many {@code passing} jobs takes its share of the slots that run another's queued
   * tasks. It waits for one short task at most, and the other job's queues stay full.
   */
  private void overtake(
      List<WorkerState> workers, JobExecution run, JobExecution queuing, int passing) {
    int parts =
        run.priority() < queuing.priority() ? Crossings.YIELDED_PART * passing : 1 + passing;
    // A short task waits for its slot as long as it then keeps it.
    int turns = run.priority() == queuing.priority() && run.planner.mapsAreShort() ? 2 : 1;
    int share = Math.max(1, turns * context.slots() / parts);
    for (WorkerState worker : workers) {
      List<Attempt> overtaken =
          worker.attempts.stream().filter(each -> each.soonMakesWay(context.now())).toList();
      if (!overtaken.isEmpty()
          && (run.priority() > queuing.priority() || run.demand() < share)
          && worker.hasRoom(run.job.taskMemory(), 1, overtaken, context.now())) {
        queueBehindOthers(worker, run, FAR_AND_NEAR);
      }
    }
  }

  /** Reduces wait for all of them, so no slot should wait for a slow leader between two. */
  private void queueReruns(List<WorkerState> workers, JobExecution run, long now) {
    int depth = run.planner.urgent.rerunsPerSlot();
    if (depth > 1) {
      List<WorkerState> warm =
          workers.stream()
              .filter(worker -> !worker.coldAmongOthers() && !worker.isReducing())
              .toList();
      fill(warm, new ArrayList<>(List.of(run)), List.of(Search.URGENT), depth, now);
    }
  }

  /** A passing job waits at its input for the slots that are not worth taking back. */
  private void queueAtInput(List<WorkerState> workers, JobExecution run) {
    for (WorkerState worker : workers) {
      if (!run.planner.yielding() && run.chooser.prefers(worker)) {
        List<Attempt> ending =
            worker.attempts.stream()
                .filter(each -> each.job != run.job.id())
                .filter(each -> each.soonMakesWay(context.now()) || endsSoon(each))
                .toList();
        if (worker.hasRoom(run.job.taskMemory(), 1, ending, context.now())) {
          queueBehindOthers(worker, run, List.of(Search.LOCAL));
        }
      }
    }
  }

  private void queueBehindOthers(WorkerState worker, JobExecution run, List<Search> searches) {
    if (deal(worker, run, searches)) {
      worker.attempts.getLast().overtaking = true;
    }
  }

  private boolean endsSoon(Attempt attempt) {
    JobExecution run = runs.get(attempt.job);
    return run != null
        && attempt.stage != Stage.QUEUED
        && run.planner.millisLeft(attempt) <= Preemption.SOON_MILLIS;
  }

  /** Deals tasks round the peers, one at a time, up to {@code depth} for each slot. */
  private void fill(
      List<WorkerState> workers,
      List<JobExecution> hungry,
      List<Search> searches,
      int depth,
      long now) {
    List<WorkerState> open = new ArrayList<>(workers);
    while (!open.isEmpty()) {
      open.removeIf(
          worker ->
              worker.load(now) >= depth * worker.slots() || !deal(worker, hungry, searches, depth));
    }
  }

  private boolean deal(
      WorkerState worker, List<JobExecution> hungry, List<Search> searches, int depth) {
    if (!withinBudget(worker)) {
      return false;
    }
    long yielded = 0;
    for (JobExecution run : runs.values()) {
      yielded += run.planner.yielding() ? run.demand() : 0;
    }
    // In a small office their part is less than a slot, and they get one that nobody else wants.
    boolean isOwed = yielded < context.slots() / Crossings.YIELDED_PART;
    for (boolean yielding : new boolean[] {isOwed, !isOwed}) {
      for (JobExecution run : hungry) {
        if (run.planner.yielding() == yielding
            && (!yielding || isOwed || yielded == 0)
            && worker.hasRoom(run.job.taskMemory(), depth, List.of(), context.now())
            && deal(worker, run, searches)) {
          hungry.sort(FAIR);
          return true;
        }
      }
    }
    return false;
  }

  private boolean deal(WorkerState worker, JobExecution run, List<Search> searches) {
    if (!context.eligible.of(run.job).contains(worker)) {
      return false;
    }
    for (Search search : searches) {
      boolean rationed = search == Search.ANYWHERE;
      if (rationed && (vainLooks >= VAIN_LOOKS_PER_TICK || !run.planner.crew.onDuty(worker))) {
        continue;
      }
      TaskName task = run.mayOrder() ? run.chooser.next(worker, search) : null;
      vainLooks += rationed && task == null ? context.workers().size() : 0;
      if (task != null && run.mayStart(task)) {
        int perSplit =
            run.start(task, worker, search == Search.AHEAD).foreign ? WORK_PER_FOREIGN_SPLIT : 1;
        work += WORK_PER_ATTEMPT + perSplit * task.getSplitsCount();
        return true;
      }
    }
    return false;
  }
}
