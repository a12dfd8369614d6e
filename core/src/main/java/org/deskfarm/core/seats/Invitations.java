package org.deskfarm.core.seats;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Member;

/** Which peers a leader has lately invited to stand by, and which of them have accepted. */
final class Invitations {
  private static final long ACCEPTANCE_MILLIS = 300;
  private static final long REINVITE_MILLIS = 1_000;

  private final Map<String, Long> invitedAt = new LinkedHashMap<>();
  private final Map<String, Member> accepted = new LinkedHashMap<>();

  /** The peers to invite now, who count as invited from here on. */
  List<Contact> next(SeatPlan plan, long now) {
    invitedAt
        .keySet()
        .removeIf(name -> !accepted.containsKey(name) && age(name, now) > REINVITE_MILLIS);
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
    }
    return invited;
  }

  /** Those who have accepted since {@link #settle}. */
  List<Member> accepted() {
    return List.copyOf(accepted.values());
  }

  /** Those who accepted have been taken in, or are not needed. */
  void settle() {
    accepted.keySet().forEach(invitedAt::remove);
    accepted.clear();
  }

  private long age(String name, long now) {
    return now - invitedAt.getOrDefault(name, now);
  }
}
