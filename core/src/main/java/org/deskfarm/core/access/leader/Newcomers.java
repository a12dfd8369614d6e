package org.deskfarm.core.access.leader;

import java.util.ArrayDeque;
import java.util.Queue;
import org.deskfarm.core.access.state.PrincipalRegistry;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.store.state.Peers;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Holder;
import org.jspecify.annotations.Nullable;

/**
 * The peers that have enrolled, and have never had a session. Such a peer knows only those that its
 * token named, which may all have gone by the time it starts, so the leader calls it.
 */
public final class Newcomers {
  private static final long ROUND_MILLIS = 10_000;

  private final Loop loop;
  private final PrincipalRegistry register;
  private final Peers peers;
  private final Queue<Contact> due = new ArrayDeque<>();
  private long roundAt;

  public Newcomers(Loop loop, PrincipalRegistry register, Peers peers) {
    this.loop = loop;
    this.register = register;
    this.peers = peers;
    roundAt = loop.now() + ROUND_MILLIS;
  }

  /** Each in turn, unless the last round has only just begun. */
  public @Nullable Contact next() {
    if (due.isEmpty() && loop.now() >= roundAt) {
      roundAt = loop.now() + ROUND_MILLIS;
      register.holders().stream()
          .filter(Holder::hasEnrolledAt)
          .map(Holder::getEnrolledAt)
          .forEach(due::add);
    }
    due.removeIf(peer -> peers.named(peer.getName()) != null);
    return due.poll();
  }
}
