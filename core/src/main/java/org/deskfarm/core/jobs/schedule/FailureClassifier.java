package org.deskfarm.core.jobs.schedule;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.PeerBlocklist;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.ObjectIds;
import org.deskfarm.format.text.Splits;
import org.deskfarm.format.wire.Chunk;
import org.deskfarm.format.wire.GroupSummary;
import org.deskfarm.format.wire.Ousting;
import org.deskfarm.format.wire.ShippedFile;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.TaskFailed;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;

/**
 * What the leader makes of a failed attempt. A failure that says nothing against the task is
 * excused, and so doesn't use up the job's {@code RetryBudget}.
 */
final class FailureClassifier {
  /** From a failure in the evening until someone is at a desk. */
  static final long KEEP_MILLIS = Duration.ofHours(16).toMillis();

  /** Each such failure costs the object a bad copy, and it has no more than these. */
  private static final int EXCUSES_PER_OBJECT = 6;

  /** A job that no PC can host must fail soon, however large the office. */
  private static final int MOST_HOSTS_TRIED = 100;

  /** A PC that can't host a task has said so by then. */
  private static final long PROVING_MILLIS = 5_000;

  private record Damage(int task, long object) {}

  /** The record of a failure, and of a map whose run was sealed wrongly, if it found one. */
  record Verdict(TaskFailed.Builder failed, @Nullable Ousting ousting) {}

  private final LoggedJob job;
  private final SchedulerContext context;
  private final PeerBlocklist blocklist;
  private final Map<Damage, Integer> damage = new HashMap<>();

  /** By task, how it last failed with no rival at work, which no lock of a rival's explains. */
  private final Map<Integer, String> failedAlone = new HashMap<>();

  /** The last task that was left to other PCs, unless any has succeeded since. */
  private @Nullable TaskName unhosted;

  private long unhostedSince;

  /** Why that task failed. */
  String lastLack = "";

  // Until when a PC that was running its first map, or reduce, may only be napping.
  private long mapperAwaitedUntil = Long.MIN_VALUE;
  private long reducerAwaitedUntil = Long.MIN_VALUE;

  FailureClassifier(LoggedJob job, SchedulerContext context, PeerBlocklist blocklist) {
    this.job = job;
    this.context = context;
    this.blocklist = blocklist;
  }

  /**
   * @param contested a rival is still at work on the task
   * @param endBackups if that rival began earlier, it gets no more backups, and this is true the
   *     first time
   */
  Verdict weigh(Attempt attempt, TaskResult result, boolean contested, BooleanSupplier endBackups) {
    int task = Tasks.key(attempt.task);
    String peer = attempt.worker.name();
    TaskFailure failure = result.getFailure();
    if (failure.getBlame() == Blame.NOBODY && failure.getDamagedObject() != 0) {
      context.store.doubt(failure.getDamagedObject(), keyOfDamaged(attempt, failure));
    }
    // A run that fails its own check was sealed so, and all its copies are alike.
    Winner writer =
        failure.getBlame() == Blame.CORRUPTION && failure.getDamagedObject() != 0
            ? writerOf(failure)
            : null;
    if (context.eligible.of(job).stream().noneMatch(any -> isUntried(any, task, peer))) {
      context.eligible.callOnSpared(job);
    }
    boolean excused = true;
    if (foundDamage(attempt, failure, writer)) {
      blocklist.gaveUp(task, peer);
    } else if (blamesHost(failure, task, peer)
        && !blocklist.able(task, peer)
        && !blocklist.failsAnywhere(task)
        && (contested || othersMayDoBetter(attempt.task, peer))) {
      blocklist.bar(task, peer, context.now());
      unhostedSince = unhosted == null ? context.now() : unhostedSince;
      unhosted = attempt.task;
      lastLack = failure.getMessage();
    } else {
      // A backup may fail for want of a lock or a licence that the first attempt holds.
      excused =
          contested
              && failure.getBlame() != Blame.INPUT
              && !failure.getMessage().equals(failedAlone.get(task))
              && endBackups.getAsBoolean();
      if (!contested) {
        failedAlone.put(task, failure.getMessage());
      }
      blocklist.failed(task, peer, failure.getBlame(), context.now());
    }
    var failed =
        TaskFailed.newBuilder()
            .setTask(attempt.task)
            .setPeer(peer)
            .setAlone(context.hasOneWorker(job))
            .setExcused(excused)
            .setKeepMillis(KEEP_MILLIS)
            .setResult(result);
    return new Verdict(
        failed,
        writer == null ? null : Ousting.newBuilder().addAttempts(writer.getAttempt()).build());
  }

  void succeeded(TaskName task, String peer) {
    blocklist.succeeded(Tasks.key(task), peer, job.failedOn(task));
    failedAlone.remove(Tasks.key(task));
    unhosted = null;
  }

  /** The PCs that the job waits for, because its tasks have run on them and fail on the others. */
  List<String> awaitedHosts(Collection<Attempt> attempts) {
    TaskName task = unhosted;
    long provenBefore = context.now() - PROVING_MILLIS;
    if (task == null || unhostedSince > provenBefore) {
      return List.of();
    }
    boolean anyAtWork =
        attempts.stream()
            .filter(each -> each.task.hasRange() == task.hasRange())
            .anyMatch(
                each ->
                    each.startedAt <= provenBefore
                        || blocklist.able(Tasks.key(task), each.worker.name()));
    return anyAtWork ? List.of() : provenHosts(Tasks.key(task)).toList();
  }

