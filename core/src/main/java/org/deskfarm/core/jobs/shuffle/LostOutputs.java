package org.deskfarm.core.jobs.shuffle;

import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.store.leader.ObjectLocations;
import org.deskfarm.format.wire.Departure;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.StoredObject;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.Winner;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a finished task runs again: only if its output is needed, and no copy has been in
 * reach for a grace period. Waiting as long as doing its work again would take costs at most twice
 * the best choice. If a holder answers before the new attempt ends, its copy is used after all.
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

  private static final int WINNERS_PER_REVIEW = 3_000;

  private static final class Loss {
    final Winner winner;
    long since;

    /** How long its holders had been silent by then. */
    final long silentMillis;

    final Int2LongMap neededUntil = needs();

    /** A kept map's runs are being rebuilt from parity. */
    boolean restoring;

    boolean absenceLogged;

    /** Those of its objects that were needed, and out of reach, at the last review. */
    List<Long> missed = List.of();

    Loss(Winner winner, long since, long silentMillis) {
      this.silentMillis = silentMillis;
      this.winner = winner;
      this.since = since;
    }
  }

  private final LoggedJob job;
  private final ObjectLocations store;
  private final Predicate<String> answers;

  /** The outputs that are out of reach, needed or not, by winning attempt. */
  private final Map<Long, Loss> losses = new LinkedHashMap<>();

  /** Present holders that serve no reader, and until when their copies don't count. */
  private final Map<Session, Long> doubted = new HashMap<>();

  /** By winning attempt, until when a reader counts as lacking its output. */
  private final Map<Long, Long> wantedUntil = new HashMap<>();

  private final Int2LongMap bandNeededUntil = needs();
  private boolean surveyDue = true;
  private final Deque<Winner> unsurveyed = new ArrayDeque<>();

  /** {@code answers} tells whether a peer has a session, though its copies may not count yet. */
  LostOutputs(LoggedJob job, ObjectLocations store, Predicate<String> answers) {
    this.answers = answers;
    this.job = job;
    this.store = store;
  }

  /** An output is often gone for seconds before a reducer's new home asks for it. */
  void peerLeft(Session peer, long now) {
    surveyDue =
        surveyDue
            || job.kept.active()
            || store.taskOutputsOn(peer.name()).anyMatch(id -> !servedWithout(peer, id, now));
  }

  private boolean servedWithout(Session peer, long object, long now) {
    return store.presentHolders(object).stream()
        .anyMatch(holder -> !holder.equals(peer) && serves(holder, now));
  }

  private boolean serves(Session holder, long now) {
    return !doubted.containsKey(holder) && !holder.silent(now);
  }

  /** These holders are present, but seem to pass no data. */
  void doubt(List<Session> holders, long now) {
    holders.forEach(holder -> doubted.put(holder, now + StalledFetchDetector.DOUBT_MILLIS));
  }

  /** Whoever has taken a copy passes data after all. */
  void stored(List<StoredObject> objects) {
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
    losses.values().forEach(loss -> loss.since = now);
  }

  /**
   * A range is about to be gathered afresh, so it needs every run of its band, and has yet to say
   * so.
   */
  void allNeeded(int band, long now) {
    bandNeededUntil.put(band, now + NEED_LASTS_MILLIS);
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
    wantedUntil.put(map.getAttempt(), now + NEED_LASTS_MILLIS);
    Loss known = losses.get(map.getAttempt());
    if (trusted && known != null) {
      // Every reader names it several times a second. The next review sees whether it is back.
      known.neededUntil.put(band, now + NEED_LASTS_MILLIS);
      return;
    }
    if (trusted || Tasks.objects(map.getOutput()).stream().anyMatch(id -> absent(map, id))) {
      needed(map, band, now);
    }
  }

  private void needed(Winner winner, int band, long now) {
    if (!readable(winner, now)) {
      lose(winner, now).neededUntil.put(band, now + NEED_LASTS_MILLIS);
    }
  }

  /** Whether this attempt is the task's winner, and its output is out of reach. */
  boolean stillLost(TaskName task, long attempt, long now) {
    Winner winner = job.winners.of(task);
    if (winner == null || winner.getAttempt() != attempt || readable(winner, now)) {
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
        && loss.missed.stream().allMatch(id -> store.awayHolders(id).stream().anyMatch(answers));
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
  List<String> awaitedHolders(long now) {
    return losses.values().stream()
        .filter(loss -> now - loss.since > NEED_LASTS_MILLIS)
        .flatMap(loss -> awayHolders(loss.missed))
        .distinct()
        .toList();
  }

  String summary() {
    long needed = losses.values().stream().filter(loss -> !loss.missed.isEmpty()).count();
    return losses.size()
        + " outputs are out of reach, "
        + needed
        + " of them needed, and readers miss "
        + wantedUntil.size();
  }

  boolean anyNeeded() {
    return losses.values().stream().anyMatch(loss -> !loss.missed.isEmpty());
  }

  void review(long now) {
    doubted.values().removeIf(until -> now >= until);
    wantedUntil.values().removeIf(until -> now >= until);
    if (surveyDue && unsurveyed.isEmpty()) {
      surveyDue = false;
      job.winners.all().forEach(unsurveyed::add);
    }
    for (int i = 0; i < WINNERS_PER_REVIEW && !unsurveyed.isEmpty(); i++) {
      Winner winner = unsurveyed.remove();
      if (!readable(winner, now) && !isOnItsWay(winner, now)) {
        lose(winner, now);
      }
    }
    losses.values().removeIf(loss -> replaced(loss.winner) || readable(loss.winner, now));
    for (Loss loss : losses.values()) {
      loss.missed = missed(loss, now);
      // Until the log has them as absent, each new leader sends the readers to them afresh.
      boolean lasting = now - loss.since >= MOMENT_MILLIS && !loss.absenceLogged;
      loss.absenceLogged |= lasting;
      awayHolders(lasting ? unreadable(loss.winner, now).toList() : loss.missed)
          .forEach(store::awaited);
      loss.restoring =
          loss.winner.getKeptFrom() != 0
              && now - loss.since < Timing.NAP_MILLIS
              && unreadable(loss.winner, now).allMatch(store::restore);
    }
  }

  /**
   * The tasks whose output is needed now, and whose grace had ended by {@code asOf}.
   *
   * @param slackMillis how long the job's other maps have yet to run
   */
  List<TaskName> due(long asOf, long slackMillis) {
    return due(losses.values().stream(), asOf, slackMillis);
  }

  /** The same while holders may still be on their way, which may be all of a leader's time. */
  List<TaskName> dueUnderNewLeader(long asOf, long slackMillis) {
    Stream<Loss> old =
        losses.values().stream()
            .filter(loss -> asOf - loss.since >= MOMENT_MILLIS)
            .filter(loss -> absenceUnderEarlierLeaders(loss.missed) >= LONG_ABSENCE_MILLIS);
    return due(old, asOf, slackMillis);
  }

  private List<TaskName> due(Stream<Loss> candidates, long asOf, long slackMillis) {
    return candidates
        .filter(loss -> !loss.restoring && !loss.missed.isEmpty())
        .filter(loss -> asOf - loss.since >= grace(loss, slackMillis))
        .filter(loss -> !isComingBack(loss.winner.getAttempt(), asOf))
        .map(loss -> loss.winner.getTask())
        .toList();
  }

  /**
   * While a holder may be back, waiting is free until the other maps end, since no reduce starts
   * before that. A job with costly maps may also ask to wait for holders that may be asleep. That
   * is off by default, as one such run idles the whole office (journal/lost-runs.md).
   */
  private long grace(Loss loss, long slackMillis) {
    Winner winner = loss.winner;
    List<Long> missed = loss.missed;
    long again = Math.max(LEAST_GRACE_MILLIS, winner.getMillis());
    long grace = Math.max(0, again - loss.silentMillis - absenceUnderEarlierLeaders(missed));
    if (winner.getTask().hasRange() || !missed.stream().allMatch(this::mayReturn)) {
      return grace;
    }
    long free = slackMillis > 2 * again ? Timing.NAP_MILLIS : 0;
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
        || store.awayHolders(object).stream()
            .map(store::departure)
            .anyMatch(how -> how == Departure.SILENT || how == Departure.NOT_KNOWN);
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
    if (log.isDebugEnabled() && !losses.containsKey(winner.getAttempt())) {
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
    return losses.computeIfAbsent(
        winner.getAttempt(), _ -> new Loss(winner, now, silence(winner, now)));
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
    return unreadable(winner, now).allMatch(id -> store.awayHolders(id).stream().anyMatch(answers));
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
