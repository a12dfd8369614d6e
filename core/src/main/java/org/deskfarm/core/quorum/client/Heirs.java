package org.deskfarm.core.quorum.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Timing;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Seating;

/**
 * Keeps a peer connected to the seats that stand first if the leader goes. They then tell it of the
 * new leader, who need not shake hands with the whole office first (journal/heirs.md).
 */
public final class Heirs {
  private static final int MOST = 3;
  private static final int PEERS_PER_HEIR = 150;

  /** A new heir is called by 300 peers a second. */
  private static final long SPREAD_MILLIS_PER_PEER = 3;

  /** Less than an unused connection is kept. */
  private static final long RENEWAL_MILLIS = 300_000;

  /** A cold successor on a busy PC took 3.5 s to answer 1,000 greetings. */
  private static final long DEFERENCE_MILLIS = 4_000;

  private final Loop loop;
  private final Directory directory;
  private final Map<String, Link> called = new HashMap<>();
  private Seating seen = Seating.getDefaultInstance();
  private List<Contact> heirs = List.of();
  private long callAt = Long.MAX_VALUE;
  private long renewAt;

  Heirs(Loop loop, Directory directory) {
    this.loop = loop;
    this.directory = directory;
  }

  /** How many of the first seats, the leader aside, an office of so many peers connects to. */
  public static int count(int peers) {
    return Math.min(MOST, peers / PEERS_PER_HEIR);
  }

  /**
   * When to greet a leader. Those that need a handshake take turns. So do all who greet the {@code
   * same} one again, since it may be behind already.
   */
  public long turnMillis(Contact leader, boolean same) {
    if (!same && called.containsKey(leader.getName())) {
      return 0;
    }
    int spared = same ? 0 : directory.published().getConnected();
    return Timing.turnMillis(Math.max(0, directory.size() - spared), loop.random());
  }

  public void tick() {
    Seating seating = directory.published();
    long now = loop.now();
    if (seating.getTerm() != seen.getTerm() || seating.getRevision() != seen.getRevision()) {
      heirs =
          seating.getSeatsList().stream()
              .filter(seat -> !seat.getName().equals(seating.getLeader().getName()))
              .limit(count(directory.size()))
              .toList();
      seen = seating;
      called.keySet().retainAll(heirs.stream().map(Contact::getName).toList());
    }
    if (callAt == Long.MAX_VALUE && (called.size() < heirs.size() || (any() && now >= renewAt))) {
      callAt = now + loop.random().nextLong(SPREAD_MILLIS_PER_PEER * directory.size() + 1);
    }
    if (now >= callAt && directory.hasLeader()) {
      callAt = Long.MAX_VALUE;
      if (now >= renewAt) {
        renewAt = now + RENEWAL_MILLIS;
        called.clear();
      }
      heirs.forEach(heir -> called.computeIfAbsent(heir.getName(), _ -> directory.subscribe(heir)));
    }
  }

  /**
   * How much longer this peer bears the leader's silence. An heir would tell of a new one, and the
   * whole office's questions would only slow a busy one down.
   */
  public long deferenceMillis() {
    return any() ? DEFERENCE_MILLIS : 0;
  }

  /** Whether some seat will tell this peer of the next leader, unasked. */
  boolean any() {
    return !called.isEmpty();
  }

  void broken(Link link) {
    called.remove(link.remote().name(), link);
  }
}
