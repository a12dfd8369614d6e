package org.deskfarm.core.quorum.member;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Member;

/** Which peers a leader has lately invited to stand by, and which of them have accepted. */
final class Invitations {
  private static final long ACCEPTANCE_MILLIS = 300;
  private static final long REINVITE_MILLIS = 1_000;

  /** A peer that lets so many pass, as one with a full disk does, is no longer counted on. */
  private static final int IGNORED_AT_MOST = 3;

  private static final long FORGIVEN_MILLIS = 60_000;

  private record Ignored(int times, long lastAt) {}

  private final Map<String, Ignored> ignored = new LinkedHashMap<>();
  private final Map<String, Long> invitedAt = new LinkedHashMap<>();
  private final Map<String, Member> accepted = new LinkedHashMap<>();
  private final Map<String, Member> recorded = new LinkedHashMap<>();

  /** The peers to invite now, who count as invited from here on. */
  List<Contact> next(SeatPlan plan, long now) {
    ignored.values().removeIf(old -> now - old.lastAt() > FORGIVEN_MILLIS);
    for (String name : List.copyOf(invitedAt.keySet())) {
      if (!accepted.containsKey(name) && age(name, now) > REINVITE_MILLIS) {
        invitedAt.remove(name);
        ignored.merge(name, new Ignored(1, now), (old, _) -> new Ignored(old.times() + 1, now));
      }
    }
    long awaited =
        invitedAt.keySet().stream()
            .filter(name -> accepted.containsKey(name) || age(name, now) < ACCEPTANCE_MILLIS)
            .count();
    List<Contact> invitees = plan.invitees((int) awaited, invitedAt.keySet());
    invitees.forEach(peer -> invitedAt.put(peer.getName(), now));
    return invitees;
  }

  /** False if no invitation to this peer stands. */
  boolean accept(Member newcomer) {
    boolean invited = invitedAt.containsKey(newcomer.getName());
    if (invited) {
      accepted.put(newcomer.getName(), newcomer);
      ignored.remove(newcomer.getName());
    }
    return invited;
  }

  /** The log now says that this peer may have the catalogue. */
  void recorded(Member newcomer) {
    if (newcomer.equals(accepted.get(newcomer.getName()))) {
      recorded.put(newcomer.getName(), newcomer);
    }
  }

  boolean keepsIgnoring(String peer) {
    Ignored record = ignored.get(peer);
    return record != null && record.times() >= IGNORED_AT_MOST;
  }

  /** Those who have accepted since {@link #settle}, and are {@link #recorded}. */
  List<Member> accepted() {
    return List.copyOf(recorded.values());
  }

  /** Those who accepted have been taken in, or are not needed. */
  void settle() {
    invitedAt.keySet().removeAll(recorded.keySet());
    accepted.keySet().removeAll(recorded.keySet());
    recorded.clear();
  }

  private long age(String name, long now) {
    return now - invitedAt.getOrDefault(name, now);
  }
}
