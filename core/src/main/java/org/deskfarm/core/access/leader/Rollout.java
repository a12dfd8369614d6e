package org.deskfarm.core.access.leader;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.quorum.log.Replica.Objection;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.PeerInfo;

/**
 * Which PCs run tasks while two releases share an office. They read some input differently, and a
 * leader of the older would mix their results in one job. So the newer release's PCs work only
 * while no older PC has a vote, and an older PC is given one only while no job holds their work.
 */
public final class Rollout {
  /** The jobs that have not ended, or may be retried. */
  public interface Jobs {
    boolean anyRunning();

    boolean anyHoldsNewerWork();

    /** Gives up such work of jobs that have failed, which no task would otherwise displace. */
    void abandonNewerWork();
  }

  private final Loop loop;
  private final Replica.Log log;
  private final SessionManager sessions;
  private final Jobs jobs;
  private final Map<String, Long> olderMembersSeenAt = new HashMap<>();
  private boolean olderWorks;

  /** The changes of the working release whose last results may not have been applied yet. */
  private int handovers;

  private boolean olderMayVote;

  /** False only if no job held newer work at the last review, and none has run since. */
  private boolean unsettled = true;

  /**
   * {@code logged} are the peers as the log has them. The last leader may be one that is napping.
   */
  Rollout(Loop loop, Replica.Log log, SessionManager sessions, Jobs jobs, Stream<PeerInfo> logged) {
    this.loop = loop;
    this.log = log;
    this.sessions = sessions;
    this.jobs = jobs;
    List<String> members = members().toList();
    logged
        .filter(peer -> Releases.isOlder(peer.getRelease()))
        .map(peer -> peer.getContact().getName())
        .filter(name -> members.contains(name) && !name.equals(log.seating().getLeader().getName()))
        .forEach(name -> olderMembersSeenAt.put(name, loop.now()));
    olderWorks = !olderMembersSeenAt.isEmpty();
  }

  boolean mayWork(PeerInfo peer) {
    return Releases.isOlder(peer.getRelease()) == olderWorks;
  }

  boolean newerWorks() {
    return !olderWorks;
  }

  /** Whether a job holds the newer release's work, or may once the log has been applied. */
  boolean mayHoldNewerWork() {
    unsettled |= jobs.anyRunning();
    return unsettled && !olderMayVote;
  }

  /** Only for as long as the office may have PCs of the older release. */
  Objection objectionTo(String peer) {
    Session session = sessions.session(peer);
    if (session == null && isLongGone(peer) && jobs.anyRunning()) {
      return Objection.HOLDS_UP_JOBS;
    }
    boolean newer = session != null && !Releases.isOlder(session.info().getRelease());
    return newer || olderMayVote ? Objection.NONE : Objection.NO_VOTE;
  }

  /** On a change, every peer's session is ended, so that its next one is screened afresh. */
  void review() {
    members()
        .map(sessions::session)
        .filter(Objects::nonNull)
        .forEach(
            member ->
                olderMembersSeenAt.compute(
                    member.name(),
                    (_, _) -> Releases.isOlder(member.info().getRelease()) ? loop.now() : null));
    olderMembersSeenAt.keySet().removeIf(name -> isLongGone(name) && !hasVote(name));
    if (olderWorks == olderMembersSeenAt.isEmpty()) {
      olderWorks = !olderWorks;
      handovers++;
      for (Session session : List.copyOf(sessions.present())) {
        sessions.evict(session, "the other release now runs the tasks");
      }
      log.decide(() -> handovers--);
    }
    olderMayVote = olderWorks && handovers == 0 && (olderMayVote || !jobs.anyHoldsNewerWork());
    unsettled = unsettled && !olderMayVote && (jobs.anyRunning() || jobs.anyHoldsNewerWork());
    if (olderWorks && !olderMayVote && anOlderPcStandsBy()) {
      jobs.abandonNewerWork();
    }
  }

  private boolean anOlderPcStandsBy() {
    return log.seating().getStandbysList().stream()
        .anyMatch(standby -> olderMembersSeenAt.containsKey(standby.getName()));
  }

  private boolean isLongGone(String olderMember) {
    return loop.now() - olderMembersSeenAt.getOrDefault(olderMember, loop.now())
        > Timing.NAP_MILLIS;
  }

  /** A vote counts from when it is logged, and until its removal is committed. */
  private boolean hasVote(String name) {
    return log.voters().all().contains(name)
        || log.seating().getSeatsList().stream().anyMatch(seat -> seat.getName().equals(name));
  }

  private Stream<String> members() {
    return Stream.concat(
            log.seating().getSeatsList().stream(), log.seating().getStandbysList().stream())
        .map(Contact::getName);
  }
}
