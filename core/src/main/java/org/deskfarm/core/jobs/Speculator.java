package org.deskfarm.core.jobs;

import java.util.function.ToLongFunction;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskTimes;

/** Times one job's tasks, and says which attempts are late enough to deserve a backup. */
final class Speculator {
  private static final long SHORT_TASK_MILLIS = 1_000;
  private static final long LONG_GATHER_MILLIS = 10_000;
  private static final long SLOW_TRANSFER_MILLIS = 2_000;
  private static final int PEERS_PER_DEPARTURE = 12;
  private static final int PEERS_PER_DOUBLED = 8;

  final TaskDurations maps = new TaskDurations();
  final TaskDurations reduces = new TaskDurations();

  private final Job job;
  private final MapSizer sizer;
  private final ToLongFunction<Attempt> bytes;
  private boolean crowded;

  /** PCs keep leaving and few tasks are left, so one more loss would set the job's time. */
  private boolean doubling;

  private long backupsLeft;
  private long stuckLeft;

  Speculator(Job job, MapSizer sizer, ToLongFunction<Attempt> bytes) {
    this.job = job;
    this.sizer = sizer;
    this.bytes = bytes;
  }

  void finished(Attempt attempt, TaskTimes times) {
    pace(attempt.task).finished(bytes.applyAsLong(attempt), times);
  }

  /** Until an attempt has computed, going by its progress or else by the job's other tasks. */
  double millisLeft(Attempt attempt, long now) {
    long spent = now - attempt.stageSince;
    long usual = pace(attempt.task).meanMillis();
    return attempt.fraction > 0
        ? spent * (1.0 - attempt.fraction) / attempt.fraction
        : spent < 2 * usual ? usual - spent : Double.POSITIVE_INFINITY;
  }

  boolean mapsAreShort() {
    return maps.known() && maps.meanMillis() < SHORT_TASK_MILLIS;
  }

  /** Starts a look at all of the job's attempts, of which {@code backups} are backups already. */
  void review(int attempts, long backups, boolean inCrowd, int peers) {
    crowded = inCrowd;
    doubling =
        crowded
            && job.history.status().getFigures().getDepartedAttempts() * PEERS_PER_DEPARTURE
                >= peers
            && (attempts - backups) * PEERS_PER_DOUBLED <= peers;
    backupsLeft = (job.winners.mapsComplete() ? reduces : maps).backups(attempts) - backups;
    stuckLeft = TaskDurations.backupsOfStuck(attempts) - backups;
  }

  /**
   * Whether another peer might finish the task sooner.
   *
   * @param onOnePeer all of the job's attempts are on one peer, so a slow one would not stand out
   * @param excused it waits for input that no other attempt could get either
   */
  boolean late(Attempt attempt, boolean onOnePeer, boolean excused, long now) {
    TaskDurations pace = pace(attempt.task);
    return attempt.worker.session.quiet(now)
        || (crowded && attempt.replaces != 0 && stuckLeft-- > 0)
        || (doubling && inTransfer(attempt, now))
        || (onOnePeer && pace.deservesComparison(attempt, now))
        || (!excused && TaskDurations.stuckInTransfer(attempt, now) && stuckLeft-- > 0)
        || (((!excused && slow(attempt, now)) || gathersTooLong(attempt, now))
            && backupsLeft-- > 0);
  }

  private static boolean inTransfer(Attempt attempt, long now) {
    if (attempt.task.hasRange() && attempt.stage == Stage.FETCHING) {
      return true;
    }
    return attempt.stage != Stage.COMPUTING && now - attempt.stageSince > SLOW_TRANSFER_MILLIS;
  }

  /** In a crowd that is mostly idle by now, the cause is more often its PC than the network. */
  private boolean gathersTooLong(Attempt attempt, long now) {
    return crowded
        && attempt.task.hasRange()
        && attempt.stage == Stage.FETCHING
        && reduces.known()
        && now - attempt.stageSince > Math.max(LONG_GATHER_MILLIS, 2 * reduces.meanMillis());
  }

  private boolean slow(Attempt attempt, long now) {
    return startingCold(attempt, now)
        || pace(attempt.task).straggles(attempt, bytes.applyAsLong(attempt), now);
  }

  /** A peer that has just joined spends longer starting its worker than a short task takes. */
  private boolean startingCold(Attempt attempt, long now) {
    TaskDurations pace = pace(attempt.task);
    return attempt.stage == Stage.COMPUTING
        && !sizer.warm(attempt.worker.session)
        && pace.known()
        && pace.meanMillis() < SHORT_TASK_MILLIS / 2
        && now - attempt.stageSince > pace.meanMillis();
  }

  private TaskDurations pace(TaskName task) {
    return task.hasRange() ? reduces : maps;
  }
}
