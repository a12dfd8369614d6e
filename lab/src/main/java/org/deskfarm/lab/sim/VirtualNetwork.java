package org.deskfarm.lab.sim;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Network;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Message;
import org.jspecify.annotations.Nullable;

/** Connections between simulated processes, which may delay, lose, repeat and reorder messages. */
public final class VirtualNetwork {
  /**
   * How badly the network behaves.
   *
   * @param disorder the share of messages that are held back, by up to {@code holdMicros}
   */
  public record Weather(
      long latencyMicros, double loss, double duplication, double disorder, long holdMicros) {
    public static final Weather FAIR = new Weather(250, 0, 0, 0, 0);
  }

  /** How long a message takes. A connection's closing goes as an empty message. */
  public interface Transit {
    long micros(Identity from, Identity to, Message message);
  }

  private static final long CONNECT_MILLIS = 5_000;
  private static final long PULSE_MILLIS = 300;

  /** A message that is longer than this arrives in parts, and each is a pulse at both ends. */
  private static final int PART_BYTES = 16_384;

  private final Timeline timeline;
  private final RandomGenerator random;
  private final Map<String, Port> listening = new HashMap<>();
  private final Object2IntOpenHashMap<Identity> listeners = new Object2IntOpenHashMap<>();
  private Transit transit;
  private Weather weather = Weather.FAIR;
  private BiPredicate<Port, Port> reaches = (_, _) -> true;

  public VirtualNetwork(Timeline timeline) {
    this.timeline = timeline;
    random = timeline.random().split();
    transit = (_, _, _) -> weather.latencyMicros() / 2 + random.nextLong(weather.latencyMicros());
  }

  /** In place of the weather's latency. */
  public void transit(Transit transit) {
    this.transit = transit;
  }

  public void weather(Weather weather) {
    this.weather = weather;
  }

  /** Messages from the first port to the second vanish unless this holds. */
  public void reachability(BiPredicate<Port, Port> reaches) {
    this.reaches = reaches;
  }

  public Port attach(VirtualLoop loop, Identity identity) {
    return new Port(loop, identity);
  }

  private static String address(Contact contact) {
    return contact.getHost() + ":" + contact.getPort();
  }

  /** One process's connections. */
  public final class Port implements Network {
    private final VirtualLoop loop;
    private final Identity identity;
    private final Map<Contact, End> outgoing = new HashMap<>();
    private final Set<End> ends = new LinkedHashSet<>();
    private List<Receiver> receivers = List.of();
    private @Nullable String address;
    private boolean closed;
    private boolean deaf;

    private Port(VirtualLoop loop, Identity identity) {
      this.loop = loop;
      this.identity = identity;
    }

    public Identity identity() {
      return identity;
    }

    /** Each receiver gets every event, in this order. */
    public void receiveWith(Receiver... receivers) {
      this.receivers = List.of(receivers);
    }

    public void listen(Contact contact) {
      address = address(contact);
      listening.put(address, this);
      listeners.addTo(identity, 1);
    }

    /** While this holds, old connections work, but new ones to this port never open. */
    public void blockInbound(boolean blocked) {
      deaf = blocked;
    }

    @Override
    public void probe(Contact peer, Consumer<Boolean> answered) {
      Port listener = listening.get(address(peer));
      if (listener != null
          && !listener.deaf
          && listener.identity.name().equals(peer.getName())
          && reaches.test(this, listener)
          && reaches.test(listener, this)) {
        timeline.atMicros(
            timeline.micros() + 4 * weather.latencyMicros(),
            () -> listener.loop.execute(() -> loop.execute(() -> answered.accept(true))));
      } else {
        loop.after(listener == null ? 1 : CONNECT_MILLIS, () -> answered.accept(false));
      }
    }

    /** {@code noticed}: the others' links break, as when a process dies but its PC stays on. */
    public void close(boolean noticed) {
      if (address != null && !closed) {
        listening.remove(address, this);
        listeners.addTo(identity, -1);
      }
      closed = true;
      for (End end : List.copyOf(ends)) {
        if (noticed && end.far != null) {
          end.far.breakSoon();
        }
      }
    }

