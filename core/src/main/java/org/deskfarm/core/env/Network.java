package org.deskfarm.core.env;

import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Message;

/** Control messages between processes. */
public interface Network {
  /** The link to a peer: an open one if there is one, else a new one that connects by itself. */
  Link to(Contact peer);

  /** Signs the certificates and revocations that this network honours. */
  default Notary notary() {
    return Notary.NONE;
  }

  /** Takes what arrives. It is called on the {@link Loop}. */
  interface Receiver {
    void receive(Link from, Message message);

    /** The link closed or could not connect. Silence causes this only after many seconds. */
    void broken(Link link);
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
  }
}
