package org.deskfarm.core.jobs.schedule;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.schedule.JobEventLog.Milestone;
import org.deskfarm.core.jobs.shuffle.RunExchange;
import org.deskfarm.core.jobs.state.JobWeight;
import org.deskfarm.core.jobs.state.KeptWork;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Winners;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.AttemptProgress;
import org.deskfarm.format.wire.BandMove;
import org.deskfarm.format.wire.Gather;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.PurityVerdict;
import org.deskfarm.format.wire.ShuffleLayout;
import org.deskfarm.format.wire.Span;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.Tally;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskTimes;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;

/**
 * One job under one leader: its attempts, from their start until the log has their result. Nothing
 * here is needed for a right answer, which {@link LoggedJob} guards alone.
 */
public final class JobExecution implements Winners.Listener, RunExchange.Crew {
  private static final long TALLY_MILLIS = 5_000;
  private static final long PAUSE_MILLIS = 1_000;
  private static final long LAST_MAPS_MILLIS = 1_000;

  /** Beyond what the slots could start by the next review. Some may lack their input. */
  private static final int LEAST_RERUNS_OFFERED = 1_000;

  final LoggedJob job;
  final Planner planner;
  final TaskChooser chooser;
  public final RunExchange exchange;
  final JobCommit commit;
  final JobStallDetector stallDetector;

  private final SchedulerContext context;
  private final Runnable roomMade;
  private final JobEventLog events;

  private final AttemptIds ids;
  private final Licences licences;
  private final JobLogWriter records;
  private final RunningAttempts attempts;
  private final Tally.Builder tally;

  private final AttemptOrders orders;
  private final AttemptResults results;
  private final JobTrace trace;

  private final Set<Long> rerun = new LinkedHashSet<>();

  private final long begunAt;
  private boolean awaitingLog;
  private boolean layingOut;
  private boolean judging;

  private boolean hadBase;
  private boolean mapsComplete;
  private long servedAt = Long.MIN_VALUE;
  private long tickedAt;
  private long slackMillis;

  private String taskStatus = "";

  /**
   * {@code changed} is called whenever one of the job's records has been applied, and {@code
   * roomMade} when there may be work for any peer.
   */
  JobExecution(LoggedJob job, SchedulerContext context, Runnable changed, Runnable roomMade) {
    this.roomMade = roomMade;
    this.job = job;
    this.context = context;
    events = new JobEventLog(job.id());
    planner = new Planner(job, context, this);
    chooser = new TaskChooser(job, context, planner);
    exchange = planner.exchange;
    ids = new AttemptIds(job, context);
    attempts = new RunningAttempts(job, context, planner, this::discarded, ids.voidWork::arose);
    licences = new Licences(job, context, attempts);
    records = new JobLogWriter(job, context, attempts::open, changed);
    tally = records.tally;

    stallDetector = new JobStallDetector(context.now());

    commit = new JobCommit(job, context, exchange, records::append);
    orders = new AttemptOrders(job, context, planner);
    results = new AttemptResults(this, context, attempts, records, ids.voidWork, roomMade);
    trace = new JobTrace(job, context, planner);
    hadBase = job.kept.hasBase();
    job.winners.watch(this);
    tickedAt = context.now();
    begunAt = tickedAt;
  }

  @Override
  public void entered(Winner winner) {
    planner.changed(winner.getTask());
    planner.doubts.won(winner.getTask());
    exchange.entered(winner);
    events.passed(Milestone.WON);
  }

  @Override
  public void ousted(Winner winner) {
    planner.changed(winner.getTask());
    exchange.ousted(winner);
    ids.voidWork.arose();
  }

  void publish() {
    exchange.publish();
  }

  /** Logs the job's layout as soon as it can be decided, since no map starts before that. */
  void layOutIfDue() {
    ShuffleLayout layout = layingOut ? null : planner.dueLayout();
    if (layout != null) {
      layingOut = true;
      attempts.clear();
      records.append(
          JobRecord.newBuilder().setLayout(layout),
          () -> {
            events.passed(Milestone.LAID_OUT);
            planner.laidOut();
            roomMade.run();
          });
    }
  }

  /** Whether the last map has won since this was last asked. */
  boolean mapsJustCompleted() {
    boolean before = mapsComplete;
    mapsComplete = job.winners.mapsComplete();
    if (mapsComplete) {
      events.passed(job.winners.complete() ? Milestone.FINISHED : Milestone.MAPPED);
    }
    return mapsComplete && !before;
  }

  public Collection<Attempt> attempts() {
    return attempts.all();
  }

  public boolean awaitsWokenPcs() {
    return planner.awaitsWokenPcs();
  }

  /** The attempts that have a slot or will need one. */
  int demand() {
    return attempts.demand();
  }

