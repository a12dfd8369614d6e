package org.deskfarm.cli.jobs;

import static org.deskfarm.cli.text.Units.bytes;
import static org.deskfarm.cli.text.Units.count;
import static org.deskfarm.cli.text.Units.duration;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.cli.text.TextTable;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.TaskTimes;

/** Says where a job's time went. */
final class Explanation {
  /** A task or key range counts as an outlier at this multiple of the others' mean. */
  private static final int SKEW = 3;

  /** Outliers shorter than this are start-up noise. */
  private static final long NOTICEABLE_MILLIS = 2_000;

  private static final long LEAST_WAIT_MILLIS = 100;

  private final JobStatus job;
  private final JobFigures figures;

  Explanation(JobStatus job) {
    this.job = job;
    this.figures = job.getFigures();
  }

  @Override
  public String toString() {
    String headline =
        job.getState() == JobState.RUNNING ? JobText.progress(job) : JobText.outcome(job);
    return String.join("\n", headline + "\n", phaseTable(), tasks(), String.join("\n", findings()));
  }

  private String phaseTable() {
    var table = new TextTable("lr");
    table.row("PHASE", "TIME");
    phases().forEach(table::row);
    return table.toString();
  }

  /** How long each took, in their order. */
  Map<String, String> phases() {
    long elapsed = job.getElapsedMillis();
    Map<String, String> phases = new LinkedHashMap<>();
    long start = job.getWaiting() ? elapsed : figures.getAfterMillis();
    if (start > 0) {
      phases.put("waiting for " + JobText.earlierJobs(job), duration(start));
      if (start >= elapsed) {
        return phases;
      }
    }
    long firstMap = endOfPhase(figures.getFirstMapDoneMillis(), start);
    phases.put(
        (start > 0 ? "start" : "submit") + " to first finished map", duration(firstMap - start));
    if (hasSeveralStages()) {
      phases.put("the rest of its stages", duration(elapsed - firstMap));
    } else if (reached(figures.getFirstMapDoneMillis())) {
      long allMaps = endOfPhase(figures.getMapsDoneMillis(), firstMap);
      phases.put("other maps", duration(allMaps - firstMap));
      if (reached(figures.getMapsDoneMillis())) {
        phases.put(
            job.getReducers() > 0 ? "reduce and commit" : "commit", duration(elapsed - allMaps));
      }
    }
    return phases;
  }

  /** A mark is 0 until the job gets there. One that committed may have had nothing to map. */
  private boolean reached(long mark) {
    return mark > 0 || job.getState() == JobState.COMMITTED;
  }

  private long endOfPhase(long mark, long start) {
    return mark > 0
        ? Math.min(Math.max(mark, start), job.getElapsedMillis())
        : job.getElapsedMillis();
  }

  /** Then maps and reduces take turns, and one stage's tasks are no measure for another's. */
  private boolean hasSeveralStages() {
    return job.getQuery().getStagesDone() > (job.getState() == JobState.COMMITTED ? 1 : 0);
  }

  private String tasks() {
    var table = new TextTable("lrrrrr");
    table.row("TASKS", "DONE", "FETCHING", "COMPUTING", "STORING", "LONGEST");
    addTasks(table, "maps", job.getMapsDone(), figures.getMapTimes());
    if (job.getReducers() > 0) {
      addTasks(table, "reducers", job.getRangesDone(), figures.getReduceTimes());
    }
    return table.toString();
  }

  private static void addTasks(TextTable table, String name, int done, TaskTimes times) {
    table.row(
        name,
        done,
        duration(times.getFetchMillis()),
        duration(times.getRunMillis()),
        duration(times.getStoreMillis()),
        duration(times.getLongestRunMillis()));
  }

