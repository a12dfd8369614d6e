package org.deskfarm.core.jobs.schedule;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.wire.Span;
import org.deskfarm.format.wire.Stage;

/**
 * Keeps a job within {@code --at-once}. An attempt has a licence for as long as it may be running,
 * which is longer than the leader knows of it. See journal/vendors-programs.md.
 */
final class Licences {
  /** A peer allows a task two seconds to stop, and then kills its worker. */
  private static final long STOPPING_MILLIS = 3_000;

  /** A peer that is cut off stops the task itself, and may have heard a deposed leader last. */
  private static final long CUT_OFF_MILLIS = Timing.LICENCE_MILLIS + 10_000;

  private final int most;
  private final SchedulerContext context;
  private final RunningAttempts attempts;

  /** By attempt that was given up: when it has surely ended. */
  private final Map<Long, Long> endedBy = new HashMap<>();

  /** Those that an earlier leader may have given out, and that no peer has brought to this one. */
  private int unseen;

  private final long unseenUntil;

  Licences(LoggedJob job, SchedulerContext context, RunningAttempts attempts) {
    most = job.spec.getAtOnce();
    this.context = context;
    this.attempts = attempts;
    unseen = job.leaseOf(context.mark) == 0 ? most : 0;
    unseenUntil = context.now() + CUT_OFF_MILLIS;
  }

  boolean limited() {
    return most > 0;
  }

  boolean anyFree() {
    if (!limited()) {
      return true;
    }
    endedBy.values().removeIf(time -> time <= context.now());
    unseen = context.now() < unseenUntil ? unseen : 0;
    return attempts.all().size() + endedBy.size() + unseen < most;
  }

  /** How many of so many tasks could run at once. */
  long capped(long tasks) {
    return limited() ? Math.min(most, tasks) : tasks;
  }

  void givenUp(Attempt attempt) {
    if (limited() && attempt.stage != Stage.STORING && !attempt.reported) {
      boolean unheard =
          attempt.setback == Span.Outcome.DEPARTED || attempt.worker.session.late(context.now());
      endedBy.put(attempt.id, context.now() + (unheard ? CUT_OFF_MILLIS : STOPPING_MILLIS));
    }
  }

  /**
   * A peer has brought an attempt to this leader. Returns false if its licence has gone to another
   * meanwhile, as when its PC has slept, and it must stop. One that has {@code computed} needs
   * none.
   */
  boolean adopt(long attempt, boolean computed) {
    boolean free = anyFree();
    if (endedBy.remove(attempt) != null) {
      return true;
    } else if (unseen > 0) {
      unseen--;
      return true;
    } else if (!free && !computed) {
      endedBy.put(attempt, context.now() + STOPPING_MILLIS);
      return false;
    }
    return true;
  }

  /** Its peer has said that it is over. */
  void ended(long attempt) {
    endedBy.remove(attempt);
  }

  /** The attempts that stand still in a transfer, and leave no licence for a rival to do better. */
  List<Attempt> stuck() {
    return anyFree()
        ? List.of()
        : attempts.all().stream()
            .filter(each -> !each.reported && each.stuck(context.now()))
            .toList();
  }

  /** Reduces that wait for a map must not keep it from running. */
  void makeWayForMap() {
    if (limited() && attempts.all().size() >= most) {
      attempts.all().stream()
          .filter(each -> each.task.hasRange() && each.stage == Stage.FETCHING && !each.reported)
          .max(Comparator.comparingLong(each -> each.id))
          .ifPresent(attempts::discard);
    }
  }
}
