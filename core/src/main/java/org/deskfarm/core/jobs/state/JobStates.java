package org.deskfarm.core.jobs.state;

import java.util.List;
import java.util.Locale;
import java.util.Set;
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

  /** A name is by default the command, and what tasks say may quote it or their records. */
  private static final Set<String> PUBLIC =
      Set.of(
          """
          job user priority state submitted_millis elapsed_millis input_bytes mapped_bytes maps_done
          reducers reducers_done running_attempts progress figures ranges ranges_done split_groups
          input_files left_out_total after waiting deadline_millis millis_left late
          retry_until_millis splits warning
          """
              .split("\\s+"));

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

  /** What any user may see of a job. A field that isn't named here stays its owner's. */
  public static JobStatus.Builder forOthers(JobStatus job) {
    var shown = JobStatus.newBuilder();
    job.getAllFields()
        .forEach(
            (field, value) -> {
              if (PUBLIC.contains(field.getName())) {
                shown.setField(field, value);
              }
            });
    shown.getFiguresBuilder().clearCounters();
    if (job.hasQuery()) {
      shown.setQuery(job.getQuery().toBuilder().clearAnswer());
    }
    String hidden = "only " + job.getUser() + " and administrators may see";
    if (job.hasStall()) {
      shown
          .getStallBuilder()
          .setChunks(job.getStall().getChunks())
          .addAllAbsentPeers(job.getStall().getAbsentPeersList())
          .setObstacle(job.getStall().getObstacle().isEmpty() ? "" : "of something that " + hidden);
    }
    return shown.setFailure(job.getState() == JobState.FAILED ? hidden + " why" : job.getFailure());
  }
}
