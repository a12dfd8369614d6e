package org.deskfarm.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Network;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Message;

/** Transports of one cluster, on loopback. */
final class Office implements AutoCloseable {
  record Arrival(Link from, Message message) {}

  static final class Node implements Network.Receiver {
    final EventLoop loop = new EventLoop();
    final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
    final BlockingQueue<Link> broken = new LinkedBlockingQueue<>();
    final BlockingQueue<Contact> found = new LinkedBlockingQueue<>();
    final Transport transport;
    final Contact contact;

    Node(Credentials credentials, SignatureChecker signatures) throws IOException {
      transport = new Transport(credentials, loop, signatures, new Backlogs(2L << 30));
      transport.receiveWith(this);
      contact =
          Contact.newBuilder()
              .setName(credentials.identity().name())
              .setHost("127.0.0.1")
              .setPort(transport.listen("127.0.0.1", 0))
              .build();
    }

    @Override
    public void receive(Link from, Message message) {
      arrivals.add(new Arrival(from, message));
    }

    @Override
    public void broken(Link link) {
      broken.add(link);
    }

    @Override
    public void found(Contact peer) {
      found.add(peer);
    }
  }

  final Authority authority = Authority.create();
  private final List<AutoCloseable> owned = new ArrayList<>();

  Node peer(String name) throws IOException {
    return node(authority.issue(new Identity(Identity.Role.PEER, name)));
  }

  Node node(Credentials credentials) throws IOException {
    return node(credentials, new SignatureChecker(credentials.authority));
  }

  Node node(Credentials credentials, SignatureChecker signatures) throws IOException {
    var node = new Node(credentials, signatures);
    own(node.transport);
    own(node.loop);
    return node;
  }

  <T extends AutoCloseable> T own(T resource) {
    owned.add(resource);
    return resource;
  }

  static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    T item = queue.poll(30, SECONDS);
    assertThat(item).as("something arrives").isNotNull();
    return item;
  }

  @Override
  public void close() throws Exception {
    for (AutoCloseable resource : owned) {
      resource.close();
    }
  }
}
