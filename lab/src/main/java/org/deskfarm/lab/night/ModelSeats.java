package org.deskfarm.lab.night;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Network;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.lab.sim.Timeline;
import org.deskfarm.lab.sim.VirtualLoop;
import org.deskfarm.lab.sim.VirtualNetwork;

/**
 * The seats as the peers meet them: they say who leads, and the first passes all else to the
 * leader. There is no Raft between them. An election only takes its time, and never fails.
 */
final class ModelSeats {
  static final int FLOOR = 0;

  private static final String PREFIX = "seat-";

  /** The leader and its heirs. */
  private static final int COUNT = 4;

  // As on 1,000 real peers, if the leader's connections close, and if it falls silent.
  private static final long ELECTION_MILLIS = 500;
  private static final long SILENT_ELECTION_MILLIS = 2_000;

  private final class Seat implements Network.Receiver {
    final Contact contact;
    final VirtualLoop loop = new VirtualLoop(timeline);
    final VirtualNetwork.Port port;
    final Set<Link> callers = new LinkedHashSet<>();

    Seat(String name) {
      contact = Contact.newBuilder().setName(name).setHost(name).build();
      port = network.attach(loop, new Identity(Identity.Role.PEER, name));
      port.receiveWith(this);
      port.listen(contact);
    }

    @Override
    public void receive(Link from, Message message) {
      if (message.hasWhoLeads()) {
        callers.add(from);
        tell(from);
      } else if (leads(contact.getName())) {
        leader.receive(from, message);
      }
    }

    @Override
    public void broken(Link link) {
      callers.remove(link);
      if (leads(contact.getName())) {
        leader.broken(link);
      }
    }

    void tell(Link caller) {
      caller.send(Message.newBuilder().setSeating(seating.toBuilder().setSeated(true)).build());
    }
  }

  private final Timeline timeline;
  private final VirtualNetwork network;
  private final Network.Receiver leader;
  private final List<Seat> seats = new ArrayList<>();
  private Seating seating;
  private int named;

  ModelSeats(Timeline timeline, VirtualNetwork network, int peers, Network.Receiver leader) {
    this.timeline = timeline;
    this.network = network;
    this.leader = leader;
    seating = Seating.newBuilder().setSize(peers).build();
    elect();
  }

  static boolean isSeat(Identity identity) {
    return identity.name().startsWith(PREFIX);
  }

  Seating seating() {
    return seating;
  }

  boolean leads(String name) {
    return seating.getLeader().getName().equals(name);
  }

  /** The leader's process ends, and {@code elected} runs once there is another. */
  void loseLeader(boolean noticed, Runnable elected) {
    Seat lost = seats.removeFirst();
    lost.loop.kill();
    lost.port.close(noticed);
    seating = seating.toBuilder().clearLeader().build();
    timeline.after(
        noticed ? ELECTION_MILLIS : SILENT_ELECTION_MILLIS,
        () -> {
          elect();
          elected.run();
          for (Seat seat : seats) {
            seat.callers.forEach(seat::tell);
            seat.callers.clear();
          }
        });
  }

  private void elect() {
    while (seats.size() < COUNT) {
      seats.add(new Seat(PREFIX + named++));
    }
    seating =
        seating.toBuilder()
            .setTerm(seating.getTerm() + 1)
            .setLeader(seats.getFirst().contact)
            .clearSeats()
            .addAllSeats(seats.stream().map(seat -> seat.contact).toList())
            .build();
  }
}
