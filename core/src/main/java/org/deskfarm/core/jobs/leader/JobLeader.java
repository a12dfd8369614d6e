package org.deskfarm.core.jobs.leader;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.deskfarm.core.access.state.PrincipalRegistry;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Identity.Role;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.StepGuard;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.schedule.Forecasts;
import org.deskfarm.core.jobs.schedule.JobExecution;
import org.deskfarm.core.jobs.schedule.JobQuotas;
import org.deskfarm.core.jobs.schedule.JobStatusView;
import org.deskfarm.core.jobs.schedule.Scheduler;
import org.deskfarm.core.jobs.shuffle.RunExchange;
import org.deskfarm.core.jobs.state.JobHistory;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.LoggedQuery;
import org.deskfarm.core.jobs.state.StageFigures;
import org.deskfarm.core.jobs.state.StageIds;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.roster.Call;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.store.leader.ObjectLocations;
import org.deskfarm.format.wire.Cancellation;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.JobLogs;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobReply;
import org.deskfarm.format.wire.JobRequest;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.LogRecord;
import org.deskfarm.format.wire.PeerStatus;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.RetryJob;
import org.deskfarm.format.wire.SetPriority;
import org.deskfarm.format.wire.Submission;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.WatchJob;

/** The leader's side of jobs: answers requests about them, and feeds the scheduler its events. */
public final class JobLeader implements SessionManager.Listener {
  private static final long LONGEST_HOLD_MILLIS = 1_000;

  /** A request that is answered when there is news, or at its deadline. */
  private record Held(long deadline, BooleanSupplier news, Runnable answer) {}

  public final WriterHolds holds;
  private final SchedulerContext context;
  private final JobTable jobs;
  private final Admission admission;
  private final Scheduler scheduler;
  private final PrincipalRegistry principals;
  private final Chains chains;
  private final Retries retries;
  private final JobQuotas quotas;
  private final Forecasts forecasts;
  private final JobQueries queries;
  private final QueryDriver driver;
  private final DirectAdmission direct;
  private final QueryStatusView queryViews = new QueryStatusView();
  private final Waker waker;
  private final List<Held> held = new ArrayList<>();

  public JobLeader(
      Loop loop,
      JobTable jobs,
      PrincipalRegistry principals,
      SessionManager sessionManager,
      ObjectLocations store,
      Replica.Log log,
      StepGuard guard) {
    this.jobs = jobs;
    holds = new WriterHolds(loop, jobs.storage());
    admission = new Admission(jobs, store.jobMemoryLimit(), log.release().getVersion());
    context = new SchedulerContext(loop, sessionManager, store, log);
    scheduler = new Scheduler(context, jobs, log.release().getVersion(), this::follow);
    this.principals = principals;
    var lateStarts = new LateStarts(jobs.storage(), principals);
    retries = new Retries(jobs, principals, lateStarts, context, this::follow);
    chains = new Chains(jobs, admission, lateStarts, retries, context, guard, this::follow);
    forecasts = new Forecasts(jobs, context, scheduler::run);
    direct = new DirectAdmission(jobs, principals, context);
    quotas = new JobQuotas(jobs, context, this::follow);
    queries = new JobQueries(jobs, context.times, this::status);
    waker = new Waker(loop, sessionManager, store, this::appetites);
    driver = new QueryDriver(jobs, scheduler, admission, retries, context, guard, this::follow);
  }

