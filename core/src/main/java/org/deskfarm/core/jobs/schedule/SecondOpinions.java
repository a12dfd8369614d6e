package org.deskfarm.core.jobs.schedule;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskResult;

/**
 * Decides when an output with {@link TaskResult#getDoubtsList doubts} counts. A shell's "command
 * not found" may be one PC's lack, or an optional step of the script's. So the task goes from PC to
 * PC, until one has no doubt or enough have. See journal/disturbed-tasks.md.
 */
final class SecondOpinions {
  /** So many of the PCs that have run a task of its kind with no doubt must doubt this one. */
  private static final int WITNESSES = 3;

  /** While there is no such PC, so many must have doubted some task of its kind. */
  private static final int SURVEYED = 10;

  /** A PC that has run none of the tasks by then may be busy for hours, or unable to. */
  private static final long PATIENCE_MILLIS = 30_000;

  /** What is known of the job's maps, or of its reduces, which run other programs. */
  private static final class Kind {
    /** A doubt that all PCs share must not hide one that only some have. */
    final Map<String, Integer> fewestDoubts = new HashMap<>();

    final Set<String> doubting = new HashSet<>();
    long lastNewDoubter;

    boolean hasHeard(String peer) {
      return fewestDoubts.containsKey(peer);
    }
  }

  /** Of the outputs of one task, the last is kept in figures. */
  private record Case(Set<String> doubting, int doubts, long records) {}

  private final Kind maps = new Kind();
  private final Kind reduces = new Kind();
  private final Map<Integer, Case> cases = new HashMap<>();
  private final Map<String, Long> nappingUntil = new HashMap<>();

  /** It may be the only sound PC, so it has its say if it is soon back. */
  void left(String peer, long now) {
    nappingUntil.put(peer, now + Timing.NAP_MILLIS);
  }

  /** The PC has run the task with no doubt. */
  void sound(TaskName task, String peer) {
    kindOf(task).fewestDoubts.put(peer, 0);
    cases.remove(Tasks.key(task));
  }

  /**
   * Whether an output with doubts counts.
   *
   * @param present the PCs that could run the task now
   * @param working those that are running one of its kind
   */
  boolean confirm(
      TaskName task,
      String peer,
      TaskResult result,
      Collection<String> present,
      Collection<String> working,
      long now) {
    Kind kind = kindOf(task);
    Case before = cases.get(Tasks.key(task));
    var latest =
        new Case(
            before == null ? new HashSet<>() : before.doubting,
            result.getDoubtsCount(),
            result.getOutput().getOutputRecords());
    // Or a second worse output would be measured against the first.
    boolean worse =
        before != null
            && latest.doubts > before.doubts
            && present.stream()
                .anyMatch(
                    any -> kind.fewestDoubts.getOrDefault(any, latest.doubts) < latest.doubts);
    if (!worse) {
      cases.put(Tasks.key(task), latest);
    }
    latest.doubting.add(peer);
    kind.fewestDoubts.merge(peer, latest.doubts, Math::min);
    if (kind.doubting.add(peer)) {
      kind.lastNewDoubter = now;
    }
    if (before == null || latest.doubts > before.doubts || latest.records < before.records) {
      return false;
    }
    nappingUntil.values().removeIf(until -> until <= now);
    Set<String> all = new HashSet<>(present);
    if (now - kind.lastNewDoubter > PATIENCE_MILLIS) {
      all.removeIf(any -> !kind.hasHeard(any));
    }
    all.addAll(nappingUntil.keySet());
    List<String> witnesses =
        all.stream()
            .filter(any -> kind.fewestDoubts.getOrDefault(any, latest.doubts) < latest.doubts)
            .toList();
    boolean allHeard = working.stream().allMatch(kind::hasHeard);
    return allHeard
        && (witnesses.isEmpty()
            ? includes(kind.doubting, SURVEYED, all) && includes(latest.doubting, 2, all)
            : includes(latest.doubting, WITNESSES, witnesses)
                && includes(latest.doubting, WITNESSES, all));
  }

  private Kind kindOf(TaskName task) {
    return task.hasRange() ? reduces : maps;
  }

  private static boolean includes(Set<String> doubting, int wanted, Collection<String> among) {
    return among.stream().filter(doubting::contains).count() >= Math.min(wanted, among.size());
  }
}
