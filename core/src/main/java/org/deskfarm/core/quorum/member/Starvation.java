package org.deskfarm.core.quorum.member;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.SeatEcho;

/**
 * Whether a leader's PC runs it only in bursts, as when it swaps, while other members run well. If
 * they stall alike, a successor would be no better off.
 */
final class Starvation {
  private static final int STARVED_PERCENT = 30;
  private static final int TIMES_WORSE = 4;

  /** When all begin to stall, the leader may feel it a moment before the others report it. */
  private static final long LASTING_MILLIS = 2_000;

  private final Map<Member, Integer> percents = new HashMap<>();
  private long worseOffSince = Long.MAX_VALUE;

  void echoed(Member member, SeatEcho echo) {
    percents.put(member, echo.getStarvedPercent());
  }

  /** Whether at least half of these successors, and one, are far better off. */
  boolean isWorseOffThan(List<Member> successors, int ownPercent, long now) {
    percents.keySet().retainAll(successors);
    long better =
        percents.values().stream().filter(each -> TIMES_WORSE * each < ownPercent).count();
    boolean worse = ownPercent >= STARVED_PERCENT && better > 0 && 2 * better >= successors.size();
    worseOffSince = worse ? Math.min(worseOffSince, now) : Long.MAX_VALUE;
    return worse && now - worseOffSince >= LASTING_MILLIS;
  }
}
