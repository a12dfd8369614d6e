package org.deskfarm.core.jobs.schedule;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.jobs.schedule.DoubtedTask.Doubts;
import org.deskfarm.core.jobs.schedule.DoubtedTask.Standing;
import org.deskfarm.core.jobs.schedule.DoubtedTask.Wait;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.Merit;
import org.deskfarm.format.wire.TaskFailure.Blame;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.TaskResult;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;

/**
 * Decides when an output with {@link TaskResult#getDoubtsList doubts} counts. A shell's "command
 * not found" may be one PC's lack, or an optional step of the script's. So the task goes from PC to
 * PC, until one has no doubt, or enough have been asked and none has done better. See
 * journal/disturbed-tasks.md.
 */
final class SecondOpinions {
  /** So many PCs are asked, and so many of the {@link Witnesses}. */
  private static final int SURVEYED = 10;

  /** Enough, once so many have agreed on another task with the very same doubts. */
  private static final int FEW = 3;

  /** What the job's scheduler knows. */
  interface Office {
    /** The PCs that could run the job's tasks now. */
    Stream<String> present();

    /** Those that may ever. */
    Stream<String> members();

    /** Those members that may have left just before this leader's time, while that is a nap. */
    Stream<String> leftUnseen();

    /** False while PCs may still be on their way to a new leader. */
    boolean settled();

    /** Those that could run again now. */
    Stream<Winner> winners();
  }

  sealed interface Verdict {
    enum Plain implements Verdict {
      COUNTS,
      RUNS_AGAIN
    }

    /**
     * It runs again, and so must this reduce. That does for reduces what a {@link WitnessProbe}
     * does.
     */
    record Ousts(long attempt) implements Verdict {}

    record StopsJob(String reason) implements Verdict {}
  }

  /** What is known of the job's maps, or of its reduces. */
  private static final class Kind {
    final Witnesses witnesses = new Witnesses();
    final Map<Integer, DoubtedTask> doubted = new HashMap<>();

    /** For the doubts of outputs that have counted: whether all PCs with them have agreed. */
    final Map<Doubts, Boolean> harmless = new HashMap<>();

    /** A finished task has been put out, and none has counted since. */
    boolean ousted;
  }

  final WitnessProbe probe = new WitnessProbe();

  private final Kind maps = new Kind();
  private final Kind reduces = new Kind();
  private final Map<String, Long> nappingUntil = new HashMap<>();
  private final Set<String> awaited = new TreeSet<>();
  private final Office office;

  SecondOpinions(Office office) {
    this.office = office;
  }

  /** {@code working} are the PCs that are at a task of this one's kind. */
  Verdict judge(TaskName task, String peer, TaskResult result, Stream<String> working, long now) {
    Kind kind = kindOf(task);
    DoubtedTask open = kind.doubted.get(Tasks.key(task));
    if (open == null && result.getDoubtsCount() == 0) {
      return Verdict.Plain.COUNTS;
    }
    Opinion latest = Opinion.of(peer, result);
    if (latest.count() > 0) {
      kind.witnesses.hear(peer, latest.count());
    }
    if (open == null) {
      kind.doubted.put(Tasks.key(task), new DoubtedTask(latest));
      return Verdict.Plain.RUNS_AGAIN;
    }
    Rematch rematch = open.rematch;
    if (rematch != null) {
      Rematch.Outcome outcome = rematch.add(latest);
      if (outcome == Rematch.Outcome.LOST) {
        return stop(rematch.longer, rematch.shorter);
      } else if (outcome == Rematch.Outcome.OPEN) {
        return awaitTurn(open, rematch.after(peer), now);
      }
      open.settle(rematch);
    }
    return latest.count() == 0
        ? judgeUndoubted(kind, open, latest, now)
        : judgeDoubted(kind, open, latest, working, now);
  }

  /** Harmless doubts mustn't send each task on until it meets a PC that fails in silence. */
  private static Verdict judgeUndoubted(Kind kind, DoubtedTask open, Opinion latest, long now) {
    boolean outvoted = open.outvoting(latest).isPresent();
    open.contested |= outvoted;
    if (outvoted || latest.records() < open.best().records()) {
      if (open.dissenter == null) {
        open.dissenter = latest.peer();
        return Verdict.Plain.RUNS_AGAIN;
      } else if (open.dissenter.equals(latest.peer())) {
        return dispute(open, latest, now);
      }
    }
    open.opinions().forEach(other -> kind.witnesses.compare(latest, other));
    return Verdict.Plain.COUNTS;
  }

