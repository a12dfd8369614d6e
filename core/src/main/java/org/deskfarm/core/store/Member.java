package org.deskfarm.core.store;

import org.deskfarm.core.roster.Session;
import org.deskfarm.format.wire.Contact;

/** A peer that has a session and is in the catalogue, as the leader's side of the store sees it. */
final class Member {
  final Session session;
  final Peer peer;

  /** Whether the catalogue has been checked against its disk, so that its copies count. */
  boolean reconciled;

  /** How much it has been given to store, in objects weighted by how little room it has. */
  double fileLoad;

  double mapOutputLoad;

  /** How many copies it has been ordered to acquire, and has not yet answered for. */
  int acquiring;

  Member(Session session, Peer peer) {
    this.session = session;
    this.peer = peer;
  }

  String name() {
    return session.name();
  }

  String floor() {
    return session.floor();
  }

  Contact contact() {
    return session.info().getContact();
  }

  long freeBytes() {
    return session.disk().getFreeBytes();
  }
}
