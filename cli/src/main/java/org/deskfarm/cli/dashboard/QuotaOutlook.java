package org.deskfarm.cli.dashboard;

import static org.deskfarm.cli.text.Units.bytes;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.deskfarm.format.ByteSizes;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.UserUsage;

/** Whether a user's quota can hold tonight's job, which is taken to be like their latest ones. */
final class QuotaOutlook {
  /** With less of a quota left than this, there is a warning whatever the jobs were. */
  private static final double LITTLE = 0.05;

  private static final long NIGHT_MILLIS = Duration.ofDays(1).toMillis();

  /** A job's failure is all that is kept of what it needed. */
  private static final Pattern REFUSAL =
      Pattern.compile(
          ("would have (?<wanted>%1$s)(?<packed> once packed)?.*? \\(now (?<files>%1$s) in files,"
                  + " (?<trash>%1$s) in the trash, (?<snapshots>%1$s) only in snapshots")
              .formatted("\\d+(?:\\.\\d)? \\w?B"));

  private QuotaOutlook() {}

  /** Empty if there is room. */
  static String warning(String user, List<UserUsage> usages, List<JobStatus> jobs) {
    return usages.stream()
        .filter(usage -> usage.getQuota().getUser().equals(user))
        .findFirst()
        .map(
            usage ->
                refusal(usage, jobs)
                    .orElseGet(() -> warning(usage, largestOfLastNight(user, jobs))))
        .orElse("");
  }

  /** If the quota has failed one of the user's latest jobs, and there is hardly more room now. */
  private static Optional<String> refusal(UserUsage usage, List<JobStatus> jobs) {
    return lastNight(usage.getQuota().getUser(), jobs, JobState.FAILED)
        .filter(job -> jobs.stream().noneMatch(other -> redeems(other, job)))
        .filter(job -> stillRefused(job.getFailure(), usage))
        .max(Comparator.comparingLong(JobStatus::getJob))
        .map(job -> "Job " + job.getJob() + " failed for the quota, and it would not fit now.");
  }

  private static boolean redeems(JobStatus later, JobStatus failed) {
    return later.getState() == JobState.COMMITTED
        && later.getJob() > failed.getJob()
        && later.getOutput().equals(failed.getOutput());
  }

  private static boolean stillRefused(String failure, UserUsage usage) {
    Matcher told = REFUSAL.matcher(failure);
    if (!told.find()) {
      return false;
    }
    double keptThen =
        size(told.group("files")) + size(told.group("trash")) + size(told.group("snapshots"));
    long kept = usage.getFiles() + usage.getTrash() + usage.getSnapshots();
    if (!usage.getQuota().hasBytes()) {
      return told.group("packed") != null && kept >= (1 - LITTLE) * keptThen;
    }
    // The message rounds its sizes, and the job was stopped before it had written all.
    return kept + size(told.group("wanted")) - keptThen
        > (1 - LITTLE) * usage.getQuota().getBytes();
  }

  private static double size(String spelt) {
    String[] parts = spelt.split(" ", 2);
    return Double.parseDouble(parts[0])
        * Math.pow(1_000, ByteSizes.PREFIXES.indexOf(parts[1].charAt(0)) + 1);
  }

  /** What is temporary is tonight's job itself, or gives way to it. */
  private static String warning(UserUsage usage, Optional<JobStatus> job) {
    long kept = usage.getFiles() + usage.getTrash() + usage.getSnapshots();
    long limit = usage.getQuota().getBytes();
    if (usage.hasPackedLimit()) {
      // The default goes by packed bytes, and more of the user's data would pack like the rest.
      double packing = (double) (kept + usage.getTemporary() + 1) / (usage.getPacked() + 1);
      limit = (long) (packing * usage.getPackedLimit());
    } else if (!usage.getQuota().hasBytes()) {
      return "";
    }
    long room = Math.max(0, limit - kept);
    Optional<JobStatus> larger = job.filter(each -> need(each) > room);
    if (larger.isEmpty() && room >= LITTLE * limit) {
      return "";
    }
    return "Only %s is left of the quota%s."
        .formatted(
            bytes(room),
            larger
                .map(each -> ", and job " + each.getJob() + " needed " + bytes(need(each)))
                .orElse(""));
  }

  private static Optional<JobStatus> largestOfLastNight(String user, List<JobStatus> jobs) {
    return lastNight(user, jobs, JobState.COMMITTED)
        .max(Comparator.comparingLong(QuotaOutlook::need));
  }

  private static Stream<JobStatus> lastNight(String user, List<JobStatus> jobs, JobState state) {
    List<JobStatus> own =
        jobs.stream()
            .filter(job -> job.getUser().equals(user) && !job.getOutput().isEmpty())
            .filter(job -> job.getState() == state || job.getState() == JobState.COMMITTED)
            .toList();
    long latest = own.stream().mapToLong(JobStatus::getSubmittedMillis).max().orElse(0);
    return own.stream()
        .filter(job -> job.getState() == state && latest - job.getSubmittedMillis() < NIGHT_MILLIS);
  }

  /** The shuffle counts until the commit, and an output that is replaced goes to the trash. */
  private static long need(JobStatus job) {
    return job.getFigures().getOutputBytes() + job.getFigures().getShuffleBytes();
  }
}
