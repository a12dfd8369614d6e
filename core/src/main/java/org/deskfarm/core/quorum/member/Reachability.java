package org.deskfarm.core.quorum.member;

import java.util.HashMap;
import java.util.Map;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Loop;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.SeatEcho;

/**
 * A leader's view of who can't reach it, from its members' echoes. A leader that is only swamped
 * goes on letting callers in, so while any get through, it is never taken for unreachable.
 */
final class Reachability {
  private static final long LULL_MILLIS = 2_000;

  /** A peer that looks for the leader asks at least once a second. */
  private static final long CURRENT_MILLIS = 1_500;

  /**
   * If an echo takes longer, a handshake's several round trips may time out with no wall between.
   */
  private static final long PROMPT_MILLIS = 400;

  private record Complaint(long since, long repeatedAt) {}

  private record Verdict(boolean failed, long heardAt) {}

  private final Loop loop;
  private final Map<String, Complaint> cutOff = new HashMap<>();
  private final Map<Member, Verdict> probes = new HashMap<>();
  private long calledAt;
  private long calledByPeerAt;

  Reachability(Loop loop) {
    this.loop = loop;
    calledAt = loop.now();
    calledByPeerAt = calledAt;
  }

  void echoed(Member member, SeatEcho echo, long delayMillis) {
    long now = loop.now();
    if (delayMillis > PROMPT_MILLIS) {
      probes.put(member, new Verdict(false, now));
      return;
    }
    probes.put(member, new Verdict(echo.getProbeFailed(), now));
    for (String peer : echo.getCutOffList()) {
      cutOff.merge(peer, new Complaint(now, now), (old, _) -> new Complaint(old.since(), now));
    }
  }

  /** Something has come straight from a caller, {@code anew} if over a new connection. */
  void reachedBy(Identity caller, boolean anew) {
    calledAt = anew ? loop.now() : calledAt;
    if (caller.role() == Identity.Role.PEER) {
      cutOff.remove(caller.name());
      calledByPeerAt = anew ? loop.now() : calledByPeerAt;
    }
  }

  /** Whether to ask for this member's evidence: a complainant may have reached only another. */
  boolean wantsProbeBy(Member member) {
    Verdict own = probes.get(member);
    return own != null && !own.failed() && probes.values().stream().anyMatch(Verdict::failed);
  }

  /** Whether most members, and at least two, have failed to open a new connection. */
  boolean takesNoConnections() {
    probes.values().removeIf(verdict -> loop.now() - verdict.heardAt() > CURRENT_MILLIS);
    long failed = probes.values().stream().filter(Verdict::failed).count();
    return failed >= 2 && 2 * failed > probes.size() && loop.now() - calledAt > LULL_MILLIS;
  }

  /** How many peers have for some time reached another member, but not this one. */
  long peersCutOff() {
    long now = loop.now();
    cutOff.values().removeIf(complaint -> now - complaint.repeatedAt() > CURRENT_MILLIS);
    return now - calledByPeerAt <= LULL_MILLIS
        ? 0
        : cutOff.values().stream()
            .filter(complaint -> now - complaint.since() > LULL_MILLIS)
            .count();
  }
}
