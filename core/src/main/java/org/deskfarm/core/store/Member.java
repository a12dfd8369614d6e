package org.deskfarm.core.store;

import java.util.EnumMap;
import java.util.Map;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.wire.Contact;

/** A peer that has a session and is in the catalogue, as the leader's side of the store sees it. */
final class Member {
  /** Each of these is spread evenly by itself; chunks above all, since maps run where they are. */
  enum Load {
    CHUNKS,
    MAP_OUTPUT,
    PARITY;

    static Load of(Kind kind) {
      return switch (kind) {
        case UNCOMMITTED, PUT, OUTPUT, CODE -> CHUNKS;
        case MAP_OUTPUT -> MAP_OUTPUT;
        case PARITY -> PARITY;
      };
    }
  }

  final Session session;
  final Peer peer;

  /** Whether the catalogue has been checked against its disk, so that its copies count. */
  boolean reconciled;

  /** How much it has been given to store, in objects weighted by how little room it has. */
  final Map<Load, Double> loads = new EnumMap<>(Load.class);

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
