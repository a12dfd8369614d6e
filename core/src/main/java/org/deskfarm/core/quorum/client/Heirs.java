package org.deskfarm.core.quorum.client;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.deskfarm.core.env.Loop;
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

  private final Loop loop;
  private final Directory directory;
  private Seating seen = Seating.getDefaultInstance();
  private List<Contact> heirs = List.of();
  private Set<String> called = Set.of();
  private long callAt = Long.MAX_VALUE;

  public Heirs(Loop loop, Directory directory) {
    this.loop = loop;
    this.directory = directory;
  }

  /** How many of the first seats, the leader aside, an office of so many peers connects to. */
  public static int count(int peers) {
    return Math.min(MOST, peers / PEERS_PER_HEIR);
  }

  /** Whether this peer should have a connection to that seat already. */
  public boolean hasCalled(Contact seat) {
    return called.contains(seat.getName());
  }

  public void tick() {
    Seating seating = directory.published();
    if (seating.getTerm() != seen.getTerm() || seating.getRevision() != seen.getRevision()) {
      List<Contact> first =
          seating.getSeatsList().stream()
              .filter(seat -> !seat.getName().equals(seating.getLeader().getName()))
              .limit(count(directory.size()))
              .toList();
      // A seat tells each of its callers of one new leader only.
      if (!first.equals(heirs) || seating.getTerm() != seen.getTerm()) {
        long spread = SPREAD_MILLIS_PER_PEER * directory.size();
        long turn = first.isEmpty() ? 0 : loop.random().nextLong(spread);
        callAt = Math.min(callAt, loop.now() + turn);
      }
      heirs = first;
      seen = seating;
    }
    if (loop.now() >= callAt && directory.hasLeader()) {
      callAt = loop.now() + RENEWAL_MILLIS;
      called = heirs.stream().map(Contact::getName).collect(Collectors.toSet());
      heirs.stream().map(directory.addresses()::current).forEach(directory::ask);
    }
  }
}
