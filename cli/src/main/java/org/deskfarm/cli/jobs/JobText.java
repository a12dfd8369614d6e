package org.deskfarm.cli.jobs;

import static org.deskfarm.cli.text.Units.bytes;
import static org.deskfarm.cli.text.Units.count;
import static org.deskfarm.cli.text.Units.duration;
import static org.deskfarm.cli.text.Units.percent;

import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.cli.text.Units;
import org.deskfarm.core.jobs.state.JobStates;
import org.deskfarm.format.wire.AttemptLog;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Stall;
import org.deskfarm.format.wire.VersionRead;

/** Jobs, described for people. */
public final class JobText {
  static final String STEPWISE =
      "it proved too large for its tasks, and started again stepwise. That takes several times as"
          + " long, and a larger --memory avoids it";

  private JobText() {}

  static String state(JobStatus job) {
    return JobStates.word(job);
  }

  static String progress(JobStatus job) {
    if (job.getWaiting()) {
      return "job " + job.getJob() + ": waiting for " + earlierJobs(job);
    }
    var text = new StringBuilder("job " + job.getJob() + ": " + percent(job.getProgress()));
    text.append(job.hasStall() ? ", waiting" : timeLeft(job));
    text.append(job.getLate() ? ", late" : "");
    text.append(", ").append(count(job.getMapsDone(), "map")).append(" done");
    if (job.getRanges() > job.getReducers()) {
      text.append(", " + job.getRangesDone() + "/" + job.getRanges() + " key ranges");
    } else if (job.getReducers() > 0) {
      text.append(", " + job.getReducersDone() + "/" + job.getReducers() + " reducers");
    }
    text.append(", ").append(job.getRunningAttempts()).append(" running");
    if (!job.getTaskStatus().isEmpty()) {
      text.append(": ").append(job.getTaskStatus());
    }
    return text.toString();
  }

  private static String timeLeft(JobStatus job) {
    return job.hasMillisLeft() ? ", about " + duration(job.getMillisLeft()) + " left" : "";
  }

  static String earlierJobs(JobStatus job) {
    return (job.getAfterCount() == 1 ? "job " : "jobs ")
        + job.getAfterList().stream().map(String::valueOf).collect(Collectors.joining(", "));
  }

  static String outputDigest(JobStatus job) {
    return HexFormat.of().toHexDigits(job.getOutputDigest());
  }

  /** Empty unless the job can be retried. */
  static String retry(JobStatus job) {
    return job.getRetryUntilMillis() == 0
        ? ""
        : "Until %s, `deskfarm job retry %d` carries on from its finished tasks."
            .formatted(Units.date(job.getRetryUntilMillis()), job.getJob());
  }

  static String stall(Stall stall) {
    if (stall.getChunks() == 0) {
      return "waiting, because " + stall.getObstacle();
    }
    return "waiting for "
        + count(stall.getChunks(), "chunk")
        + (stall.getFilesCount() == 0 ? "" : " of " + String.join(", ", stall.getFilesList()))
        + "; absent PCs that hold them: "
        + (stall.getAbsentPeersCount() == 0
            ? "none known"
            : String.join(", ", stall.getAbsentPeersList()));
  }

  /** One line for a job that has ended, and then the cause if it failed. */
  public static String outcome(JobStatus job) {
    if (job.getRepeated()) {
      return "skipped: this statement has acted on %s already, under that token%s. A new token would run it again"
          .formatted(job.getOutput(), job.getJob() == 0 ? "" : ", as job " + job.getJob());
    }
    String ended = "job " + job.getJob() + " " + state(job);
    String time = duration(job.getElapsedMillis());
    return switch (job.getState()) {
      case COMMITTED ->
          (ended + " " + job.getOutput()).strip()
              + " in "
              + time
              + ": "
              + (job.getQuery().hasChangedRows()
                  ? changed(job.getQuery().getChangedRows(), job.getQuery().getBarredRows())
                  : records(job.getFigures()))
              + (job.getKeptState().isEmpty() ? "" : "; " + reuse(job));
      case FAILED -> ended + " after " + time + ": " + job.getFailure();
      default -> ended + " after " + time;
    };
  }

  /** What became of a table's rows. */
  public static String changed(long rows, long barred) {
    return count(rows, "row")
        + " changed"
        + (barred == 0 ? "" : ", and " + count(barred, "row") + " of erased keys left out");
  }

  private static String records(JobFigures figures) {
    return count(figures.getInputRecords(), "record")
        + " in, "
        + count(figures.getOutputRecords(), "record")
        + " out";
  }

  /** How much kept state spared the job, and why no more. Empty unless the job is incremental. */
  static String reuse(JobStatus job) {
    long reused = job.getFigures().getReusedInputBytes();
    if (job.getKeptState().isEmpty()) {
      return "";
    } else if (reused == 0) {
      return "a full run" + (job.getReuseNote().isEmpty() ? "" : ": " + job.getReuseNote());
    }
    return String.format(
        Locale.ROOT,
        "%.1f%% of the input reused from %s%s",
        Math.floor(1000.0 * reused / job.getInputBytes()) / 10,
        job.getKeptState(),
        job.getReuseNote().isEmpty() ? "" : "; " + job.getReuseNote());
  }

