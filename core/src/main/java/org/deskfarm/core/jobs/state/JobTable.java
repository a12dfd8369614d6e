package org.deskfarm.core.jobs.state;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.core.store.state.FileMarks;
import org.deskfarm.core.store.state.Footprint;
import org.deskfarm.core.store.state.JobStorage;
import org.deskfarm.format.wire.Admitted;
import org.deskfarm.format.wire.ChosenFiles;
import org.deskfarm.format.wire.CoordinatorImage;
import org.deskfarm.format.wire.JobImage;
import org.deskfarm.format.wire.JobRecipe;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobReply;
import org.deskfarm.format.wire.JobStart;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.Reply;
import org.deskfarm.format.wire.ShuffleImage;
import org.deskfarm.format.wire.Submission;
import org.deskfarm.format.wire.SubmitJob;
import org.jspecify.annotations.Nullable;

/** The replicated state of all jobs. Only {@link #apply} changes it. */
public final class JobTable {
  /** A recovery skips some of these blocks of job numbers, which a lost history may have used. */
  private static final long RECOVERY_BLOCK = 1_000_000;

  private static final int MOST_RECOVERY_BLOCKS = 100_000;

  static final String RECOVERED = "the cluster was recovered";

  private final JobStorage storage;
  private final JobHistories histories = new JobHistories();
  private final NavigableMap<Long, WaitingJob> waiting = new TreeMap<>();
  private final NavigableMap<Long, LoggedJob> running = new TreeMap<>();

  /** Failed jobs that can be retried, and the last stages of such queries. */
  private final NavigableMap<Long, LoggedJob> suspended = new TreeMap<>();

  private final LoggedQueries queries;
  private final Purges purges = new Purges(this);
  long lastJob;

  public JobTable(JobStorage storage, CoordinatorImage image) {
    this.storage = storage;
    queries = new LoggedQueries(storage, running, this::ended);
    storage.onPurged(purges::purged, purges::inUse);
    storage.findReadersWith(purges);
    storage.includeInBackups(new JobReports(this));
    lastJob = image.getLastJob();
    image.getJobsList().forEach(this::enter);
    storage.failedAfterCommit().stream()
        .map(histories::get)
        .filter(Objects::nonNull)
        .forEach(JobHistory::failedAfterCommit);
  }

  public void save(CoordinatorImage.Builder image) {
    image.setLastJob(lastJob);
    image.addAllJobs(histories.archivedImages());
    for (JobHistory history : histories.recent()) {
      LoggedJob job = running.getOrDefault(history.id(), suspended.get(history.id()));
      WaitingJob next = waiting.get(history.id());
      image.addJobs(
          job != null ? job.image() : next != null ? next.image() : queries.image(history));
    }
    running.headMap(0L).values().forEach(stage -> image.addJobs(stage.image()));
    suspended.headMap(0L).values().forEach(stage -> image.addJobs(stage.image()));
  }

  /**
   * Fails the running jobs: the lost history may have ended them, and deleted what they wrote. The
   * next number is left to chance, since the same copy may be recovered twice.
   */
  public void recovered(long time, RandomGenerator random) {
    lastJob += RECOVERY_BLOCK * (1 + random.nextInt(MOST_RECOVERY_BLOCKS));
    // A job waits only for lower numbers, so none of these fails as another's follower.
    List.copyOf(waiting.values())
        .reversed()
        .forEach(job -> end(job, JobState.FAILED, RECOVERED, time));
    queries.failAll(RECOVERED, time);
    for (LoggedJob job : List.copyOf(running.values())) {
      job.end(JobState.FAILED, RECOVERED, time);
      ended(job, time);
    }
    List.copyOf(suspended.values()).forEach(job -> abandon(job, RECOVERED));
  }

