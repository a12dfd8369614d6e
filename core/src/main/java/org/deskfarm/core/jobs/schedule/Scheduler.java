package org.deskfarm.core.jobs.schedule;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.Crossings;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.AttemptProgress;
import org.deskfarm.format.wire.Gather;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.Report;
import org.jspecify.annotations.Nullable;

/**
 * The running jobs under one leader. It begins and ends them as the log says, hands each what the
 * peers report, and reviews them in turn. The {@link Dealer} gives them slots.
 */
public final class Scheduler {
  /** A new leader waits this long for peers to say what they are running and have gathered. */
  private static final long ADOPTION_MILLIS = 200;

  /** A review looks at every peer and attempt, so above 1,000 peers not every tick has one. */
  private static final int PEERS_PER_REVIEW_MILLI = 10;

  /** While every job has minutes of maps to go, reviews are up to so many times further apart. */
  private static final int UNHURRIED_SLOWDOWN = 4;

  /** Senders that a review has named to the trunk are forgotten after a second. */
  private static final long UNHURRIED_GAP_MILLIS = 800;

  private static final int REVIEWS_IN_THE_SLACK = 100;
  private static final long UNHURRIED_SLACK_MILLIS = 30_000;

  private static final long LONGEST_REVIEW_GAP_MILLIS = 1_000;

  /** A longer wait for a review is the leader's own pause, and no job's. */
  private static final long PAUSE_MILLIS = 300;

  /** How many splits all jobs together may look up in one tick. */
  private static final int SURVEY_BUDGET = 15_000;

  private static final double LARGE_JOB_SHARE = 0.25;

  private final SchedulerContext context;
  private final JobTable jobs;
  private final Runnable changed;
  private final String release;
  private final Set<Long> restarting = new HashSet<>();
  private final Map<Long, JobExecution> runs = new LinkedHashMap<>();

  public final JobMemory memory;

  private final Dealer dealer;
  private final Guests guests;
  private final Preemption preemption = new Preemption();
  private final long startedAt;
  private long reviewedAt = Long.MIN_VALUE / 2;

  /** {@code changed} is called whenever a record that the scheduler logged has been applied. */
  public Scheduler(SchedulerContext context, JobTable jobs, String release, Runnable changed) {
    this.release = release;
    this.context = context;
    this.jobs = jobs;
    this.changed = changed;
    dealer = new Dealer(context, runs, this::adopted);
    guests = new Guests(context, runs);
    memory = new JobMemory(jobs, context, changed);
    startedAt = context.now();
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
        dealer.stirAll();
      } else if (run.mapsJustCompleted()) {
        dealer.stirAll();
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
    runs.put(job.id(), new JobExecution(job, context, changed, dealer::stirAll));
    JobEventLog.announce(job.history.status());
    dealer.stirAll();
  }

  public void reported(Session session, Report report) {
    WorkerState worker = context.worker(session);
    if (worker == null) {
      // It has no slots now, whatever it had in an earlier session.
      report
          .getGatheringList()
          .forEach(each -> session.order(JobOrder.newBuilder().setForget(each.getJob()).build()));
      Stream.concat(
              Stream.concat(report.getProgressList().stream(), report.getLeasedList().stream())
                  .map(AttemptProgress::getAttempt),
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
    for (AttemptProgress map : report.getLeasedList()) {
      JobExecution run = runOf(map.getJob(), map.getAttempt(), worker);
      if (run != null) {
        run.held(worker, map);
      }
    }
    dealer.heardFrom(worker);
  }

  public void left(Session session) {
    runs.values().forEach(run -> run.peerLeft(session));
    WorkerState worker = context.leave(session);
    if (worker != null) {
      dealer.left(worker);
      runs.values().forEach(run -> run.left(worker));
    }
  }

  public void tick() {
    if (jobs.running().size() > runs.size()) {
      beginJobs();
    }
    dealer.tick();
    context.reviewWorkers();
    context.sharing.review(!runs.isEmpty(), context.now());
    if (!runs.isEmpty() && adopted()) {
      context.loop.execute(this::survey);
    } else {
      runs.values().forEach(JobExecution::takeFirstIds);
    }
    long slack = runs.values().stream().mapToLong(JobExecution::slackMillis).min().orElse(0);
    context.sessionManager.unhurried(slack > UNHURRIED_SLACK_MILLIS);
    long gap = reviewGapMillis(slack);
    if (!runs.isEmpty() && adopted() && context.now() - reviewedAt >= gap) {
      long since = Math.min(context.now() - reviewedAt, Math.max(gap, PAUSE_MILLIS));
      reviewedAt = context.now();
      List<JobExecution> ranked = runs.values().stream().sorted(Dealer.FAIR).toList();
      ranked.forEach(JobExecution::tick);
      long leading =
          ranked.stream()
              .filter(this::fillsOffice)
              .mapToLong(JobExecution::priority)
              .max()
              .orElse(Long.MIN_VALUE);
      ranked.forEach(run -> run.planner.yielding(run.priority() < leading));
      dealer.takeBackLeasesInTheWay();
      preemption.review(
          ranked, guests.review(ranked, dealer::dealNow), context.now(), since, dealer::dealNow);
      dealer.stirAll();
    }
    runs.values().forEach(JobExecution::publish);
  }

  private long reviewGapMillis(long slack) {
    int peers = context.workers().size();
    long usual = peers / PEERS_PER_REVIEW_MILLI;
    long unhurried =
        Math.min(
            slack / REVIEWS_IN_THE_SLACK,
            Math.min(UNHURRIED_SLOWDOWN * usual, UNHURRIED_GAP_MILLIS));
    return Math.min(Math.max(usual, unhurried), LONGEST_REVIEW_GAP_MILLIS);
  }

  /** This leader is deposed. */
  public void close() {
    runs.values().forEach(JobExecution::abandon);
    runs.clear();
  }

  /** In a turn of its own, since it takes as long as the rest of a tick. */
  private void survey() {
    context.surveyBudget = SURVEY_BUDGET;
    List<Planner> ranked =
        runs.values().stream().sorted(Dealer.FAIR).map(run -> run.planner).toList();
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
        <= run.slotsFor(Math.max(run.job.splits.count(), run.job.winners.reduceTasks()));
  }

  private boolean fillsOffice(JobExecution run) {
    return !run.attempts().isEmpty()
        && run.slotsFor((long) run.demand() + run.planner.tasksLeft()) >= context.slots();
  }

  private boolean adopted() {
    return context.now() - startedAt >= ADOPTION_MILLIS && !context.sessionManager.crowdRushing();
  }
}