  boolean slight() {
    return planner.slight(licences.capped((long) demand() + planner.waitingTasks()));
  }

  /** How many slots it could fill with so many tasks. */
  long slotsFor(long tasks) {
    return licences.capped(tasks);
  }

  /** How long its pending maps will take at least, as of the last review. */
  long slackMillis() {
    return slackMillis;
  }

  int priority() {
    return job.spec.getPriority();
  }

  /** When the job was last given a slot. */
  long servedAt() {
    return servedAt;
  }

  String taskStatus() {
    return taskStatus;
  }

  /** Whether this leader has ids for another attempt. */
  boolean mayNumber() {
    return ids.hasRoom();
  }

  boolean mayOrder() {
    return mayNumber()
        && licences.anyFree()
        && attempts.unheard() < JobWeight.mostOrdersOnTheWay(job.spec);
  }

  /** Leases leave half of the orders that there is memory for to other tasks. */
  boolean mayLease() {
    return !licences.limited()
        && 2L * planner.leases.all().size() < JobWeight.mostOrdersOnTheWay(job.spec);
  }

  boolean hasWork() {
    return mayNumber()
        && licences.anyFree()
        && planner.hasWork()
        && (job.shuffle.laidOut() || !layingOut);
  }

  /** Whether a task that its planner has found may start. */
  boolean mayStart(TaskName task) {
    return !licences.limited() || !task.hasRange() || !planner.wantsMap();
  }

  Attempt start(TaskName task, WorkerState worker, boolean ahead) {
    servedAt = context.now();
    events.passed(Milestone.DEALT);
    if (job.spec.getProgram().hasStage()) {
      worker.noteQueryOf(job.history.user(), servedAt);
    }
    if (ahead && planner.suitsLease(task)) {
      Attempt map = attempts.lease(ids.takeId(), task, worker, false);
      worker.order(JobOrder.newBuilder().setStart(orders.start(map)));
      return map;
    }
    Winner old = task.getSample() ? null : job.winners.of(task);
    Attempt attempt =
        attempts.enter(ids.takeId(), task, worker, old == null ? 0 : old.getAttempt(), false);
    attempt.ahead = ahead && task.hasRange();
    attempts.ordered(attempt);
    if (planner.claims.contested(task)) {
      tally.setBackupAttempts(tally.getBackupAttempts() + 1);
    }
    boolean counted = old != null && rerun.add(old.getAttempt());
    if (counted) {
      countReruns(task, 1);
    }
    if (old == null) {
      order(attempt);
    } else {
      // The count is logged first, so that it can't fall with this leader.
      records.append(JobRecord.newBuilder(), () -> orderIfStillLost(attempt, counted));
    }
    return attempt;
  }

  /** A holder may have come back while the log was slow. */
  private void orderIfStillLost(Attempt attempt, boolean counted) {
    if (exchange.stillLost(attempt.task, attempt.replaces)
        && !exchange.isComingBack(attempt.replaces)) {
      order(attempt);
    } else {
      attempts.discardBegun(attempt::equals);
      if (counted && rerun.remove(attempt.replaces)) {
        countReruns(attempt.task, -1);
      }
    }
  }

  private void countReruns(TaskName task, int more) {
    if (task.hasRange()) {
      tally.setFinishedReducesRerun(tally.getFinishedReducesRerun() + more);
    } else {
      tally.setFinishedMapsRerun(tally.getFinishedMapsRerun() + more);
    }
  }

  private void order(Attempt attempt) {
    if (attempts.get(attempt.id) != null) {
      attempt.worker.order(JobOrder.newBuilder().setStart(orders.start(attempt)));
    }
  }

  void joined(WorkerState worker) {
    planner.joined(worker);
    exchange.joined(worker);
  }

  void gathered(WorkerState worker, Gather gather) {
    exchange.gathered(worker, gather);
  }

  /** A joining peer keeps what it holds, unless that has been dealt again. */
  void held(WorkerState worker, AttemptProgress map) {
    if (job.mayWin(map.getAttempt())
        && job.winners.open(map.getTask())
        && planner.isPending(map.getTask())) {
      attempts.lease(map.getAttempt(), map.getTask(), worker, true);
    } else {
      worker.retire(map.getAttempt());
    }
  }

  /** Other jobs want the slots. */
  void takeBackLeases() {
    attempts.takeBackUnlessDone(List.copyOf(planner.leases.all()).reversed());
  }

