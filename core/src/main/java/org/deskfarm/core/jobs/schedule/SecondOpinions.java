package org.deskfarm.core.jobs.schedule;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.Ousting;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskOutput;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;

/**
 * Decides when an output with {@link TaskResult#getDoubtsList doubts} counts. A shell's "command
 * not found" may be one PC's lack, or an optional step of the script's. So the task goes from PC to
 * PC, until one has no doubt or enough have. See journal/disturbed-tasks.md.
 */
final class SecondOpinions {
  /**
   * So many of the PCs that have run a task of its kind with fewer doubts must doubt this one.
   * While there is no such PC, so many must have doubted some task of its kind.
   */
  private static final int SURVEYED = 10;

  /** Enough of them, once so many have shared the very same doubts of another task. */
  private static final int WITNESSES = 3;

  /** A PC that has tried so often and made no output is not awaited. */
  private static final int VAIN_TRIES = 3;

  /** What is known of the job's maps, or of its reduces, which run other programs. */
  private static final class Kind {
    /** A doubt that all PCs share must not hide one that only some have. */
    final Map<String, Integer> fewestDoubts = new HashMap<>();

    final Map<String, Integer> vainTries = new HashMap<>();
    final Set<String> doubting = new HashSet<>();
    final Map<Integer, Case> cases = new HashMap<>();
    final Set<List<String>> shared = new HashSet<>();

    /**
     * They did better at a task than another PC. The others may never have needed what it lacks.
     */
    final Set<String> better = new HashSet<>();

    /** For a task, the PC whose output had no doubt, but was shorter than a doubted one. */
    final Map<Integer, String> dissenters = new HashMap<>();

    /** One of those gave another output too, so the others' doubts are not harmless. */
    boolean doubtsMatter;

    boolean awaitsUnprovenPcs;
    boolean probed;

    boolean hasHeard(String peer) {
      return fewestDoubts.containsKey(peer);
    }

    boolean isAwaited(String peer) {
      return !hasHeard(peer) && vainTries.getOrDefault(peer, 0) < VAIN_TRIES;
    }

    void compare(Case one, Case other) {
      if (one.count() != other.count()) {
        better.add(one.count() < other.count() ? one.peer : other.peer);
        doubtsMatter |= one.differs(other);
      }
    }

    boolean isWitness(String peer, Case against) {
      return fewestDoubts.getOrDefault(peer, against.count()) < against.count();
    }
  }

  /**
   * Of the outputs of one task, the last is kept in figures.
   *
   * @param awaited some of the PCs without which it can't be decided
   */
  private record Case(
      Set<String> doubting,
      Set<String> awaited,
      String peer,
      List<String> doubts,
      long records,
      long digest) {
    int count() {
      return doubts.size();
    }

    /** A PC that stops short for lack of one tool never gets to miss the script's optional ones. */
    boolean contradicts(Case other) {
      return differs(other) && !doubts.equals(other.doubts) && !beats(other) && !other.beats(this);
    }

    boolean differs(Case other) {
      return digest != other.digest || records != other.records;
    }

    private boolean beats(Case other) {
      return count() < other.count()
          && (records == other.records
              ? other.doubts.containsAll(doubts)
              : records > other.records);
    }
  }

  private final Kind maps = new Kind();
  private final Kind reduces = new Kind();
  private final Map<String, Long> nappingUntil = new HashMap<>();
  private final Set<String> awaited = new TreeSet<>();
  private final Supplier<Stream<String>> present;
  private final Supplier<Stream<String>> members;

  /** {@code present} gives the PCs that could run the job's tasks now, {@code members} ever. */
  SecondOpinions(Supplier<Stream<String>> present, Supplier<Stream<String>> members) {
    this.present = present;
    this.members = members;
  }

  /** It may be the only sound PC, so it has its say if it is soon back. */
  void left(String peer, long now) {
    nappingUntil.put(peer, now + Timing.NAP_MILLIS);
  }

  /** An output counts, under this leader or an earlier one. */
  void counted(TaskName task, String peer, int doubts) {
    Kind kind = kindOf(task);
    hear(kind, peer, doubts);
    kind.dissenters.remove(Tasks.key(task));
    kind.cases.remove(Tasks.key(task));
  }

  void madeNoOutput(TaskName task, String peer, TaskResult result) {
    int tries = result.getFailure().getBlame() == Blame.HOST ? VAIN_TRIES : 1;
    kindOf(task).vainTries.merge(peer, tries, Integer::sum);
  }

  /**
   * Why the job must stop: neither this output nor the last is plainly the better, or the PCs that
   * did better will never run a task again.
   */
  @Nullable String objection(TaskName task, String peer, TaskResult result) {
    Kind kind = kindOf(task);
    Case before = kind.cases.get(Tasks.key(task));
    if (before == null) {
      return null;
    }
    Case latest = caseOf(peer, result, before);
    boolean unsettled =
        latest.count() == 0
            ? isShort(task, result) && peer.equals(kind.dissenters.get(Tasks.key(task)))
            : latest.contradicts(before) || hasLostItsBetters(kind, latest);
    if (!unsettled) {
      return null;
    }
    var doubts = new TreeSet<>(before.doubts);
    doubts.addAll(latest.doubts);
    return "PCs give different outputs for one task, and it isn't clear which is sound. See `job"
        + " logs`, give all the same tools, and test for optional ones with `command -v`: "
        + String.join("; ", doubts);
  }

