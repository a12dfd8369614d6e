package org.deskfarm.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.deskfarm.core.env.Refused;
import org.deskfarm.core.env.Requests;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.Refusal;
import org.junit.jupiter.api.Test;

final class AwaitedJobsTest implements Jobs.Watcher {
  private final Requests leader =
      _ -> {
        throw new Refused(Refusal.Reason.NOT_FOUND, "there is no job 7");
      };
  private final Jobs jobs = new Jobs(leader, null, "ann");
  private final JobStatus.Builder job = JobStatus.newBuilder().setJob(7);

  @Test
  void oneThatIsForgottenDuringTheWaitHasAnUnknownOutcome() {
    assertThatThrownBy(() -> jobs.await(job.setSubmittedMillis(1).build(), this))
        .isInstanceOf(Requests.Unreachable.class)
        .hasMessageContaining("may or may not have committed");
  }

  @Test
  void oneThatWasNeverSeenIsRefused() {
    assertThatThrownBy(() -> jobs.await(job.build(), this)).isInstanceOf(Refused.class);
  }

  @Override
  public void running(JobStatus status) {}

  @Override
  public void outOfTouch(String cause) {}
}
