package org.deskfarm.core.jobs;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.core.store.ObjectLocations;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.Winner;

/**
 * Decides when a finished task runs again: only if its output is needed, and no copy has been in
 * reach for a grace period. Waiting as long as doing its work again would take costs at most twice
 * the best choice.
 */
final class LostOutputs {
  static final long LEAST_GRACE_MILLIS = 1_000;

  /** Most absences that end soon are over by then, so nothing waits longer in hope. */
  static final long NAP_MILLIS = 120_000;

  /** A peer that still needs an output says so about once a second. */
  private static final long NEED_LASTS_MILLIS = 3_000;

  private static final int MAPS_PER_REVIEW = 3_000;

  private static final class Loss {
    final Winner winner;
    long since;
    long neededUntil = Long.MIN_VALUE;

    /** A kept map's runs are being rebuilt from parity. */
    boolean restoring;

    Loss(Winner winner, long since) {
      this.winner = winner;
      this.since = since;
    }
  }

  private final Job job;
  private final ObjectLocations store;

  /** The outputs that are out of reach, needed or not, by winning attempt. */
  private final Map<Long, Loss> losses = new LinkedHashMap<>();

  /** The peers that last left by falling silent, as one that sleeps or is cut off does. */
  private final Set<String> sleepers = new HashSet<>();

  private long allNeededUntil = Long.MIN_VALUE;
  private boolean surveyDue = true;
  private final Deque<Winner> unsurveyed = new ArrayDeque<>();

  LostOutputs(Job job, ObjectLocations store) {
    this.job = job;
    this.store = store;
  }

  /** An output is often gone for seconds before a reducer's new home asks for it. */
  void peerLeft(String peer, boolean silently) {
    if (silently) {
      sleepers.add(peer);
    } else {
      sleepers.remove(peer);
    }
    surveyDue = true;
  }

  /** A leader that was paused can't tell who was in reach meanwhile. */
  void restart(long now) {
    losses.values().forEach(loss -> loss.since = now);
  }

  /** A range is about to be gathered afresh, so it needs every output, and has yet to say so. */
  void allNeeded(long now) {
    allNeededUntil = now + NEED_LASTS_MILLIS;
  }

  void needed(Winner winner, long now) {
    if (!readable(winner)) {
      lose(winner, now).neededUntil = now + NEED_LASTS_MILLIS;
    }
  }

  boolean any() {
    return !losses.isEmpty();
  }

  /** The absent holders of the outputs that the job is waiting for. */
  List<String> awaitedHolders(long now) {
    return losses.values().stream()
        .filter(loss -> isNeeded(loss, now) && now - loss.since > NEED_LASTS_MILLIS)
        .flatMap(loss -> awayHolders(loss.winner))
        .distinct()
        .toList();
  }

  boolean anyNeeded(long now) {
    return losses.values().stream().anyMatch(loss -> isNeeded(loss, now));
  }

  void review(long now) {
    if (surveyDue && unsurveyed.isEmpty()) {
      surveyDue = false;
      unsurveyed.addAll(job.winners.maps());
    }
    for (int i = 0; i < MAPS_PER_REVIEW && !unsurveyed.isEmpty(); i++) {
      Winner map = unsurveyed.remove();
      if (map.getOutput().getRunsCount() > 0 && !readable(map)) {
        lose(map, now);
      }
    }
    losses.values().removeIf(loss -> replaced(loss.winner) || readable(loss.winner));
    for (Loss loss : losses.values()) {
      loss.restoring =
          loss.winner.getKeptFrom() != 0
              && now - loss.since < NAP_MILLIS
              && unreadable(loss.winner).allMatch(store::restore);
    }
  }

  /**
   * The tasks whose output is needed now, and whose grace had ended by {@code asOf}.
   *
   * @param slackMillis how long the job's other maps have yet to run
   * @param reducedMillis the work of its reduces so far
   */
  List<TaskName> due(long now, long asOf, long slackMillis, long reducedMillis) {
    return losses.values().stream()
        .filter(loss -> isNeeded(loss, now) && !loss.restoring)
        .filter(loss -> asOf - loss.since >= grace(loss.winner, slackMillis, reducedMillis))
        .map(loss -> loss.winner.getTask())
        .toList();
  }

  /**
   * While a holder may be back, waiting is free until the other maps end. A map that isn't known to
   * be pure may cost the reduces too, which are worth sparing if a holder seems only to sleep.
   */
  private long grace(Winner winner, long slackMillis, long reducedMillis) {
    long grace = Math.max(LEAST_GRACE_MILLIS, winner.getMillis());
    if (winner.getTask().hasRange()
        || Tasks.objects(winner.getOutput()).stream()
            .anyMatch(id -> !store.readable(id) && store.awayHolders(id).isEmpty())) {
      return grace;
    }
    boolean spareReduces =
        !job.spec.getPureMap() && awayHolders(winner).anyMatch(sleepers::contains);
    long affordable = slackMillis > 2 * grace ? NAP_MILLIS : spareReduces ? reducedMillis : 0;
    return Math.max(grace, Math.min(affordable, NAP_MILLIS));
  }

  private Stream<String> awayHolders(Winner winner) {
    return Tasks.objects(winner.getOutput()).stream()
        .filter(id -> !store.readable(id))
        .flatMap(id -> store.awayHolders(id).stream());
  }

  private boolean isNeeded(Loss loss, long now) {
    return now < Math.max(loss.neededUntil, allNeededUntil);
  }

  private Loss lose(Winner winner, long now) {
    return losses.computeIfAbsent(winner.getAttempt(), _ -> new Loss(winner, now));
  }

  private boolean replaced(Winner winner) {
    return !winner.equals(job.winners.of(winner.getTask()));
  }

  private boolean readable(Winner winner) {
    return unreadable(winner).findAny().isEmpty();
  }

  /** A kept map's runs have parity, but it would be a waste for each gatherer to rebuild them. */
  private Stream<Long> unreadable(Winner winner) {
    return Tasks.objects(winner.getOutput()).stream()
        .filter(
            id ->
                winner.getKeptFrom() == 0
                    ? !store.readable(id)
                    : store.presentHolders(id).isEmpty());
  }
}