    @Override
    public Link to(Contact peer) {
      Contact key = peer.toBuilder().clearFloor().build();
      End end = outgoing.get(key);
      if (end == null || end.broken) {
        end = new End(this, new Identity(Identity.Role.PEER, peer.getName()));
        outgoing.put(key, end);
        Port listener = listening.get(address(peer));
        if (listener != null && listener.deaf && !listener.equals(this)) {
          loop.after(CONNECT_MILLIS, end::breakSoon);
        } else if (listener != null && listener.identity.equals(end.remote)) {
          end.far = new End(listener, identity);
          end.far.far = end;
        } else {
          end.breakSoon();
          if (listener != null && reaches.test(this, listener) && reaches.test(listener, this)) {
            Contact found = key.toBuilder().setName(listener.identity.name()).build();
            timeline.atMicros(
                end.nextArrival(),
                () -> loop.execute(() -> receivers.forEach(receiver -> receiver.found(found))));
          }
        }
      }
      return end;
    }
  }

  private final class End implements Link {
    private final Port owner;
    private final Identity remote;
    private @Nullable End far;
    private long lastArrival;
    private long heartbeatAt = Long.MIN_VALUE / 2;
    private long pulsedAt = Long.MIN_VALUE / 2;
    private long lastPartArrival;
    private boolean broken;

    End(Port owner, Identity remote) {
      this.owner = owner;
      this.remote = remote;
      owner.ends.add(this);
    }

    @Override
    public Identity remote() {
      return remote;
    }

    @Override
    public void send(Message message) {
      End target = far;
      if (broken || owner.closed || target == null || !reaches.test(owner, target.owner)) {
        return;
      }
      if (target.owner.closed) {
        // A PC that has started again resets the connections of its former life.
        if (listeners.getInt(remote) > 0) {
          breakSoon();
        }
      } else if (random.nextDouble() >= weather.loss()) {
        target.arrive(message);
        if (random.nextDouble() < weather.duplication()) {
          target.arrive(message);
        }
      }
    }

    @Override
    public void pulseIfLate() {
      heartbeatAt = timeline.millis();
    }

    /** Pulses are not events: whether they would be arriving is worked out when someone asks. */
    @Override
    public boolean pulsedWithin(long millis) {
      if (!broken
          && far != null
          && (far.owner.loop.occupiedSince(far.heartbeatAt + PULSE_MILLIS) || exchangesParts(far))
          && reaches.test(far.owner, owner)) {
        pulsedAt = timeline.millis();
      }
      return timeline.millis() - pulsedAt <= millis;
    }

    private boolean exchangesParts(End other) {
      return timeline.micros() < Math.max(lastPartArrival, other.lastPartArrival)
          && other.owner.loop.running();
    }

    private void arrive(Message message) {
      long moment = nextArrival(message);
      if (moment - timeline.micros() > 1_000 * PULSE_MILLIS
          && message.getSerializedSize() > PART_BYTES) {
        lastPartArrival = moment;
      }
      if (random.nextDouble() < weather.disorder()) {
        moment += random.nextLong(weather.holdMicros());
      }
      timeline.atMicros(
          moment,
          () ->
              owner.loop.execute(
                  () -> {
                    if (!broken) {
                      owner.receivers.forEach(receiver -> receiver.receive(this, message));
                    }
                  }));
    }

    private void breakSoon() {
      timeline.atMicros(
          nextArrival(),
          () ->
              owner.loop.execute(
                  () -> {
                    if (!broken) {
                      broken = true;
                      owner.ends.remove(this);
                      owner.receivers.forEach(receiver -> receiver.broken(this));
                    }
                  }));
    }

    private long nextArrival() {
      return nextArrival(Message.getDefaultInstance());
    }

    private long nextArrival(Message message) {
      long latency = transit.micros(remote, owner.identity, message);
      lastArrival = Math.max(lastArrival, timeline.micros() + latency);
      return lastArrival;
    }
  }
}
