package org.deskfarm.core.jobs;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.PurityVerdict;
import org.deskfarm.format.wire.TaskFailure;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskResult;
import org.jspecify.annotations.Nullable;

/**
 * Has a few of an incremental job's kept splits mapped again, and compares their hashes with the
 * kept ones. That catches a map which has changed for much of the input, and can miss one that has
 * changed for little of it. A new leader draws its own splits.
 */
final class PurityCheck {
  private static final int LEAST_SPLITS = 2;
  private static final int USUAL_SPLITS = 16;
  private static final int MOST_SPLITS = 256;
  private static final int SLOTS_PER_SPLIT = 4;
  private static final int MOST_DRAWS = 3;

  /** The splits come to this much, or to this part of what is reused. */
  private static final long LEAST_BYTES = 32_000_000;

  private static final int REUSED_PART = 200;

  /** For so long a split is offered only to its holders. */
  private static final long LOCAL_MILLIS = 500;

  /**
   * Once all else is done, a check that takes this long gets a backup, and so on ever more rarely.
   */
  private static final long FIRST_BACKUP_MILLIS = 10_000;

  private final Job job;
  private final SchedulerContext context;
  private final SplitIndex index;

  /** The splits that have yet to be compared, and those of them that no attempt has. */
  private final Set<Integer> open = new HashSet<>();

  private final Set<Integer> waiting = new LinkedHashSet<>();

  /** By split, the PCs on which its map has failed, and whether the job was to blame. */
  private final Map<Integer, Map<String, Boolean>> failures = new HashMap<>();

  private long drawnAt = Long.MAX_VALUE;
  private long backupAt = Long.MAX_VALUE;
  private String differing = "";
  private boolean compared;
  private int draws;

  PurityCheck(Job job, SchedulerContext context, SplitIndex index) {
    this.job = job;
    this.context = context;
    this.index = index;
  }

  boolean hasWork() {
    return job.kept.unchecked() && (drawnAt == Long.MAX_VALUE || !waiting.isEmpty());
  }

  @Nullable TaskName next(WorkerState worker) {
    if (!hasWork()) {
      return null;
    } else if (drawnAt == Long.MAX_VALUE) {
      draw();
    }
    boolean anywhere = context.now() - drawnAt >= LOCAL_MILLIS;
    return waiting.stream()
        .filter(split -> !failures.getOrDefault(split, Map.of()).containsKey(worker.name()))
        .filter(split -> anywhere || index.holders(split).contains(worker.session))
        .findFirst()
        .map(split -> TaskName.newBuilder().setSample(true).setCheck(true).addSplits(split).build())
        .orElse(null);
  }

  void started(TaskName task) {
    waiting.remove(task.getSplits(0));
  }

  void ended(TaskName task) {
    if (open.contains(task.getSplits(0))) {
      waiting.add(task.getSplits(0));
    }
  }

  /** A map that now fails on two PCs has changed as much as one that emits other records. */
  void reported(AttemptDone done, String peer) {
    int split = done.getTask().getSplits(0);
    TaskResult result = done.getResult();
    boolean differs = false;
    if (result.hasOutput()) {
      compared = true;
      differs =
          !result.getOutput().getSplitHashesList().stream()
              .allMatch(hash -> job.kept.emitsAsBefore(split, hash));
    } else if (result.hasFailure()) {
      TaskFailure.Blame blame = result.getFailure().getBlame();
      Map<String, Boolean> failed = failures.computeIfAbsent(split, _ -> new HashMap<>());
      failed.put(peer, blame == TaskFailure.Blame.PROGRAM || blame == TaskFailure.Blame.INPUT);
      differs =
          Collections.frequency(failed.values(), true)
              >= Math.clamp(context.workers().size(), 1, 2);
    }
    if (differs) {
      differing = job.splits.path(split);
    }
    if (differs || result.hasOutput()) {
      open.remove(split);
      waiting.remove(split);
    }
  }

  @Nullable PurityVerdict dueVerdict() {
    if (!job.kept.unchecked()) {
      return null;
    }
    long now = context.now();
    if (now >= backupAt) {
      waiting.addAll(open);
      backupAt = Long.MAX_VALUE;
    }
    if (job.winners.complete() && backupAt == Long.MAX_VALUE) {
      backupAt = now + Math.max(now - Math.min(now, drawnAt), FIRST_BACKUP_MILLIS);
    }
    if (context.sessionManager.settled() && open.removeIf(this::beyondChecking)) {
      waiting.retainAll(open);
      if (open.isEmpty() && !compared && ++draws < MOST_DRAWS) {
        drawnAt = Long.MAX_VALUE;
      }
    }
    boolean done = drawnAt <= now && open.isEmpty();
    return done || !differing.isEmpty()
        ? PurityVerdict.newBuilder().setDifferingFile(differing).build()
        : null;
  }

  /** Whether its input has gone out of reach, or no PC that is present can map it. */
  private boolean beyondChecking(int split) {
    Set<String> tried = failures.getOrDefault(split, Map.of()).keySet();
    return !index.readable(split)
        || (!tried.isEmpty()
            && !context.workers().isEmpty()
            && context.workers().stream().allMatch(any -> tried.contains(any.name())));
  }

  /** Leaves out what is not in reach: the point of kept state is not to need the old input. */
  private void draw() {
    int[] kept = job.kept.inherited().stream().toArray();
    int most = Math.clamp(context.slots() / SLOTS_PER_SPLIT, USUAL_SPLITS, MOST_SPLITS);
    long room = Math.max(LEAST_BYTES, job.history.inputBytes() / REUSED_PART);
    for (int left = kept.length, tries = 0; left > 0 && tries < 4 * MOST_SPLITS; left--, tries++) {
      if (open.size() == most || (open.size() >= LEAST_SPLITS && room <= 0)) {
        break;
      }
      int choice = context.loop.random().nextInt(left);
      int split = kept[choice];
      kept[choice] = kept[left - 1];
      if (index.readable(split)) {
        open.add(split);
        waiting.add(split);
        room -= job.splits.bytes(split);
      }
    }
    // Holders may still be on their way to a leader that is new.
    if (!open.isEmpty() || context.sessionManager.settled()) {
      drawnAt = context.now();
    }
  }
}
