package org.deskfarm.core.quorum.member;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.env.Lateness;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.quorum.client.Directory;
import org.deskfarm.core.quorum.raft.Consensus;
import org.deskfarm.core.quorum.raft.Elections;
import org.deskfarm.format.wire.Member;
import org.deskfarm.format.wire.SeatEcho;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How each member is doing, by its echoes of the leader's beats. */
final class FollowerProgress {
  /** A member's fitness for a seat. */
  enum Health {
    /** It answers and is up to date. */
    READY,
    /** It answers, or is new, but lacks committed entries. */
    BEHIND,
    /** It has gone quiet, but may only be busy, or about to be readmitted. */
    SILENT,
    /** It is leaving, or has been unreachable for too long to hope for. */
    GONE,
    /** Its peer runs, and could join again as a new member. */
    LAPSED
  }

  private static final Logger LOG = LoggerFactory.getLogger(FollowerProgress.class);

  private static final long SILENT_MILLIS = 700;

  /**
   * While all echo promptly, this much silence is enough. It leaves time for a busy member's pulse.
   * Seats that fall asleep faster than they are replaced take the majority
   * (journal/leader-changes.md).
   */
  private static final long LEAST_SILENT_MILLIS = 450;

  private static final int LATENESS_MARGIN = 2;

  /** An echo that is later than this is a sleeper's, and says nothing of the load. */
  private static final long LATEST_ECHO_MILLIS = 3_000;

  /** Loading a large snapshot keeps a new member from answering. */
  private static final long LOADING_MILLIS = 2_000;

  private static final long GONE_MILLIS = 10_000;

  /** A member is up to date if it has everything that was committed about this long ago. */
  private static final long LAG_MILLIS = 1_000;

  private static final class Seen {
    long followedAt;
    long heardAt;
    long currentAt = Long.MIN_VALUE / 2;
    long goal;
    long echoedBeat;
    boolean everReady;
    boolean unreachable;
    SeatEcho.Standing standing = SeatEcho.Standing.SERVING;
    @Nullable Link link;
  }

  private final Loop loop;
  private final Consensus consensus;
  private final Directory directory;
  private final Lateness lateness = new Lateness(LATENESS_MARGIN, LATEST_ECHO_MILLIS);
  private final Map<Member, Seen> members = new LinkedHashMap<>();

  FollowerProgress(Loop loop, Consensus consensus, Directory directory) {
    this.directory = directory;
    this.loop = loop;
    this.consensus = consensus;
  }

  /** Follows these members from now on. Returns those that were followed and no longer are. */
  List<Member> follow(List<Member> others) {
    List<Member> dropped = members.keySet().stream().filter(old -> !others.contains(old)).toList();
    dropped.forEach(members::remove);
    for (Member member : others) {
      if (!members.containsKey(member)) {
        var seen = new Seen();
        seen.followedAt = loop.now();
        seen.heardAt = loop.now();
        seen.goal = consensus.lastIndex();
        members.put(member, seen);
      }
    }
    return dropped;
  }

  /** Returns whether the member has only now begun to answer, so may have missed messages. */
  boolean echoed(Link link, Member member, SeatEcho echo) {
    SeatEcho.Standing standing = echo.getStanding();
    Seen seen = members.get(member);
    if (seen == null) {
      return false;
    }
    boolean back = !link.equals(seen.link) || standing != seen.standing;
    seen.link = link;
    seen.heardAt = loop.now();
    seen.unreachable = false;
    seen.echoedBeat = Math.max(seen.echoedBeat, echo.getBeat());
    seen.standing = standing;
    return back;
  }

  /** Also for a member that has been replaced, since that may have been too hasty. */
  void echoTook(long millis) {
    if (millis < LATEST_ECHO_MILLIS) {
      lateness.note(millis, loop.now());
    }
  }

