package org.deskfarm.core.jobs.leader;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.deskfarm.format.wire.PeerInfo;

/**
 * Finds out whether calls wake PCs. Many come back uncalled, as when a building's people leave
 * their desks, so some sleepers are called and as many are not.
 */
final class WakeTrial {
  private static final long GAP_MILLIS = Duration.ofHours(1).toMillis();

  /** Until then a new leader's absentees may only be slow to find it. */
  private static final long SETTLING_MILLIS = Duration.ofMinutes(5).toMillis();

  private static final int MOST_CALLED = 20;

  /** This many must come, half of the called, and this many for each that came uncalled. */
  private static final int LEAST_ANSWERS = 4;

  private final Set<String> called = new HashSet<>();
  private final Set<String> leftAlone = new HashSet<>();
  private int calls;
  private long beganAt;

  WakeTrial(long now) {
    beganAt = now + SETTLING_MILLIS - GAP_MILLIS;
  }

  boolean mayBegin(long now) {
    return now - beganAt >= GAP_MILLIS;
  }

  /** Returns those to call, of these sleepers in a random order. */
  List<PeerInfo> begin(List<PeerInfo> sleepers, long now) {
    beganAt = now;
    int half = Math.min(MOST_CALLED, sleepers.size() / 2);
    calls = half < LEAST_ANSWERS ? 0 : half;
    called.clear();
    leftAlone.clear();
    for (int i = 0; i < 2 * calls; i++) {
      (i < calls ? called : leftAlone).add(sleepers.get(i).getContact().getName());
    }
    return sleepers.subList(0, calls);
  }

  void joined(String peer) {
    called.remove(peer);
    leftAlone.remove(peer);
  }

  /** True once, as a trial ends that has shown that calls work. */
  boolean hasSucceeded(long now) {
    if (calls == 0 || now - beganAt < Waker.RISING_MILLIS) {
      return false;
    }
    int answers = calls - called.size();
    int uncalled = calls - leftAlone.size();
    boolean shown = 2 * answers >= calls && answers >= LEAST_ANSWERS * Math.max(1, uncalled);
    calls = 0;
    return shown;
  }
}
