package org.deskfarm.core.jobs.schedule;

import java.util.EnumSet;
import java.util.Set;
import org.deskfarm.core.jobs.state.StageIds;
import org.deskfarm.format.wire.JobStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells an operator of jobs, in the leader's log. Users' own text is left out: it could forge
 * lines.
 */
final class JobEventLog {
  private static final Logger log = LoggerFactory.getLogger(JobEventLog.class);

  /** What a job passes on its way. */
  enum Milestone {
    LAID_OUT("has its layout"),
    DEALT("has its first task from this leader"),
    WON("has its first result under this leader"),
    MAPPED("has all its maps"),
    FINISHED("has all its results"),
    ANNOUNCED("is known to its holders as committed");

    private final String text;

    Milestone(String text) {
      this.text = text;
    }
  }

  private final long job;
  private final Set<Milestone> passed = EnumSet.noneOf(Milestone.class);

  JobEventLog(long job) {
    this.job = job;
  }

  /** Only the first time counts. */
  void passed(Milestone milestone) {
    if (passed.add(milestone) && !StageIds.isStage(job)) {
      log.info("Job {} {}", job, milestone.text);
    }
  }

  static void announce(JobStatus job) {
    if (StageIds.isStage(job.getJob())) {
      return;
    }
    String which = "Job " + job.getJob() + " of " + job.getUser();
    double seconds = job.getElapsedMillis() / 1e3;
    switch (job.getState()) {
      case RUNNING -> log.info("{} is running, on {} MB", which, job.getInputBytes() / 1_000_000);
      case COMMITTED ->
          log.info(
              "{} committed after {} s; {} of its attempts left with their PCs",
              which,
              seconds,
              job.getFigures().getDepartedAttempts());
      case FAILED ->
          log.warn(
              "{} failed after {} s; see `deskfarm job logs {}`", which, seconds, job.getJob());
      case CANCELLED -> log.info("{} was cancelled after {} s", which, seconds);
      case UNRECOGNIZED -> {}
    }
  }
}
