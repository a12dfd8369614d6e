package org.deskfarm.core.jobs;

import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.TaskTimes;

/** How long one phase's tasks take, and so which running attempt deserves a backup. */
final class TaskDurations {
  /** Below this, lateness is noise: a cold process, a slow sync. */
  private static final long SLACK_MILLIS = 500;

  private static final long STUCK_MILLIS = 10_000;
  private static final long LONG_MILLIS = 30_000;

  private static final int FEW_ATTEMPTS = 48;
  private static final long FINISHED_PER_RUNNING = 3;
  private static final int TASKS_PER_BACKUP = 40;

  private long tasks;
  private long bytes;
  private long millis;
  private long transferMillis;

  void finished(long taskBytes, TaskTimes times) {
    tasks++;
    bytes += taskBytes;
    millis += times.getRunMillis();
    transferMillis += times.getFetchMillis() + times.getStoreMillis();
  }

  boolean known() {
    return tasks > 0;
  }

  /**
   * How many slow attempts may have a backup at once. The first tasks to finish are the quickest,
   * so among many they make nearly all look slow, and all those backups would only slow them more.
   */
  long backups(int running) {
    return running > FEW_ATTEMPTS && tasks < FINISHED_PER_RUNNING * running
        ? 0
        : Math.max(FEW_ATTEMPTS / 2, tasks / TASKS_PER_BACKUP);
  }

  /** If many transfers stand still at once, their own PCs are not the cause. */
  static long backupsOfStuck(int running) {
    return Math.max(FEW_ATTEMPTS / 2, running / TASKS_PER_BACKUP);
  }

  long totalMillis() {
    return millis;
  }

  long meanMillis() {
    return millis / Math.max(1, tasks);
  }

  /** Whether a fresh attempt would probably finish before this one. */
  boolean straggles(Attempt attempt, long taskBytes, long now) {
    if (!known()) {
      return false;
    }
    double usual =
        Math.max((double) meanMillis(), (double) millis * taskBytes / Math.max(1, bytes));
    long inStage = now - attempt.stageSince;
    if (attempt.stage == Stage.QUEUED) {
      return inStage > usual + SLACK_MILLIS;
    }
    // Where every transfer is slow, a backup's would be too.
    double lull =
        attempt.stage == Stage.COMPUTING ? usual : Math.max(usual, 2.0 * transferMillis / tasks);
    if (now - attempt.advancedAt > 2 * (lull + SLACK_MILLIS)) {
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
  static boolean stuckInTransfer(Attempt attempt, long now) {
    long patience = Math.max(STUCK_MILLIS, attempt.stageSince - attempt.startedAt);
    return (attempt.stage == Stage.FETCHING || attempt.stage == Stage.STORING)
        && now - attempt.advancedAt > patience;
  }
}