  List<String> findings() {
    List<String> findings = new ArrayList<>();
    if (job.hasStall()) {
      findings.add("Stalled: " + JobText.stall(job.getStall()) + ".");
    }
    if (figures.getStalledMillis() > 0) {
      findings.add(
          "Stalls: waited " + duration(figures.getStalledMillis()) + " for data, slots or room.");
    }
    if (figures.getQueuedMillis() >= LEAST_WAIT_MILLIS) {
      findings.add(
          "Waiting: "
              + duration(figures.getQueuedMillis())
              + " lost while other jobs had the slots.");
    }
    long after = job.getWaiting() ? job.getElapsedMillis() : figures.getAfterMillis();
    if (after >= LEAST_WAIT_MILLIS) {
      findings.add("Waiting: " + duration(after) + " for " + JobText.earlierJobs(job) + ".");
    }
    // No number of PCs would have made it quicker than its longest map.
    long absent =
        Math.min(
            figures.getAbsentMillis(),
            job.getElapsedMillis() - figures.getMapTimes().getLongestRunMillis());
    if (absent >= LEAST_WAIT_MILLIS) {
      findings.add(
          "Absence: about %s lost with up to %s away or without slots."
              .formatted(duration(absent), count(figures.getMostAbsentPeers(), "PC")));
    }
    if (figures.getRetries() > 0) {
      findings.add(
          "Retries: %s passed between %s and `job retry`."
              .formatted(
                  duration(figures.getSuspendedMillis()), count(figures.getRetries(), "failure")));
    }
    if (!hasSeveralStages()) {
      addSkew(findings);
    }
    addCount(findings, "Departures", figures.getDepartedAttempts(), "attempt", "lost with a PC");
    // Only those who are shown the recipe may read the logs.
    String failed = job.hasRecipe() ? "failed; see `job logs`" : "failed";
    addCount(findings, "Failures", figures.getFailedAttempts(), "attempt", failed);
    addCount(findings, "Stragglers", figures.getBackupAttempts(), "backup attempt", "started");
    addCount(findings, "Reruns", figures.getFinishedMapsRerun(), "finished map", "ran again");
    addCount(
        findings, "Reruns", figures.getFinishedReducesRerun(), "finished reducer", "ran again");
    addCount(findings, "Reruns", job.getQuery().getStagesRedone(), "finished stage", "ran again");
    addCount(
        findings,
        "Coordinator",
        figures.getLeaderChanges(),
        "change",
        "of leader. Attempts that began in a leader's last second are not counted");
    if (figures.getOutageMillis() > 0) {
      findings.add("Outage: no leader for about " + duration(figures.getOutageMillis()) + ".");
    }
    if (figures.getWastedTaskMillis() > 0) {
      findings.add("Waste: " + duration(figures.getWastedTaskMillis()) + " of task time in all.");
    }
    if (findings.isEmpty()) {
      findings.add(
          "No time was lost to %sdepartures, failures or absent PCs."
              .formatted(hasSeveralStages() ? "" : "skew, "));
    }
    if (job.hasQuery()) {
      findings.addFirst(
          "Query: %s done. It reads %s of its tables' %s."
              .formatted(
                  count(job.getQuery().getStagesDone(), "stage"),
                  bytes(job.getInputBytes() - job.getQuery().getSkippedBytes()),
                  bytes(job.getInputBytes())));
    }
    if (!job.getKeptState().isEmpty()) {
      findings.addFirst("Kept state: " + JobText.reuse(job) + ".");
    }
    return findings;
  }

  private void addSkew(List<String> findings) {
    addSlowTask(findings, "map", job.getMapsDone(), figures.getMapTimes());
    addSlowTask(findings, "reducer", job.getRangesDone(), figures.getReduceTimes());
    long meanRange =
        meanOfOthers(figures.getShuffleBytes(), figures.getLargestRangeBytes(), job.getRanges());
    if (figures.getLargestRangeBytes() > SKEW * meanRange) {
      findings.add(
          "Skew: one reducer gets "
              + bytes(figures.getLargestRangeBytes())
              + " and the others' mean is "
              + bytes(meanRange)
              + ". A finer key or a combiner would spread it.");
    }
  }

  private static void addSlowTask(List<String> findings, String kind, int done, TaskTimes times) {
    long mean = meanOfOthers(times.getRunMillis(), times.getLongestRunMillis(), done);
    if (times.getLongestRunMillis() > Math.max(SKEW * mean, NOTICEABLE_MILLIS)) {
      findings.add(
          "Skew: the slowest "
              + kind
              + " computed for "
              + duration(times.getLongestRunMillis())
              + " and the others' mean is "
              + duration(mean)
              + ".");
    }
  }

  /** With no others, the largest is its own measure. */
  private static long meanOfOthers(long total, long largest, int count) {
    return count < 2 ? largest : Math.max(0, total - largest) / (count - 1);
  }

  private static void addCount(
      List<String> findings, String topic, long count, String noun, String event) {
    if (count > 0) {
      findings.add(topic + ": " + count(count, noun) + " " + event + ".");
    }
  }
}
