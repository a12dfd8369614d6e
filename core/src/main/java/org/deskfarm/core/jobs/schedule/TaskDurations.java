package org.deskfarm.core.jobs.schedule;

import java.util.List;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.TaskTimes;

/** How long one phase's tasks take, and so how much sooner a fresh attempt might finish one. */
final class TaskDurations {
  /** Below this, lateness is noise: a cold process, a slow sync. */
  private static final long SLACK_MILLIS = 500;

  private static final long WORKER_START_MILLIS = 1_000;

  // With no other task to go by, a fresh attempt is taken to need this long.
  private static final long GUESSED_TRANSFER_MILLIS = 5_000;
  private static final long GUESSED_RUN_MILLIS = 30_000;

  private static final double FETCHED_BYTES_PER_MILLI = 50_000;

  /** The first of many tasks to finish are the quickest, and make nearly all others look slow. */
  private static final int FEW_ATTEMPTS = 48;

  private static final long FINISHED_PER_RUNNING = 3;

  /** Times the bytes of all finished tasks together. */
  private static final long DWARFING = 2;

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

  long count() {
    return tasks;
  }

  /** Whether the finished tasks are a fair measure of so many running ones. */
  boolean represent(int running) {
    return tasks > 0 && (running <= FEW_ATTEMPTS || tasks >= FINISHED_PER_RUNNING * running);
  }

  long meanMillis() {
    return millis / Math.max(1, tasks);
  }

  /** The time that an attempt has left in its stage, less what a fresh one would need. */
  double gainMillis(Attempt attempt, long taskBytes, boolean cold, boolean alone, long now) {
    double gain = scaledGainMillis(attempt, taskBytes, cold, now);
    // Far smaller tasks' time may be mostly a fixed cost, which scaling by bytes inflates.
    return taskBytes > DWARFING * bytes
        ? Math.max(gain, guessedGainMillis(attempt, alone, now))
        : gain;
  }

  private double scaledGainMillis(Attempt attempt, long taskBytes, boolean cold, long now) {
    double usual =
        Math.max((double) meanMillis(), (double) millis * taskBytes / Math.max(1, bytes));
    double fresh = usual + SLACK_MILLIS;
    long inStage = now - attempt.stageSince;
    if (attempt.stage == Stage.QUEUED) {
      return (double) inStage - fresh;
    } else if (attempt.stage == Stage.COMPUTING) {
      double left = Math.max(standstill(attempt, now), inStage > fresh ? byPace(attempt, now) : 0);
      return (cold && inStage > meanMillis() ? Math.max(left, WORKER_START_MILLIS) : left) - fresh;
    }
    // Where every transfer is slow, a fresh one would be too.
    double lull = Math.max(usual, 2.0 * transferMillis / tasks) + SLACK_MILLIS;
    double gain = standstill(attempt, now) - Math.min(lull, guessedTransfer(attempt));
    if (attempt.task.hasRange() && attempt.stage == Stage.FETCHING) {
      double again = Math.max(GUESSED_TRANSFER_MILLIS, usual + taskBytes / FETCHED_BYTES_PER_MILLI);
      gain = Math.max(gain, inStage / 2.0 - again);
    }
    return gain;
  }

  /**
   * How much sooner an idle peer could begin a reduce than its own, which has others to do first. A
   * PC that came late may have several waves left when all others are done.
   */
  double queueGainMillis(Attempt reduce, long taskBytes, List<Attempt> onItsPeer, int slots) {
    if (reduce.stage == Stage.COMPUTING || reduce.stage == Stage.STORING) {
      return 0;
    }
    double ahead = 0;
    for (Attempt other : onItsPeer) {
      if (other.job == reduce.job && other.id < reduce.id) {
        ahead += 1 - other.computed();
      }
    }
    double fetching = Math.max(GUESSED_TRANSFER_MILLIS, taskBytes / FETCHED_BYTES_PER_MILLI);
    return (ahead + 1 - slots) / slots * meanMillis() - fetching;
  }

  /**
   * As {@link #gainMillis}, with no other task to go by.
   *
   * @param alone all of the job's attempts are on one peer, so a slow one would never stand out
   */
  static double guessedGainMillis(Attempt attempt, boolean alone, long now) {
    return switch (attempt.stage) {
      case FETCHING, STORING -> standstill(attempt, now) - guessedTransfer(attempt);
      case COMPUTING ->
          alone && now - attempt.stageSince > GUESSED_RUN_MILLIS
              ? byPace(attempt, now) - (double) (now - attempt.stageSince)
              : 0;
      case QUEUED, UNRECOGNIZED -> 0;
    };
  }

  /** What has stood still is expected to do so for half as long again. */
  private static double standstill(Attempt attempt, long now) {
    return (now - attempt.advancedAt) / 2.0;
  }

  private static double byPace(Attempt attempt, long now) {
    return (now - attempt.stageSince) * (1.0 - attempt.fraction) / Math.max(attempt.fraction, 0.01);
  }

  private static double guessedTransfer(Attempt attempt) {
    return Math.max(GUESSED_TRANSFER_MILLIS, (attempt.stageSince - attempt.startedAt) / 2.0);
  }
}