  public Reply.Builder apply(JobRecord record, Identity user, long time) {
    if (record.hasRefusal()) {
      throw new Refused(record.getRefusal().getReason(), record.getRefusal().getMessage());
    }
    if (record.getForgetCount() > 0) {
      record.getForgetList().stream().filter(job -> !inUse(job)).forEach(histories::forget);
      return Reply.newBuilder();
    }
    if (record.hasAbandon() && histories.get(record.getJob()) == null) {
      storage
          .frozenInputs()
          .filter(id -> StageIds.shown(id) == record.getJob())
          .toList()
          .forEach(storage::releaseInput);
      return Reply.newBuilder();
    }
    if (record.getSubmit().hasRepeats()) {
      return Reply.newBuilder()
          .setJob(JobReply.newBuilder().setStatus(record.getSubmit().getRepeats()));
    }
    long id = record.hasSubmit() ? submit(record.getSubmit(), user, time) : record.getJob();
    JobHistory history =
        record.hasCancel() && !storage.standsInWayOf(id, user)
            ? ownHistory(id, user)
            : history(StageIds.shown(id));
    if (record.hasResume() && suspended(id) == null) {
      throw JobStates.notRetryable(history.status());
    } else if (record.hasPriority() && !unfinished(id) && suspended(id) == null) {
      throw new Refused(Reason.INVALID, "job " + id + " has already ended");
    } else if ((record.hasCancel() || record.hasAbandon()) && queries.answers.has(id)) {
      queries.answers.giveUp(id);
    } else if (record.hasCancel() && history.state() == JobState.COMMITTED) {
      throw new Refused(Reason.INVALID, "job " + id + " has already committed");
    }
    queries.apply(record, user, time);
    WaitingJob next = waiting.get(id);
    if (next != null) {
      advanceWaiting(next, record, user, time);
    }
    LoggedJob failed = suspended(id);
    if (failed != null) {
      advanceSuspended(failed, record, user, time);
    }
    LoggedJob job = running.get(id);
    if (job != null && record.hasRestartUnder()) {
      running.put(id, job.restartedUnder(record.getRestartUnder()));
    } else if (job != null) {
      advance(job, record, user, time);
    }
    JobStatus.Builder status = history.status().toBuilder();
    if (record.hasCancel() && !history.belongsTo(user)) {
      status = JobStates.forOthers(status.build());
    }
    if (history.state() == JobState.FAILED && (record.hasCancel() || record.hasPriority())) {
      // The answers to requests are remembered where no purge reaches them.
      status.clearFailure();
    }
    return Reply.newBuilder().setJob(JobReply.newBuilder().setStatus(status));
  }

  /** Rises whenever a job forgets what it had of a purged file. It is not saved. */
  public long erasures() {
    return purges.erasures();
  }

  /** Applies a user's change of the store, and tells of the jobs that still read what it purges. */
  public Reply.Builder namingReadersOfPurged(Supplier<Reply.Builder> change) {
    return purges.namingReaders(change);
  }

  /** The queries that 0.4.0 forgot while it kept their answers. */
  public List<Long> orphanedAnswers() {
    return storage
        .frozenInputs()
        .filter(StageIds::isStage)
        .map(StageIds::shown)
        .filter(id -> histories.get(id) == null)
        .toList();
  }

  /** About how much of a seat's memory the jobs take, but for their inputs and their work. */
  public long footprint() {
    return histories.footprint()
        + queries.footprint()
        + waiting.values().stream()
            .mapToLong(job -> Footprint.ofMessage(job.spec().getSerializedSize()))
            .sum()
        + Stream.concat(running.values().stream(), suspended.values().stream())
            .mapToLong(job -> JobWeight.waiting(job.spec, job.splits))
            .sum();
  }

  /** Has all that a PC won for unfinished jobs done again. */
  public void discardWorkOf(String peer) {
    queries.redoCommittedStages();
    running.values().forEach(job -> job.discardWorkOf(peer));
    suspended.values().forEach(job -> job.discardWorkOf(peer));
    for (LoggedJob stage : List.copyOf(suspended.headMap(0L).values())) {
      if (!requireNonNull(queries.suspended(StageIds.shown(stage.id())))
          .committedJobs()
          .isEmpty()) {
        abandon(stage, "PC " + peer + " may have worked on it, and was then put in quarantine");
      }
    }
    storage.states().dropWorkOf(peer);
  }

  /** A PC that may have worked on these committed jobs has been put in quarantine. */
  public void doubt(LongPredicate doubted, String peer) {
    histories
        .all()
        .filter(job -> job.state() == JobState.COMMITTED && doubted.test(job.id()))
        .forEach(job -> job.doubt(peer));
  }

  /** The PCs whose work for earlier jobs a running job reuses. */
  public List<String> makersOfKeptRuns(long id) {
    LoggedJob job = running.get(id);
    return job == null ? List.of() : job.kept.makers().distinct().toList();
  }

  /** The cluster has had no leader for so long. */
  public void outage(long millis) {
    running.keySet().stream()
        .map(StageIds::shown)
        .distinct()
        .forEach(id -> history(id).outage(millis));
  }

  public JobStorage storage() {
    return storage;
  }

