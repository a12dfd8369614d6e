package org.deskfarm.core.jobs.state;

import java.util.Collection;
import java.util.Optional;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Refused;
import org.deskfarm.core.store.state.FileList;
import org.deskfarm.format.wire.Admitted;
import org.deskfarm.format.wire.JobState;
import org.deskfarm.format.wire.Refusal.Reason;
import org.deskfarm.format.wire.Submission;
import org.deskfarm.format.wire.SubmitJob;

/**
 * Decides a submit that protocol 1 logged, which holds the command and not its outcome. Those
 * records must give the jobs that they gave then, so no rule or number here may ever change.
 */
final class LegacyAdmission {
  private LegacyAdmission() {}

  /** The earlier job that the token stands for. */
  static Optional<JobHistory> joined(
      SubmitJob job, Identity user, Collection<JobHistory> histories) {
    return histories.stream()
        .filter(each -> each.state() == JobState.RUNNING || each.state() == JobState.COMMITTED)
        .filter(each -> !job.getToken().isEmpty() && job.getToken().equals(each.token()))
        .filter(each -> user.name().equals(each.user()))
        .findFirst();
  }

  static void check(SubmitJob job, int running) {
    if (running >= 1_000) {
      throw new Refused(Reason.UNAVAILABLE, "1000 jobs are running already");
    }
    if (job.getReducers() < 0 || job.getReducers() > 10_000) {
      throw new Refused(Reason.INVALID, "the number of reducers must be from 0 to 10000");
    }
    int least = job.getInputsCount() == 0 ? 1 : 0;
    if (job.getMaps() < least || job.getMaps() > 1_000_000) {
      throw new Refused(Reason.INVALID, "the number of maps must be from " + least + " to 1000000");
    }
    if (!job.getPartSuffix().matches("[\\w.-]{0,20}")) {
      throw new Refused(Reason.INVALID, "a part file's name can't end in " + job.getPartSuffix());
    }
  }

  static Admitted size(Submission submission, FileList input) {
    SubmitJob job = submission.getJob();
    boolean hasInput = job.getInputsCount() > 0;
    long bytes = input.bytes();
    int slots = Math.max(1, submission.getSlots());
    long mapBytes = job.getMaps() > 0 ? bytes / job.getMaps() : Math.max(64_000_000, bytes / 9_000);
    int reduces = Math.min(3 * slots, hasInput ? Math.clamp(mapBytes / 64_000, 128, 2_000) : 2_000);
    int reducers =
        job.hasReducers() ? job.getReducers() : Math.clamp(bytes / 16_000_000, 1, reduces);
    int ranges = hasInput ? (int) Math.min(reduces, bytes / 4_000_000) : reduces;
    return Admitted.newBuilder()
        .setReducers(reducers)
        .setSliceBytes(
            job.getMaps() > 0 ? Math.max(1, mapBytes) : Math.max(4_000_000, bytes / slots))
        .setWantedRanges(job.getIndependentKeys() && reducers > 0 && ranges > 1 ? ranges : 0)
        .build();
  }
}
