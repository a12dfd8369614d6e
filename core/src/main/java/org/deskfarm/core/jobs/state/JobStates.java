package org.deskfarm.core.jobs.state;

import java.util.List;
import java.util.Locale;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.JobStatusOrBuilder;
import org.deskfarm.format.wire.Refusal.Reason;

/** The words for a job's state, which scripts depend on. */
public final class JobStates {
  public static final List<String> UNFINISHED = List.of("waiting", "running");
  public static final List<String> ALL =
      List.of("waiting", "running", "committed", "failed", "cancelled");

  /** In a job's obstacle, a task's own words follow this. */
  public static final String LAST_FAILURE = ". The last failure: ";

  private JobStates() {}

  public static String word(JobStatusOrBuilder job) {
    return job.getWaiting() ? "waiting" : job.getState().name().toLowerCase(Locale.ROOT);
  }

  /** Why a job that isn't suspended can't be retried. */
  public static Refused notRetryable(JobStatus job) {
    String why =
        job.getState() != JobState.FAILED
            ? "it is " + word(job) + ", and only a failed job can be"
            : (job.getNotRetryable().isEmpty()
                    ? "none of its work was kept"
                    : job.getNotRetryable())
                + "; submit it again";
    return new Refused(Reason.INVALID, "job " + job.getJob() + " can't be retried: " + why);
  }

  /** Refuses a job that {@code --after} names, if it has ended without committing. */
  public static void requireFollowable(JobStatusOrBuilder earlier) {
    if (earlier.getState() != JobState.RUNNING && earlier.getState() != JobState.COMMITTED) {
      throw new Refused(
          Reason.INVALID,
          "--after names job %d, which is %s and won't commit"
              .formatted(earlier.getJob(), word(earlier)));
    }
  }
}
