package org.deskfarm.core.jobs.schedule;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskResult;

/**
 * Decides when an output with {@link TaskResult#getDoubtsList doubts} counts. A shell's "command
 * not found" may be one PC's lack, or an optional step of the script's. So the task goes from PC to
 * PC, until one has no doubt or enough have. See journal/disturbed-tasks.md.
 */
final class SecondOpinions {
  /** So many of the PCs that have run a task of its kind with fewer doubts must doubt this one. */
  private static final int WITNESSES = 3;

  /** While there is no such PC, so many must have doubted some task of its kind. */
  private static final int SURVEYED = 10;

  /** A PC that has tried so often and made no output is not awaited. */
  private static final int VAIN_TRIES = 3;

  /** What is known of the job's maps, or of its reduces, which run other programs. */
  private static final class Kind {
    /** A doubt that all PCs share must not hide one that only some have. */
    final Map<String, Integer> fewestDoubts = new HashMap<>();

    final Map<String, Integer> vainTries = new HashMap<>();
    final Set<String> doubting = new HashSet<>();
    final Map<Integer, Case> cases = new HashMap<>();

    boolean hasHeard(String peer) {
      return fewestDoubts.containsKey(peer);
    }

    boolean isAwaited(String peer) {
      return !hasHeard(peer) && vainTries.getOrDefault(peer, 0) < VAIN_TRIES;
    }

    boolean isWitness(String peer, Case against) {
      return fewestDoubts.getOrDefault(peer, against.doubts) < against.doubts;
    }
  }

  /**
   * Of the outputs of one task, the last is kept in figures.
   *
   * @param awaited some of the PCs without which it can't be decided
   */
  private record Case(Set<String> doubting, Set<String> awaited, int doubts, long records) {}

  private final Kind maps = new Kind();
  private final Kind reduces = new Kind();
  private final Map<String, Long> nappingUntil = new HashMap<>();
  private final Set<String> awaited = new TreeSet<>();
  private final Supplier<Stream<String>> present;

  /** {@code present} gives the PCs that could run the job's tasks now. */
  SecondOpinions(Supplier<Stream<String>> present) {
    this.present = present;
  }

  /** It may be the only sound PC, so it has its say if it is soon back. */
  void left(String peer, long now) {
    nappingUntil.put(peer, now + Timing.NAP_MILLIS);
  }

  /** An output counts, under this leader or an earlier one. */
  void counted(TaskName task, String peer, int doubts) {
    hear(kindOf(task), peer, doubts);
    kindOf(task).cases.remove(Tasks.key(task));
  }

  void madeNoOutput(TaskName task, String peer, TaskResult result) {
    int tries = result.getFailure().getBlame() == Blame.HOST ? VAIN_TRIES : 1;
    kindOf(task).vainTries.merge(peer, tries, Integer::sum);
  }

  /**
   * Whether an output with doubts counts. {@code working} are the PCs that are at a task of its
   * kind.
   */
  boolean confirm(
      TaskName task, String peer, TaskResult result, Collection<String> working, long now) {
    Kind kind = kindOf(task);
    Case before = kind.cases.get(Tasks.key(task));
    var latest =
        new Case(
            before == null ? new HashSet<>() : before.doubting,
            before == null ? new HashSet<>() : before.awaited,
            result.getDoubtsCount(),
            result.getOutput().getOutputRecords());
    hear(kind, peer, latest.doubts);
    latest.doubting.add(peer);
    latest.awaited.clear();
    Set<String> all = withASay(kind, now);
    List<String> witnesses = witnesses(kind, latest, all, now);
    // Or a second worse output would be measured against the first.
    if (before == null || latest.doubts <= before.doubts || witnesses.isEmpty()) {
      kind.cases.put(Tasks.key(task), latest);
    }
    if (before == null || latest.doubts > before.doubts || latest.records < before.records) {
      return false;
    }
    if (witnesses.isEmpty() && !includes(kind.doubting, SURVEYED, all)) {
      all.stream().filter(kind::isAwaited).limit(SURVEYED).forEach(latest.awaited::add);
    } else if (!includes(latest.doubting, WITNESSES, witnesses)) {
      witnesses.stream()
          .filter(any -> !latest.doubting.contains(any))
          .limit(SURVEYED)
          .forEach(latest.awaited::add);
    }
    return latest.awaited.isEmpty()
        && working.stream().noneMatch(kind::isAwaited)
        && includes(latest.doubting, witnesses.isEmpty() ? 2 : WITNESSES, all);
  }

  /**
   * If all who did better have left, the others are not believed for that. They only try again
   * after each nap's time, in case they have been given what they lack.
   */
  private List<String> witnesses(Kind kind, Case against, Set<String> all, long now) {
    List<String> ever =
        kind.fewestDoubts.keySet().stream().filter(any -> kind.isWitness(any, against)).toList();
    List<String> near =
        ever.stream().filter(any -> all.contains(any) || against.doubting.contains(any)).toList();
    if (near.isEmpty()) {
      ever.forEach(gone -> left(gone, now));
      return ever;
    }
    return near;
  }

  /** Stops waiting for the PCs that have been heard meanwhile, or are gone. */
  void review(long now) {
    awaited.clear();
    for (Kind kind : List.of(maps, reduces)) {
      if (!kind.cases.isEmpty()) {
        Set<String> all = withASay(kind, now);
        boolean surveyed = includes(kind.doubting, SURVEYED, all);
        for (Case each : kind.cases.values()) {
          each.awaited.removeIf(
              peer ->
                  !all.contains(peer)
                      || (kind.hasHeard(peer) ? !kind.isWitness(peer, each) : surveyed));
          awaited.addAll(each.awaited);
        }
      }
    }
  }

  /** The PCs that some task waited for at the last review. */
  Set<String> awaited() {
    return awaited;
  }

  boolean isDoubted(TaskName task) {
    return kindOf(task).cases.containsKey(Tasks.key(task));
  }

  /** Whether the task is only for a PC that {@link #mayTellMore}. */
  boolean waits(TaskName task) {
    Case open = kindOf(task).cases.get(Tasks.key(task));
    return open != null && !open.awaited.isEmpty();
  }

  boolean mayTellMore(TaskName task, String peer) {
    Kind kind = kindOf(task);
    Case open = kind.cases.get(Tasks.key(task));
    return kind.isAwaited(peer)
        || (open != null && kind.isWitness(peer, open) && !open.doubting.contains(peer));
  }

  private static void hear(Kind kind, String peer, int doubts) {
    kind.fewestDoubts.merge(peer, doubts, Math::min);
    if (doubts > 0) {
      kind.doubting.add(peer);
    }
  }

  private Set<String> withASay(Kind kind, long now) {
    nappingUntil.values().removeIf(until -> until <= now);
    Set<String> all = new HashSet<>(nappingUntil.keySet());
    present.get().forEach(all::add);
    all.removeIf(any -> !kind.hasHeard(any) && !kind.isAwaited(any));
    return all;
  }

  private Kind kindOf(TaskName task) {
    return task.hasRange() ? reduces : maps;
  }

  private static boolean includes(Set<String> doubting, int wanted, Collection<String> among) {
    return among.stream().filter(doubting::contains).count() >= Math.min(wanted, among.size());
  }
}
