package org.deskfarm.core.jobs.shuffle;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.Stage;

/**
 * When to give up a job's kept base. Every old file has records in every range, so one run that is
 * out of reach means mapping them all. The job waits for about as long as that takes.
 *
 * <p>Holders may also answer the leader and pass no data. Only the reduces can tell, so the base
 * goes too once they have tried for it in vain for long enough, on enough PCs.
 */
final class BaseReach {
  private static final long LOOK_MILLIS = 500;
  private static final long LEAST_GRACE_MILLIS = 3_000;
  private static final double MAPPED_BYTES_PER_SLOT_MILLI = 50_000;

  private static final int LEAST_READERS = 3;
  private static final long LEAST_TRYING_MILLIS = 60_000;

  /** The attempts at one range that gave up, since the last that had all its input. */
  private record VainTries(long since, Set<String> peers, Set<String> floors) {}

  private final LoggedJob job;
  private final SchedulerContext context;
  private final LostOutputs losses;
  private final Map<Integer, VainTries> vainTries = new HashMap<>();
  private boolean withheld;

  /** A run that was needed and out of reach at the last look, or 0. */
  private long missed;

  private long lookedAt = Long.MIN_VALUE / 2;
  private long reachedAt;

  BaseReach(LoggedJob job, SchedulerContext context, LostOutputs losses) {
    this.losses = losses;
    this.job = job;
    this.context = context;
    reachedAt = context.now();
  }

  /** The attempt could not fetch its input. */
  void gaveUp(Attempt attempt) {
    if (!attempt.task.hasRange()
        || job.kept.base(attempt.task.getRange()).isEmpty()
        || !context.sessionManager.settled()
        || !job.code().allMatch(chunk -> context.store.readable(chunk.getObject().getId()))) {
      return;
    }
    VainTries tries =
        vainTries.computeIfAbsent(
            attempt.task.getRange(),
            _ -> new VainTries(context.now(), new HashSet<>(), new HashSet<>()));
    tries.peers.add(attempt.worker.name());
    tries.floors.add(attempt.worker.session.floor());
    long tried = context.now() - tries.since;
    withheld |=
        tried >= StalledFetchDetector.DOUBT_MILLIS
            || (tried >= Math.max(LEAST_TRYING_MILLIS, 2 * graceMillis()) && areCredible(tries));
  }

  /** The readers may be the ill ones, and so may a whole floor of them. */
  private boolean areCredible(VainTries tries) {
    Collection<WorkerState> all = context.eligible.of(job);
    return tries.peers.size() >= Math.min(LEAST_READERS, all.size())
        && (tries.floors.size() > 1
            || all.stream().allMatch(any -> tries.floors.contains(any.session.floor())));
  }

  /** The attempt has told of its progress, or has succeeded. */
  void advanced(Attempt attempt) {
    if (attempt.task.hasRange() && (attempt.reported || attempt.stage == Stage.COMPUTING)) {
      vainTries.remove(attempt.task.getRange());
    }
  }

  /** Some of the absent PCs that the base is waiting for. */
  List<String> awaitedHolders() {
    return job.kept.hasBase() && missed != 0 && context.now() - reachedAt > LEAST_GRACE_MILLIS
        ? context.store.awayHolders(missed)
        : List.of();
  }

  boolean lost() {
    long now = context.now();
    if (!job.kept.hasBase() || now - lookedAt < LOOK_MILLIS) {
      return false;
    }
    lookedAt = now;
    missed =
        IntStream.range(0, job.winners.reduceTasks())
            .mapToObj(Tasks::reduce)
            .filter(task -> job.winners.open(task) || losses.include(task))
            .flatMap(task -> job.kept.base(task.getRange()).stream())
            .mapToLong(run -> run.getObject().getId())
            .filter(run -> !context.store.readable(run))
            .findFirst()
            .orElse(0);
    if (missed == 0 || !context.sessionManager.settled()) {
      reachedAt = now;
    }
    if (missed != 0
        && now - reachedAt < job.spec.getHolderWaitMillis()
        && losses.mayBeAsleep(missed)) {
      vainTries.clear();
      return false;
    }
    return withheld || now - reachedAt > graceMillis();
  }

  private long graceMillis() {
    double mapping =
        job.history.inputBytes() / MAPPED_BYTES_PER_SLOT_MILLI / Math.max(1, context.slots());
    return Math.clamp((long) mapping, LEAST_GRACE_MILLIS, Timing.NAP_MILLIS);
  }
}
