package org.deskfarm.core.jobs.schedule;

import java.util.Collection;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.state.JobStates;
import org.deskfarm.format.wire.Stage;

/**
 * Notices a job that is busy but gets nowhere: its attempts are lost or stand still, and no more
 * tasks are won. A long task is no stall, as long as it lives and works.
 */
final class JobStallDetector {
  private static final long PATIENCE_MILLIS = 120_000;

  /** An attempt that has lasted this long is not one of a series of doomed ones. */
  private static final long LASTING_MILLIS = PATIENCE_MILLIS / 2;

  private int mostWon;
  private long madeAt;
  private int lost;
  private long idleSince = Long.MAX_VALUE;
  private String lastFailure = "";

  JobStallDetector(long now) {
    madeAt = now;
  }

  /** An attempt has ended without a result. */
  void lostAttempt() {
    lost++;
  }

  void failed(String why) {
    lastFailure = why;
  }

  /** {@code won} is how many tasks have a winner. */
  void review(int won, Collection<Attempt> attempts, long now) {
    // With no attempts at all it waits for slots or input, which is told in other ways.
    if (won > mostWon
        || (attempts.isEmpty() && lost == 0)
        || attempts.stream().anyMatch(attempt -> lastsAndWorks(attempt, now))) {
      mostWon = Math.max(mostWon, won);
      madeAt = now;
      lost = 0;
      lastFailure = "";
    }
  }

  /** {@code idle}: it has no attempt, and no known reason for that. */
  void idle(boolean idle, long now) {
    idleSince = idle ? Math.min(idleSince, now) : Long.MAX_VALUE;
  }

  /** For people. Empty while the job makes headway. */
  String obstacle(long now) {
    if (now - madeAt < PATIENCE_MILLIS) {
      return idleSince > now - PATIENCE_MILLIS
          ? ""
          : "no PC has taken any of its tasks for %d minutes, though all are idle"
              .formatted((now - idleSince) / 60_000);
    }
    return "it has made no headway for %d minutes: %s"
        .formatted(
            (now - madeAt) / 60_000,
            lost == 0
                ? "its transfers stand still"
                : lost
                    + " attempts ended without a result"
                    + (lastFailure.isEmpty()
                        ? ", as when PCs keep losing touch"
                        : JobStates.LAST_FAILURE + lastFailure));
  }

  private static boolean lastsAndWorks(Attempt attempt, long now) {
    return now - attempt.startedAt >= LASTING_MILLIS
        && (attempt.stage == Stage.COMPUTING
            || attempt.stage == Stage.QUEUED
            || now - attempt.advancedAt < LASTING_MILLIS);
  }
}