  public LoggedQueries queries() {
    return queries;
  }

  /** With queries' stages, and without the queries. */
  public Collection<LoggedJob> running() {
    return running.values();
  }

  public @Nullable LoggedJob running(long id) {
    return running.get(id);
  }

  public Collection<WaitingJob> waiting() {
    return waiting.values();
  }

  @Nullable WaitingJob waiting(long id) {
    return waiting.get(id);
  }

  public Collection<LoggedJob> suspended() {
    return suspended.values();
  }

  /** For a query, that is its last stage. */
  public @Nullable LoggedJob suspended(long id) {
    LoggedQuery query = queries.suspended(id);
    return suspended.get(query == null ? id : query.lastStage());
  }

  public boolean unfinished(long id) {
    return running.containsKey(id) || waiting.containsKey(id) || queries.running(id) != null;
  }

  public List<JobStatus> unfinished() {
    return Stream.of(
            running.keySet().stream(),
            waiting.keySet().stream(),
            queries.running().stream().map(LoggedQuery::id))
        .flatMap(ids -> ids)
        .filter(id -> !StageIds.isStage(id))
        .map(id -> history(id).status())
        .toList();
  }

  public JobHistories histories() {
    return histories;
  }

  public JobHistory history(long id) {
    JobHistory history = histories.get(id);
    if (history == null) {
      throw new Refused(Reason.NOT_FOUND, "there is no job " + id);
    }
    return history;
  }

  public JobHistory ownHistory(long id, Identity user) {
    JobHistory history = history(id);
    if (!history.belongsTo(user)) {
      throw new Refused(Reason.FORBIDDEN, "job " + id + " belongs to " + history.user());
    }
    return history;
  }

  /** A query counts a change of leader once, however many of its stages were running. */
  private boolean hasStageLedBy(LoggedJob job, long leader) {
    return running.headMap(0L).values().stream()
        .anyMatch(
            stage ->
                StageIds.shown(stage.id()) == StageIds.shown(job.id())
                    && stage.leaseOf(leader) != 0);
  }

  private void advance(LoggedJob job, JobRecord record, Identity user, long time) {
    job.history.add(record.getTally());
    switch (record.getKindCase()) {
      case OPEN_LEASE -> {
        if (job.leaseOf(record.getOpenLease()) == 0 && !hasStageLedBy(job, record.getOpenLease())) {
          history(StageIds.shown(job.id())).leaderChanged();
        }
        job.openLease(record.getOpenLease());
      }
      case RENEW_LEASE -> job.renewLease(record.getRenewLease());
      case WON -> job.win(record.getWon(), time);
      case FAILED -> job.fail(record.getFailed(), time);
      case LAYOUT -> job.layOut(record.getLayout());
      case MOVE -> job.shuffle.move(record.getMove());
      case ROLES -> job.shuffle.roles.apply(record.getRoles());
      case REVOKE -> job.revoke(record.getRevoke());
      case PURITY -> job.judge(record.getPurity());
      case CANCEL -> job.end(JobState.CANCELLED, "cancelled by " + user.name(), time);
      case PRIORITY -> job.setPriority(record.getPriority());
      case STOP -> job.stop(record.getStop(), record.getKeepMillis(), time);
      case DRAFT -> job.draftSome();
      case DOUBTED -> job.doubts.add(record.getDoubted());
      case COMMIT,
          SUBMIT,
          RESTART_UNDER,
          GO_STEPWISE,
          START,
          RESUME,
          ABANDON,
          REFUSAL,
          START_STAGES,
          REDO_STAGE,
          KIND_NOT_SET -> {}
    }
    if (job.history.state() == JobState.RUNNING && record.hasCommit() && job.ready()) {
      job.commit(record.getCommit(), time);
    }
    if (job.history.state() != JobState.RUNNING) {
      ended(job, time);
    }
  }

  private void ended(LoggedJob job, long time) {
    running.remove(job.id());
    if (job.suspended()) {
      suspended.put(job.id(), job);
    }
    if (StageIds.isStage(job.id())) {
      queries.stageEnded(job, time);
      return;
    }
    job.history.remember(job.splits.files());
    ended(job.history, time);
  }

  /** Every job and query that has begun comes here, however it has ended. */
  private void ended(JobHistory job, long time) {
    purges.ended(job);
    failFollowers(job, time);
  }

