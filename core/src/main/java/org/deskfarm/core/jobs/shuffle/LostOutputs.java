package org.deskfarm.core.jobs.shuffle;

import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.jobs.shuffle.OutputShelves.Standing;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.store.leader.ObjectLocations;
import org.deskfarm.format.wire.Departure;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.Winner;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a finished task runs again: only if its output is needed, and no copy has been in
 * reach for a grace period. Waiting as long as doing its work again would take costs at most twice
 * the best choice. If a holder answers before the new attempt ends, its copy is used after all.
 *
 * <p>A dark floor puts 100,000 outputs out of reach. So one is looked at only when its holders, its
 * copies or the need for it have changed, or a time of its own has come, and only so many in a
 * review.
 */
final class LostOutputs {
  private static final Logger log = LoggerFactory.getLogger(LostOutputs.class);

  static final long LEAST_GRACE_MILLIS = 1_000;

  /** A peer that still needs an output says so about once a second. */
  private static final long NEED_LASTS_MILLIS = 3_000;

  /**
   * A holder that stayed away from earlier leaders for so long gets only a moment from this one.
   */
  private static final long LONG_ABSENCE_MILLIS = 2_000;

  private static final long MOMENT_MILLIS = 300;

  static final int LOOKS_PER_REVIEW = 3_000;

  /** Parity restores a run only while it is asked to. */
  private static final long RESTORE_MILLIS = 200;

  private static final long NEVER = Long.MAX_VALUE;

  private static final class Loss {
    final Winner winner;
    long since;

    /** How long its holders had been silent by then. */
    final long silentMillis;

    final Int2LongMap neededUntil = needs();

    boolean absenceLogged;

    // The rest is as of the last look at it, and is changed only while it is in no index.

    /** Those of its objects that are needed, and out of reach. */
    List<Long> missed = List.of();

    /** Their absent holders, once it has lasted. */
    List<String> awaited = List.of();

    long lookAt = NEVER;
    long dueAt = NEVER;
    long graceMillis;
    boolean longAbsent;

    Loss(Winner winner, long since, long silentMillis) {
      this.silentMillis = silentMillis;
      this.winner = winner;
      this.since = since;
    }
  }

  private final LoggedJob job;
  private final ObjectLocations store;
  private final Function<String, @Nullable Session> sessions;
  private final OutputShelves shelves;

  /** The outputs that are out of reach, needed or not, by winning attempt. */
  private final Map<Long, Loss> losses = new LinkedHashMap<>();

  private final NavigableSet<Loss> byLookAt = indexBy(loss -> loss.lookAt);
  private final NavigableSet<Loss> byDueAt = indexBy(loss -> loss.dueAt);

  /** Those that wait only because the other maps last so long, the costliest first. */
  private final NavigableSet<Loss> patient = indexBy(loss -> -againMillis(loss));

  /** By holder, how many outputs wait for it. */
  private final Map<String, Integer> awaited = new LinkedHashMap<>();

  /** The outputs to look at, by winning attempt. */
  private final SequencedMap<Long, Winner> stale = new LinkedHashMap<>();

  /** Present holders that serve no reader, and until when their copies don't count. */
  private final Map<Session, Long> doubted = new HashMap<>();

  /** By winning attempt, until when a reader counts as lacking its output. */
  private final SequencedMap<Long, Long> wantedUntil = new LinkedHashMap<>();

  private final Int2LongMap bandNeededUntil = needs();

  /** What had won before this leader came, and has yet to be shelved. */
  private final Deque<Winner> inherited = new ArrayDeque<>();

  private boolean allStale;
  private int neededCount;
  private long blindAt = Long.MIN_VALUE / 2;
  private long slackMillis;
  private long reviewedAt;

  /** {@code sessions} gives a peer's, though its copies may not count yet. */
  LostOutputs(
      LoggedJob job,
      ObjectLocations store,
      Function<String, @Nullable Session> sessions,
      long now) {
    this.sessions = sessions;
    this.job = job;
    this.store = store;
    reviewedAt = now;
    shelves = new OutputShelves(store, this::standing, this::suspect);
    job.winners.all().forEach(inherited::add);
  }

