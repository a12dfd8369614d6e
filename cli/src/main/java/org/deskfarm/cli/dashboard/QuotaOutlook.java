package org.deskfarm.cli.dashboard;

import static org.deskfarm.cli.text.Units.bytes;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.UserUsage;

/** Whether a user's quota can hold tonight's job, which is taken to be like their latest ones. */
final class QuotaOutlook {
  /** With less of a quota left than this, there is a warning whatever the jobs were. */
  private static final double LITTLE = 0.05;

  private static final long NIGHT_MILLIS = Duration.ofDays(1).toMillis();

  private QuotaOutlook() {}

  /** Empty if there is room. */
  static String warning(String user, List<UserUsage> usages, List<JobStatus> jobs) {
    return usages.stream()
        .filter(usage -> usage.getQuota().getUser().equals(user))
        .findFirst()
        .map(usage -> warning(usage, largestOfLastNight(user, jobs)))
        .orElse("");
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
    List<JobStatus> own =
        jobs.stream()
            .filter(job -> job.getUser().equals(user) && job.getState() == JobState.COMMITTED)
            .filter(job -> !job.getOutput().isEmpty())
            .toList();
    long latest = own.stream().mapToLong(JobStatus::getSubmittedMillis).max().orElse(0);
    return own.stream()
        .filter(job -> latest - job.getSubmittedMillis() < NIGHT_MILLIS)
        .max(Comparator.comparingLong(QuotaOutlook::need));
  }

  /** The shuffle counts until the commit, and an output that is replaced goes to the trash. */
  private static long need(JobStatus job) {
    return job.getFigures().getOutputBytes() + job.getFigures().getShuffleBytes();
  }
}
