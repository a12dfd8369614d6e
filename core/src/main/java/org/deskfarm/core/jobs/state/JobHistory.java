package org.deskfarm.core.jobs.state;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.core.store.state.FileMarks;
import org.deskfarm.core.store.state.Footprint;
import org.deskfarm.core.store.state.GoneFiles;
import org.deskfarm.core.store.state.TableReads;
import org.deskfarm.format.CounterLimits;
import org.deskfarm.format.wire.Admitted;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.AttemptLog;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobImage;
import org.deskfarm.format.wire.JobRecipe;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.JobStatusOrBuilder;
import org.deskfarm.format.wire.PhaseTime;
import org.deskfarm.format.wire.QueryStatus;
import org.deskfarm.format.wire.Tally;
import org.deskfarm.format.wire.TaskFailed;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskTimes;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;

/** A job's status, figures and logs. They are in the log, so they outlast leaders and the job. */
public final class JobHistory {
  /** Logs are kept of this many winning attempts, the first; and of as many failures, the last. */
  private static final int LOGS_KEPT = 20;

  private static final long USUAL_BYTES = 500;
  private static final int COUNTER_BYTES =
      CounterLimits.MAX_NAME_BYTES / CounterLimits.MAX_COUNTERS;

  private final JobStatus.Builder status;
  private final String token;
  private JobRecipe recipe;
  private final boolean byAdmin;
  private final List<AttemptLog> logs;
  private ByteString fingerprint;
  private String doubtedPeer;

  /** Null if it may have read any that was made before it ended. */
  private @Nullable FileMarks filesRead;

  private boolean inputPurged;
  private int openAttempts;

  JobHistory(JobImage image) {
    status = image.getStatus().toBuilder();
    token = image.getToken();
    fingerprint = image.getFingerprint();
    doubtedPeer = image.getDoubtedPeer();
    filesRead = image.hasFilesRead() ? FileMarks.parse(image.getFilesRead()) : null;
    inputPurged = image.getInputPurged();
    openAttempts = image.getOpenAttempts();
    recipe = image.getRecipe();
    byAdmin = image.getByAdmin();
    logs = new ArrayList<>(image.getLogsList());
  }

  JobImage.Builder image() {
    var image = JobImage.newBuilder().setInputPurged(inputPurged).setOpenAttempts(openAttempts);
    if (filesRead != null) {
      image.setFilesRead(filesRead.toByteString());
    }
    return image
        .setStatus(status)
        .setToken(token)
        .setFingerprint(fingerprint)
        .setDoubtedPeer(doubtedPeer)
        .setRecipe(recipe)
        .setByAdmin(byAdmin)
        .addAllLogs(logs);
  }

  public long id() {
    return status.getJob();
  }

  public String user() {
    return status.getUser();
  }

  public Identity submitter() {
    return new Identity(byAdmin ? Identity.Role.ADMIN : Identity.Role.USER, user());
  }

  public boolean belongsTo(Identity caller) {
    return caller.role() == Identity.Role.ADMIN || caller.name().equals(user());
  }

  public JobRecipe recipe() {
    return recipe.toBuilder().setToken(token).build();
  }

  public String token() {
    return token;
  }

  /** See {@code SubmitTokens.fingerprint}. */
  public ByteString fingerprint() {
    return fingerprint;
  }

  /** A PC that may have worked on the output and was then put in quarantine, or empty. */
  public String doubtedPeer() {
    return doubtedPeer;
  }

  void doubt(String peer) {
    doubtedPeer = peer;
  }

  public JobState state() {
    return status.getState();
  }

  public JobStatus status() {
    return status.build();
  }

  /** The status without a copy. It changes as the job does. */
  public JobStatusOrBuilder view() {
    return status;
  }

  public long inputBytes() {
    return status.getInputBytes();
  }

  public long shuffleBytes() {
    return status.getFiguresOrBuilder().getShuffleBytes();
  }

  public Set<String> counterNames() {
    return status.getFiguresOrBuilder().getCountersMap().keySet();
  }

