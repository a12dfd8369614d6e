package org.deskfarm.core.roster;

import org.deskfarm.format.wire.Hello;

/** Sessions that only stand for a peer, and take no orders. */
public final class Sessions {
  private Sessions() {}

  public static Session of(String peer) {
    return new Session(null, null, hello(peer).build());
  }

  /** A peer of one slot that has just been heard, on a machine of two cores. */
  public static Session onMachine(String peer, int machine, SessionManager roster, long now) {
    Hello.Builder hello = hello(peer);
    hello.getInfoBuilder().setSlots(1).addCorePoolsBuilder().setId(machine).setCores(2);
    hello.getInfoBuilder().getContactBuilder().setFloor("floor" + machine);
    var session = new Session(roster, null, hello.build());
    session.heardAt = now;
    session.dueAt = now;
    return session;
  }

  private static Hello.Builder hello(String peer) {
    var hello = Hello.newBuilder();
    hello.getInfoBuilder().getContactBuilder().setName(peer);
    return hello;
  }
}
