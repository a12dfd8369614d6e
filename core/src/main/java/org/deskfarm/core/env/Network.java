package org.deskfarm.core.env;

import java.util.List;
import java.util.function.Consumer;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Message;

/** Control messages between processes. */
public interface Network {
  /** The link to a peer: an open one if there is one, else a new one that connects by itself. */
  Link to(Contact peer);

  /**
   * Opens a new connection to the peer and closes it. {@code answered} hears once whether that
   * worked.
   */
  void probe(Contact peer, Consumer<Boolean> answered);

  /** Looks for peers on the local networks where these once were. See {@link Receiver#found}. */
  default void discover(List<Contact> remembered) {}

  /** Signs the certificates and revocations that this network honours. */
  default Notary notary() {
    return Notary.NONE;
  }

  /** Takes what arrives. It is called on the {@link Loop}. */
  interface Receiver {
    void receive(Link from, Message message);

    /** The link closed or could not connect. Silence causes this only after many seconds. */
    void broken(Link link);

    /** This peer has proved to be at this address, where another was expected. */
    default void found(Contact peer) {}
  }

  /** Hands everything to two receivers, one after the other. */
  record InTurn(Receiver first, Receiver second) implements Receiver {
    @Override
    public void receive(Link from, Message message) {
      first.receive(from, message);
      second.receive(from, message);
    }

    @Override
    public void broken(Link link) {
      first.broken(link);
      second.broken(link);
    }

    @Override
    public void found(Contact peer) {
      first.found(peer);
      second.found(peer);
    }
  }
}
