package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.deskfarm.format.wire.JobRecord;
import org.deskfarm.format.wire.JobStatus;
import org.deskfarm.format.wire.StartAttempt;
import org.deskfarm.format.wire.TaskFailed;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskWon;
import org.deskfarm.format.wire.Winner;

/** Checks what must never be undone: a copy that is counted on, and a task that has been won. */
final class Fences {
  /** Ample for a running peer on a sound network to find the leader and have its copies counted. */
  private static final long REACHABLE_MILLIS = 5_000;

  private final Office office;

  /** By job, the tasks that the log has a result for. It saves looking for winners in vain. */
  private final Map<Long, List<TaskName>> reported = new HashMap<>();

  /** By job, the winning attempts of the maps that have been ordered again. */
  private final Map<Long, Set<Long>> rerun = new HashMap<>();

  Fences(Office office) {
    this.office = office;
  }

  /** A needed object loses only copies that the log has given up, and keeps three. */
  void deleted(long object, String peer) {
    if (office.ledger.needs(object)) {
      String deed = "promise 1: " + peer + " deleted " + TrialLog.object(object);
      office.trace.require(office.contents.safe(object), deed, "and left it short of copies");
      // What the log counts may be the copy on this PC's clone.
      boolean cloned = office.pcs.stream().filter(pc -> pc.name().equals(peer)).count() > 1;
      office.trace.require(
          cloned || !office.history.books().holders.getOrDefault(object, List.of()).contains(peer),
          deed,
          "though the log counts on that copy");
    }
  }

  /** Promise 4. */
  void ordered(StartAttempt order) {
    if (order.getName().getCheck()) {
      return;
    }
    for (Winner winner : rivals(order.getTask().getJob(), order.getName())) {
      office.trace.require(
          winner.getOutput().getRunsCount() == 0
              || !Books.objects(winner).stream().allMatch(this::longReachable),
          "promise 4: the finished map",
          winner,
          "runs again, though its output is in reach");
      if (winner.getTask().equals(order.getName()) && !winner.getTask().hasRange()) {
        requireCounted(order.getTask().getJob(), winner);
      }
    }
  }

  /** Or the count would die with a leader, and the job's report would hide a rerun. */
  private void requireCounted(long job, Winner map) {
    Set<Long> maps = rerun.computeIfAbsent(job, _ -> new HashSet<>());
    maps.add(map.getAttempt());
    JobStatus logged = requireNonNull(office.history.books().jobs.get(job)).getStatus();
    office.trace.require(
        logged.getFigures().getFinishedMapsRerun() >= maps.size(),
        "promise 4: the finished map",
        map,
        "runs again, and the log has not counted that");
  }

  /** Promise 5: a departure never counts as a failure. */
  void requireRealFailure(JobRecord record) {
    TaskFailed logged = record.getFailed();
    // A PC refuses a task that needs more memory than it allows without beginning it.
    long allowance = office.named(logged.getPeer()).info.getTaskMemoryBytes();
    office.trace.require(
        (allowance > 0
                && allowance
                    < office.ledger.jobs.spec(record.getJob()).getProgram().getMemoryBytes())
            || office.attempts.stream()
                .filter(each -> each.task.getJob() == record.getJob() && each.failed())
                .anyMatch(
                    each ->
                        each.name.equals(logged.getTask())
                            && each.pc.name().equals(logged.getPeer())),
        "promise 5: no such attempt has failed:",
        record);
  }

  /** The winners that this record, which is about to be applied, must leave in place. */
  List<Winner> incumbents(JobRecord record) {
    if (!record.hasWon()) {
      return List.of();
    }
    TaskWon victory = record.getWon();
    TaskName task = victory.getAttempt().getTask();
    List<Winner> rivals = rivals(record.getJob(), task);
    reported.computeIfAbsent(record.getJob(), _ -> new ArrayList<>()).add(task);
    return rivals.stream().filter(rival -> rival.getAttempt() != victory.getReplaces()).toList();
  }

  void requireStanding(long job, List<Winner> incumbents) {
    if (!incumbents.isEmpty() && office.ledger.outcome(job) == null) {
      office.trace.require(
          office.history.books().winners(job).containsAll(incumbents),
          "a late attempt put out the winner",
          incumbents.getFirst());
    }
  }

  private List<Winner> rivals(long job, TaskName task) {
    if (reported.getOrDefault(job, List.of()).stream().noneMatch(other -> overlap(task, other))) {
      return List.of();
    }
    return office.history.books().winners(job).stream()
        .filter(winner -> overlap(task, winner.getTask()))
        .toList();
  }

  private static boolean overlap(TaskName one, TaskName other) {
    boolean apart =
        one.getBands() != 0 && other.getBands() != 0 && (one.getBands() & other.getBands()) == 0;
    return one.equals(other)
        || (!apart && !Collections.disjoint(one.getSplitsList(), other.getSplitsList()));
  }

  private boolean longReachable(long object) {
    return office.wiring.soundMillis() >= REACHABLE_MILLIS
        && office.contents.holders(object).stream()
            .anyMatch(
                pc ->
                    pc.steadyMillis() >= REACHABLE_MILLIS
                        && !office.dropsStreams(pc.name())
                        && !pc.disk.unlistable);
  }
}
