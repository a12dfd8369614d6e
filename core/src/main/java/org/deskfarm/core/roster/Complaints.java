package org.deskfarm.core.roster;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The failure detector's evidence on peers that send heartbeats but are hung, slow or firewalled:
 * what other peers' transfers have found. One report proves nothing, since either end may be at
 * fault. A peer is suspected if two others report it, or if it alone reports two others.
 */
final class Complaints {
  private static final Logger LOG = LoggerFactory.getLogger(Complaints.class);
  private static final int WITNESSES = 2;
  private static final long MEMORY_MILLIS = 15_000;

  /** A suspicion that returns before it has been forgiven lasts twice as long. */
  private static final long FIRST_SUSPICION_MILLIS = 10_000;

  private static final long LONGEST_SUSPICION_MILLIS = 320_000;

  /** If more fail than this share, the fault is the network's, and avoiding them cures nothing. */
  private static final int SUSPECTED_AT_MOST_ONE_IN = 8;

  /** What is known of one session. */
  static final class Standing {
    private final Map<Session, Long> reportedBy = new LinkedHashMap<>();
    private final Map<Session, Long> reported = new LinkedHashMap<>();
    private long suspicionMillis;
    private long suspectedUntil = Long.MIN_VALUE / 2;

    boolean suspected(long now) {
      return now < suspectedUntil;
    }
  }

  private Complaints() {}

  static void note(Session witness, Session accused, Collection<Session> present, long now) {
    if (witness.complaints.suspected(now) || accused.complaints.suspected(now)) {
      return;
    }
    accused.complaints.reportedBy.put(witness, now);
    witness.complaints.reported.put(accused, now);
    if (recent(accused.complaints.reportedBy, now) >= WITNESSES) {
      suspect(accused, "other peers find it slow or can't reach it", present, now);
    } else if (recent(witness.complaints.reported, now) >= WITNESSES) {
      suspect(witness, "it alone finds other peers slow or can't reach them", present, now);
    }
  }

  private static int recent(Map<Session, Long> reports, long now) {
    reports.values().removeIf(at -> now - at > MEMORY_MILLIS);
    return reports.size();
  }

  private static void suspect(Session peer, String why, Collection<Session> present, long now) {
    Standing standing = peer.complaints;
    // Its fault explains these reports, so they don't count against the other end.
    standing.reportedBy.keySet().forEach(other -> other.complaints.reported.remove(peer));
    standing.reported.keySet().forEach(other -> other.complaints.reportedBy.remove(peer));
    standing.reportedBy.clear();
    standing.reported.clear();
    long suspected = present.stream().filter(each -> each.complaints.suspected(now)).count();
    if (suspected < Math.ceilDiv(present.size(), SUSPECTED_AT_MOST_ONE_IN)) {
      boolean again = now - standing.suspectedUntil < LONGEST_SUSPICION_MILLIS;
      standing.suspicionMillis =
          again
              ? Math.min(2 * standing.suspicionMillis, LONGEST_SUSPICION_MILLIS)
              : FIRST_SUSPICION_MILLIS;
      standing.suspectedUntil = now + standing.suspicionMillis;
      LOG.warn(
          "Peer {} is avoided for {} s: {}", peer.name(), standing.suspicionMillis / 1_000, why);
    }
  }
}