  void entered(Winner winner) {
    shelves.add(winner);
  }

  void ousted(Winner winner) {
    shelves.remove(winner);
    forget(winner);
  }

  void copiesChanged(long object) {
    shelves.copiesChanged(object);
  }

  /** An output is often gone for seconds before a reducer's new home asks for it. */
  private void suspect(Winner winner, boolean deserted) {
    if (deserted || losses.containsKey(winner.getAttempt())) {
      stale.put(winner.getAttempt(), winner);
    }
  }

  private Standing standing(String holder) {
    Session session = sessions.apply(holder);
    if (session == null) {
      return mayHaveFallenAsleep(holder) ? Standing.MAY_BE_ASLEEP : Standing.GONE;
    } else if (!store.reconciled(session)) {
      return Standing.ARRIVING;
    }
    return serves(session, reviewedAt) ? Standing.SERVES : Standing.MUTE;
  }

  private boolean answers(String holder) {
    return sessions.apply(holder) != null;
  }

  private boolean serves(Session holder, long now) {
    return !doubted.containsKey(holder) && !holder.silent(now);
  }

  /** These holders are present, but seem to pass no data. */
  void doubt(List<Session> holders, long now) {
    holders.forEach(holder -> doubted.put(holder, now + StalledFetchDetector.DOUBT_MILLIS));
    allStale = true;
  }

  /** Whoever has taken a copy passes data after all. */
  void stored(List<StoredObject> objects) {
    allStale |=
        doubted
            .keySet()
            .removeIf(
                holder ->
                    objects.stream()
                        .flatMap(object -> object.getCopiesList().stream())
                        .anyMatch(copy -> copy.getPeer().equals(holder.name())));
  }

  /** A leader that was paused can't tell who was in reach meanwhile. */
  void restart(long now) {
    blindAt = now;
    allStale = true;
  }

  /**
   * A range is about to be gathered afresh, so it needs every run of its band, and has yet to say
   * so.
   */
  void allNeeded(int band, long now) {
    allStale |= bandNeededUntil.put(band, now + NEED_LASTS_MILLIS) <= now;
  }

  /** The same, for every range that has yet to be reduced. */
  void neededByOpenRanges(long now) {
    IntStream.range(0, job.winners.reduceTasks())
        .filter(
            range -> job.winners.open(Tasks.reduce(range)) && !job.shuffle.ranges().isMerge(range))
        .forEach(range -> allNeeded(job.shuffle.bandOf(range).getNumber(), now));
  }

  /**
   * A reader could not fetch the map's run for this band. Unless the job trusts that reader, that
   * says nothing about holders that are present.
   */
  void wanted(Winner map, int band, boolean trusted, long now) {
    wantedUntil.putLast(map.getAttempt(), now + NEED_LASTS_MILLIS);
    Loss known = losses.get(map.getAttempt());
    if (trusted && known != null) {
      // Every reader names it several times a second.
      need(known, band, now);
      return;
    }
    if (trusted || Tasks.objects(map.getOutput()).stream().anyMatch(id -> absent(map, id))) {
      needed(map, band, now);
    }
  }

  private void needed(Winner winner, int band, long now) {
    if (!readable(winner, now)) {
      need(lose(winner, now), band, now);
    }
  }

  private void need(Loss loss, int band, long now) {
    if (loss.neededUntil.put(band, now + NEED_LASTS_MILLIS) <= now) {
      suspect(loss.winner, true);
    }
  }

  /** Whether this attempt is the task's winner, and its output is out of reach. */
  boolean stillLost(TaskName task, long attempt, long now) {
    Winner winner = job.winners.of(task);
    if (winner == null || winner.getAttempt() != attempt) {
      return false;
    } else if (readable(winner, now)) {
      forget(winner);
      return false;
    }
    lose(winner, now);
    return true;
  }

  /**
   * Whether all that is missed of this attempt's output has a holder that is back. Its copies count
   * only once the log has that.
   */
  boolean isComingBack(long winner, long now) {
    Loss loss = losses.get(winner);
    return loss != null
        && !loss.missed.isEmpty()
        && now - loss.since < Timing.NAP_MILLIS
        && loss.missed.stream()
            .allMatch(id -> store.awayHolders(id).stream().anyMatch(this::answers));
  }

