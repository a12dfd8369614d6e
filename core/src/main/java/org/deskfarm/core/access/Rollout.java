package org.deskfarm.core.access;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.roster.Timing;
import org.deskfarm.core.seats.Replica;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.PeerInfo;

/**
 * Which PCs run tasks while two releases share an office. They read some input differently, and a
 * leader of the older would mix their results in one job. So its PCs do the work for as long as one
 * of them could come to lead, and the newer release's PCs do from then on.
 */
final class Rollout {
  private final Loop loop;
  private final Replica.Log log;
  private final SessionManager sessions;
  private final Map<String, Long> olderMembersSeenAt = new HashMap<>();
  private boolean olderWorks;

  /**
   * {@code logged} are the peers as the log has them. The last leader may be one that is napping.
   */
  Rollout(Loop loop, Replica.Log log, SessionManager sessions, Stream<PeerInfo> logged) {
    this.loop = loop;
    this.log = log;
    this.sessions = sessions;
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
    olderMembersSeenAt.values().removeIf(seenAt -> loop.now() - seenAt > Timing.NAP_MILLIS);
    if (olderWorks == olderMembersSeenAt.isEmpty()) {
      olderWorks = !olderWorks;
      for (Session session : List.copyOf(sessions.present())) {
        sessions.evict(session, "the other release now runs the tasks");
      }
    }
  }

  private Stream<String> members() {
    return Stream.concat(
            log.seating().getSeatsList().stream(), log.seating().getStandbysList().stream())
        .map(Contact::getName);
  }
}
