package org.deskfarm.core.jobs.doubts;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.DoubtedOutput;
import org.deskfarm.format.wire.Program;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskResult;
import org.jspecify.annotations.Nullable;

/**
 * What becomes of one job's outputs that have {@link TaskResult#getDoubtsList doubts}. None ever
 * counts: its PC leaves the job, and the task runs elsewhere. If too many leave, the fault is taken
 * to be the job's. The log has each such output, for the next leader. See journal/doubts.md.
 */
public final class Doubts {
  /** So many PCs' doubts of one task end the job, so that one bad record can't evict an office. */
  private static final int MOST_PCS_PER_TASK = 3;

  private static final int NAMED = 3;

  public enum Verdict {
    COUNTS,
    /** It has no doubt, but fewer records than one that had, so the PC may have failed silently. */
    NEEDS_SECOND_PC,
    /** The PC must get no more of the job's tasks. */
    PC_LEAVES
  }

  /** The job's maps, or its reduces, which run other programs. */
  private static final class Kind {
    final Set<String> ran = new HashSet<>();
    final Set<String> left = new LinkedHashSet<>();
    String lastDoubt = "";
  }

  private static final class DoubtedTask {
    final Set<String> pcs = new LinkedHashSet<>();
    long mostRecords;
    @Nullable String shorterOn;
  }

  private final boolean ignored;
  private final Kind maps = new Kind();
  private final Kind reduces = new Kind();
  private final Map<TaskName, DoubtedTask> open = new HashMap<>();
  private int office;
  private @Nullable String failure;

  public Doubts(Program program) {
    ignored = program.getAllowErrors();
  }

  /** A PC has been given a task, by this leader or an earlier one. */
  public void given(TaskName task, String pc) {
    kindOf(task).ran.add(pc);
  }

  /**
   * Of an attempt that has an output. Ask for the {@link #failure} after any that doesn't count.
   */
  public Verdict judge(TaskName task, String pc, TaskResult result) {
    long records = result.getOutput().getOutputRecords();
    if (ignored || result.getDoubtsCount() == 0) {
      DoubtedTask doubted = open.get(task);
      if (doubted != null
          && records < doubted.mostRecords
          && (doubted.shorterOn == null || doubted.shorterOn.equals(pc))) {
        take(describe(task, pc, result));
        return Verdict.NEEDS_SECOND_PC;
      }
      return Verdict.COUNTS;
    }
    take(describe(task, pc, result));
    return Verdict.PC_LEAVES;
  }

  /** For the log, of an output that doesn't count. */
  public static DoubtedOutput describe(TaskName task, String pc, TaskResult result) {
    return DoubtedOutput.newBuilder()
        .setTask(task)
        .setPeer(pc)
        .setRecords(result.getOutput().getOutputRecords())
        .setDoubts(result.getDoubtsList().stream().limit(NAMED).collect(Collectors.joining("; ")))
        .build();
  }

  /** Of an output that didn't count, under this leader or an earlier one. */
  public void take(DoubtedOutput output) {
    TaskName task = output.getTask();
    String pc = output.getPeer();
    DoubtedTask doubted = open.computeIfAbsent(task, _ -> new DoubtedTask());
    doubted.mostRecords = Math.max(doubted.mostRecords, output.getRecords());
    if (output.getDoubts().isEmpty()) {
      doubted.shorterOn = pc;
    } else if (pc.isEmpty()) {
      kindOf(task).lastDoubt = "%s (%s)".formatted(output.getDoubts(), Tasks.label(task));
    } else {
      Kind kind = kindOf(task);
      kind.ran.add(pc);
      kind.left.add(pc);
      kind.lastDoubt = "%s (%s on PC %s)".formatted(output.getDoubts(), Tasks.label(task), pc);
      if (doubted.pcs.add(pc) && doubted.pcs.size() == MOST_PCS_PER_TASK) {
        failure = words(kind, doubted.pcs);
      }
    }
    if (output.getSettled()) {
      won(task);
    }
  }

  /** The PCs that must get no more of the job's tasks. */
  public Stream<String> left() {
    return Stream.concat(maps.left.stream(), reduces.left.stream());
  }

  /** An output that counts may yet be refused by the log, so its task is doubted until now. */
  public void won(TaskName task) {
    open.keySet().removeIf(doubted -> Tasks.overlap(doubted, task));
  }

  /** Whether the task must stay in one piece, so that its outputs' lengths can be compared. */
  public boolean isOpen(TaskName task) {
    return open.containsKey(task);
  }

  /** The PC that can't be given this task, since its output of it awaits a second PC's. */
  public @Nullable String ruledOut(TaskName task) {
    DoubtedTask doubted = open.get(task);
    return doubted == null ? null : doubted.shorterOn;
  }

  /**
   * Why the job must fail, if it must: half of the PCs that ran its maps, or its reduces, have
   * left. A job of few tasks counts idle PCs too, up to six in all, or one PC could end it.
   *
   * @param pcs how many could run the job now. Don't ask before they have found a new leader
   */
  public @Nullable String failure(int pcs) {
    office = Math.clamp(pcs, office, 2 * MOST_PCS_PER_TASK);
    for (Kind kind : new Kind[] {maps, reduces}) {
      int left = kind.left.size();
      if (failure == null && left > 0 && 2 * left >= Math.max(kind.ran.size(), office)) {
        failure = words(kind, kind.left);
      }
    }
    return failure;
  }

  /** For the status of a job that has no attempt running. Empty unless doubts may be the cause. */
  public String obstacle() {
    if (open.isEmpty()) {
      return "";
    }
    Kind kind = open.keySet().stream().allMatch(TaskName::hasRange) ? reduces : maps;
    return "a task's output may be short, and it waits for a PC that is busy or away: "
        + kind.lastDoubt;
  }

  private static String words(Kind kind, Set<String> pcs) {
    return ("a program had an error on %s, so the output may be short: %s. Give every PC what the"
            + " job needs, or submit it with --allow errors if that error is harmless")
        .formatted(pcs.size() == 1 ? "1 PC" : pcs.size() + " PCs", kind.lastDoubt);
  }

  private Kind kindOf(TaskName task) {
    return task.hasRange() ? reduces : maps;
  }
}