  /** The commit needs every part and kept file, and no run. */
  boolean partsInReach(long now) {
    boolean all = true;
    for (Winner part : job.published()) {
      if (lastingOutOfReach(part, now).findAny().isPresent()) {
        lose(part, now);
        all = false;
      }
    }
    return all;
  }

  /** Whether the task has a winner whose output was out of reach at the last review. */
  boolean include(TaskName task) {
    Winner winner = job.winners.of(task);
    return winner != null && losses.containsKey(winner.getAttempt());
  }

  /** Whether this attempt's output was in reach at the last review, and no reader lacks it. */
  boolean recovered(long winner) {
    return !losses.containsKey(winner) && !wantedUntil.containsKey(winner);
  }

  /** The absent holders of the outputs that the job is waiting for. */
  List<String> awaitedHolders() {
    return List.copyOf(awaited.keySet());
  }

  String summary() {
    return losses.size()
        + " outputs are out of reach, "
        + neededCount
        + " of them needed, and readers miss "
        + wantedUntil.size();
  }

  boolean anyNeeded() {
    return neededCount > 0;
  }

  /** The job's other maps have {@code slackMillis} to run. */
  void review(long now, long slackMillis) {
    reviewedAt = now;
    this.slackMillis = slackMillis;
    allStale |= doubted.values().removeIf(until -> now >= until);
    allStale |= bandNeededUntil.values().removeIf((long until) -> now >= until);
    while (!wantedUntil.isEmpty() && now >= wantedUntil.firstEntry().getValue()) {
      wantedUntil.pollFirstEntry();
    }
    for (int i = 0; i < LOOKS_PER_REVIEW && !inherited.isEmpty(); i++) {
      Winner winner = inherited.remove();
      if (!replaced(winner)) {
        shelves.add(winner);
      }
    }
    shelves.review(LOOKS_PER_REVIEW - stale.size());
    while (!byLookAt.isEmpty() && byLookAt.first().lookAt <= now) {
      suspect(byLookAt.removeFirst().winner, true);
    }
    while (!patient.isEmpty() && !waitingIsFree(patient.first())) {
      suspect(patient.removeFirst().winner, true);
    }
    if (allStale && stale.size() < LOOKS_PER_REVIEW) {
      allStale = false;
      losses.values().forEach(loss -> suspect(loss.winner, true));
    }
    for (int i = 0; i < LOOKS_PER_REVIEW && !stale.isEmpty(); i++) {
      Winner winner = stale.firstEntry().getValue();
      if (replaced(winner) || readable(winner, now)) {
        forget(winner);
      } else if (losses.containsKey(winner.getAttempt()) || !isOnItsWay(winner, now)) {
        look(lose(winner, now), now);
      }
      stale.remove(winner.getAttempt());
    }
  }

  private void look(Loss loss, long now) {
    unindex(loss);
    loss.since = Math.max(loss.since, blindAt);
    long age = now - loss.since;
    loss.missed = missed(loss, now);
    // Until the log has them as absent, each new leader sends the readers to them afresh.
    boolean lasting = age >= MOMENT_MILLIS && !loss.absenceLogged;
    loss.absenceLogged |= lasting;
    awayHolders(lasting ? unreadable(loss.winner, now).toList() : loss.missed)
        .forEach(store::awaited);
    boolean restorable = loss.winner.getKeptFrom() != 0 && age < Timing.NAP_MILLIS;
    boolean restoring = restorable && unreadable(loss.winner, now).allMatch(store::restore);
    loss.awaited = age > NEED_LASTS_MILLIS ? awayHolders(loss.missed).toList() : List.of();
    loss.awaited.forEach(holder -> awaited.merge(holder, 1, Integer::sum));
    neededCount += loss.missed.isEmpty() ? 0 : 1;
    loss.dueAt = NEVER;
    if (!loss.missed.isEmpty() && !restoring) {
      loss.graceMillis =
          isComingBack(loss.winner.getAttempt(), now) ? Timing.NAP_MILLIS : grace(loss);
      loss.longAbsent = absenceUnderEarlierLeaders(loss.missed) >= LONG_ABSENCE_MILLIS;
      loss.dueAt = loss.since + loss.graceMillis;
      byDueAt.add(loss);
      if (waitingIsFree(loss)) {
        patient.add(loss);
      }
    }
    loss.lookAt =
        LongStream.concat(
                loss.neededUntil.values().longStream(),
                LongStream.of(
                    loss.absenceLogged ? NEVER : loss.since + MOMENT_MILLIS,
                    loss.missed.isEmpty() ? NEVER : loss.since + NEED_LASTS_MILLIS + 1,
                    restorable ? now + RESTORE_MILLIS : NEVER))
            .filter(time -> time > now)
            .min()
            .orElse(NEVER);
    if (loss.lookAt != NEVER) {
      byLookAt.add(loss);
    }
  }

