package org.deskfarm.core.jobs.schedule;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.layout.MapSizer;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskTimes;

/**
 * Speculative execution for one job. Each attempt gets one estimate, the time that a backup would
 * be expected to save, and those with the most share one budget of backups.
 */
final class Speculator {
  private static final long SHORT_TASK_MILLIS = 1_000;
  private static final int LEAST_BACKUPS = 24;
  private static final int TASKS_PER_BACKUP = 40;

  /** A transfer, and the wait that it begins with, take about this long. */
  private static final double TRANSFER_MILLIS = 10_000;

  /** With this many peers for each attempt, the job is so near its end that any loss delays it. */
  private static final int PEERS_PER_LAST_ATTEMPT = 8;

  private static final double TOLERATED_RISK = 0.03;

  private static final long SLOW_TRANSFER_MILLIS = 2_000;

  private record Late(Attempt attempt, double gainMillis) {}

  final TaskDurations maps = new TaskDurations();
  final TaskDurations reduces = new TaskDurations();

  private final MapSizer sizer;
  private final ToLongFunction<Attempt> bytes;

  Speculator(MapSizer sizer, ToLongFunction<Attempt> bytes) {
    this.sizer = sizer;
    this.bytes = bytes;
  }

  void finished(Attempt attempt, TaskTimes times) {
    pace(attempt.task).finished(bytes.applyAsLong(attempt), times);
  }

  /**
   * Until an attempt has computed, going by its progress or else by the job's other tasks. One that
   * stands still, such as a script that has read all its input, may do so for as long again.
   */
  double millisLeft(Attempt attempt, long now) {
    long spent = attempt.rate.spentMillis(now);
    long usual = pace(attempt.task).meanMillis();
    return attempt.fraction > 0
        ? Math.max(
            spent * (1.0 - attempt.fraction) / attempt.fraction,
            (double) (now - attempt.advancedAt))
        : spent < 2 * usual ? usual - spent : Double.POSITIVE_INFINITY;
  }

  boolean mapsAreShort() {
    return maps.count() > 0 && maps.meanMillis() < SHORT_TASK_MILLIS;
  }

  /**
   * The attempts that deserve a backup, those that gain most first.
   *
   * @param backups how many of {@code all} are backups already
   * @param eligible the attempts that may have one
   * @param excused those that wait for input which no other attempt could get either
   * @param departureRate the part of the peers that go in a second
   * @param cloned whether each of a job's last attempts has a backup from its start
   */
  List<Attempt> review(
      Collection<Attempt> all,
      long backups,
      Predicate<Attempt> eligible,
      Predicate<Attempt> excused,
      int peers,
      double departureRate,
      boolean cloned,
      long now) {
    boolean ending = (all.size() - backups) * PEERS_PER_LAST_ATTEMPT <= peers;
    boolean fewReruns = all.stream().filter(each -> each.replaces != 0).count() <= LEAST_BACKUPS;
    boolean alone = all.stream().map(each -> each.worker).distinct().limit(2).count() == 1;
    List<Attempt> chosen = new ArrayList<>();
    List<Late> late = new ArrayList<>();
    for (Attempt attempt : all) {
      if (!eligible.test(attempt)) {
        continue;
      } else if (attempt.worker.session.quiet(now)) {
        // As good as gone, so this is a retry and no backup.
        chosen.add(attempt);
        continue;
      }
      double gain =
          excused.test(attempt) ? 0 : gainMillis(attempt, all.size(), alone, attempt.asOf(now));
      // A whole band waits for the last reruns, so the loss of one would cost the job its age.
      boolean hedged = ending && !attempt.divisible;
      if ((attempt.replaces != 0 && fewReruns)
          || (hedged && exposedMillis(attempt, now) / 1_000 * departureRate > TOLERATED_RISK)
          || (hedged && (cloned || attempt.worker.session.late(now)))) {
        gain = Math.max(gain, (double) (1 + now - attempt.startedAt));
      }
      if (gain > 0) {
        late.add(new Late(attempt, gain));
      }
    }
    long tasks = Math.max(all.size(), Math.max(maps.count(), reduces.count()));
    long budget = Math.max(ending ? peers / PEERS_PER_LAST_ATTEMPT : 0, tasks / TASKS_PER_BACKUP);
    late.stream()
        .sorted(Comparator.comparingDouble(each -> -each.gainMillis))
        .limit(Math.max(0, Math.max(LEAST_BACKUPS, budget) - backups))
        .forEach(each -> chosen.add(each.attempt));
    return chosen;
  }

  private double gainMillis(Attempt attempt, int running, boolean alone, long now) {
    TaskDurations pace = pace(attempt.task);
    if (!pace.represent(running)) {
      return TaskDurations.guessedGainMillis(attempt, alone, now);
    }
    long size = bytes.applyAsLong(attempt);
    double gain = pace.gainMillis(attempt, size, !sizer.warm(attempt.worker.session), alone, now);
    return attempt.task.hasRange()
        ? Math.max(
            gain,
            pace.queueGainMillis(attempt, size, attempt.worker.attempts, attempt.worker.slots()))
        : gain;
  }

  /** For how much longer its peer's going would lose it, as far as that can be told. */
  private double exposedMillis(Attempt attempt, long now) {
    if (attempt.stage == Stage.COMPUTING) {
      return attempt.fraction > 0 ? millisLeft(attempt, now) : 0;
    }
    return inTransfer(attempt, now) ? TRANSFER_MILLIS : 0;
  }

  private static boolean inTransfer(Attempt attempt, long now) {
    if (attempt.task.hasRange() && attempt.stage == Stage.FETCHING) {
      return true;
    }
    return attempt.stage != Stage.COMPUTING && now - attempt.stageSince > SLOW_TRANSFER_MILLIS;
  }

  private TaskDurations pace(TaskName task) {
    return task.hasRange() ? reduces : maps;
  }
}
