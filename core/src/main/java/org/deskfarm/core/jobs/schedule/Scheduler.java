package org.deskfarm.core.jobs.schedule;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.Crossings;
import org.deskfarm.core.jobs.schedule.Planner.Search;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.AttemptProgress;
import org.deskfarm.format.wire.Gather;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.Report;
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
public final class Scheduler {
  /** A new leader waits this long for peers to say what they are running and have gathered. */
  private static final long ADOPTION_MILLIS = 200;

  /**
   * A search far and wide that finds nothing has looked at every peer. A tick allows so many looks.
   */
  private static final int VAIN_LOOKS_PER_TICK = 40_000;

  /** A review looks at every peer and attempt, so above 1,000 peers not every tick has one. */
  private static final int PEERS_PER_REVIEW_MILLI = 10;

  private static final long LONGEST_REVIEW_GAP_MILLIS = 1_000;

  /** A longer wait for a review is the leader's own pause, and no job's. */
  private static final long PAUSE_MILLIS = 300;

  /** How many splits all jobs together may look up in one tick. */
  private static final int SURVEY_BUDGET = 15_000;

  /**
   * A pass ends after so many peers, or so much work, and the rest wait for the next turn of the
   * loop. The unit of work is handing out one split, which takes some microseconds.
   */
  private static final int PEERS_PER_PASS = 100;

  private static final int WORK_PER_PASS = 2_500;
  private static final int WORK_PER_ATTEMPT = 10;

  private static final int SPLITS_PASSED_PER_WORK = 50;

  /** A split that must be rebuilt needs a recipe. */
  private static final int WORK_PER_FOREIGN_SPLIT = 25;

  private static final double LARGE_JOB_SHARE = 0.25;

  private static final List<Search> FAR_AND_NEAR = List.of(Search.LOCAL, Search.ANYWHERE);

  private static final Comparator<JobExecution> FAIR =
      Comparator.<JobExecution>comparingLong(run -> -(long) run.priority())
          .thenComparingInt(JobExecution::demand)
          .thenComparingLong(JobExecution::servedAt);

  private final SchedulerContext context;
  private final JobTable jobs;
  private final Runnable changed;
  private final String release;
  private final Set<Long> restarting = new HashSet<>();
  private final Map<Long, JobExecution> runs = new LinkedHashMap<>();

  public final JobMemory memory;

  /** Peers that may have room since the last pass. */
  private final SequencedSet<WorkerState> stirred = new LinkedHashSet<>();

  private final Preemption preemption = new Preemption();
  private final long startedAt;
  private long reviewedAt = Long.MIN_VALUE / 2;
  private boolean passDue;
  private int vainLooks;
  private int work;

  /** Vain looks don't cut these peers' turn in a pass short, or the next would only repeat them. */
  private final Set<WorkerState> begun = new HashSet<>();

  /** {@code changed} is called whenever a record that the scheduler logged has been applied. */
  public Scheduler(SchedulerContext context, JobTable jobs, String release, Runnable changed) {
    this.release = release;
    this.context = context;
    this.jobs = jobs;
    this.changed = changed;
    memory = new JobMemory(jobs, context, changed);
    startedAt = context.now();
    follow();
  }

  public @Nullable JobExecution run(long job) {
    return runs.get(job);
  }

  /** Catches up with the log: starts running new jobs, and stops those that have ended. */
  public void follow() {
    for (JobExecution run : List.copyOf(runs.values())) {
      if (jobs.running(run.job.id()) == null) {
        runs.remove(run.job.id());
        run.close();
        JobEventLog.announce(run.job.history.status());
        stirAll();
      } else if (run.mapsJustCompleted()) {
        stirAll();
      }
    }
    beginJobs();
  }

  /** Whether a job waits for memory that only suspended jobs can give up. */
  public boolean heldUpBySuspended() {
    return jobs.running().size() > runs.size() + restarting.size()
        && runs.values().stream().allMatch(run -> memory.of(run.job) == 0);
  }

  private void beginJobs() {
    long taken = jobs.suspended().stream().mapToLong(memory::of).sum();
    List<MemoryBudget.Claim> waiting = new ArrayList<>();
    for (LoggedJob job : jobs.running()) {
      if (runs.containsKey(job.id())) {
        taken += memory.of(job);
      } else if (!job.release.equals(release)) {
        restart(job);
      } else if (job.winners.mapped() > 0) {
        // It began under an earlier leader, or before a retry.
        taken += memory.of(job);
        begin(job);
      } else {
        waiting.add(new MemoryBudget.Claim(job.id(), job.spec.getPriority(), memory.of(job)));
      }
    }
    var grant =
        MemoryBudget.grant(waiting, taken, waiting.isEmpty() ? 0 : context.store.memoryForJobs());
    grant.jobs().forEach(id -> begin(requireNonNull(jobs.running(id))));
    context.store.reserveMemoryForJobs(grant.reservedBytes());
    context.store.shuffling(runs.values().stream().anyMatch(this::large));
  }

