package org.deskfarm.core.jobs.state;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.core.store.state.Footprint;
import org.deskfarm.core.store.state.JobStorage;
import org.deskfarm.format.wire.Admitted;
import org.deskfarm.format.wire.JobImage;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobResumption;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.PlannedQuery;
import org.deskfarm.format.wire.QueryImage;
import org.deskfarm.format.wire.QueryStatus;
import org.deskfarm.format.wire.QueryTable;
import org.deskfarm.format.wire.StageStart;
import org.deskfarm.format.wire.StageStarts;
import org.deskfarm.format.wire.SubmitJob;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;

/** The running queries, and how each of their records changes them. Their stages are jobs. */
public final class LoggedQueries {
  public final KeptAnswers answers;
  private final JobStorage storage;
  private final Map<Long, LoggedJob> jobs;
  private final ObjLongConsumer<JobHistory> ended;
  private final NavigableMap<Long, LoggedQuery> running = new TreeMap<>();

  /** Those that have failed, and whose last stage can be retried. */
  private final NavigableMap<Long, LoggedQuery> suspended = new TreeMap<>();

  /**
   * Shares the table's running jobs.
   *
   * @param ended hears of a query's end, and its time
   */
  LoggedQueries(JobStorage storage, Map<Long, LoggedJob> jobs, ObjLongConsumer<JobHistory> ended) {
    this.storage = storage;
    this.jobs = jobs;
    this.ended = ended;
    answers = new KeptAnswers(storage);
  }

  public Collection<LoggedQuery> running() {
    return running.values();
  }

  public @Nullable LoggedQuery running(long id) {
    return running.get(id);
  }

  public @Nullable LoggedQuery suspended(long id) {
    return suspended.get(id);
  }

  /** Running or suspended. */
  Stream<LoggedQuery> all() {
    return Stream.concat(running.values().stream(), suspended.values().stream());
  }

  public List<LoggedJob> runningStages(LoggedQuery query) {
    return query.stages().keySet().stream().map(jobs::get).filter(Objects::nonNull).toList();
  }

  /** Of any job that has no tasks of its own, and doesn't wait. */
  JobImage.Builder image(JobHistory history) {
    LoggedQuery query = running.getOrDefault(history.id(), suspended.get(history.id()));
    return query != null ? query.image() : answers.addTo(history.image());
  }

  void enter(JobHistory history, JobImage image) {
    if (history.state() == JobState.RUNNING || history.view().getRetryUntilMillis() != 0) {
      (history.state() == JobState.RUNNING ? running : suspended)
          .put(history.id(), new LoggedQuery(history, image.getSpec(), image.getQuery(), storage));
    } else {
      answers.enter(history.id(), image.getQuery());
    }
  }

  long footprint() {
    return answers.footprint()
        + all().mapToLong(query -> Footprint.ofMessage(query.spec().getSerializedSize())).sum();
  }

  /** See {@link JobSources}. Null unless it runs, or they are kept with its answer. */
  @Nullable LongStream held(long id) {
    LoggedQuery query = running.getOrDefault(id, suspended.get(id));
    return query == null ? answers.sources(id) : sources(query);
  }

  private LongStream sources(LoggedQuery query) {
    return JobSources.of(query.spec(), query.tables());
  }

  /** Freezes all its tables in this one step. */
  void start(
      JobHistory history, SubmitJob spec, Admitted admitted, List<FileList> tables, long time) {
    // An empty file may be all that gives a table its columns.
    boolean unplanned = spec.getProgram().getQuery().hasUnplanned();
    for (int place = 0; place < tables.size(); place++) {
      storage.freezeInput(
          LoggedQuery.frozenAs(history.id(), spec, place),
          unplanned ? tables.get(place) : tables.get(place).withoutEmptyFiles());
    }
    FileList all = FileList.concat(tables);
    history.started(admitted, all.asReadBy(spec.getProgram()), time);
    history.remember(all);
    history.setInputRecords(
        spec.getProgram().getQuery().getTablesList().stream().mapToLong(QueryTable::getRows).sum());

    history.query().clear();
    var image = QueryImage.newBuilder().setSerial((unplanned ? 2 : 1) * tables.size());
    var query = new LoggedQuery(history, spec, image.build(), storage);
    running.put(history.id(), query);
    if (!spec.getOutput().isEmpty()) {
      query.limitOutput(admitted.getInputReadersList());
    }
  }

  /** Does nothing unless the record is of a running query, or has one start again. */
  void apply(JobRecord record, Identity user, long time) {
    if (record.hasGoStepwise()) {
      goStepwise(record.getJob());
    }
    LoggedQuery query = running.get(record.getJob());
    if (query == null) {
      return;
    }
    switch (record.getKindCase()) {
      case START_STAGES -> startStages(query, record.getStartStages(), time);
      case REDO_STAGE -> redo(query, record.getRedoStage());
      case PRIORITY -> {
        query.setPriority(record.getPriority());
        runningStages(query).forEach(stage -> stage.setPriority(record.getPriority()));
      }
      case CANCEL -> end(query, JobState.CANCELLED, "cancelled by " + user.name(), time);
      case STOP -> end(query, JobState.FAILED, record.getStop(), time);
      default -> {}
    }
  }

