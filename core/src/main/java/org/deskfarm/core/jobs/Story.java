package org.deskfarm.core.jobs;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.AttemptLog;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobImage;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Setback;
import org.deskfarm.format.wire.Tally;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskTimes;
import org.deskfarm.format.wire.Winner;

/** A job's status, figures and logs. They are in the log, so they outlast leaders and the job. */
final class Story {
  /** Logs are kept of this many winning attempts, the first; and of as many failures, the last. */
  private static final int LOGS_KEPT = 20;

  private final JobStatus.Builder status;
  private final String token;
  private final ByteString fingerprint;
  private final List<AttemptLog> logs;

  Story(JobImage image) {
    status = image.getStatus().toBuilder();
    token = image.getToken();
    fingerprint = image.getFingerprint();
    logs = new ArrayList<>(image.getLogsList());
  }

  JobImage.Builder image() {
    return JobImage.newBuilder()
        .setStatus(status)
        .setToken(token)
        .setFingerprint(fingerprint)
        .addAllLogs(logs);
  }

  long id() {
    return status.getJob();
  }

  String user() {
    return status.getUser();
  }

  String token() {
    return token;
  }

  /** See {@link Tokens#fingerprint}. */
  ByteString fingerprint() {
    return fingerprint;
  }

  JobState state() {
    return status.getState();
  }

  JobStatus status() {
    return status.build();
  }

  List<AttemptLog> logs() {
    return logs;
  }

  void add(Tally tally) {
    JobFigures.Builder figures = status.getFiguresBuilder();
    figures
        .setAttempts(figures.getAttempts() + tally.getDiscardedAttempts())
        .setDepartedAttempts(figures.getDepartedAttempts() + tally.getDepartedAttempts())
        .setBackupAttempts(figures.getBackupAttempts() + tally.getBackupAttempts())
        .setFinishedMapsRerun(figures.getFinishedMapsRerun() + tally.getFinishedMapsRerun())
        .setFinishedReducesRerun(
            figures.getFinishedReducesRerun() + tally.getFinishedReducesRerun())
        .setWastedTaskMillis(figures.getWastedTaskMillis() + tally.getWastedTaskMillis())
        .setStalledMillis(figures.getStalledMillis() + tally.getStalledMillis());
  }

  void discarded(long millis) {
    add(Tally.newBuilder().setDiscardedAttempts(1).setWastedTaskMillis(millis).build());
  }

  void leaderChanged() {
    status.getFiguresBuilder().setLeaderChanges(status.getFigures().getLeaderChanges() + 1);
  }

  void largestRange(long bytes) {
    status.getFiguresBuilder().setLargestRangeBytes(bytes);
  }

  void won(AttemptDone done, String peer, String input, long bytes, Winners winners, long time) {
    TaskName task = done.getTask();
    JobFigures.Builder figures = status.getFiguresBuilder();
    figures.setAttempts(figures.getAttempts() + 1);
    count(task, done.getResult().getOutput(), 1);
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
    status
        .setMappedBytes(status.getMappedBytes() + bytes)
        .setMapsDone(winners.maps().size())
        .setReducersDone(winners.partitionsDone())
        .setRanges(winners.reduceTasks())
        .setRangesDone(winners.reduces().size());
    String log = done.getResult().getLog();
    if (!log.isEmpty() && logs.stream().filter(Story::ofWinner).count() < LOGS_KEPT) {
      logs.add(entry(task, peer, input, log).build());
    }
  }

  /** Takes a former winner out of the figures, so that they too count each record once. */
  void ousted(Winner winner, boolean mustRunAgain) {
    count(winner.getTask(), winner.getOutput(), -1);
    add(
        Tally.newBuilder()
            .setWastedTaskMillis(winner.getMillis())
            .setFinishedReducesRerun(mustRunAgain ? 1 : 0)
            .build());
  }

  void failed(Setback setback, String input) {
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

  void ended(JobState state, String failure, long time) {
    status.setState(state).setFailure(failure).setElapsedMillis(time - status.getSubmittedMillis());
    if (state == JobState.COMMITTED) {
      status.setProgress(1).setMappedBytes(status.getInputBytes());
    }
  }

  private void count(TaskName task, TaskOutput output, int sign) {
    JobFigures.Builder figures = status.getFiguresBuilder();
    if (!task.hasRange()) {
      figures.setInputRecords(figures.getInputRecords() + sign * output.getInputRecords());
    }
    if (output.hasMap()) {
      long size = output.getMap().getObject().getSize();
      figures.setShuffleBytes(figures.getShuffleBytes() + sign * size);
    } else {
      long size = output.getChunksList().stream().mapToLong(Chunk::getLength).sum();
      figures.setOutputBytes(figures.getOutputBytes() + sign * size);
      figures.setOutputRecords(figures.getOutputRecords() + sign * output.getOutputRecords());
    }
    output
        .getCountersMap()
        .forEach(
            (name, amount) ->
                figures.putCounters(name, figures.getCountersOrDefault(name, 0) + sign * amount));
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