  void progress(WorkerState worker, AttemptProgress progress, boolean joining) {
    attempts.begin(progress.getAttempt(), progress.getStageMillis());
    Attempt attempt =
        find(
            progress.getAttempt(),
            progress.getTask(),
            progress.getReplaces(),
            worker,
            joining,
            progress.getStage() == Stage.STORING);
    if (attempt != null) {
      attempt.update(progress, context.now());
      worker.waiting = progress.getWaiting();
      exchange.advanced(attempt);
      if (attempt.stage == Stage.STORING) {
        attempts.computed(attempt);
      }
      taskStatus = progress.getStatus().isEmpty() ? taskStatus : progress.getStatus();
    }
  }

  void done(WorkerState worker, AttemptDone report, boolean joining) {
    TaskTimes times = report.getTimes();
    attempts.begin(
        report.getAttempt(),
        times.getFetchMillis() + times.getRunMillis() + times.getStoreMillis());
    boolean adoptable =
        joining || (attempts.mayStillCount(report.getAttempt()) && report.getResult().hasOutput());
    Attempt attempt =
        find(report.getAttempt(), report.getTask(), report.getReplaces(), worker, adoptable, true);
    if (attempt == null) {
      return;
    }
    results.take(attempt, report);
    licences.ended(attempt.id);
    if (attempt.task.getCheck()) {
      reviewKeptRuns();
    }
  }

  /** Of any peer, whether or not it has slots. */
  void peerLeft(Session peer) {
    exchange.holderLeft(peer);
    planner.peerLeft(peer);
  }

  void noteAbsence(int peers, long lostMillis) {
    tally.setMostAbsentPeers(Math.max(tally.getMostAbsentPeers(), peers));
    tally.setAbsentMillis(tally.getAbsentMillis() + lostMillis);
  }

  /** A departure is nobody's failure: the tasks simply go back to the backlog. */
  void left(WorkerState worker) {
    orders.left(worker);
    attempts.takeBack(planner.leases.of(worker));
    planner.left(worker);
    for (Attempt attempt : List.copyOf(worker.attempts)) {
      if (attempt.job == job.id() && !attempt.reported) {
        tally.setDepartedAttempts(tally.getDepartedAttempts() + 1);
        attempt.setback = Span.Outcome.DEPARTED;
        ids.voidWork.departed(attempt);
        attempts.discard(attempt);
      }
    }
  }

  void tick() {
    long now = context.now();
    results.stopIfDoubted();
    commit.advance();
    if (context.eligible.of(job).isEmpty() && context.sessionManager.settled()) {
      context.eligible.callOnSpared(job);
    }
    stallDetector.review(job.winners.maps().size() + job.winners.reduces().size(), attempts(), now);
    stallDetector.idle(
        attempts.all().isEmpty() && !awaitsWokenPcs() && JobStatusView.couldStart(this, context),
        now);
    exchange.review(
        awaitsWokenPcs() || (!context.sessionManager.settled() && now - tickedAt >= PAUSE_MILLIS),
        planner.slackMillis());
    attempts.takeBackUnlessDone(chooser.surplusLeases());
    attempts.discardBegun(each -> each.replaces != 0 && exchange.recovered(each.replaces));
    attempts.discardBegun(each -> each.overtaken(now) || planner.reduces.isHeldUp(each));
    Set<TaskName> overlong = planner.sizer.overlong(attempts.all());
    if (!overlong.isEmpty()) {
      attempts.discardAll(
          each -> overlong.contains(each.task) && !planner.doubts.isOpen(each.task));
    }
    slackMillis = planner.slackMillis();

    List<TaskName> lost = dueReruns(records.appliedAsOf());
    boolean lossAwaitsLog = dueReruns(now).size() > lost.size();
    Predicate<Attempt> excused = exchange.excused();
    for (Attempt stuck : exchange.stalled(attempts.all(), excused)) {
      planner.madeWay(stuck);
      attempts.discard(stuck);
    }
    for (Attempt stuck : licences.stuck()) {
      planner.heldUpTheJob(stuck);
      attempts.discard(stuck);
    }
    planner.review(attempts.all(), lost, excused);
    trace.tick(attempts.all());
    if (licences.limited() && planner.wantsMap()) {
      licences.makeWayForMap();
    }
    // Until the last maps there is other work, and a late one may yet end.
    if (slackMillis < LAST_MAPS_MILLIS) {
      planner.backups.toDivide().forEach(attempts::discard);
    }
    if ((attempts.all().isEmpty() && !planner.stranded().splits().isEmpty())
        || (context.sessionManager.settled() && !JobStatusView.obstacle(this, context).isEmpty())) {
      tally.setStalledMillis(tally.getStalledMillis() + now - tickedAt);
    }
    tickedAt = now;
    reviewKeptRuns();
    if (awaitingLog) {
      return;
    }
    BandMove move = planner.dueMove();
    if (move != null) {
      awaitingLog = true;
      records.append(
          JobRecord.newBuilder().setMove(move),
          () -> {
            awaitingLog = false;
            takeBackLeases();
            exchange.bandMoved();
          });
    } else if (mayNumber()
        && (lossAwaitsLog
            || (now - records.appendedAt() > TALLY_MILLIS && tally.getStalledMillis() > 0))) {
      awaitingLog = true;
      records.append(JobRecord.newBuilder(), () -> awaitingLog = false);
    } else {
      takeIdsIfDue();
      records.logOpenAttemptsIfStale();
    }
  }