  /** It has been taken out of the running jobs. */
  void stageEnded(LoggedJob stage, long time) {
    LoggedQuery query = requireNonNull(running.get(StageIds.shown(stage.id())));
    if (stage.suspended()) {
      suspend(query, stage, time);
      return;
    }
    query.stageEnded(stage);
    if (stage.history.state() != JobState.COMMITTED) {
      end(query, JobState.FAILED, stage.history.view().getFailure(), time);
    } else if (stage.spec.getProgram().getStage().hasUnplanned()) {
      adopt(query, stage.winners.parts().iterator().next(), time);
    } else if (stage.spec.getProgram().getStage().getSql().getAnswer()) {
      if (!stage.publishes()) {
        answers.keep(query.id(), query.takeOutput(stage.id()), sources(query));
      }
      end(query, JobState.COMMITTED, "", time);
    }
  }

  private void adopt(LoggedQuery query, Winner planner, long time) {
    PlannedQuery planned = planner.getOutput().getPlanned();
    int tables = query.spec().getInputsCount();
    if (planned.getPlan().getTablesCount() != tables || planned.getNeedlessCount() != tables) {
      end(query, JobState.FAILED, "PC " + planner.getPeer() + " planned another query", time);
      return;
    }
    giveUp(query, List.copyOf(query.stages().keySet()));
    query.adopt(planner);
  }

  private void suspend(LoggedQuery query, LoggedJob stage, long time) {
    running.remove(query.id());
    suspended.put(query.id(), query);
    query.history.takeLogsOf(stage.history);
    query.history.ended(JobState.FAILED, stage.history.view().getFailure(), time);
    query.history.suspended(stage.history.view().getRetryUntilMillis());
    ended.accept(query.history, time);
  }

  /** A suspended stage has been retried. */
  void stageResumed(LoggedJob stage, JobResumption resumption, long time) {
    LoggedQuery query = requireNonNull(suspended.remove(StageIds.shown(stage.id())));
    running.put(query.id(), query);
    query.setMemory(stage.spec.getProgram().getMemoryBytes());
    query.limitOutput(resumption.getInputReadersList());
    query.history.resumed(time);
    stage.history.forgetRetries();
  }

  /** A suspended stage's work has been given up. */
  void stageAbandoned(LoggedJob stage) {
    LoggedQuery query = requireNonNull(suspended.remove(StageIds.shown(stage.id())));
    query.stageEnded(stage);
    release(query);
    query.history.abandoned(stage.history.view().getNotRetryable());
  }

  /** Who worked on a committed stage isn't remembered, so one doubted PC voids them all. */
  void redoCommittedStages() {
    running.values().forEach(query -> query.committedJobs().forEach(job -> redo(query, job)));
  }

  /** For a PC that has been put in quarantine. */
  public void failPlannedBy(String peer, long time) {
    for (LoggedQuery query : List.copyOf(running.values())) {
      if (query.plan().getPlannedBy().equals(peer)) {
        end(
            query,
            JobState.FAILED,
            "PC " + peer + " planned it, and was then put in quarantine",
            time);
      }
    }
  }

  void failAll(String why, long time) {
    List.copyOf(running.values()).forEach(query -> end(query, JobState.FAILED, why, time));
    answers.queries().forEach(answers::giveUp);
  }

  private void startStages(LoggedQuery query, StageStarts decision, long time) {
    if (decision.getSerial() == query.serial()) {
      for (StageStart start : decision.getStagesList()) {
        LoggedJob stage = query.start(start, decision, time);
        jobs.put(stage.id(), stage);
      }
    }
  }

  /** The new cut numbers its stages otherwise, so none is kept. */
  private void goStepwise(long stage) {
    LoggedQuery query = running.get(StageIds.shown(stage));
    if (query != null && jobs.containsKey(stage)) {
      giveUp(query, List.copyOf(query.stages().keySet()));
      query.goStepwise();
    }
  }

  private void redo(LoggedQuery query, long job) {
    if (query.committedJobs().contains(job)) {
      QueryStatus.Builder status = query.history.query();
      status.setStagesRedone(status.getStagesRedone() + 1);
      giveUp(query, query.withSequels(job));
      status.setStagesDone(query.committedJobs().size());
    }
  }

  private void giveUp(LoggedQuery query, List<Long> stages) {
    for (long job : stages.reversed()) {
      LoggedJob stage = jobs.remove(job);
      if (stage == null) {
        storage.releaseInput(query.takeOutput(job));
      } else {
        stage.end(JobState.CANCELLED, "", stage.history.view().getSubmittedMillis());
        query.stageEnded(stage);
      }
    }
  }

  private void release(LoggedQuery query) {
    giveUp(query, List.copyOf(query.stages().keySet()));
    query.frozenTables().forEach(storage::releaseInput);
    LoggedJob.code(query.spec()).forEach(chunk -> storage.unpin(chunk.getObject().getId()));
  }

  private void end(LoggedQuery query, JobState state, String failure, long time) {
    running.remove(query.id());
    release(query);
    if (state != JobState.COMMITTED && !query.spec().getOutput().isEmpty()) {
      storage.unreserve(query.spec().getOutput());
    }
    query.history.ended(state, failure, time);
    ended.accept(query.history, time);
  }
}
