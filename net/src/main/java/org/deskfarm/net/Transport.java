package org.deskfarm.net;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.Network.Receiver;
import org.deskfarm.core.env.Notary;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Message;
import org.deskfarm.net.Connector.Protocol;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process's connections: control links, and bulk {@link #streams} on connections of their own, so
 * that control never queues behind data. A peer listens on one port for both; a client doesn't
 * listen. Any thread may call any method.
 */
public final class Transport implements Network, AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Transport.class);

  final Connector connector;
  final Backlogs backlogs;
  private final Loop loop;
  private final Streams streams;
  private final Gossip gossip;
  private final Beacon beacon;
  private final Receiver sorter = new Sorter();
  // Keyed by address too: a stale and a fresh contact of one peer must not evict each other.
  private final Map<Contact, ControlLink> links = new HashMap<>();
  private volatile @Nullable Receiver receiver;

  public Transport(Credentials credentials, Loop loop) throws IOException {
    this(credentials, loop, new SignatureChecker(credentials.authority), Backlogs.ofThisProcess());
  }

  Transport(Credentials credentials, Loop loop, SignatureChecker signatures, Backlogs backlogs)
      throws IOException {
    this.backlogs = backlogs;
    this.loop = loop;
    this.connector = new Connector(credentials, signatures);
    this.streams = new Streams(connector);
    this.gossip = new Gossip(credentials, loop, connector);
    beacon = new Beacon(credentials.authority);
    connector.found = peer -> loop.execute(() -> sorter.found(peer));
  }

  /** Names who takes control messages. Those that reach the loop before this call are dropped. */
  public void receiveWith(Receiver receiver) {
    this.receiver = receiver;
  }

  /** Keeps revocations in a file, so that they hold from the start of the next process. */
  public void rememberRevocations(Path file) {
    gossip.rememberIn(file);
  }

  /** Runs the action once, on the loop, if this process learns that it has itself been revoked. */
  public void whenRevoked(Runnable action) {
    var _ = gossip.ownRevocation.thenRunAsync(action, loop);
  }

  /** New connections show this certificate, which must be for the same key. */
  public void renew(Credentials renewed) {
    connector.tls.key.renew(renewed);
  }

  @Override
  public Notary notary() {
    return gossip;
  }

  public Streams streams() {
    return streams;
  }

  /** Accepts connections. Returns the port, which the system picks if {@code port} is 0. */
  public int listen(String host, int port) throws IOException {
    int bound =
        connector.listen(
            host,
            port,
            (protocol, remote) ->
                switch (protocol) {
                  case CONTROL -> newLink(remote, "");
                  case PROBE -> Probe.answering();
                  case BULK -> {
                    if (remote.role() == Identity.Role.GUEST) {
                      throw new IOException("an invitation gives no access to data");
                    } else if (remote.role() == Identity.Role.MONITOR) {
                      throw new IOException("a monitor has no access to data");
                    }
                    yield streams.accept(remote);
                  }
                });
    // A socket that is bound to one address hears no broadcast.
    if (InetAddress.getByName(host).isAnyLocalAddress()) {
      beacon.listen(bound);
    }
    return bound;
  }

  @Override
  public void probe(Contact peer, Consumer<Boolean> answered) {
    var told = new AtomicBoolean();
    Consumer<Boolean> once =
        result -> {
          if (!told.getAndSet(true)) {
            loop.execute(() -> answered.accept(result));
          }
        };
    connector.connect(
        peer, Protocol.PROBE, Probe.asking(() -> once.accept(true)), _ -> once.accept(false));
  }

  @Override
  public void discover(List<Contact> remembered) {
    beacon.ask(remembered, this::identify);
  }

  /** Calls an address with no name, so that the receiver hears which peer is found there. */
  public void identify(Contact address) {
    probe(address.toBuilder().clearName().build(), _ -> {});
  }

  @Override
  public Link to(Contact peer) {
    Contact address = peer.toBuilder().clearFloor().build();
    synchronized (links) {
      ControlLink link = links.get(address);
      if (link == null || link.isBroken()) {
        link = connect(address, peer.getFloor());
        links.put(address, link);
      }
      return link;
    }
  }

  /** Closes the port and every connection. */
  @Override
  public void close() {
    receiver = null;
    beacon.close();
    connector.close();
  }

  private ControlLink connect(Contact address, String floor) {
    ControlLink link = newLink(new Identity(Identity.Role.PEER, address.getName()), floor);
    connector.connect(
        address,
        Protocol.CONTROL,
        link,
        reason -> {
          log.debug("No link to {}: {}", address.getName(), reason);
          synchronized (links) {
            links.remove(address, link);
          }
          link.markBroken();
        });
    return link;
  }

  private ControlLink newLink(Identity remote, String floor) {
    var link = new ControlLink(remote, floor, streams.pacers(), backlogs, loop, () -> sorter);
    gossip.opened(link);
    return link;
  }

  /** Keeps talk of revocations from the process's own receiver. */
  private final class Sorter implements Receiver {
    @Override
    public void receive(Link from, Message message) {
      Receiver next = receiver;
      if (message.hasRevocations()) {
        gossip.receive(from, message.getRevocations());
      } else if (next != null) {
        next.receive(from, message);
      }
    }

    @Override
    public void found(Contact peer) {
      Receiver next = receiver;
      if (next != null) {
        next.found(peer);
      }
    }

    @Override
    public void broken(Link link) {
      gossip.broken(link);
      Receiver next = receiver;
      if (next != null) {
        next.broken(link);
      }
    }
  }
}