  /** Releases may read input differently, so no output mixes the work of two. */
  private void restart(LoggedJob job) {
    if (restarting.add(job.id())) {
      context.records.append(
          JobRecord.newBuilder().setJob(job.id()).setRestartUnder(release),
          false,
          _ -> {
            restarting.remove(job.id());
            changed.run();
          });
    }
  }

  private void begin(LoggedJob job) {
    runs.put(job.id(), new JobExecution(job, context, changed, this::stirAll));
    JobEventLog.announce(job.history.status());
    stirAll();
  }

  public void reported(Session session, Report report) {
    WorkerState worker = context.worker(session);
    if (worker == null) {
      // It has no slots now, whatever it had in an earlier session.
      report
          .getGatheringList()
          .forEach(each -> session.order(JobOrder.newBuilder().setForget(each.getJob()).build()));
      Stream.concat(
              report.getProgressList().stream().map(AttemptProgress::getAttempt),
              report.getDoneList().stream().map(AttemptDone::getAttempt))
          .forEach(id -> session.order(JobOrder.newBuilder().setRetire(id).build()));
      return;
    }
    boolean joining = report.getNumber() == 0;
    if (joining) {
      if (report.hasWarmMillis()) {
        worker.warmSince(context.now() - report.getWarmMillis());
      }
      runs.values().forEach(run -> run.joined(worker));
    }
    for (Gather gather : report.getGatheringList()) {
      JobExecution run = runs.get(gather.getJob());
      if (run == null) {
        worker.order(JobOrder.newBuilder().setForget(gather.getJob()));
      } else {
        run.gathered(worker, gather);
      }
    }
    for (AttemptProgress progress : report.getProgressList()) {
      JobExecution run = runOf(progress.getJob(), progress.getAttempt(), worker);
      if (run != null) {
        run.progress(worker, progress, joining);
      }
    }
    for (AttemptDone done : report.getDoneList()) {
      JobExecution run = runOf(done.getJob(), done.getAttempt(), worker);
      if (run != null) {
        run.done(worker, done, joining);
      }
    }
    if (mayGetWork(worker)) {
      stir(worker);
    }
  }

  public void left(Session session) {
    runs.values().forEach(run -> run.peerLeft(session));
    WorkerState worker = context.leave(session);
    if (worker != null) {
      stirred.remove(worker);
      runs.values().forEach(run -> run.left(worker));
    }
  }

  public void tick() {
    if (jobs.running().size() > runs.size()) {
      beginJobs();
    }
    vainLooks = 0;
    context.reviewWorkers();
    context.sharing.review(!runs.isEmpty(), context.now());
    if (!runs.isEmpty() && adopted()) {
      context.loop.execute(this::survey);
    }
    long gap =
        Math.min(context.workers().size() / PEERS_PER_REVIEW_MILLI, LONGEST_REVIEW_GAP_MILLIS);
    if (!runs.isEmpty() && adopted() && context.now() - reviewedAt >= gap) {
      long since = Math.min(context.now() - reviewedAt, Math.max(gap, PAUSE_MILLIS));
      reviewedAt = context.now();
      List<JobExecution> ranked = runs.values().stream().sorted(FAIR).toList();
      ranked.forEach(JobExecution::tick);
      long leading =
          ranked.stream()
              .filter(this::fillsOffice)
              .mapToLong(JobExecution::priority)
              .max()
              .orElse(Long.MIN_VALUE);
      ranked.forEach(run -> run.planner.yielding(run.priority() < leading));
      preemption.review(
          ranked,
          context.now(),
          since,
          (run, worker) -> run.hasWork() && deal(worker, run, FAR_AND_NEAR));
      stirAll();
    }
    runs.values().forEach(JobExecution::publish);
  }

  /** This leader is deposed. */
  public void close() {
    runs.values().forEach(run -> run.job.winners.watch(null));
    runs.clear();
  }

  /** In a turn of its own, since it takes as long as the rest of a tick. */
  private void survey() {
    context.surveyBudget = SURVEY_BUDGET;
    List<Planner> ranked = runs.values().stream().sorted(FAIR).map(run -> run.planner).toList();
    ranked.stream().filter(planner -> !planner.yielding()).forEach(Planner::survey);
    context.surveyBudget = SURVEY_BUDGET / Crossings.YIELDED_PART;
    for (Planner planner : ranked) {
      if (planner.yielding() && context.surveyBudget > 0) {
        planner.survey();
      }
    }
  }