  /** About how much of a seat's memory it takes. */
  public long footprint() {
    long bytes = USUAL_BYTES + recipe.getSerializedSize() + token.length();
    bytes += status.getName().length() + status.getFailure().length();
    bytes += (long) status.getFiguresOrBuilder().getCountersCount() * COUNTER_BYTES;
    for (PhaseTime phase : status.getFiguresOrBuilder().getPhasesList()) {
      bytes += phase.getSerializedSize();
    }
    bytes += filesRead == null ? 0 : filesRead.bytes();
    for (AttemptLog log : logs) {
      bytes += log.getSerializedSize();
    }
    return Footprint.ofMessage(bytes);
  }

  public List<AttemptLog> logs() {
    return logs;
  }

  boolean inputPurged() {
    return inputPurged;
  }

  /** For a job that has ended, and will let go of its input. */
  void remember(FileList input) {
    filesRead = filesRead == null ? null : filesRead.with(FileMarks.of(input));
  }

  /** For a job that no longer knows just which files it read. */
  boolean mayHaveRead(GoneFiles files) {
    // Before 0.5.0, a job that a recovery ended noted none of its input.
    boolean recovered = inputBytes() > 0 && status.getFailure().equals(JobTable.RECOVERED);
    boolean noted = filesRead != null && !(recovered && filesRead.isEmpty());
    return (!noted && files.oldestMillis() <= endedAt())
        || (filesRead != null && filesRead.overlaps(files.marks()));
  }

  void notePurged() {
    inputPurged = true;
  }

  /** Forgets what the tasks said, since they may have quoted their records. */
  void eraseMessages(String why) {
    logs.clear();
    status.clearReuseNote();
    if (state() == JobState.FAILED) {
      status.setFailure("its messages were erased, because " + why);
    }
  }

  void archive() {
    logs.clear();
    if (state() != JobState.FAILED) {
      forgetFilesRead();
    }
  }

  /** For a job that has nothing more of them. */
  void forgetFilesRead() {
    filesRead = FileMarks.NONE;
  }

  void started(Admitted admitted, FileList input, long time) {
    fingerprint = admitted.getFingerprint();
    var versions =
        Stream.concat(admitted.getVersionsList().stream(), recipe.getVersionsList().stream())
            .distinct()
            .toList();
    var tables =
        TableReads.oldest(
            Stream.concat(
                admitted.getTablesReadList().stream(), recipe.getTablesReadList().stream()));
    recipe =
        recipe.toBuilder()
            .clearVersions()
            .addAllVersions(versions)
            .clearTablesRead()
            .addAllTablesRead(tables)
            .build();
    endWait(time);
    status
        .setInputBytes(input.bytes() + admitted.getSkippedFileBytes())
        .setInputFiles(input.count() + admitted.getSkippedFiles())
        .addAllLeftOut(admitted.getLeftOutList())
        .setLeftOutTotal(admitted.getLeftOutTotal())
        .setReducers(admitted.getReducers())
        .setRanges(admitted.getReducers());
  }

  private void endWait(long time) {
    if (status.getWaiting()) {
      status.clearWaiting().getFiguresBuilder().setAfterMillis(time - status.getSubmittedMillis());
    }
  }

  void setPriority(int priority) {
    status.setPriority(priority);
  }

  void suspended(long until) {
    status.setRetryUntilMillis(until);
  }

  /** Under 0.3.0 a job could lose a part between its commit and its tags. */
  void failedAfterCommit() {
    status
        .setState(JobState.FAILED)
        .setFailure("every copy of a part of its output was lost as it was being committed");
    abandoned("remove " + status.getOutput() + ", which lacks that part");
  }

  void abandoned(String why) {
    status.clearRetryUntilMillis().setNotRetryable(why);
  }

  void resumed(long time) {
    JobFigures.Builder figures = status.getFiguresBuilder();
    long failedAt = status.getSubmittedMillis() + status.getElapsedMillis();
    figures.setSuspendedMillis(figures.getSuspendedMillis() + Math.max(0, time - failedAt));
    figures.setRetries(figures.getRetries() + 1);
    status.setState(JobState.RUNNING).clearFailure().clearRetryUntilMillis().clearLate();
  }

  /** To be called before {@link #ended}. The next run's forecast goes by the splits. */
  void published(OptionalLong digest, int splits) {
    digest.ifPresent(status::setOutputDigest);
    status.setSplits(splits);
  }

  /** A query's are its tables' rows, however many of its stages read or sample them. */
  void setInputRecords(long rows) {
    status.getFiguresBuilder().setInputRecords(rows);
  }