  void broken(Link link) {
    members.forEach(
        (member, seen) -> {
          if (seen.link == null
              ? member.getName().equals(link.remote().name())
              : link.equals(seen.link)) {
            seen.unreachable = true;
            seen.link = null;
          }
        });
  }

  void paused() {
    members.values().forEach(seen -> seen.heardAt = loop.now());
  }

  boolean catchingUp(Member member) {
    Seen seen = members.get(member);
    return seen != null && !seen.everReady;
  }

  /** Whether a member has taken part in Raft within the last {@code millis}. */
  boolean heardWithin(Member member, long millis) {
    Seen seen = members.get(member);
    return seen != null
        && seen.standing != SeatEcho.Standing.LAPSED
        && seen.standing != SeatEcho.Standing.DORMANT
        && aliveWithin(seen, millis);
  }

  /** A member whose loop is busy sends pulses in place of echoes. */
  private boolean aliveWithin(Seen seen, long millis) {
    long silence = loop.now() - seen.heardAt;
    return silence <= millis
        || (silence <= Elections.BUSY_PATIENCE_MILLIS
            && seen.link != null
            && seen.link.pulsedWithin(millis));
  }

  /** Whether a member is known to vote: it has answered lately, and this beat or a later one. */
  boolean answers(Member member, long beat) {
    Seen seen = members.get(member);
    return seen != null
        && seen.link != null
        && seen.echoedBeat >= beat
        && loop.now() - seen.heardAt <= SILENT_MILLIS
        && heardWithin(member, SILENT_MILLIS);
  }

  /** Whether a member answers, and its disk has shown that it works. */
  boolean worthWaitingFor(Member member) {
    Health health = health(member);
    return health == Health.READY || (health == Health.BEHIND && !catchingUp(member));
  }

  boolean isLost(Member member) {
    Health health = health(member);
    return health == Health.GONE || health == Health.LAPSED;
  }

  boolean retiring(Member member) {
    Seen seen = members.get(member);
    return seen != null && seen.link != null && seen.standing == SeatEcho.Standing.RETIRING;
  }

  private long patienceMillis(Member member, Seen seen, long allowance) {
    if (seen.link == null) {
      // The election has connected a new leader to every voter that is awake.
      return (consensus.membership().getVotersList().contains(member) ? 0 : allowance)
          + SILENT_MILLIS;
    }
    return seen.everReady
        ? Math.clamp(
            lateness.patienceMillis(loop.now()), LEAST_SILENT_MILLIS, allowance + SILENT_MILLIS)
        : allowance + LOADING_MILLIS;
  }

  Health health(Member member) {
    Seen seen = requireNonNull(members.get(member));
    long now = loop.now();
    if (consensus.acknowledged(member) >= seen.goal) {
      long behindMillis = now - Math.max(seen.currentAt, seen.followedAt);
      if (!seen.everReady && behindMillis > LOADING_MILLIS) {
        LOG.info("Member {} has caught up after {} ms", member.getName(), behindMillis);
      }
      seen.goal = consensus.commitIndex();
      seen.currentAt = now;
      seen.everReady = true;
    }

    boolean loading =
        !seen.everReady
            && seen.link != null
            && consensus.acknowledged(member) < consensus.snapshotIndex();
    long allowance = directory.allowanceMillis() + (loading ? consensus.loadingMillis() : 0);
    if (seen.unreachable
        || !aliveWithin(seen, allowance + GONE_MILLIS)
        || seen.standing == SeatEcho.Standing.RETIRING) {
      return Health.GONE;
    } else if (seen.standing == SeatEcho.Standing.DORMANT
        || !aliveWithin(seen, patienceMillis(member, seen, allowance))) {
      return Health.SILENT;
    } else if (seen.standing == SeatEcho.Standing.LAPSED) {
      return Health.LAPSED;
    }
    return now - seen.currentAt <= LAG_MILLIS ? Health.READY : Health.BEHIND;
  }
}
