package org.deskfarm.core.jobs.schedule;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.SplitIndex;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.PurityVerdict;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskResult;
import org.jspecify.annotations.Nullable;

/**
 * Has a few of an incremental job's kept splits mapped again, and compares their hashes with the
 * kept ones. That catches a map which has changed for much of the input, and can miss one that has
 * changed for little of it, unless it {@link TaskResult#getHermeticFailure needs} an outside file
 * or server. There is no verdict until a split has been compared. A new leader draws its own
 * splits.
 */
final class PurityCheck {
  private static final int LEAST_SPLITS = 2;
  private static final int USUAL_SPLITS = 16;
  private static final int MOST_SPLITS = 256;
  private static final int SLOTS_PER_SPLIT = 4;
  private static final long REDRAW_MILLIS = 1_000;

  /** The splits come to this much, or to this part of what is reused. */
  private static final long LEAST_BYTES = 32_000_000;

  private static final int REUSED_PART = 200;

  /** If the usual number come to less than that, more are mapped if they can start this soon. */
  private static final long FURTHER_MILLIS = 30_000;

  /** For so long a split is offered only to its holders. */
  private static final long LOCAL_MILLIS = 500;

  /**
   * Once all else is done, a check that takes this long gets a backup, and so on ever more rarely.
   */
  private static final long FIRST_BACKUP_MILLIS = 10_000;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final SplitIndex index;

  /** The splits that have yet to be compared, and those of them that no attempt has. */
  private final Set<Integer> open = new HashSet<>();

  private final Set<Integer> waiting = new LinkedHashSet<>();

  /** Those of the open splits that may be left out. They wait until a first one is compared. */
  private final Set<Integer> further = new LinkedHashSet<>();

  /** What the last draw found out of reach, if it found nothing else. */
  private final List<Integer> stranded = new ArrayList<>();

  /** By split, the PCs on which its map has failed, and whether the job was to blame. */
  private final Map<Integer, Map<String, Boolean>> failures = new HashMap<>();

  private long drawnAt = Long.MIN_VALUE / 2;
  private long backupAt = Long.MAX_VALUE;
  private String differing = "";
  private String hermeticFailure = "";
  private boolean compared;

  PurityCheck(LoggedJob job, SchedulerContext context, SplitIndex index) {
    this.job = job;
    this.context = context;
    this.index = index;
  }

  boolean hasWork() {
    return job.kept.unchecked() && (drawDue() || !waiting.isEmpty());
  }

  boolean anyFailure() {
    return !failures.isEmpty();
  }

  @Nullable TaskName next(WorkerState worker) {
    if (!hasWork()) {
      return null;
    } else if (drawDue()) {
      draw();
    }
    boolean anywhere = context.now() - drawnAt >= LOCAL_MILLIS;
    return waiting.stream()
        .filter(split -> !failures.getOrDefault(split, Map.of()).containsKey(worker.name()))
        .filter(split -> anywhere || index.onMachineOf(split, worker))
        .findFirst()
        .map(split -> TaskName.newBuilder().setSample(true).setCheck(true).addSplits(split).build())
        .orElse(null);
  }

  void started(TaskName task) {
    waiting.remove(task.getSplits(0));
    further.remove(task.getSplits(0));
  }

  void ended(TaskName task) {
    if (open.contains(task.getSplits(0))) {
      waiting.add(task.getSplits(0));
    }
  }

  /** The splits that the check waits for, since it can read none. */
  List<Integer> stranded() {
    return job.kept.unchecked() ? stranded : List.of();
  }

  static boolean blamesMap(TaskResult result) {
    TaskFailure.Blame blame = result.getFailure().getBlame();
    return result.hasFailure()
        && (blame == TaskFailure.Blame.PROGRAM || blame == TaskFailure.Blame.INPUT);
  }