  private void advanceWaiting(WaitingJob job, JobRecord record, Identity user, long time) {
    switch (record.getKindCase()) {
      case START -> {
        JobStart start = record.getStart();
        FileList input = find(start.getAdmitted(), job.history().submitter());
        List<FileList> tables =
            start.getAdmitted().getTablesList().stream().map(this::find).toList();
        waiting.remove(job.history().id());
        if (job.spec().getProgram().hasQuery()) {
          queries.start(job.history(), job.spec(), start.getAdmitted(), tables, time);
        } else {
          start(job.history(), job.spec(), start.getAdmitted(), input, start.getLeader(), time);
        }
      }
      case PRIORITY -> {
        job.history().setPriority(record.getPriority());
        waiting.put(job.history().id(), job.withPriority(record.getPriority()));
      }
      case ABANDON -> end(job, JobState.FAILED, record.getAbandon(), time);
      case CANCEL -> end(job, JobState.CANCELLED, "cancelled by " + user.name(), time);
      default -> {}
    }
  }

  private void advanceSuspended(LoggedJob job, JobRecord record, Identity user, long time) {
    LoggedQuery query = queries.suspended(StageIds.shown(job.id()));
    switch (record.getKindCase()) {
      case RESUME -> {
        job.resume(record.getResume(), time);
        suspended.remove(job.id());
        running.put(job.id(), job);
        if (query != null) {
          queries.stageResumed(job, record.getResume(), time);
        }
      }
      case PRIORITY -> {
        job.setPriority(record.getPriority());
        if (query != null) {
          query.setPriority(record.getPriority());
        }
      }
      case ABANDON -> abandon(job, record.getAbandon());
      case CANCEL -> abandon(job, user.name() + " gave its work up");
      default -> {}
    }
  }

  /** Gives up the work of a suspended job. */
  void abandon(LoggedJob job, String why) {
    suspended.remove(job.id());
    job.abandon(why);
    if (StageIds.isStage(job.id())) {
      queries.stageAbandoned(job);
    }
  }

  private void end(WaitingJob job, JobState state, String failure, long time) {
    if (waiting.remove(job.history().id()) != null) {
      storage.unreserve(job.spec().getOutput());
      LoggedJob.code(job.spec()).forEach(chunk -> storage.unpin(chunk.getObject().getId()));
      job.history().ended(state, failure, time);
      // It has run no task, so it has nothing to erase.
      failFollowers(job.history(), time);
    }
  }

  private void failFollowers(JobHistory ended, long time) {
    for (WaitingJob job : List.copyOf(waiting.values())) {
      if (ended.state() != JobState.COMMITTED && job.spec().getAfterList().contains(ended.id())) {
        String how = ended.state() == JobState.FAILED ? "failed" : "was cancelled";
        end(job, JobState.FAILED, "job " + ended.id() + ", which it waited for, " + how, time);
      }
    }
  }

  /** Whether anything still needs the job's history. */
  public boolean inUse(long id) {
    return unfinished(id) || suspended(id) != null || queries.answers.has(id);
  }

  private long submit(Submission submission, Identity user, long time) {
    return switch (submission.getOutcomeCase()) {
      case ADMITTED -> admitted(submission, user, time);
      case DEFERRED -> deferred(submission, user, time);
      case JOINS -> submission.getJoins();
      case REFUSAL -> throw new Refused(submission.getRefusal());
      case REPEATS, OUTCOME_NOT_SET ->
          throw new Refused(Reason.INVALID, "the submit has no outcome");
    };
  }

  private long admitted(Submission submission, Identity user, long time) {
    Admitted admitted = submission.getAdmitted();
    FileList input = find(admitted, user);
    List<FileList> tables = admitted.getTablesList().stream().map(this::find).toList();
    SubmitJob spec = withCode(submission.getJob()).build();
    if (admitted.hasOutput()) {
      reserve(admitted, user);
    }
    JobHistory history = create(spec, submission, user, time);
    if (spec.getProgram().hasQuery()) {
      queries.start(history, spec, admitted, tables, time);
    } else {
      start(history, spec, admitted, input, submission.getLeader(), time);
    }
    return numbered();
  }

  private long deferred(Submission submission, Identity user, long time) {
    SubmitJob spec =
        withCode(submission.getJob())
            .addAllInputReaders(submission.getDeferred().getInputReadersList())
            .build();
    for (long earlier : spec.getAfterList()) {
      if (!unfinished(earlier) && history(earlier).state() != JobState.COMMITTED) {
        throw new Refused(Reason.CHANGED, "job " + earlier + " has just ended");
      }
    }
    reserve(submission.getDeferred(), user);
    waiting.put(lastJob + 1, new WaitingJob(create(spec, submission, user, time), spec));
    return numbered();
  }