  /** Of a query. */
  QueryStatus.Builder query() {
    return status.getQueryBuilder();
  }

  /** Takes in the figures and the logs of a query's stage that has ended. */
  void absorb(JobHistory stage) {
    StageFigures.add(status, stage.status());
    if (stage.state() == JobState.COMMITTED) {
      query().setStagesDone(query().getStagesDone() + 1);
    }
    takeLogsOf(stage);
  }

  void takeLogsOf(JobHistory stage) {
    logs.addAll(stage.logs);
    stage.logs.clear();
    logs.subList(0, Math.max(0, logs.size() - LOGS_KEPT)).clear();
  }

  /** Of a stage, whose query counts them. */
  void forgetRetries() {
    status.getFiguresBuilder().clearRetries().clearSuspendedMillis();
  }

  /** The attempts that had yet to report when a leader last said. */
  public int openAttempts() {
    return openAttempts;
  }

  void add(Tally tally) {
    if (tally.hasOpenAttempts()) {
      openAttempts = tally.getOpenAttempts();
    }
    JobFigures.Builder figures = status.getFiguresBuilder();
    if (tally.getPhasesCount() > 0) {
      figures.clearPhases().addAllPhases(tally.getPhasesList());
    }
    figures
        .setLeaderCpuMicros(figures.getLeaderCpuMicros() + tally.getLeaderCpuMicros())
        .setAttempts(figures.getAttempts() + tally.getDiscardedAttempts())
        .setDepartedAttempts(figures.getDepartedAttempts() + tally.getDepartedAttempts())
        .setBackupAttempts(figures.getBackupAttempts() + tally.getBackupAttempts())
        .setFinishedMapsRerun(figures.getFinishedMapsRerun() + tally.getFinishedMapsRerun())
        .setFinishedReducesRerun(
            figures.getFinishedReducesRerun() + tally.getFinishedReducesRerun())
        .setWastedTaskMillis(figures.getWastedTaskMillis() + tally.getWastedTaskMillis())
        .setStalledMillis(figures.getStalledMillis() + tally.getStalledMillis())
        .setQueuedMillis(figures.getQueuedMillis() + tally.getQueuedMillis())
        .setAbsentMillis(figures.getAbsentMillis() + tally.getAbsentMillis())
        .setMostAbsentPeers(Math.max(figures.getMostAbsentPeers(), tally.getMostAbsentPeers()))
        .setLargestRangeBytes(
            Math.max(figures.getLargestRangeBytes(), tally.getLargestRangeBytes()));
  }

  void discarded(long millis) {
    add(Tally.newBuilder().setDiscardedAttempts(1).setWastedTaskMillis(millis).build());
  }

  void keeps(String state, String note) {
    status.setKeptState(state).setReuseNote(note);
  }

  void reused(long inputBytes, int maps) {
    status.getFiguresBuilder().setReusedInputBytes(inputBytes).setReusedMaps(maps);
  }

  /** Counts runs that are no map's. */
  void shuffled(long bytes) {
    status.getFiguresBuilder().setShuffleBytes(shuffleBytes() + bytes);
  }

  void outage(long millis) {
    JobFigures.Builder figures = status.getFiguresBuilder();
    figures.setOutageMillis(figures.getOutageMillis() + millis);
  }

  void leaderChanged() {
    status.getFiguresBuilder().setLeaderChanges(status.getFigures().getLeaderChanges() + 1);
  }

  void tasksChanged(Winners winners) {
    status
        .setMapsDone(winners.maps().size() - status.getFiguresOrBuilder().getReusedMaps())
        .setReducersDone(winners.partitionsDone())
        .setRanges(winners.reduceTasks())
        .setSplitGroups(winners.merges())
        .setRangesDone(winners.reduces().size());
  }

