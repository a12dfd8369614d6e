package org.deskfarm.core.jobs.state;

import org.deskfarm.format.wire.JobImage;
import org.deskfarm.format.wire.SubmitJob;

/** A job that waits for others to commit. Its output is reserved and its code pinned. */
public record WaitingJob(JobHistory history, SubmitJob spec) {
  JobImage.Builder image() {
    return history.image().setSpec(spec);
  }

  WaitingJob withPriority(int priority) {
    return new WaitingJob(history, spec.toBuilder().setPriority(priority).build());
  }
}
