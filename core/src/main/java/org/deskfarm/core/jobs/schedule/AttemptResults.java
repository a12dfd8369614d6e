package org.deskfarm.core.jobs.schedule;

import java.util.List;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.doubts.Doubts;
import org.deskfarm.core.jobs.doubts.Doubts.Verdict;
import org.deskfarm.core.jobs.layout.MapDisagreements;
import org.deskfarm.core.jobs.shuffle.RunExchange;
import org.deskfarm.core.jobs.state.Counters;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.Ousting;
import org.deskfarm.format.wire.Span;
import org.deskfarm.format.wire.StageProgram;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.Winner;

/** What becomes of the results that one job's attempts report: which go to the log, and as what. */
final class AttemptResults {
  private final JobExecution run;
  private final LoggedJob job;
  private final Planner planner;
  private final RunExchange exchange;
  private final SchedulerContext context;
  private final RunningAttempts attempts;
  private final JobLogWriter records;
  private final VoidWork voidWork;
  private final Runnable roomMade;
  private final MapDisagreements disputes;
  private final Counters counters = new Counters();
  private boolean stopping;

  AttemptResults(
      JobExecution run,
      SchedulerContext context,
      RunningAttempts attempts,
      JobLogWriter records,
      VoidWork voidWork,
      Runnable roomMade) {
    this.run = run;
    job = run.job;
    planner = run.planner;
    exchange = run.exchange;
    this.context = context;
    this.attempts = attempts;
    this.records = records;
    this.voidWork = voidWork;
    this.roomMade = roomMade;
    disputes = new MapDisagreements(job, peer -> run.distrust(List.of(peer), Long.MAX_VALUE));
  }

  void take(Attempt attempt, AttemptDone report) {
    AttemptDone done = counters.admit(report, job.history.counterNames());
    if (attempt.task.getCheck()) {
      attempt.reported = true;
      planner.purity.reported(done, attempt.worker.name());
      if (done.getResult().hasFailure() && !PurityCheck.blamesMap(done.getResult())) {
        fail(attempt, done.getResult());
      }
      attempts.remove(attempt);

    } else if (attempt.task.getSample()) {
      planner.sampled(attempt, done.getResult().getOutput().getSample());
      attempt.reported = true;
      attempts.remove(attempt);
    } else if (done.getResult().hasOutput()
        && job.shuffle.fits(attempt.task, done.getResult().getOutput())) {
      judge(attempt, done);
    } else if (done.getResult().hasFailure()) {
      fail(attempt, done.getResult());
    } else {
      planner.gaveUp(attempt);
      exchange.gaveUp(attempt);
      attempts.discard(attempt);
    }
  }

  private void judge(Attempt attempt, AttemptDone done) {
    String peer = attempt.worker.name();
    Verdict verdict = planner.doubts.judge(attempt.task, peer, done.getResult());
    if (verdict == Verdict.COUNTS) {
      propose(attempt, WinnerRecords.asFarAsItGot(attempt, done));
      return;
    }
    keepUntilLogged(attempt);
    records.append(
        JobRecord.newBuilder().setDoubted(Doubts.describe(attempt.task, peer, done.getResult())),
        () -> {
          if (attempts.get(attempt.id) != null) {
            planner.gaveUp(attempt);
            attempts.discard(attempt);
            roomMade.run();
          }
        });
    if (verdict == Verdict.PC_LEAVES) {
      planner.expel(peer);
      attempts.discardAll(each -> each.worker.name().equals(peer));
      stopIfDoubted();
    }
  }

  void stopIfDoubted() {
    if (!stopping && context.sessionManager.settled()) {
      String failure = planner.doubts.failure(context.eligible.of(job).size());
      if (failure != null) {
        stopping = true;
        records.append(
            JobRecord.newBuilder().setStop(failure).setKeepMillis(FailureClassifier.KEEP_MILLIS),
            () -> {});
      }
    }
  }

  /** The host keeps the result until it is retired, in case this leader falls before the commit. */
  private void keepUntilLogged(Attempt attempt) {
    attempt.reported = true;
    attempts.proposed(attempt);
    attempt.worker.attempts.remove(attempt);
  }

  private void propose(Attempt attempt, AttemptDone done) {
    keepUntilLogged(attempt);
    planner.succeeded(attempt, done);
    exchange.succeeded(attempt, done, attempts.all());
    attempts.discardRivals(attempt);
    if (attempt.task.hasRange()) {
      records.tally.setLargestRangeBytes(planner.sizes.bytes(attempt.task.getRange()));
    }
    String peer = attempt.worker.name();
    boolean moreToCome = attempts.anyUnreportedLike(attempt);
    records.append(
        JobRecord.newBuilder().setWon(WinnerRecords.of(job, attempt, done)),
        moreToCome,
        () -> {
          Winner winner = job.winners.of(done.getTask());
          if (winner == null || winner.getAttempt() != attempt.id) {
            voidWork.arose();
          }
          settleDispute(done, peer);
          attempts.remove(attempt);
          exchange.judged();
          run.commit.advance();
          if (planner.merges.follow(attempt.task)) {
            roomMade.run();
          }
        });
  }

  private void fail(Attempt attempt, TaskResult result) {
    attempt.setback = Span.Outcome.FAILED;
    attempts.takeBack(planner.leases.of(attempt.worker));
    run.stallDetector.failed(result.getFailure().getMessage());
    FailureClassifier.Verdict verdict = planner.failed(attempt, result, attempts.all());
    run.waste(attempt);
    attempts.remove(attempt);
    StageProgram stage = job.spec.getProgram().getStage();
    if (result.getFailure().getGoStepwise() && stage.hasSql() && !stage.getSql().getStepwise()) {
      // One PC's word is enough, since only time is at stake.
      records.append(JobRecord.newBuilder().setGoStepwise(true), () -> {});
      return;
    }
    records.append(JobRecord.newBuilder().setFailed(verdict.failed()), () -> {});
    Ousting ousting = verdict.ousting();
    if (ousting != null) {
      records.append(JobRecord.newBuilder().setRevoke(ousting), () -> {});
    }
  }

  private void settleDispute(AttemptDone done, String peer) {
    Ousting ousting =
        done.getTask().getBands() == 0 || job.shuffle.mapsOnce()
            ? null
            : disputes.settle(done, peer);
    if (ousting != null) {
      records.append(
          JobRecord.newBuilder().setRevoke(ousting),
          () -> attempts.discardAll(each -> job.shuffle.mapsOnce() && each.task.getBands() != 0));
    }
  }
}