  /** A map that now fails on two PCs has changed as much as one that emits other records. */
  void reported(AttemptDone done, String peer) {
    int split = done.getTask().getSplits(0);
    TaskResult result = done.getResult();
    if (result.hasOutput()) {
      List<Long> hashes = result.getOutput().getSplitHashesList();
      if (hashes.size() != 1 || !job.kept.emitsAsBefore(split, hashes.getFirst())) {
        differing = job.splits.path(split);
      } else if (!result.getHermeticFailure().isEmpty()) {
        differing = job.splits.path(split);
        hermeticFailure = result.getHermeticFailure();
      }
      compared = true;
      open.remove(split);
      waiting.remove(split);
      failures.remove(split);
      waiting.addAll(further);
    } else if (result.hasFailure() && open.contains(split)) {
      Map<String, Boolean> failed = failures.computeIfAbsent(split, _ -> new HashMap<>());
      failed.put(peer, blamesMap(result));
      if (Collections.frequency(failed.values(), true) >= 2) {
        differing = job.splits.path(split);
      }
    }
  }

  @Nullable PurityVerdict dueVerdict() {
    if (!job.kept.unchecked()) {
      return null;
    }
    long now = context.now();
    if (now - drawnAt >= FURTHER_MILLIS) {
      open.removeAll(further);
    }
    // Holders may still be on their way to a leader that is new.
    if (context.sessionManager.settled()) {
      open.removeIf(split -> !index.readable(split));
    }
    waiting.retainAll(open);
    further.retainAll(open);
    failures.keySet().retainAll(open);
    List.copyOf(failures.keySet()).forEach(this::reviewFailures);
    if (now >= backupAt) {
      waiting.addAll(open);
      backupAt = Long.MAX_VALUE;
    }
    if (job.winners.complete() && backupAt == Long.MAX_VALUE && !open.isEmpty()) {
      backupAt = now + Math.max(now - drawnAt, FIRST_BACKUP_MILLIS);
    }
    return (compared && open.isEmpty()) || !differing.isEmpty()
        ? PurityVerdict.newBuilder()
            .setDifferingFile(differing)
            .setHermeticFailure(hermeticFailure)
            .build()
        : null;
  }

  /** Once every PC has failed, one word against the map is enough. With none, all try again. */
  private void reviewFailures(int split) {
    Map<String, Boolean> failed = failures.getOrDefault(split, Map.of());
    if (!context.eligible.of(job).isEmpty()
        && context.eligible.of(job).stream().allMatch(any -> failed.containsKey(any.name()))) {
      failures.remove(split);
      if (failed.containsValue(true)) {
        differing = job.splits.path(split);
      }
    }
  }

  private boolean drawDue() {
    return !compared && open.isEmpty() && context.now() - drawnAt >= REDRAW_MILLIS;
  }

  /** Leaves out what is not in reach, so that a few absent holders don't hold the job up. */
  private void draw() {
    int[] kept = job.kept.inherited().stream().toArray();
    int usual = Math.clamp(context.slots() / SLOTS_PER_SPLIT, USUAL_SPLITS, MOST_SPLITS);
    long enough = Math.max(LEAST_BYTES, job.history.inputBytes() / REUSED_PART);
    long bytes = 0;
    stranded.clear();
    for (int left = kept.length, tries = 0; left > 0 && tries < 4 * MOST_SPLITS; left--, tries++) {
      boolean beyondUsual = open.size() >= usual;
      if (open.size() >= LEAST_SPLITS && bytes >= (beyondUsual ? LEAST_BYTES : enough)) {
        break;
      }
      int choice = context.loop.random().nextInt(left);
      int split = kept[choice];
      kept[choice] = kept[left - 1];
      if (index.readable(split)) {
        open.add(split);
        (beyondUsual ? further : waiting).add(split);
        bytes += job.splits.bytes(split);
      } else {
        stranded.add(split);
      }
    }
    if (!open.isEmpty()) {
      stranded.clear();
    }
    drawnAt = context.now();
  }
}
