package org.deskfarm.core.jobs;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.deskfarm.format.wire.TaskFailure.Blame;

/** The peers that one job should keep away from: those that can't run it, or fail all of it. */
final class PeerBlocklist {
  private static final int FAILURES_IN_A_ROW = 3;

  /** A full disk or a missing interpreter may be put right, so a peer gets another chance. */
  private static final long BAN_MILLIS = 60_000;

  private final Map<String, Integer> failuresInARow = new HashMap<>();
  private final Map<String, Long> bannedAt = new HashMap<>();
  private final Set<String> bannedForGood = new HashSet<>();
  private final Map<Integer, Map<String, Integer>> failedAt = new HashMap<>();

  void succeeded(String peer) {
    failuresInARow.remove(peer);
  }

  void gaveUp(int task, String peer) {
    failedAt.computeIfAbsent(task, _ -> new HashMap<>()).merge(peer, 1, Integer::sum);
  }

  void failed(int task, String peer, Blame blame, long now) {
    gaveUp(task, peer);
    if (failuresInARow.merge(peer, 1, Integer::sum) >= FAILURES_IN_A_ROW || blame == Blame.HOST) {
      bannedAt.put(peer, now);
    }
  }

  void banForGood(String peer) {
    bannedForGood.add(peer);
  }

  boolean banned(String peer, long now) {
    Long since = bannedAt.get(peer);
    return bannedForGood.contains(peer) || (since != null && now - since < BAN_MILLIS);
  }

  /** 0 for a peer that nothing is held against; higher the worse it is for this task. */
  int doubt(int task, String peer, long now) {
    return 2 * failedAt.getOrDefault(task, Map.of()).getOrDefault(peer, 0)
        + (banned(peer, now) ? 1 : 0);
  }
}