  /** Empty if the job reads all that its input folders hold, litter aside. */
  public static String leftOut(JobStatus job) {
    int more = job.getLeftOutTotal() - job.getLeftOutCount();
    return job.getLeftOutTotal() == 0
        ? ""
        : "left out of the input, as hidden or a shortcut: %s%s. Name a file in --input to read it."
            .formatted(
                String.join(", ", job.getLeftOutList()), more > 0 ? " and " + more + " more" : "");
  }

  static String counters(Map<String, Long> counters) {
    var table = new TextTable("llr");
    new TreeMap<>(counters).forEach((name, value) -> table.row("counter", name, value));
    return table.toString();
  }

  static String details(JobStatus job) {
    var table = new TextTable("ll");
    table.row("job", job.getJob() + " (" + job.getName() + ")");
    table.row("state", state(job) + ", " + percent(job.getProgress()));
    table.row("user", job.getUser());
    table.row("priority", job.getPriority());
    table.row("submitted", Units.date(job.getSubmittedMillis()));
    table.row("time", duration(job.getElapsedMillis()));
    if (job.hasMillisLeft()) {
      table.row("time left", "about " + duration(job.getMillisLeft()));
    }
    if (job.getDeadlineMillis() != 0) {
      table.row("deadline", Units.date(job.getDeadlineMillis()) + (job.getLate() ? ", late" : ""));
    }
    if (job.getAfterCount() > 0) {
      table.row("after", earlierJobs(job));
    }
    table.row("input", bytes(job.getMappedBytes()) + " of " + bytes(job.getInputBytes()) + " read");
    for (VersionRead read : job.getRecipe().getVersionsList()) {
      String kept =
          read.getSnapshotsCount() == 0
              ? ""
              : ", kept as " + String.join(" and ", read.getSnapshotsList());
      table.row(
          "read",
          read.getPath() + " in version " + HexFormat.of().toHexDigits(read.getVersion()) + kept);
    }
    if (!job.getKeptState().isEmpty()) {
      table.row("kept state", reuse(job));
    }
    table.row("output", job.getOutput());
    if (job.hasOutputDigest()) {
      String altered = job.getOutputAltered() ? " as committed; its files have since changed" : "";
      table.row("output digest", outputDigest(job) + altered);
    }
    if (job.hasQuery()) {
      table.row("stages", job.getQuery().getStagesDone() + " done");
    }
    if (job.getQuery().getStepwise()) {
      table.row("memory", STEPWISE);
    }
    table.row("maps", job.getMapsDone() + " done");
    table.row("reducers", job.getReducersDone() + " of " + job.getReducers() + " done");
    if (!job.getWarning().isEmpty()) {
      table.row("warning", job.getWarning());
    }
    if (job.hasStall()) {
      table.row("stalled", stall(job.getStall()));
    }
    String failure =
        job.getState() == JobState.FAILED
            ? ("\n" + job.getFailure() + "\n" + retry(job)).stripTrailing()
            : "";
    return table + counters(job.getFigures().getCountersMap()) + failure;
  }

  static String list(List<JobStatus> jobs) {
    var table = new TextTable("rlrlrlll");
    table.row("ID", "STATE", "DONE", "SUBMITTED", "TIME", "USER", "NAME", "OUTPUT");
    for (JobStatus job : jobs) {
      table.row(
          job.getJob(),
          (job.hasStall() ? "stalled" : state(job)) + (job.getLate() ? ", late" : ""),
          percent(job.getProgress()),
          Units.date(job.getSubmittedMillis()),
          duration(job.getElapsedMillis()),
          job.getUser(),
          job.getName(),
          job.getOutput());
    }
    return table.toString();
  }

  /** The standard error of the attempt whose failure ended the job, if it wrote any. */
  public static String lastWords(JobStatus job, List<AttemptLog> logs) {
    return logs.reversed().stream()
        .filter(
            attempt ->
                !attempt.getFailure().isEmpty() && job.getFailure().contains(attempt.getFailure()))
        .findFirst()
        .filter(attempt -> !attempt.getLog().isBlank())
        .map(
            attempt ->
                "The end of standard error, from " + place(attempt) + ":\n" + attempt.getLog())
        .orElse("");
  }

  private static String place(AttemptLog attempt) {
    String input = attempt.getInput().isEmpty() ? "" : ", reading " + attempt.getInput();
    return attempt.getTask() + " on PC " + attempt.getPeer() + input;
  }

  static String log(AttemptLog attempt) {
    String failure = attempt.getFailure().isEmpty() ? "" : ", failed: " + attempt.getFailure();
    return "== " + place(attempt) + failure + "\n" + attempt.getLog();
  }
}
