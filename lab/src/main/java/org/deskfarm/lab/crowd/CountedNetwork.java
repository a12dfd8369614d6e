package org.deskfarm.lab.crowd;

import java.util.Locale;
import java.util.function.Consumer;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.env.Notary;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.Request;

/** Counts a stand-in's messages by their kind. */
record CountedNetwork(Network network) implements Network {
  private record CountedLink(Link link) implements Link {
    @Override
    public Identity remote() {
      return link.remote();
    }

    @Override
    public void send(Message message) {
      Room.count(Tallies.SENT + kind(message), 1);
      link.send(message);
    }

    @Override
    public boolean pulsedWithin(long millis) {
      return link.pulsedWithin(millis);
    }
  }

  static Receiver passingTo(Receiver receiver) {
    return new Receiver() {
      @Override
      public void receive(Link from, Message message) {
        Room.count(Tallies.RECEIVED + kind(message), 1);
        receiver.receive(new CountedLink(from), message);
      }

      @Override
      public void broken(Link link) {
        receiver.broken(new CountedLink(link));
      }

      @Override
      public void found(Contact peer) {
        receiver.found(peer);
      }
    };
  }

  @Override
  public Link to(Contact peer) {
    return new CountedLink(network.to(peer));
  }

  @Override
  public void probe(Contact peer, Consumer<Boolean> answered) {
    network.probe(peer, answered);
  }

  @Override
  public Notary notary() {
    return network.notary();
  }

  private static String kind(Message message) {
    Request request = message.getRequest();
    Enum<?> kind =
        request.hasStore()
            ? request.getStore().getKindCase()
            : request.hasJob() ? request.getJob().getKindCase() : message.getKindCase();
    return kind.name().toLowerCase(Locale.ROOT);
  }
}