  private void forget(Winner winner) {
    Loss loss = losses.remove(winner.getAttempt());
    if (loss != null) {
      unindex(loss);
    }
  }

  private void unindex(Loss loss) {
    byLookAt.remove(loss);
    byDueAt.remove(loss);
    patient.remove(loss);
    neededCount -= loss.missed.isEmpty() ? 0 : 1;
    loss.awaited.forEach(
        holder -> awaited.computeIfPresent(holder, (_, count) -> count > 1 ? count - 1 : null));
  }

  private static NavigableSet<Loss> indexBy(ToLongFunction<Loss> key) {
    return new TreeSet<>(
        Comparator.comparingLong(key).thenComparingLong(loss -> loss.winner.getAttempt()));
  }

  /** The first so many tasks whose output is needed, and whose grace had ended by {@code asOf}. */
  List<TaskName> due(long asOf, int most) {
    return due(asOf, most, _ -> true);
  }

  /** The same while holders may still be on their way, which may be all of a leader's time. */
  List<TaskName> dueUnderNewLeader(long asOf, int most) {
    return due(
        asOf,
        most,
        loss -> loss.longAbsent && asOf - Math.max(loss.since, blindAt) >= MOMENT_MILLIS);
  }

  private List<TaskName> due(long asOf, int most, Predicate<Loss> wanted) {
    return byDueAt.stream()
        .takeWhile(loss -> loss.dueAt <= asOf)
        .limit(most)
        .filter(loss -> blindAt + loss.graceMillis <= asOf && wanted.test(loss))
        .map(loss -> loss.winner.getTask())
        .toList();
  }

  private static long againMillis(Loss loss) {
    return Math.max(LEAST_GRACE_MILLIS, loss.winner.getMillis());
  }

  private boolean waitingIsFree(Loss loss) {
    return slackMillis > 2 * againMillis(loss);
  }

  /**
   * While a holder may be back, waiting is free until the other maps end, since no reduce starts
   * before that. A job with costly maps may also ask to wait for holders that may be asleep. That
   * is off by default, as one such run idles the whole office (journal/lost-runs.md).
   */
  private long grace(Loss loss) {
    Winner winner = loss.winner;
    List<Long> missed = loss.missed;
    long grace =
        Math.max(0, againMillis(loss) - loss.silentMillis - absenceUnderEarlierLeaders(missed));
    if (winner.getTask().hasRange() || !missed.stream().allMatch(this::mayReturn)) {
      return grace;
    }
    long free = waitingIsFree(loss) ? Timing.NAP_MILLIS : 0;
    boolean napping = winner.getKeptFrom() == 0 && missed.stream().allMatch(this::mayBeAsleep);
    return Math.max(Math.max(grace, free), napping ? job.spec.getHolderWaitMillis() : 0);
  }

  /** Without this the wait would begin again with each leader, and might never end. */
  private long absenceUnderEarlierLeaders(List<Long> objects) {
    return objects.stream().allMatch(id -> store.presentHolders(id).isEmpty())
        ? awayHolders(objects).mapToLong(store::absenceUnderEarlierLeaders).min().orElse(0)
        : 0;
  }

  private boolean mayReturn(long object) {
    return mayBeAsleep(object) || !store.awayHolders(object).isEmpty();
  }

