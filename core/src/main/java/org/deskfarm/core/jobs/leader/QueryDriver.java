package org.deskfarm.core.jobs.leader;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.schedule.Scheduler;
import org.deskfarm.core.jobs.state.JobTable;
import org.deskfarm.core.jobs.state.LoggedQueries;
import org.deskfarm.core.jobs.state.LoggedQuery;
import org.deskfarm.core.jobs.state.StageIds;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.QueryStage;
import org.deskfarm.format.wire.StageImage;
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

  private final LoggedQueries queries;
  private final SchedulerContext context;
  private final Runnable changed;
  private final String release;
  private final Intermediates intermediates;
  private final Map<Long, CutAt> lastCuts = new HashMap<>();
  private final Set<Long> awaitingLog = new HashSet<>();

  /** {@code changed} is called whenever a record that this logged has been applied. */
  QueryDriver(JobTable jobs, Scheduler scheduler, SchedulerContext context, Runnable changed) {
    this.context = context;
    this.changed = changed;
    queries = jobs.queries();
    release = context.log.release().getVersion();
    intermediates = new Intermediates(jobs, scheduler, context);
  }

  void follow() {
    for (LoggedQuery query : List.copyOf(queries.running())) {
      CutAt now = CutAt.of(query);
      if (!awaitingLog.contains(query.id()) && !now.equals(lastCuts.get(query.id()))) {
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
    intermediates.keepLive();
    for (long stage : intermediates.lost()) {
      append(StageIds.shown(stage), JobRecord.newBuilder().setRedoStage(stage));
    }
    queries
        .answers
        .overdue()
        .forEach(id -> append(id, JobRecord.newBuilder().setAbandon("unread")));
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
      Set<Integer> started =
          query.stages().values().stream().map(StageImage::getNumber).collect(Collectors.toSet());
      for (QueryStage stage : Cutter.ready(query.plan(), query.committed())) {
        if (!started.contains(stage.getNumber())) {
          starts.addStages(StageSizing.of(query, stage, Math.max(1, context.slotsToSizeBy())));
        }
      }
    } catch (RuntimeException | StackOverflowError e) {
      // The plan is a client's word, so it may be anything.
      return record.setStop("its plan can't be cut into stages: " + e);
    }
    if (!StageIds.haveRoom(query.serial(), starts.getStagesCount())) {
      return record.setStop("it needs too many stages");
    } else if (starts.getStagesCount() > 0) {
      return record;
    }
    return queries.runningStages(query).isEmpty() ? record.setStop("its plan has no answer") : null;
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