  private @Nullable JobExecution runOf(long job, long attempt, WorkerState worker) {
    JobExecution run = runs.get(job);
    if (run == null) {
      worker.retire(attempt);
    }
    return run;
  }

  /** Whether the job has work for a good part of the office, so that repair should yield to it. */
  private boolean large(JobExecution run) {
    return LARGE_JOB_SHARE * context.slots()
        <= Math.max(run.job.splits.count(), run.job.winners.reduceTasks());
  }

  private boolean fillsOffice(JobExecution run) {
    return !run.attempts().isEmpty() && run.demand() + run.planner.tasksLeft() >= context.slots();
  }

  /** Attempts that only fetch or store count too, since they fill the ports. */
  private boolean crowdsOthers(JobExecution run) {
    return !run.planner.small.passing() && 2 * run.attempts().size() >= context.slots();
  }

  private boolean adopted() {
    return context.now() - startedAt >= ADOPTION_MILLIS && !context.sessionManager.crowdRushing();
  }

  private boolean mayGetWork(WorkerState worker) {
    for (JobExecution run : runs.values()) {
      if (run.planner.mayHaveWorkFor(worker)) {
        return true;
      }
    }
    return false;
  }

  private void stirAll() {
    List<WorkerState> workers = new ArrayList<>(context.workers());
    workers.removeIf(worker -> !mayGetWork(worker));
    passSoon();
    Collections.shuffle(workers, context.loop.random());
    workers.sort(warmFirst());
    workers.forEach(this::stir);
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
    if (!adopted()) {
      return;
    }
    hungry.stream().filter(JobExecution::leased).forEach(JobExecution::layOutIfDue);
    hungry.removeIf(run -> !run.hasWork());
    if (hungry.isEmpty()) {
      return;
    }
    workers.removeIf(worker -> !context.ready(worker));
    workers.sort(warmFirst().thenComparingInt(worker -> worker.load(now)));
    hungry.sort(FAIR);
    boolean full = runs.values().stream().anyMatch(this::crowdsOthers);
    hungry.forEach(run -> run.planner.small.officeIsFull(full));
    boolean shared = hungry.size() > 1;
    // A job on its own gives every peer its local work before any peer fetches. Among several, the
    // job whose turn it is comes first, or one with its input everywhere would take every slot.
    if (!shared) {
      fill(workers, hungry, List.of(Search.LOCAL), 1, now);
    }
    fill(workers, hungry, FAR_AND_NEAR, 1, now);
    hungry.stream()
        .filter(run -> run.planner.small.crowded())
        .forEach(run -> queueAtInput(workers, run));
    List<JobExecution> lasting = new ArrayList<>(hungry);
    lasting.removeIf(run -> shared && run.planner.small.passing());
    if (lasting.size() == 1) {
      JobExecution queuing = lasting.getFirst();
      hungry.remove(queuing);
      hungry.forEach(run -> overtake(workers, run, queuing, hungry.size()));
      workers.removeIf(worker -> worker.heldByOtherJobs(queuing.job.id(), now));
      fill(workers, lasting, List.of(Search.AHEAD), queuing.planner.queueDepth(), now);
    }
  }

  /**
   * One of so many {@code passing} jobs takes its share of the slots that run another's queued
   * tasks. It waits for one short task at most, and the other job's queues stay full.
   */
  private void overtake(
      List<WorkerState> workers, JobExecution run, JobExecution queuing, int passing) {
    int parts =
        run.priority() < queuing.priority() ? Crossings.YIELDED_PART * passing : 1 + passing;
    int share = Math.max(1, context.slots() / parts);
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

  /** A passing job waits at its input for the slots that are not worth taking back. */
  private void queueAtInput(List<WorkerState> workers, JobExecution run) {
    for (WorkerState worker : workers) {
      if (!run.planner.yielding() && run.planner.prefers(worker)) {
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
    int looking = begun.contains(worker) ? 0 : context.splitsPassed / SPLITS_PASSED_PER_WORK;
    if (work + looking >= WORK_PER_PASS) {
      stir(worker);
      return false;
    }
    begun.add(worker);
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
      TaskName task = run.mayOrder() ? run.planner.next(worker, search) : null;
      vainLooks += rationed && task == null ? context.workers().size() : 0;
      if (task != null) {
        run.start(task, worker, search == Search.AHEAD);
        int perSplit = worker.attempts.getLast().foreign ? WORK_PER_FOREIGN_SPLIT : 1;
        work += WORK_PER_ATTEMPT + perSplit * task.getSplitsCount();
        return true;
      }
    }
    return false;
  }
}
