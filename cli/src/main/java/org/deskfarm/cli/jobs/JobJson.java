package org.deskfarm.cli.jobs;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.time.Instant;
import java.util.HexFormat;
import java.util.TreeMap;
import org.deskfarm.cli.command.JsonOption;
import org.deskfarm.format.wire.AttemptLog;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobRecipe;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Stall;
import org.deskfarm.format.wire.TaskTimes;
import org.deskfarm.format.wire.VersionRead;
import org.jspecify.annotations.Nullable;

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
    json.addProperty("seconds_left", secondsLeft(job));
    json.addProperty("deadline", instant(job.getDeadlineMillis()));
    json.addProperty("late", job.getLate());
    json.add("after", JsonOption.array(job.getAfterList(), JsonPrimitive::new));
    json.addProperty("retries", figures.getRetries());
    json.addProperty("retry_until", instant(job.getRetryUntilMillis()));
    addProvenance(json, job);
    json.addProperty("maps", job.getMapsDone());
    json.addProperty("reducers", job.getReducers());
    json.addProperty("reducers_done", job.getReducersDone());
    json.addProperty("ranges", job.getRanges());
    json.addProperty("ranges_done", job.getRangesDone());
    json.addProperty("split_groups", job.getSplitGroups());
    var leftOut = new JsonArray();
    job.getLeftOutList().forEach(leftOut::add);
    json.add("left_out", leftOut);
    json.addProperty("left_out_total", job.getLeftOutTotal());
    json.addProperty("input_bytes", job.getInputBytes());
    if (job.hasQuery()) {
      json.addProperty("scanned_bytes", job.getInputBytes() - job.getQuery().getSkippedBytes());
      json.addProperty("stages", job.getQuery().getStagesDone());
      json.addProperty("stages_redone", job.getQuery().getStagesRedone());
      json.addProperty("stepwise", job.getQuery().getStepwise());
      if (job.getQuery().hasChangedRows()) {
        json.addProperty("changed_rows", job.getQuery().getChangedRows());
        json.addProperty("barred_rows", job.getQuery().getBarredRows());
      }
    }
    json.addProperty("input_records", figures.getInputRecords());
    json.addProperty("output_bytes", figures.getOutputBytes());
    json.addProperty("output_records", figures.getOutputRecords());
    json.addProperty("shuffle_bytes", figures.getShuffleBytes());
    json.addProperty("local_input_bytes", figures.getLocalInputBytes());
    json.addProperty("kept_state", job.getKeptState().isEmpty() ? null : job.getKeptState());
    json.addProperty("reused_input_bytes", figures.getReusedInputBytes());
    String note = job.getReuseNote().isEmpty() ? null : job.getReuseNote();
    json.addProperty("full_run_reason", figures.getReusedInputBytes() > 0 ? null : note);
    json.addProperty("partial_reuse_reason", figures.getReusedInputBytes() > 0 ? note : null);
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
    json.addProperty("waiting_seconds", seconds(figures.getQueuedMillis()));
    json.addProperty("after_seconds", seconds(figures.getAfterMillis()));
    json.addProperty("suspended_seconds", seconds(figures.getSuspendedMillis()));
    json.addProperty("outage_seconds", seconds(figures.getOutageMillis()));
    json.addProperty("leader_changes", figures.getLeaderChanges());
    json.addProperty("first_map_done_seconds", seconds(figures.getFirstMapDoneMillis()));
    json.addProperty("maps_done_seconds", seconds(figures.getMapsDoneMillis()));
    json.add("map_task_seconds", of(figures.getMapTimes()));
    json.add("reduce_task_seconds", of(figures.getReduceTimes()));
    json.addProperty("warning", job.getWarning().isEmpty() ? null : job.getWarning());
    json.add("stall", job.hasStall() ? of(job.getStall()) : null);
    var counters = new JsonObject();
    new TreeMap<>(figures.getCountersMap()).forEach(counters::addProperty);
    json.add("counters", counters);
    return json;
  }

  private static JsonObject version(VersionRead read) {
    var json = new JsonObject();
    json.addProperty("path", read.getPath());
    json.addProperty("version", HexFormat.of().toHexDigits(read.getVersion()));
    json.add("snapshots", JsonOption.strings(read.getSnapshotsList()));
    return json;
  }

  /** What went in and what came out. The recipe is null in another user's job. */
  private static void addProvenance(JsonObject json, JobStatus job) {
    JobRecipe recipe = job.getRecipe();
    var parameters = new JsonObject();
    new TreeMap<>(recipe.getParametersMap()).forEach(parameters::addProperty);
    json.add("inputs", job.hasRecipe() ? JsonOption.strings(recipe.getInputsList()) : null);
    json.add(
        "input_versions",
        job.hasRecipe() ? JsonOption.array(recipe.getVersionsList(), JobJson::version) : null);
    json.add("parameters", job.hasRecipe() ? parameters : null);
    json.addProperty("statement", recipe.getStatement().isEmpty() ? null : recipe.getStatement());
    json.addProperty("token", recipe.getToken().isEmpty() ? null : recipe.getToken());
    json.addProperty("code_digest", job.getCodeDigest().isEmpty() ? null : job.getCodeDigest());
    json.addProperty("output_digest", job.hasOutputDigest() ? JobText.outputDigest(job) : null);
    if (job.getOutputAltered()) {
      json.addProperty("output_altered", true);
    }
  }

  private static @Nullable Double secondsLeft(JobStatus job) {
    if (job.getState() != JobState.RUNNING) {
      return 0.0;
    }
    return job.hasMillisLeft() ? seconds(job.getMillisLeft()) : null;
  }

  private static @Nullable String instant(long millis) {
    return millis == 0 ? null : Instant.ofEpochMilli(millis).toString();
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
