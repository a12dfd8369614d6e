package org.deskfarm.core.jobs;

import org.deskfarm.format.wire.Stage;

/** How long one phase's tasks take, and so which running attempt deserves a backup. */
final class Pace {
  /** Below this, lateness is noise: a cold process, a slow sync. */
  private static final long SLACK_MILLIS = 500;

  private static final long STUCK_MILLIS = 10_000;
  private static final long LONG_MILLIS = 30_000;

  private long tasks;
  private long bytes;
  private long millis;

  void finished(long taskBytes, long runMillis) {
    tasks++;
    bytes += taskBytes;
    millis += runMillis;
  }

  boolean known() {
    return tasks > 0;
  }

  long meanMillis() {
    return millis / Math.max(1, tasks);
  }

  /** Whether a fresh attempt would probably finish before this one. */
  boolean straggles(Attempt attempt, long taskBytes, long now) {
    if (stuckInTransfer(attempt, now)) {
      return true;
    }
    if (!known()) {
      return false;
    }
    double usual =
        Math.max((double) meanMillis(), (double) millis * taskBytes / Math.max(1, bytes));
    long inStage = now - attempt.stageSince;
    if (attempt.stage == Stage.QUEUED) {
      return inStage > usual + SLACK_MILLIS;
    }
    if (now - attempt.advancedAt > 2 * (usual + SLACK_MILLIS)) {
      return true;
    }
    double remaining = inStage * (1 - attempt.fraction) / Math.max(attempt.fraction, 0.01);
    return attempt.stage == Stage.COMPUTING
        && inStage > usual + SLACK_MILLIS
        && remaining > usual + SLACK_MILLIS;
  }

  /** A long task with no other to go by may be slow only because its PC is. */
  boolean deservesComparison(Attempt attempt, long now) {
    return !known()
        && attempt.stage == Stage.COMPUTING
        && now - attempt.stageSince > LONG_MILLIS
        && attempt.fraction < 0.5;
  }

  /** This needs no other task to go by: there may be none, or only empty ones. */
  private static boolean stuckInTransfer(Attempt attempt, long now) {
    long patience = Math.max(STUCK_MILLIS, attempt.stageSince - attempt.startedAt);
    return (attempt.stage == Stage.FETCHING || attempt.stage == Stage.STORING)
        && now - attempt.advancedAt > patience;
  }
}