  private List<TaskName> dueReruns(long asOf) {
    return awaitsWokenPcs()
        ? List.of()
        : exchange.lost(asOf, LEAST_RERUNS_OFFERED + attempts.all().size() + 2 * context.slots());
  }

  /** A new leader needn't wait for the peers to do this. */
  void takeFirstIds() {
    if (!awaitingLog && !mayNumber()) {
      takeIdsIfDue();
    }
  }

  private void takeIdsIfDue() {
    JobRecord.Builder record =
        ids.dueRecord(Stream.concat(attempts.all().stream(), planner.leases.all().stream()));
    if (record == null) {
      return;
    }
    awaitingLog = true;
    records.append(
        record,
        () -> {
          awaitingLog = false;
          ids.logged();
          // Those that were adopted while the record was on its way.
          attempts.discardAll(each -> !job.mayWin(each.id));
          roomMade.run();
        });
  }

  /** This leader has no more to do with the job. */
  void abandon() {
    job.winners.watch(null);
    records.close();
  }

  /** The job is over. */
  void close() {
    abandon();
    context.eligible.spareAgain(job);
    commit.close();
    attempts.clear();
    if (job.history.state() == JobState.COMMITTED && job.publishes()) {
      // Its client's answer waits for the tags, which neither this thread nor the disks may delay.
      context.store.confirmations().whenAnnounced(this::announced);
    } else {
      tidyUp();
    }
  }

  private void announced() {
    events.passed(Milestone.ANNOUNCED);
    context.loop.execute(this::tidyUp);
  }

  private void tidyUp() {
    exchange.close();
    context.everyWorker().forEach(worker -> worker.forget(job.id(), begunAt));
  }

  private void reviewKeptRuns() {
    if (hadBase && !job.kept.hasBase()) {
      // They would wait for all the maps, and then read a base that no longer counts.
      hadBase = false;
      attempts.discardAll(each -> each.task.hasRange());
    }
    if (judging) {
      return;
    }
    PurityVerdict verdict = planner.purity.dueVerdict();
    var record = JobRecord.newBuilder();
    if (verdict != null) {
      record.setPurity(verdict);
    } else if (exchange.baseLost()) {
      record.getRevokeBuilder().addAttempts(KeptWork.BASE);
    } else {
      return;
    }
    judging = true;
    records.append(
        record,
        () -> {
          judging = false;
          roomMade.run();
        });
  }

  /** The attempt that a report speaks of. A joining peer's attempts are adopted if still of use. */
  private @Nullable Attempt find(
      long id,
      TaskName task,
      long replaces,
      WorkerState worker,
      boolean joining,
      boolean computed) {
    Attempt attempt = attempts.get(id);
    if (attempt != null) {
      attempts.heardOf(attempt);
      // One that has reported may be heard of again, in its host's next session.
      attempt.worker = worker;
      return attempt.reported ? null : attempt;
    }
    if (joining && job.mayWin(id)) {
      boolean open = job.winners.open(task);
      if ((open || (replaces != 0 && exchange.stillLost(task, replaces)))
          && licences.adopt(id, computed)) {
        ids.voidWork.adopted(id);
        records.adopted();
        rerun.add(replaces);
        return attempts.enter(id, task, worker, open ? 0 : replaces, true);
      }
    }
    worker.retire(id);
    return null;
  }

  @Override
  public boolean trusted(String peer, long now) {
    return planner.crew.trusted(peer, now);
  }

  @Override
  public void distrust(Collection<String> peers, long until) {
    peers.forEach(peer -> planner.distrust(peer, until));
    attempts.discardAll(each -> peers.contains(each.worker.name()));
  }

  /** Its slot goes to another job. That is nobody's failure. */
  void preempt(Attempt attempt) {
    attempts.discard(attempt);
  }

  private void discarded(Attempt attempt) {
    licences.givenUp(attempt);
    if (!attempt.task.getSample()) {
      tally.setDiscardedAttempts(tally.getDiscardedAttempts() + 1);
      waste(attempt);
    }
  }

  void waste(Attempt attempt) {
    ids.voidWork.arose();
    if (attempt.setback != Span.Outcome.DROPPED) {
      stallDetector.lostAttempt();
    }
    tally.setWastedTaskMillis(tally.getWastedTaskMillis() + context.now() - attempt.startedAt);
  }
}
