package org.deskfarm.core.jobs;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.store.Whereabouts;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.format.wire.Winner;

/**
 * Decides when a finished task runs again: only if its output is needed, and no copy has been in
 * reach for a grace period. Waiting as long as the task took costs at most twice the best choice.
 */
final class Losses {
  static final long LEAST_GRACE_MILLIS = 1_000;

  /** A peer that still needs an output says so about once a second. */
  private static final long NEED_LASTS_MILLIS = 3_000;

  private record Need(Winner winner, long since, long lastAsked) {}

  private final Job job;
  private final Whereabouts store;
  private final Map<Long, Need> needs = new LinkedHashMap<>();

  /** Since when each winning map's output has been out of reach, needed or not. */
  private Map<Long, Long> outOfReach = Map.of();

  Losses(Job job, Whereabouts store) {
    this.job = job;
    this.store = store;
  }

  /**
   * Starts the grace periods before anyone asks. In an exodus, an output is often gone for seconds
   * before a reducer's new home needs it.
   *
   * @param settled whether the leader can tell yet what is out of reach
   */
  void survey(boolean settled, long now) {
    Map<Long, Long> found = new HashMap<>();
    for (Winner map : job.winners.maps()) {
      if (settled && map.getOutput().hasMap() && !readable(map)) {
        found.put(map.getAttempt(), outOfReach.getOrDefault(map.getAttempt(), now));
      }
    }
    outOfReach = found;
  }

  boolean anyOutOfReach() {
    return !outOfReach.isEmpty();
  }

  void needed(Winner winner, long now) {
    if (!readable(winner)) {
      Need known = needs.get(winner.getAttempt());
      long since = known == null ? outOfReach.getOrDefault(winner.getAttempt(), now) : known.since;
      needs.put(winner.getAttempt(), new Need(winner, since, now));
    }
  }

  boolean isEmpty() {
    return needs.isEmpty();
  }

  /** The tasks to run again now. */
  List<TaskName> due(long now) {
    needs.values().removeIf(need -> !stands(need, now));
    List<TaskName> due = new ArrayList<>();
    for (Need need : needs.values()) {
      if (now - need.since >= Math.max(LEAST_GRACE_MILLIS, need.winner.getMillis())) {
        due.add(need.winner.getTask());
      }
    }
    return due;
  }

  private boolean stands(Need need, long now) {
    return need.winner.equals(job.winners.of(need.winner.getTask()))
        && now - need.lastAsked < NEED_LASTS_MILLIS
        && !readable(need.winner);
  }

  private boolean readable(Winner winner) {
    return Tasks.objects(winner.getOutput()).stream().allMatch(store::readable);
  }
}
