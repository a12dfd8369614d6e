package org.deskfarm.core.roster;

import org.deskfarm.format.wire.Hello;

/** Sessions that only stand for a peer, and take no orders. */
public final class Sessions {
  private Sessions() {}

  public static Session of(String peer) {
    var hello = Hello.newBuilder();
    hello.getInfoBuilder().getContactBuilder().setName(peer);
    return new Session(null, null, hello.build());
  }
}