  private Verdict judgeDoubted(
      Kind kind, DoubtedTask open, Opinion latest, Stream<String> working, long now) {
    if (office.settled() && kind.witnesses.areLost(latest, office.members())) {
      return stop(open.best(), latest);
    } else if (latest.contradicts(open.best())) {
      return dispute(open, latest, now);
    }
    open.opinions().forEach(other -> kind.witnesses.compare(latest, other));
    Set<String> all = withASay(kind, now);
    all.removeIf(any -> open.vainTries.getOrDefault(any, 0) >= Witnesses.VAIN_TRIES);
    boolean repeated = open.asked().contains(latest.peer());
    boolean bestIsGone = open.bestPeers().stream().noneMatch(all::contains);
    Standing standing = open.add(latest, bestIsGone && office.settled());
    if (standing == Standing.LAPSED) {
      return stop(open.best(), latest);
    }
    open.await(Wait.PRESENT, Stream.empty(), now);

    List<String> witnesses = kind.witnesses.against(open.best());
    List<String> near =
        witnesses.stream().filter(any -> all.contains(any) || open.asked().contains(any)).toList();
    if (near.isEmpty() && awaitsAbsent(open, witnesses, now)) {
      return standIn(kind, open);
    } else if (awaitsMoreOpinions(kind, open, near, all, now)) {
      return Verdict.Plain.RUNS_AGAIN;
    } else if (standing == Standing.WORSE && bestIsGone) {
      if (!repeated && latest.count() == open.best().count()) {
        // Only its own second output can show that it was shorter by chance.
        open.await(Wait.PRESENT, Stream.of(latest.peer()), now);
      } else if (!awaitsAbsent(open, open.bestPeers(), now) && office.settled()) {
        return stop(open.best(), latest);
      }
      return Verdict.Plain.RUNS_AGAIN;
    } else if (standing == Standing.WORSE || standing == Standing.UNCONFIRMED) {
      open.await(Wait.PRESENT, open.bestPeers().stream().filter(all::contains), now);
      return Verdict.Plain.RUNS_AGAIN;
    } else if (!office.settled() || working.anyMatch(kind.witnesses::isUnheard)) {
      return Verdict.Plain.RUNS_AGAIN;
    }
    Optional<Opinion> agreedOn = open.outvoting(latest);
    if (agreedOn.isPresent() || open.contested) {
      return stop(agreedOn.orElse(latest), latest);
    }
    boolean known = kind.harmless.containsKey(open.doubts());
    boolean agreed = standing == Standing.RANDOM || open.isUnanimous();
    if (kind.harmless.merge(open.doubts(), agreed, Boolean::logicalAnd) && !known) {
      kind.doubted.values().forEach(other -> other.stopWaitingFor(Wait.SURVEY));
    }
    return Verdict.Plain.COUNTS;
  }

  /** Chance can't explain a doubt that only the shorter output has. */
  private static Verdict dispute(DoubtedTask open, Opinion latest, long now) {
    boolean isLonger = latest.records() > open.best().records();
    Opinion longer = isLonger ? latest : open.best();
    Opinion shorter = isLonger ? open.best() : latest;
    if (!shorter.hasOnlySomeDoubtsOf(longer)) {
      return stop(longer, shorter);
    }
    open.rematch = new Rematch(longer, shorter);
    return awaitTurn(open, longer.peer(), now);
  }

  private static Verdict awaitTurn(DoubtedTask open, String peer, long now) {
    open.await(
        Wait.PRESENT,
        Stream.of(peer).filter(any -> open.vainTries.getOrDefault(any, 0) < Witnesses.VAIN_TRIES),
        now);
    return Verdict.Plain.RUNS_AGAIN;
  }

  private static boolean awaitsMoreOpinions(
      Kind kind, DoubtedTask open, List<String> witnesses, Set<String> all, long now) {
    boolean harmless = kind.harmless.getOrDefault(open.doubts(), false);
    int wanted = !harmless ? SURVEYED : witnesses.isEmpty() ? 2 : FEW;
    List<String> better = witnesses.stream().filter(kind.witnesses::isBetter).toList();
    return awaits(open, Wait.PRESENT, 1, better, now)
        || awaits(open, Wait.PRESENT, wanted, witnesses, now)
        || awaits(open, Wait.SURVEY, wanted, all, now);
  }

  /** Has the task wait, unless so many of these PCs have been asked, or all. */
  private static boolean awaits(
      DoubtedTask open, Wait wait, int wanted, Collection<String> peers, long now) {
    if (peers.stream().filter(open.asked()::contains).count() >= Math.min(wanted, peers.size())) {
      return false;
    }
    open.await(
        wait, peers.stream().filter(any -> !open.asked().contains(any)).limit(SURVEYED), now);
    return true;
  }

  /** The others are not believed just because these have left, unless that is for good. */
  private boolean awaitsAbsent(DoubtedTask open, List<String> peers, long now) {
    if (!peers.isEmpty()) {
      Set<String> wanted = new HashSet<>(peers);
      open.await(Wait.ABSENT, office.members().filter(wanted::contains).limit(SURVEYED), now);
    }
    return open.waitsFor(Wait.ABSENT);
  }