  public void handle(JobRequest request, Call call) {
    if ((call.caller().role() == Role.PEER) != (request.hasReadList() || request.hasMissedRuns())) {
      throw new Refused(Reason.FORBIDDEN, "these credentials don't allow that request");
    }
    switch (request.getKindCase()) {
      case SUBMIT ->
          holds.afterReaders(
              request.getSubmit().getOutput(), call, () -> submit(request.getSubmit(), call));
      case HOLD_WRITERS -> {
        holds.add(request.getHoldWriters(), call.caller());
        call.answer(reply(JobReply.newBuilder()));
      }
      case CANCEL -> {
        var record =
            JobRecord.newBuilder()
                .setJob(request.getCancel())
                .setCancel(Cancellation.getDefaultInstance());
        context.times.addTo(record.getTallyBuilder(), record);
        call.change(LogRecord.newBuilder().setJob(record));
      }
      case RETRY -> {
        RetryJob retry = request.getRetry();
        change(
            call, retry.getJob(), record -> record.setResume(retries.decide(retry, call.caller())));
      }
      case SET_PRIORITY -> {
        SetPriority change = request.getSetPriority();
        change(call, change.getJob(), record -> record.setPriority(allowed(change, call.caller())));
      }
      case BEGIN_DIRECT -> direct.begin(request.getBeginDirect(), call);
      case FIND_TOKEN ->
          call.read(
              () -> {
                var found = JobReply.newBuilder();
                admission
                    .statementTokens
                    .find(request.getFindToken(), call.caller())
                    .ifPresent(found::setStatus);
                return reply(found);
              });
      case WATCH -> watch(request.getWatch(), call);
      case LIST ->
          call.read(
              () ->
                  reply(
                      JobReply.newBuilder()
                          .setList(queries.list(request.getList(), call.caller()))));
      case LOGS -> call.read(() -> reply(logs(request.getLogs(), call)));
      case TIMELINE -> call.answer(reply(timeline(request.getTimeline())));
      case READ_LIST ->
          call.answer(
              reply(
                  JobReply.newBuilder()
                      .setPages(
                          exchange(request.getReadList().getName().getJob())
                              .read(request.getReadList()))));
      case MISSED_RUNS -> {
        exchange(request.getMissedRuns().getJob())
            .missed(call.caller().name(), request.getMissedRuns());
        call.answer(reply(JobReply.newBuilder()));
      }
      case KIND_NOT_SET -> throw new Refused(Reason.INVALID, "the request is of an unknown kind");
    }
  }

  /** As the log's own {@code decide}, but after the start of each job whose wait is over. */
  public void decide(Runnable decision) {
    chains.decide(decision);
  }

  /** Whether a job has yet to choose its input, so that changes of names must wait their turn. */
  public boolean anyWaiting() {
    return !jobs.waiting().isEmpty();
  }

  /** To be called when a job's record has been applied. */
  public void follow() {
    scheduler.follow();
    driver.follow();
    chains.startDue();
    answerHeld();
  }

  public void tick() {
    context.paceTrunk();
    scheduler.tick();
    driver.tick();
    chains.startDue();
    retries.review(scheduler.memory.review() || scheduler.heldUpBySuspended());
    quotas.review();

    forecasts.tick();
    context.times.retain(jobs::unfinished);
    queryViews.retain(jobs::unfinished);
    waker.tick();
    context.waveIsToCome = waker.waveIsToCome();
    context.wokenAhead = waker.wokeAhead();
    answerHeld();
  }

  public void close() {
    scheduler.close();
  }

  public void describeForMetrics(ClusterStatus.Builder status, Identity caller) {
    queries.addFigures(status, caller);
  }

  public void describe(ClusterStatus.Builder status) {
    status
        .setRunningJobs(jobs.unfinished().size() - jobs.waiting().size())
        .setKeptStateBytes(jobs.storage().states().bytes());
    for (PeerStatus.Builder peer : status.getPeersBuilderList()) {
      Session session = context.sessionManager.session(peer.getInfo().getContact().getName());
      WorkerState worker = session == null ? null : context.worker(session);
      peer.setRunningAttempts(worker == null ? 0 : worker.attempts.size());
    }
  }

  @Override
  public void joined(Session peer) {
    context.trunk.joined(peer.info());
    context.join(peer);
    waker.joined(peer.name());
  }

  @Override
  public void reported(Session peer, Report report) {
    if (report.getTrunksCount() > 0) {
      context.trunk.reported(peer.info(), report.getTrunksList());
    }
    context.times.reported(peer.name(), report);
    scheduler.reported(peer, report);
  }

  @Override
  public void left(Session peer) {
    context.trunk.left(peer.info());
    scheduler.left(peer);
  }

  private void submit(SubmitJob job, Call call) {
    call.decide(
        () -> {
          Submission.Builder submission = decide(job, call.caller());
          if (admission.takeMemoryWanted()) {
            retries.giveWay();
            submit(job, call);
          } else {
            call.change(
                LogRecord.newBuilder().setJob(JobRecord.newBuilder().setSubmit(submission)));
          }
        });
  }

  private Submission.Builder decide(SubmitJob job, Identity user) {
    try {
      principals.checkPriority(user, job.getPriority());
      String overQuota = quotas.objection(job, user.name());
      if (overQuota != null) {
        throw new Refused(Reason.FORBIDDEN, overQuota);
      }
      return admission
          .decide(Admission.dated(job, context.loop.wallClock()), user, context.slotsToSizeBy())
          .setLeader(context.mark);
    } catch (Refused refused) {
      return Admission.refuse(job, refused);
    }
  }

