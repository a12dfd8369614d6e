package org.deskfarm.lab.local;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.Releases;
import org.deskfarm.format.wire.ClusterStatus;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Presence;
import org.deskfarm.format.wire.Request;
import org.deskfarm.format.wire.RequestId;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.format.wire.StatusRequest;
import org.deskfarm.format.wire.WhoLeads;
import org.deskfarm.net.Credentials;
import org.deskfarm.net.EventLoop;
import org.deskfarm.net.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Watches peers come up. A client's status would not do: for a moment after a crash or a restart,
 * the leader still counts a dead peer as present, so each peer must also answer for itself.
 */
final class StartupProbe implements Network.Receiver, AutoCloseable {
  private static final Message WHO_LEADS =
      Message.newBuilder().setWhoLeads(WhoLeads.getDefaultInstance()).build();

  private final EventLoop loop = new EventLoop();
  private final Transport transport;
  private final Set<String> answered = ConcurrentHashMap.newKeySet();
  private final long caller = ThreadLocalRandom.current().nextLong();
  private int round;
  private volatile Seating seating = Seating.getDefaultInstance();
  private volatile @Nullable ClusterStatus status;

  StartupProbe(Credentials credentials) throws IOException {
    transport = new Transport(credentials, loop);
    transport.receiveWith(this);
  }

  /** Asks once more, without waiting: those who haven't answered, one other, and the leader. */
  void ask(List<Contact> peers) {
    Contact inTurn = peers.get(round++ % peers.size());
    for (Contact peer : peers) {
      if (peer.equals(inTurn) || !hasAnswered(peer)) {
        transport.to(peer).send(WHO_LEADS);
      }
    }
    Seating newest = seating;
    if (newest.hasLeader()) {
      var request =
          Request.newBuilder()
              .setId(RequestId.newBuilder().setCaller(caller).setSerial(round))
              .setRelease(Releases.own().getVersion())
              .setStatus(StatusRequest.getDefaultInstance());
      transport.to(newest.getLeader()).send(Message.newBuilder().setRequest(request).build());
    }
  }

  boolean hasAnswered(Contact peer) {
    return answered.contains(peer.getName());
  }

  boolean hasLeader() {
    return status != null;
  }

  boolean isPresent(Contact peer) {
    ClusterStatus latest = status;
    return hasAnswered(peer)
        && latest != null
        && latest.getPeersList().stream()
            .anyMatch(
                known ->
                    known.getPresence() == Presence.PRESENT
                        && known.getInfo().getContact().getName().equals(peer.getName()));
  }

  int seats() {
    ClusterStatus latest = status;
    return latest == null ? 0 : latest.getSeatsCount();
  }

  @Override
  public void receive(Link from, Message message) {
    answered.add(from.remote().name());
    if (message.getReply().hasStatus()) {
      status = message.getReply().getStatus();
    } else if (message.getSeating().hasLeader()) {
      seating = message.getSeating();
    }
  }

  @Override
  public void broken(Link link) {
    // The peer isn't listening yet. The next round asks again.
  }

  @Override
  public void close() {
    transport.close();
    loop.close();
  }
}