  /** Refuses if the log has overtaken the leader's choice of files, or of kept runs. */
  private FileList find(Admitted admitted, Identity user) {
    KeptWork.check(admitted.getReuse(), user, storage.states());
    return find(admitted.getInput());
  }

  private FileList find(ChosenFiles chosen) {
    FileList input = storage.find(chosen);
    if (input == null) {
      throw new Refused(Reason.CHANGED, "the input changed while the job was being submitted");
    }
    return input;
  }

  private void reserve(Admitted admitted, Identity user) {
    try {
      storage.reserve(admitted.getOutput().toBuilder().setJob(lastJob + 1).build(), user);
    } catch (Refused overtaken) {
      throw new Refused(Reason.CHANGED, overtaken.toMessage().getMessage());
    }
  }

  private SubmitJob.Builder withCode(SubmitJob job) {
    SubmitJob.Builder spec = job.toBuilder();
    spec.getShippedBuilderList().forEach(file -> file.setManifest(storage.code(file.getPath())));
    return spec;
  }

  /** Enters the history of the next job, and pins its code. */
  private JobHistory create(SubmitJob spec, Submission submission, Identity user, long time) {
    LoggedJob.code(spec).forEach(chunk -> storage.pin(chunk.getObject().getId()));
    var status =
        JobStatus.newBuilder()
            .setJob(lastJob + 1)
            .setName(spec.getName())
            .setUser(user.name())
            .setOutput(spec.getOutput())
            .setPriority(spec.getPriority())
            .setSubmittedMillis(time)
            .setDeadlineMillis(spec.getDeadlineMillis() == 0 ? 0 : time + spec.getDeadlineMillis())
            .setCodeDigest(submission.getCodeDigest())
            .addAllAfter(spec.getAfterList())
            .setWaiting(submission.hasDeferred());
    var recipe =
        JobRecipe.newBuilder()
            .addAllInputs(spec.getInputsList())
            .setStatement(spec.getProgram().getQuery().getStatement())
            .addAllVersions(submission.getDeferred().getVersionsList())
            .addAllTablesRead(submission.getDeferred().getTablesReadList())
            .putAllParameters(spec.getProgram().getParametersMap());
    return histories.add(
        JobImage.newBuilder()
            .setStatus(status)
            .setRecipe(recipe)
            .setFilesRead(FileMarks.ofSources(spec.getShippedList()).toByteString())
            .setByAdmin(user.role() == Identity.Role.ADMIN)
            .setToken(spec.getToken())
            .setFingerprint(submission.getDeferred().getFingerprint())
            .build());
  }

  /** Gives out the next job's number, once that job is in place. */
  private long numbered() {
    histories.forgetOldest(this::inUse, storage);
    return ++lastJob;
  }

  private void start(
      JobHistory history,
      SubmitJob spec,
      Admitted admitted,
      FileList input,
      long leader,
      long time) {
    storage.freezeInput(
        history.id(), admitted.getMapEmptyFiles() ? input : input.withoutEmptyFiles());
    history.started(admitted, input.asReadBy(spec.getProgram()), time);
    var image =
        JobImage.newBuilder()
            .setSpec(spec.toBuilder().setReducers(admitted.getReducers()))
            .setSliceBytes(admitted.getSliceBytes())
            .setRelease(admitted.getRelease())
            .setShuffle(ShuffleImage.newBuilder().setWantedRanges(admitted.getWantedRanges()));
    var job = new LoggedJob(image.build(), history, storage);
    running.put(job.id(), job);
    job.limitOutput(admitted.getInputReadersList());
    job.openLease(leader);
    job.reuse(admitted.getReuse());
  }

  private void enter(JobImage image) {
    JobHistory history =
        StageIds.isStage(image.getStatus().getJob()) ? new JobHistory(image) : histories.add(image);
    if (image.hasQuery()) {
      queries.enter(history, image);
    } else if (image.getStatus().getWaiting()) {
      waiting.put(history.id(), new WaitingJob(history, image.getSpec()));
    } else if (image.hasSuspension()) {
      suspended.put(history.id(), new LoggedJob(image, history, storage));
    } else if (history.state() == JobState.RUNNING) {
      running.put(history.id(), new LoggedJob(image, history, storage));
    }
  }
}