  void won(AttemptDone done, String peer, String input, Winners winners, long time) {
    TaskName task = done.getTask();
    JobFigures.Builder figures = status.getFiguresBuilder();
    figures.setAttempts(figures.getAttempts() + 1);

    TaskTimes.Builder times =
        task.hasRange() ? figures.getReduceTimesBuilder() : figures.getMapTimesBuilder();
    times
        .setFetchMillis(times.getFetchMillis() + done.getTimes().getFetchMillis())
        .setRunMillis(times.getRunMillis() + done.getTimes().getRunMillis())
        .setStoreMillis(times.getStoreMillis() + done.getTimes().getStoreMillis())
        .setLongestRunMillis(Math.max(times.getLongestRunMillis(), done.getTimes().getRunMillis()));
    if (status.getMapsDone() == 0) {
      figures.setFirstMapDoneMillis(time - status.getSubmittedMillis());
    }
    if (winners.mapsComplete() && figures.getMapsDoneMillis() == 0) {
      figures.setMapsDoneMillis(time - status.getSubmittedMillis());
    }
    tasksChanged(winners);
    String log = done.getResult().getLog();
    if (!log.isEmpty() && logs.stream().filter(JobHistory::ofWinner).count() < LOGS_KEPT) {
      logs.add(entry(task, peer, input, log).build());
    }
  }

  void ousted(Winner winner, boolean mustRunAgain) {
    boolean reduce = winner.getTask().hasRange();
    add(
        Tally.newBuilder()
            .setWastedTaskMillis(winner.getMillis())
            .setFinishedReducesRerun(mustRunAgain && reduce ? 1 : 0)
            .setFinishedMapsRerun(mustRunAgain && !reduce ? 1 : 0)
            .build());
  }

  void failed(TaskFailed setback, String input) {
    JobFigures.Builder figures = status.getFiguresBuilder();
    figures.setAttempts(figures.getAttempts() + 1);
    figures.setFailedAttempts(figures.getFailedAttempts() + 1);
    if (figures.getFailedAttempts() > LOGS_KEPT) {
      logs.stream().filter(log -> !ofWinner(log)).findFirst().ifPresent(logs::remove);
    }
    logs.add(
        entry(setback.getTask(), setback.getPeer(), input, setback.getResult().getLog())
            .setFailure(setback.getResult().getFailure().getMessage())
            .build());
  }

  /** The time of day at which it ended. */
  public long endedAt() {
    return status.getSubmittedMillis() + status.getElapsedMillis();
  }

  void ended(JobState state, String failure, long time) {
    status.setState(state).setFailure(failure).setElapsedMillis(time - status.getSubmittedMillis());
    endWait(time);
    openAttempts = 0;
    status.setLate(status.getDeadlineMillis() != 0 && time > status.getDeadlineMillis());
    if (state == JobState.COMMITTED) {
      status.setProgress(1).setMappedBytes(status.getInputBytes());
    }
  }

  /**
   * Adds a winner to the figures, or with a {@code sign} of -1 takes it out. A split that is mapped
   * for each band gives its records and counters once, with the first band.
   *
   * @param share the part of the bands that it covers
   */
  void count(Winner winner, long inputBytes, double share, int sign) {
    TaskName task = winner.getTask();
    TaskOutput output = winner.getOutput();
    JobFigures.Builder figures = status.getFiguresBuilder();
    status.setMappedBytes(status.getMappedBytes() + sign * (long) (share * inputBytes));
    figures.setLocalInputBytes(
        figures.getLocalInputBytes() + sign * (long) (share * winner.getLocalInputBytes()));
    long runBytes = output.getRunsList().stream().mapToLong(run -> run.getObject().getSize()).sum();
    figures.setShuffleBytes(figures.getShuffleBytes() + sign * runBytes);
    if (!countsRecordsOf(task)) {
      return;
    }
    if (!task.hasRange()) {
      figures.setInputRecords(figures.getInputRecords() + sign * output.getInputRecords());
    }
    if (output.getRunsCount() == 0) {
      long size = output.getChunksList().stream().mapToLong(Chunk::getLength).sum();
      figures.setOutputBytes(figures.getOutputBytes() + sign * size);
      figures.setOutputRecords(figures.getOutputRecords() + sign * output.getOutputRecords());
    }
    Counters.of(output, counterNames())
        .forEach(
            (name, amount) ->
                figures.putCounters(name, figures.getCountersOrDefault(name, 0) + sign * amount));
  }

  static boolean countsRecordsOf(TaskName task) {
    return task.getBands() == 0 || (task.getBands() & 1) != 0;
  }

  private static boolean ofWinner(AttemptLog log) {
    return log.getFailure().isEmpty();
  }

  private static AttemptLog.Builder entry(TaskName task, String peer, String input, String log) {
    return AttemptLog.newBuilder()
        .setTask(Tasks.label(task))
        .setPeer(peer)
        .setInput(input)
        .setLog(log);
  }
}
