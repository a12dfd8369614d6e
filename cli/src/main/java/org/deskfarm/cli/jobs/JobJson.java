package org.deskfarm.cli.jobs;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.time.Instant;
import java.util.TreeMap;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.format.wire.AttemptLog;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Stall;
import org.deskfarm.format.wire.TaskTimes;

/** Jobs, described for scripts, which depend on these names. */
public final class JobJson {
  private JobJson() {}

  /** The one document behind {@code --report} and each job command's {@code --json}. */
  public static JsonObject of(JobStatus job) {
    JobFigures figures = job.getFigures();
    var json = new JsonObject();
    json.addProperty("id", job.getJob());
    json.addProperty("name", job.getName());
    json.addProperty("user", job.getUser());
    json.addProperty("state", JobText.state(job));
    json.addProperty("failure", job.getFailure().isEmpty() ? null : job.getFailure());
    json.addProperty("output", job.getOutput());
    json.addProperty("priority", job.getPriority());
    json.addProperty("submitted", Instant.ofEpochMilli(job.getSubmittedMillis()).toString());
    json.addProperty("seconds", seconds(job.getElapsedMillis()));
    json.addProperty("progress", job.getProgress());
    json.addProperty("maps", job.getMapsDone());
    json.addProperty("reducers", job.getReducers());
    json.addProperty("reducers_done", job.getReducersDone());
    json.addProperty("ranges", job.getRanges());
    json.addProperty("ranges_done", job.getRangesDone());
    var leftOut = new JsonArray();
    job.getLeftOutList().forEach(leftOut::add);
    json.add("left_out", leftOut);
    json.addProperty("left_out_total", job.getLeftOutTotal());
    json.addProperty("input_bytes", job.getInputBytes());
    json.addProperty("input_records", figures.getInputRecords());
    json.addProperty("output_bytes", figures.getOutputBytes());
    json.addProperty("output_records", figures.getOutputRecords());
    json.addProperty("shuffle_bytes", figures.getShuffleBytes());
    json.addProperty("local_input_bytes", figures.getLocalInputBytes());
    json.addProperty("largest_range_bytes", figures.getLargestRangeBytes());
    json.addProperty("attempts", figures.getAttempts());
    json.addProperty("running_attempts", job.getRunningAttempts());
    json.addProperty("backup_attempts", figures.getBackupAttempts());
    json.addProperty("failed_attempts", figures.getFailedAttempts());
    json.addProperty("departed_attempts", figures.getDepartedAttempts());
    json.addProperty("finished_maps_rerun", figures.getFinishedMapsRerun());
    json.addProperty("finished_reduces_rerun", figures.getFinishedReducesRerun());
    json.addProperty("wasted_task_seconds", seconds(figures.getWastedTaskMillis()));
    json.addProperty("stalled_seconds", seconds(figures.getStalledMillis()));
    json.addProperty("leader_changes", figures.getLeaderChanges());
    json.addProperty("first_map_done_seconds", seconds(figures.getFirstMapDoneMillis()));
    json.addProperty("maps_done_seconds", seconds(figures.getMapsDoneMillis()));
    json.add("map_task_seconds", of(figures.getMapTimes()));
    json.add("reduce_task_seconds", of(figures.getReduceTimes()));
    json.add("stall", job.hasStall() ? of(job.getStall()) : null);
    var counters = new JsonObject();
    new TreeMap<>(figures.getCountersMap()).forEach(counters::addProperty);
    json.add("counters", counters);
    return json;
  }

  static JsonObject of(AttemptLog attempt) {
    var json = new JsonObject();
    json.addProperty("task", attempt.getTask());
    json.addProperty("peer", attempt.getPeer());
    json.addProperty("input", attempt.getInput());
    json.addProperty("failure", attempt.getFailure().isEmpty() ? null : attempt.getFailure());
    json.addProperty("log", attempt.getLog());
    return json;
  }

  private static JsonObject of(TaskTimes times) {
    var json = new JsonObject();
    json.addProperty("fetch", seconds(times.getFetchMillis()));
    json.addProperty("run", seconds(times.getRunMillis()));
    json.addProperty("store", seconds(times.getStoreMillis()));
    json.addProperty("longest_run", seconds(times.getLongestRunMillis()));
    return json;
  }

  private static JsonObject of(Stall stall) {
    var json = new JsonObject();
    json.addProperty("reason", JobText.stall(stall));
    json.addProperty("chunks", stall.getChunks());
    json.add("files", JsonOption.strings(stall.getFilesList()));
    json.add("absent_peers", JsonOption.strings(stall.getAbsentPeersList()));
    return json;
  }

  private static double seconds(long millis) {
    return millis / 1e3;
  }
}
