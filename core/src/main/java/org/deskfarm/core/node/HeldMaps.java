package org.deskfarm.core.node;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.deskfarm.format.wire.Report;
import org.deskfarm.format.wire.StartAttempt;
import org.jspecify.annotations.Nullable;

/**
 * A peer's end of its leases: the maps that it holds and has yet to begin. With them its slots
 * don't wait for the leader, or for the next one.
 */
final class HeldMaps {
  /** One map computes while the next fetches its input. */
  private static final int UNCOMPUTED_PER_SLOT = 2;

  private final SequencedMap<Long, StartAttempt> unbegun = new LinkedHashMap<>();
  private int uncomputed;
  private int underWay;

  /** The leader hears at once when no more than so many are left. */
  private int lowWater;

  void add(StartAttempt order) {
    unbegun.put(order.getTask().getAttempt(), order);
    lowWater = unbegun.size() / 2;
  }

  void hurry(long attempt) {
    StartAttempt order = unbegun.get(attempt);
    if (order != null) {
      unbegun.putFirst(attempt, order);
    }
  }

  void takeBack(long attempt) {
    unbegun.remove(attempt);
  }

  void forget(long job) {
    unbegun.values().removeIf(order -> order.getTask().getJob() == job);
  }

  void clear() {
    unbegun.clear();
  }

  boolean isEmpty() {
    return unbegun.isEmpty();
  }

  /** The next map to begin, if there is room for it. */
  @Nullable StartAttempt next(int slots) {
    if (unbegun.isEmpty()
        || uncomputed >= UNCOMPUTED_PER_SLOT * slots
        || underWay >= unbegun.firstEntry().getValue().getLeaseWindow() * slots) {
      return null;
    }
    uncomputed++;
    underWay++;
    return unbegun.pollFirstEntry().getValue();
  }

  /** One that was begun needs its slot no more. */
  void computed() {
    uncomputed--;
  }

  void ended() {
    underWay--;
  }

  /** True each time that the lease has halved, and whenever it is used up. */
  boolean ranLow() {
    boolean low = unbegun.size() <= lowWater;
    lowWater = low ? unbegun.size() / 2 : lowWater;
    return low;
  }

  void describe(Report.Builder hello) {
    unbegun.forEach(
        (attempt, order) ->
            hello
                .addLeasedBuilder()
                .setAttempt(attempt)
                .setJob(order.getTask().getJob())
                .setTask(order.getName()));
  }
}
