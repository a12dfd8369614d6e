package org.deskfarm.core.node;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Network;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * Watches some other peers, with no help from the leader. One that has crashed or left is missed in
 * a round trip, and a sleeper after three pings. A false alarm costs only a spare copy.
 */
final class Neighbours {
  static final long SILENCE_MILLIS = 1_250;

  /** Either end's ping serves both. */
  private static final long PING_MILLIS = 450;

  /** By then the leader has stopped naming it, or it is back. */
  private static final long MEMORY_MILLIS = 10_000;

  /** A first answer waits for a handshake, and a busy depot may have dozens to make at once. */
  private static final long FIRST_ANSWER_MILLIS = 3_000;

  /** Each false alarm adds this to the silence that is borne, until nobody is watched. */
  private static final long MILLIS_PER_FALSE_ALARM = 250;

  private static final long LONGEST_SILENCE_MILLIS = 4_000;

  private static final Message PING = Message.newBuilder().setPing(true).build();
  private static final Message PONG = Message.newBuilder().setPing(false).build();

  private static final class Neighbour {
    final Contact contact;
    @Nullable Link link;
    long heardAt;

    /** A successor gets no time for a handshake: to name another costs little. */
    boolean greeting;

    /** A connection may close for other reasons, so one more is tried. */
    boolean redialled;

    Neighbour(Contact contact, long now) {
      this.contact = contact;
      heardAt = now;
    }
  }

  private final Loop loop;
  private final Network network;
  private final String self;
  private final Consumer<String> gone;
  private final Map<String, Neighbour> watched = new LinkedHashMap<>();
  private final Map<String, Long> goneAt = new HashMap<>();
  private long silenceMillis = SILENCE_MILLIS;

  Neighbours(Loop loop, Network network, String self, Consumer<String> gone) {
    this.self = self;
    this.loop = loop;
    this.network = network;
    this.gone = gone;
  }

  /** Of two that begin to watch each other, one connects, and the other soon if it doesn't. */
  void watch(Contact peer) {
    if (!watched.containsKey(peer.getName())) {
      var neighbour = new Neighbour(peer, loop.now());
      neighbour.greeting = true;
      watched.put(peer.getName(), neighbour);
      if (self.compareTo(peer.getName()) < 0) {
        send(peer, PING);
      }
    }
  }

  /** It is watched from now on. */
  void send(Contact peer, Message message) {
    Neighbour neighbour =
        watched.computeIfAbsent(peer.getName(), _ -> new Neighbour(peer, loop.now()));
    Link link = neighbour.link != null ? neighbour.link : network.to(peer);
    neighbour.link = link;
    link.send(message);
  }

  void watchOnly(Set<String> peers) {
    watched.keySet().retainAll(peers);
    silenceMillis = watched.isEmpty() ? SILENCE_MILLIS : silenceMillis;
  }

  boolean wentLately(String peer) {
    Long at = goneAt.get(peer);
    return at != null && loop.now() - at < MEMORY_MILLIS;
  }

  void tick() {
    long now = loop.now();
    goneAt.values().removeIf(at -> now - at >= MEMORY_MILLIS);
    List<String> silent = new ArrayList<>();
    watched.forEach(
        (name, neighbour) -> {
          if (now - neighbour.heardAt
              >= Math.max(silenceMillis, neighbour.greeting ? FIRST_ANSWER_MILLIS : 0)) {
            silent.add(name);
          } else if (now - neighbour.heardAt >= PING_MILLIS) {
            send(neighbour.contact, PING);
          }
        });
    silent.forEach(this::miss);
  }

  /** Every peer answers, so that what the other knows of shelves makes no difference. */
  void heard(Link from, Message message) {
    if (goneAt.remove(from.remote().name()) != null) {
      silenceMillis = Math.min(silenceMillis + MILLIS_PER_FALSE_ALARM, LONGEST_SILENCE_MILLIS);
    }
    Neighbour neighbour = watched.get(from.remote().name());
    if (neighbour != null) {
      neighbour.heardAt = loop.now();
      neighbour.redialled = false;
      neighbour.greeting = false;
      neighbour.link = neighbour.link != null ? neighbour.link : from;
    }
    if (message.getPing()) {
      from.send(PONG);
    }
  }

  void broken(Link link) {
    Neighbour neighbour = watched.get(link.remote().name());
    if (neighbour == null || !link.equals(neighbour.link)) {
      return;
    } else if (neighbour.redialled) {
      miss(link.remote().name());
      return;
    }
    neighbour.redialled = true;
    neighbour.link = null;
    send(neighbour.contact, PING);
  }

  private void miss(String peer) {
    watched.remove(peer);
    goneAt.put(peer, loop.now());
    gone.accept(peer);
  }
}
