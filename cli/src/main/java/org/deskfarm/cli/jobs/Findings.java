package org.deskfarm.cli.jobs;

import static org.deskfarm.cli.text.Units.bytes;
import static org.deskfarm.cli.text.Units.count;
import static org.deskfarm.cli.text.Units.duration;

import java.util.ArrayList;
import java.util.List;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobStatus;

/** What {@code job explain} says in words: what the table shows, and what befell the job. */
final class Findings {
  private static final long LEAST_WAIT_MILLIS = 100;

  private Findings() {}

  static List<String> of(JobStatus job) {
    JobFigures figures = job.getFigures();
    List<String> findings = new ArrayList<>();
    PhaseFindings.of(PhaseView.of(job)).forEach(findings::add);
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
    absent =
        Math.max(
            absent, PhaseView.of(job).stream().mapToLong(PhaseFindings::awaitedAbsentMillis).sum());
    if (absent >= LEAST_WAIT_MILLIS) {
      findings.add(
          "Absence: about %s lost with up to %s away or without slots."
              .formatted(duration(absent), count(Math.max(1, figures.getMostAbsentPeers()), "PC")));
    }
    if (figures.getRetries() > 0) {
      findings.add(
          "Retries: %s passed between %s and `job retry`."
              .formatted(
                  duration(figures.getSuspendedMillis()), count(figures.getRetries(), "failure")));
    }
    addCount(findings, "Departures", figures.getDepartedAttempts(), "attempt", "lost with a PC");
    // Only those who are shown the recipe may read the logs.
    String failed = job.hasRecipe() ? "failed; see `job logs`" : "failed";
    addCount(findings, "Failures", figures.getFailedAttempts(), "attempt", failed);
    addCount(findings, "Stragglers", figures.getBackupAttempts(), "speculative attempt", "started");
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
    if (job.getQuery().getStepwise()) {
      findings.addFirst("Memory: " + JobText.STEPWISE + ".");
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

  private static void addCount(
      List<String> findings, String topic, long count, String noun, String event) {
    if (count > 0) {
      findings.add(topic + ": " + count(count, noun) + " " + event + ".");
    }
  }
}