  /** Has others try a task of the absent witnesses, if those may only have had easier input. */
  private Verdict standIn(Kind kind, DoubtedTask open) {
    if (kind.ousted || open.awaited().stream().anyMatch(kind.witnesses::isBetter)) {
      return Verdict.Plain.RUNS_AGAIN;
    }
    Optional<Winner> easy =
        office
            .winners()
            .filter(winner -> kindOf(winner.getTask()) == kind)
            .filter(winner -> winner.getDoubts() < open.best().count())
            .findFirst();
    if (easy.isPresent() && kind == reduces) {
      kind.ousted = true;
      return new Verdict.Ousts(easy.get().getAttempt());
    }
    easy.ifPresent(probe::want);
    return Verdict.Plain.RUNS_AGAIN;
  }

  private static Verdict stop(Opinion one, Opinion other) {
    var doubts = new TreeSet<>(one.doubts());
    doubts.addAll(other.doubts());
    return new Verdict.StopsJob(
        "PCs give different outputs for one task, and it isn't clear which is sound. See `job"
            + " logs`, give all the same tools, and test for optional ones with `command -v`: "
            + String.join("; ", doubts));
  }

  /** A probe for this PC, if some map waits for a witness. */
  @Nullable TaskName nextProbe(String peer) {
    TaskName task = probe.next(peer);
    return task != null && maps.doubted.values().stream().anyMatch(any -> any.waitsFor(Wait.ABSENT))
        ? task
        : null;
  }

  void probed(String peer, TaskResult result) {
    probe.tried(peer);
    if (result.hasOutput() && probe.isMatchedBy(result.getDoubtsCount())) {
      maps.witnesses.hear(peer, result.getDoubtsCount());
      maps.doubted.values().forEach(open -> open.stopWaitingFor(Wait.ABSENT));
    }
  }

  /** It may be the only sound PC, so it has its say if it is soon back. */
  void left(String peer, long now) {
    nappingUntil.put(peer, now + Timing.NAP_MILLIS);
  }

  /** An output counts, under this leader or an earlier one. */
  void counted(TaskName task, String peer, int doubts, Merit merit) {
    Kind kind = kindOf(task);
    kind.witnesses.hear(peer, doubts);
    kind.witnesses.credit(peer, merit);
    kind.doubted.remove(Tasks.key(task));
    kind.ousted = false;
  }

  /** For the log, from which a new leader learns it. */
  Merit merit(TaskName task, String peer) {
    return kindOf(task).witnesses.merit(peer);
  }

  void madeNoOutput(TaskName task, String peer, TaskResult result) {
    int tries = result.getFailure().getBlame() == Blame.HOST ? Witnesses.VAIN_TRIES : 1;
    kindOf(task).witnesses.vainTries.merge(peer, tries, Integer::sum);
    DoubtedTask open = doubted(task);
    if (open != null && open.vainTries.merge(peer, tries, Integer::sum) >= Witnesses.VAIN_TRIES) {
      open.awaited().remove(peer);
    }
  }

  /** Stops waiting for the PCs that are gone. */
  void review(long now) {
    awaited.clear();
    for (Kind kind : List.of(maps, reduces)) {
      if (!kind.doubted.isEmpty()) {
        Set<String> all = withASay(kind, now);
        for (DoubtedTask each : kind.doubted.values()) {
          each.review(all, now);
          awaited.addAll(each.awaited());
        }
      }
    }
  }

  /** The PCs that some task waited for at the last review. */
  Set<String> awaited() {
    return awaited;
  }

  boolean isDoubted(TaskName task) {
    return doubted(task) != null;
  }

  /** Whether the task is only for a PC that {@link #mayTellMore}. */
  boolean waits(TaskName task) {
    DoubtedTask open = doubted(task);
    return open != null && !open.awaited().isEmpty();
  }

  boolean mayTellMore(TaskName task, String peer) {
    DoubtedTask open = doubted(task);
    if (open == null || open.awaited().contains(peer)) {
      return true;
    }
    Witnesses witnesses = kindOf(task).witnesses;
    return open.rematch == null
        && !open.asked().contains(peer)
        && open.vainTries.getOrDefault(peer, 0) < Witnesses.VAIN_TRIES
        && ((open.waitsFor(Wait.SURVEY) && witnesses.hasASay(peer))
            || witnesses.isUnheard(peer)
            || witnesses.isWitness(peer, open.best()));
  }

  private Set<String> withASay(Kind kind, long now) {
    nappingUntil.values().removeIf(until -> until <= now);
    Set<String> all = new HashSet<>(nappingUntil.keySet());
    Stream.concat(office.present(), office.leftUnseen()).forEach(all::add);
    all.removeIf(any -> !kind.witnesses.hasASay(any));
    return all;
  }

  private @Nullable DoubtedTask doubted(TaskName task) {
    return kindOf(task).doubted.get(Tasks.key(task));
  }

  private Kind kindOf(TaskName task) {
    return task.hasRange() ? reduces : maps;
  }
}