  /**
   * Whether an output with no doubt counts. Harmless doubts would otherwise send each task on until
   * it meets a PC that fails in silence.
   */
  boolean accept(TaskName task, String peer, TaskResult result) {
    Kind kind = kindOf(task);
    if (isShort(task, result) && kind.dissenters.putIfAbsent(Tasks.key(task), peer) == null) {
      return false;
    }
    Case before = kind.cases.get(Tasks.key(task));
    if (before != null) {
      kind.compare(caseOf(peer, result, before), before);
    }
    return true;
  }

  private boolean hasLostItsBetters(Kind kind, Case latest) {
    return kind.doubtsMatter
        && kind.better.stream().anyMatch(any -> kind.isWitness(any, latest))
        && members.get().noneMatch(kind.better::contains);
  }

  private boolean isShort(TaskName task, TaskResult result) {
    Case before = kindOf(task).cases.get(Tasks.key(task));
    return before != null && result.getOutput().getOutputRecords() < before.records;
  }

  private static Case caseOf(String peer, TaskResult result, @Nullable Case before) {
    TaskOutput output = result.getOutput();
    return new Case(
        before == null ? new HashSet<>() : before.doubting,
        before == null ? new HashSet<>() : before.awaited,
        peer,
        // Times and numbers of processes differ from run to run.
        result.getDoubtsList().stream().map(any -> any.replaceAll("\\d+", "#")).sorted().toList(),
        output.getOutputRecords(),
        output.getLinesDigest()
            + output.getRunsList().stream().mapToLong(MapOutput::getDigest).sum());
  }

  /**
   * Whether an output with doubts counts. {@code working} are the PCs that are at a task of its
   * kind.
   */
  boolean confirm(
      TaskName task, String peer, TaskResult result, Collection<String> working, long now) {
    Kind kind = kindOf(task);
    Case before = kind.cases.get(Tasks.key(task));
    Case latest = caseOf(peer, result, before);
    hear(kind, peer, latest.count());
    if (before != null) {
      kind.compare(latest, before);
    }
    latest.doubting.add(peer);
    latest.awaited.clear();
    Set<String> all = withASay(kind, now);
    List<String> witnesses = witnesses(kind, latest, all, now);
    // Or a second worse output would be measured against the first.
    if (before == null
        || latest.count() <= before.count()
        || (!all.contains(before.peer) && !latest.differs(before))) {
      kind.cases.put(Tasks.key(task), latest);
    }
    if (before == null || latest.count() > before.count() || latest.records < before.records) {
      return false;
    }
    int wanted = kind.shared.contains(latest.doubts) ? WITNESSES : SURVEYED;
    List<String> better = witnesses.stream().filter(kind.better::contains).toList();
    if (witnesses.isEmpty() && !includes(kind.doubting, SURVEYED, all)) {
      all.stream().filter(kind::isAwaited).limit(SURVEYED).forEach(latest.awaited::add);
    } else if (!includes(latest.doubting, 1, better)) {
      better.stream().limit(SURVEYED).forEach(latest.awaited::add);
    } else if (!includes(latest.doubting, wanted, witnesses)) {
      witnesses.stream()
          .filter(any -> !latest.doubting.contains(any))
          .limit(SURVEYED)
          .forEach(latest.awaited::add);
    }
    boolean believed =
        latest.awaited.isEmpty()
            && working.stream().noneMatch(kind::isAwaited)
            && includes(latest.doubting, witnesses.isEmpty() ? 2 : wanted, all);
    if (believed && !witnesses.isEmpty()) {
      kind.shared.add(latest.doubts);
    }
    return believed;
  }

  /**
   * If all who did better have left, the others are not believed for that. They only try again
   * after each nap's time, in case they have been given what they lack.
   */
  private List<String> witnesses(Kind kind, Case against, Set<String> all, long now) {
    List<String> ever =
        kind.fewestDoubts.keySet().stream().filter(any -> kind.isWitness(any, against)).toList();
    if (kind.doubtsMatter && ever.stream().anyMatch(kind.better::contains)) {
      ever = ever.stream().filter(kind.better::contains).toList();
    }
    List<String> near =
        ever.stream().filter(any -> all.contains(any) || against.doubting.contains(any)).toList();
    if (!near.isEmpty() || ever.isEmpty()) {
      return near;
    }
    List<String> away = members.get().filter(Set.copyOf(ever)::contains).toList();
    away.forEach(gone -> left(gone, now));
    kind.awaitsUnprovenPcs = !away.isEmpty() && away.stream().noneMatch(kind.better::contains);
    return away;
  }

  /**
   * Finished work to put out, once, while this task waits for PCs that have left. They may only
   * have had easier input. If so the others do that work with no doubt too, and are witnesses
   * instead.
   */
  Optional<Ousting> probe(TaskName task, Stream<Winner> winners) {
    Kind kind = kindOf(task);
    Case open = kind.cases.get(Tasks.key(task));
    if (open == null || !kind.awaitsUnprovenPcs || kind.probed) {
      return Optional.empty();
    }
    kind.probed = true;
    return winners
        .filter(winner -> kindOf(winner.getTask()) == kind && winner.getKeptFrom() == 0)
        .filter(winner -> winner.getDoubts() < open.count())
        .findFirst()
        .map(winner -> Ousting.newBuilder().addAttempts(winner.getAttempt()).build());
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