  /** An owner may always lower a priority, even one that an administrator gave the job. */
  private int allowed(SetPriority change, Identity caller) {
    if (change.getPriority() > jobs.ownHistory(change.getJob(), caller).view().getPriority()) {
      principals.checkPriority(caller, change.getPriority());
    }
    return change.getPriority();
  }

  /** Logs a decision, or its refusal. */
  private static void change(Call call, long job, Consumer<JobRecord.Builder> decision) {
    call.decide(
        () -> {
          var record = JobRecord.newBuilder().setJob(job);
          try {
            decision.accept(record);
          } catch (Refused refused) {
            record.setRefusal(refused.toMessage());
          }
          call.change(LogRecord.newBuilder().setJob(record));
        });
  }

  private void watch(WatchJob watch, Call call) {
    hold(
        Math.min(watch.getWaitMillis(), LONGEST_HOLD_MILLIS),
        () -> !jobs.unfinished(watch.getJob()),
        () ->
            call.read(
                () ->
                    reply(JobReply.newBuilder().setStatus(queries.status(watch, call.caller())))));
  }

  private List<Waker.Appetite> appetites() {
    List<Waker.Appetite> appetites = new ArrayList<>();
    for (LoggedJob job : jobs.running()) {
      JobExecution run = scheduler.run(job.id());
      if (run != null) {
        JobStatus status = status(job.history);
        appetites.add(
            new Waker.Appetite(
                status,
                status.getStall().getChunks() == 0
                    ? List.of()
                    : JobStatusView.missingObjects(run, context.store),
                run.awaitsWokenPcs(),
                job.taskMemory(),
                job.spec.getAtOnce()));
      }
    }
    return appetites;
  }

  private JobStatus status(JobHistory history) {
    LoggedJob failed = jobs.suspended(history.id());
    if (failed != null && StageIds.isStage(failed.id())) {
      JobStatus.Builder query = history.status().toBuilder();
      StageFigures.add(query, failed.history.status());
      return query.build();
    } else if (!jobs.unfinished(history.id())) {
      return history.status();
    }
    JobExecution run = scheduler.run(history.id());
    LoggedQuery query = jobs.queries().running(history.id());
    JobStatus.Builder status =
        query != null
            ? queryViews.of(query, jobs.queries().runningStages(query), this::status)
            : run == null ? history.status().toBuilder() : JobStatusView.of(run, context);
    String putOff = query != null ? driver.obstacle(query.id()) : chains.obstacle(history.id());
    boolean idle =
        query != null ? jobs.queries().runningStages(query).isEmpty() : status.getWaiting();
    if (run == null && jobs.running(history.id()) != null) {
      status.getStallBuilder().setObstacle("other large jobs have the coordinator's memory");
    } else if (putOff != null && idle) {
      status.getStallBuilder().setObstacle(putOff);
    }
    status.setElapsedMillis(Math.max(0, context.loop.wallClock() - status.getSubmittedMillis()));
    return forecasts.describe(status).build();
  }

  private JobReply.Builder logs(long job, Call call) {
    JobHistory history = jobs.ownHistory(job, call.caller());
    return JobReply.newBuilder().setLogs(JobLogs.newBuilder().addAllAttempts(history.logs()));
  }

  private JobReply.Builder timeline(long job) {
    List<Attempt> running =
        jobs.running().stream()
            .filter(each -> StageIds.shown(each.id()) == job)
            .map(each -> scheduler.run(each.id()))
            .filter(Objects::nonNull)
            .flatMap(run -> run.attempts().stream())
            .toList();
    return JobReply.newBuilder()
        .setTimeline(context.attemptTimeline.timeline(jobs.history(job), running));
  }

  private RunExchange exchange(long job) {
    JobExecution run = scheduler.run(job);
    if (run == null) {
      throw new Refused(Reason.NOT_FOUND, "job " + job + " is not running");
    }
    return run.exchange;
  }

  private void hold(long millis, BooleanSupplier news, Runnable answer) {
    if (millis <= 0 || news.getAsBoolean()) {
      answer.run();
    } else {
      held.add(new Held(context.now() + millis, news, answer));
    }
  }

  private void answerHeld() {
    long now = context.now();
    List<Held> waiting = List.copyOf(held);
    held.clear();
    for (Held request : waiting) {
      if (now >= request.deadline || request.news.getAsBoolean()) {
        request.answer.run();
      } else {
        held.add(request);
      }
    }
  }

  private static Reply.Builder reply(JobReply.Builder reply) {
    return Reply.newBuilder().setJob(reply);
  }
}
