package org.deskfarm.net;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Network;
import org.deskfarm.format.wire.Contact;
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

  private final Loop loop;
  private final Connector connector;
  private final Streams streams;
  // Keyed by address too: a stale and a fresh contact of one peer must not evict each other.
  private final Map<Contact, ControlLink> links = new HashMap<>();
  private volatile @Nullable Receiver receiver;

  public Transport(Credentials credentials, Loop loop) throws IOException {
    this.loop = loop;
    this.connector = new Connector(credentials);
    this.streams = new Streams(connector);
  }

  /** Names who takes control messages. Those that reach the loop before this call are dropped. */
  public void receiveWith(Receiver receiver) {
    this.receiver = receiver;
  }

  public Streams streams() {
    return streams;
  }

  /** Accepts connections. Returns the port, which the system picks if {@code port} is 0. */
  public int listen(String host, int port) throws IOException {
    return connector.listen(
        host,
        port,
        (protocol, remote) ->
            switch (protocol) {
              case CONTROL -> newLink(remote);
              case BULK -> streams.accept(remote);
            });
  }

  @Override
  public Link to(Contact peer) {
    Contact address = peer.toBuilder().clearFloor().build();
    synchronized (links) {
      ControlLink link = links.get(address);
      if (link == null || link.isBroken()) {
        link = connect(address);
        links.put(address, link);
      }
      return link;
    }
  }

  /** Closes the port and every connection. */
  @Override
  public void close() {
    receiver = null;
    connector.close();
  }

  private ControlLink connect(Contact address) {
    ControlLink link = newLink(new Identity(Identity.Role.PEER, address.getName()));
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

  private ControlLink newLink(Identity remote) {
    return new ControlLink(remote, loop, () -> receiver);
  }
}