  boolean mayBeAsleep(long object) {
    return !doubted.keySet().containsAll(store.presentHolders(object))
        || store.awayHolders(object).stream().anyMatch(this::mayHaveFallenAsleep);
  }

  private boolean mayHaveFallenAsleep(String holder) {
    Departure how = store.departure(holder);
    return how == Departure.SILENT || how == Departure.NOT_KNOWN;
  }

  private Stream<String> awayHolders(List<Long> objects) {
    return objects.stream().flatMap(id -> store.awayHolders(id).stream());
  }

  private List<Long> missed(Loss loss, long now) {
    Stream<Long> runs =
        loss.winner.getOutput().getRunsList().stream()
            .filter(run -> missed(loss, run, now))
            .map(run -> run.getObject().getId());
    return Stream.concat(runs, lastingOutOfReach(loss.winner, now)).toList();
  }

  private Stream<Long> lastingOutOfReach(Winner winner, long now) {
    return Tasks.lastingObjects(winner.getOutput()).stream()
        .filter(id -> outOfReach(winner, id, now));
  }

  /** A run with a present holder is given up only once a reader has tried for it. */
  private boolean missed(Loss loss, MapOutput run, long now) {
    long object = run.getObject().getId();
    return now < loss.neededUntil.get(run.getBand())
        ? outOfReach(loss.winner, object, now)
        : now < bandNeededUntil.get(run.getBand()) && absent(loss.winner, object);
  }

  private Loss lose(Winner winner, long now) {
    Loss known = losses.get(winner.getAttempt());
    if (known != null) {
      return known;
    }
    if (log.isDebugEnabled()) {
      unreadable(winner, now)
          .forEach(
              id ->
                  log.debug(
                      "An output of {}, splits {}, is out of reach: away {}, silent {}",
                      winner.getPeer(),
                      winner.getTask().getSplitsList().stream().limit(1).toList(),
                      store.awayHolders(id),
                      store.presentHolders(id).stream().map(Session::name).toList()));
    }
    var loss = new Loss(winner, now, silence(winner, now));
    losses.put(winner.getAttempt(), loss);
    shelves.add(winner);
    suspect(winner, true);
    return loss;
  }

  private long silence(Winner winner, long now) {
    return unreadable(winner, now)
        .flatMap(id -> store.presentHolders(id).stream())
        .filter(holder -> !doubted.containsKey(holder))
        .mapToLong(holder -> holder.overdueMillis(now))
        .min()
        .orElse(0);
  }

  /** A new leader has yet to count the copies of hundreds of peers that are here. */
  private boolean isOnItsWay(Winner winner, long now) {
    return unreadable(winner, now)
        .allMatch(id -> store.awayHolders(id).stream().anyMatch(this::answers));
  }

  private boolean replaced(Winner winner) {
    return !winner.equals(job.winners.of(winner.getTask()));
  }

  private boolean readable(Winner winner, long now) {
    for (long id : Tasks.objects(winner.getOutput())) {
      if (outOfReach(winner, id, now)) {
        return false;
      }
    }
    return true;
  }

  private Stream<Long> unreadable(Winner winner, long now) {
    return Tasks.objects(winner.getOutput()).stream().filter(id -> outOfReach(winner, id, now));
  }

  /** A sleeper counts as present for some seconds after it has missed its heartbeats. */
  private boolean outOfReach(Winner winner, long object, long now) {
    List<Session> holders = store.presentHolders(object);
    for (Session holder : holders) {
      if (serves(holder, now)) {
        return false;
      }
    }
    return !holders.isEmpty() || absent(winner, object);
  }

  /** A kept map's runs have parity, but it would be a waste for each gatherer to rebuild them. */
  private boolean absent(Winner winner, long object) {
    return winner.getKeptFrom() == 0
        ? !store.readable(object)
        : store.presentHolders(object).isEmpty();
  }

  /** By band, until when something is needed. */
  private static Int2LongMap needs() {
    var needs = new Int2LongArrayMap();
    needs.defaultReturnValue(Long.MIN_VALUE);
    return needs;
  }
}
