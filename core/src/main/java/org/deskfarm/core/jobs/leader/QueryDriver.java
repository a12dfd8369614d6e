package org.deskfarm.core.jobs.leader;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.core.env.DamagedState;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.StepGuard;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.schedule.Scheduler;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.jobs.state.JobWeight;
import org.deskfarm.core.jobs.state.LatePlans;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.LoggedQueries;
import org.deskfarm.core.jobs.state.LoggedQuery;
import org.deskfarm.core.jobs.state.StageIds;
import org.deskfarm.format.WorkBudget;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.QueryStage;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.StageImage;
import org.deskfarm.format.wire.StageStart;
import org.deskfarm.format.wire.StageStarts;
import org.deskfarm.query.Cutter;
import org.jspecify.annotations.Nullable;

/**
 * Carries each query on from what the log says of it: cuts its plan again whenever a stage has
 * committed, and logs the start of the stages that have become ready.
 */
final class QueryDriver {
  /** The state of a query that a cut went by. */
  private record CutAt(int serial, int stagesDone) {
    static CutAt of(LoggedQuery query) {
      return new CutAt(query.serial(), query.history.view().getQueryOrBuilder().getStagesDone());
    }
  }

  /** No more of a query's stages start while it has so many running, or they take so much. */
  private static final int MOST_STAGES_AT_ONCE = 32;

  private static final long MOST_BYTES_AT_ONCE = 64_000_000;

  private final LoggedQueries queries;
  private final Admission admission;
  private final Retries retries;
  private final StepGuard guard;
  private final Postponements postponed;
  private final SchedulerContext context;
  private final Runnable changed;
  private final String release;
  private final Intermediates intermediates;
  private final Map<Long, CutAt> lastCuts = new HashMap<>();
  private final Set<Long> awaitingLog = new HashSet<>();
  private List<Long> orphans;

  /** {@code changed} is called whenever a record that this logged has been applied. */
  QueryDriver(
      JobTable jobs,
      Scheduler scheduler,
      Admission admission,
      Retries retries,
      SchedulerContext context,
      StepGuard guard,
      Runnable changed) {
    this.admission = admission;
    this.retries = retries;
    this.guard = guard;
    postponed = new Postponements(context.loop);
    this.context = context;
    this.changed = changed;
    queries = jobs.queries();
    orphans = jobs.orphanedAnswers();
    release = context.log.release().getVersion();
    intermediates = new Intermediates(jobs, scheduler, context);
  }

  /** Why a query's next stage has yet to start; null if it hasn't been put off. */
  @Nullable String obstacle(long query) {
    return postponed.obstacle(query);
  }

  void follow() {
    for (LoggedQuery query : List.copyOf(queries.running())) {
      CutAt now = CutAt.of(query);
      boolean due =
          !now.equals(lastCuts.get(query.id()))
              || (obstacle(query.id()) != null && !postponed.holds(query.id()));
      if (due && !awaitingLog.contains(query.id())) {
        postponed.forget(id -> id == query.id());
        JobRecord.Builder step = nextStep(query);
        if (step == null) {
          lastCuts.put(query.id(), now);
        } else {
          append(query.id(), step);
        }
      }
    }
  }

  void tick() {
    lastCuts.keySet().removeIf(id -> queries.running(id) == null);
    postponed.forget(id -> queries.running(id) == null);
    intermediates.keepLive();
    for (long stage : intermediates.lost()) {
      append(StageIds.shown(stage), JobRecord.newBuilder().setRedoStage(stage));
    }
    Stream.concat(orphans.stream(), queries.answers.overdue().stream())
        .forEach(id -> append(id, JobRecord.newBuilder().setAbandon("unread")));
    orphans = List.of();
    follow();
  }

  private JobRecord.@Nullable Builder nextStep(LoggedQuery query) {
    var record = JobRecord.newBuilder();
    for (long job : query.committedJobs()) {
      // Releases may read input differently, so no answer mixes the work of two.
      if (!query.stage(job).getRelease().equals(release)) {
        return record.setRedoStage(job);
      }
    }
    StageStarts.Builder starts =
        record
            .getStartStagesBuilder()
            .setSerial(query.serial())
            .setLeader(context.mark)
            .setRelease(release);
    try {
      var _ = guard.get(() -> addReadyStages(query, starts), StageSizing.CURE);
    } catch (Refused refused) {
      boolean memoryWanted = admission.takeMemoryWanted();
      if (memoryWanted) {
        retries.review(true);
      }
      // Those that were added before the refusal start, and the cut after that sees what is left.
      if (starts.getStagesCount() == 0) {
        if (!memoryWanted && !admission.memoryMayComeFree(refused)) {
          return record.setStop(refused.toMessage().getMessage());
        }
        postponed.add(query.id(), refused);
        return null;
      }
    }
    if (!StageIds.haveRoom(query.serial(), starts.getStagesCount())) {
      return record.setStop("it needs too many stages");
    } else if (starts.getStagesCount() > 0) {
      return record;
    }
    return queries.runningStages(query).isEmpty() ? record.setStop("its plan has no answer") : null;
  }

  private StageStarts.Builder addReadyStages(LoggedQuery query, StageStarts.Builder starts) {
    int slots = Math.max(1, context.slotsToSizeBy());
    List<LoggedJob> running = queries.runningStages(query);
    long runningBytes = running.stream().mapToLong(stage -> JobWeight.whole(stage, slots)).sum();
    long addedBytes = 0;
    Set<Integer> started =
        query.stages().values().stream().map(StageImage::getNumber).collect(Collectors.toSet());
    try {
      for (QueryStage stage :
          query.plan().hasUnplanned()
              ? LatePlans.ready(query)
              : Cutter.ready(query.plan(), query.committed())) {
        if (!started.contains(stage.getNumber())
            && running.size() + starts.getStagesCount() < MOST_STAGES_AT_ONCE
            && runningBytes + addedBytes < MOST_BYTES_AT_ONCE) {
          StageStart start = StageSizing.of(query, stage, slots).build();
          addedBytes += admission.checkRoom(query, start, addedBytes, slots);
          starts.addStages(start);
        }
      }
      return starts;
    } catch (Refused | DamagedState | WorkBudget.ExceededException expected) {
      throw expected;
    } catch (RuntimeException | StackOverflowError e) {
      // The plan is a client's word, so it may be anything.
      throw new Refused(Reason.INVALID, "its plan can't be cut into stages: " + e);
    }
  }

  /** A query has one such record on its way at most, so none is decided on what another changes. */
  private void append(long query, JobRecord.Builder record) {
    if (awaitingLog.add(query)) {
      context.records.appendDecided(
          record.setJob(query),
          _ -> {
            awaitingLog.remove(query);
            changed.run();
          });
    }
  }
}