  /** A PC that was running its first task of a kind may be the only one that can. */
  void left(WorkerState worker) {
    long until = context.now() + Timing.NAP_MILLIS;
    mapperAwaitedUntil = hosts(worker, false, PROVING_MILLIS) ? until : mapperAwaitedUntil;
    reducerAwaitedUntil = hosts(worker, true, PROVING_MILLIS) ? until : reducerAwaitedUntil;
  }

  /** A missing library looks like the code's fault, until another PC has run the same task. */
  private boolean blamesHost(TaskFailure failure, int task, String peer) {
    return failure.getBlame() == Blame.HOST
        || (failure.getBlame() == Blame.PROGRAM && blocklist.outdone(task, peer));
  }

  /** The PCs, present or away, that have run a task of this one's kind and may run more. */
  private Stream<String> provenHosts(int task) {
    return members().filter(pc -> blocklist.able(task, pc) && !blocklist.unable(task, pc));
  }

  /** The PCs that may yet be given a task, present or away. */
  private Stream<String> members() {
    return Stream.concat(
            context.sessionManager.present().stream().map(Session::info),
            context.store.awayPeers().stream())
        .filter(pc -> !pc.getDraining() && !pc.getQuarantined())
        .map(pc -> pc.getContact().getName())
        .filter(pc -> !context.sessionManager.isBarred(pc))
        .distinct();
  }

  private boolean hosts(WorkerState worker, boolean reduce, long leastMillis) {
    return worker.attempts.stream()
        .filter(each -> each.job == job.id() && each.task.hasRange() == reduce)
        .anyMatch(each -> context.now() - each.startedAt >= leastMillis);
  }

  /**
   * A PC that is present settles it by trying. One that is away is hoped for only briefly, as is
   * one that has yet to find a new leader, unless it has run such a task.
   */
  private boolean othersMayDoBetter(TaskName task, String failed) {
    return context.now() < (task.hasRange() ? reducerAwaitedUntil : mapperAwaitedUntil)
        || !context.sessionManager.settled()
        || context.eligible.of(job).stream()
            .anyMatch(worker -> !worker.name().equals(failed) && mayHost(worker, task))
        || provenHosts(Tasks.key(task)).findAny().isPresent();
  }

  private boolean mayHost(WorkerState worker, TaskName task) {
    int key = Tasks.key(task);
    return blocklist.able(key, worker.name())
        || (!blocklist.unable(key, worker.name())
            && (blocklist.unableCount() < MOST_HOSTS_TRIED || hosts(worker, task.hasRange(), 0)));
  }

  private boolean isUntried(WorkerState worker, int task, String justFailed) {
    return !worker.name().equals(justFailed)
        && !blocklist.unable(task, worker.name())
        && blocklist.doubt(task, worker.name(), context.now()) == 0;
  }

  /**
   * Runs that this job sealed wrongly count, since it might do so for ever. So do the attempt's own
   * objects, which have new ids each time.
   */
  private boolean foundDamage(Attempt attempt, TaskFailure failure, @Nullable Winner writer) {
    int task = Tasks.key(attempt.task);
    boolean own =
        Long.compareUnsigned(failure.getDamagedObject() - attempt.id, ObjectIds.PER_ATTEMPT) < 0;
    return failure.getDamagedObject() != 0
        && !own
        && (failure.getBlame() == Blame.NOBODY || (writer != null && writer.getKeptFrom() != 0))
        && damage.merge(new Damage(task, failure.getDamagedObject()), 1, Integer::sum)
            <= EXCUSES_PER_OBJECT;
  }

  /** Empty unless the object is one that the task reads. */
  private ByteString keyOfDamaged(Attempt attempt, TaskFailure failure) {
    Task task = job.task(attempt.id, attempt.task);
    Predicate<Chunk> damaged = chunk -> chunk.getObject().getId() == failure.getDamagedObject();
    for (int split : task.getMap().getSplitNumbersList()) {
      if (job.splits.chunks(split).stream().anyMatch(damaged)) {
        return job.splits.fileKey(split, failure.getDamagedObject());
      }
    }
    for (ShippedFile file : task.getShippedList()) {
      if (Splits.read(file.getManifest()).anyMatch(damaged)) {
        return file.getManifest().getKey();
      }
    }
    if (!task.hasReduce() || writerOf(failure) == null) {
      return ByteString.EMPTY;
    }
    return task.getStateKey().isEmpty() ? task.getKey() : task.getStateKey();
  }

  private @Nullable Winner writerOf(TaskFailure failure) {
    return job.winners
        .all()
        .filter(winner -> passedOn(winner).anyMatch(id -> id == failure.getDamagedObject()))
        .findAny()
        .orElse(null);
  }

  /** A map's runs, or a reduce's summaries. */
  private LongStream passedOn(Winner winner) {
    return winner.getTask().hasRange()
        ? winner.getOutput().getSummariesList().stream().mapToLong(GroupSummary::getId)
        : job.kept.objectsOf(winner);
  }
}
