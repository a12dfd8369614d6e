package org.deskfarm.lab.pc;

import java.util.List;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.Acquire;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.WakeCall;
import org.deskfarm.lab.sim.Timeline;
import org.deskfarm.lab.sim.VirtualLoop;
import org.deskfarm.lab.sim.VirtualNetwork;
import org.jspecify.annotations.Nullable;

/** What surrounds the modelled PCs. The fault simulator is one, and the full-size night another. */
public interface World {
  Timeline timeline();

  /** A neighbour has sent this PC its packet. */
  default void wake(WakeCall call) {}

  /** Plugs a process into the network for small messages, at a peer's desk or a client's. */
  VirtualNetwork.Port plugIn(VirtualLoop loop, Identity identity, String desk);

  /** The peers that every process is configured with. */
  List<Contact> seeds();

  /** The PC at this address, running or not, if it is the peer that the contact names. */
  @Nullable ModelPc at(Contact contact);

  /** For one transfer that this process begins. */
  Route newRoute(Station owner);

  /** Whether objects can pass between two processes that are awake. */
  default boolean carriesStreams(Station one, Station other) {
    return true;
  }

  default Observer observer() {
    return Observer.NOBODY;
  }

  /** The bytes of one transfer. They all move together, as fast as the world lets them. */
  interface Route {
    void send(Station from, Station to, long bytes);

    /** One process asks another for bytes. A writer's few depots are taken to be connected. */
    default void calls(Station from, Station to) {}

    void readDisk(Station at, long bytes);

    void writeDisk(Station at, long bytes);

    /** {@code arrived} runs on the owner's loop, after {@code leastMillis} or more. */
    void start(long leastMillis, Runnable arrived);

    /** From 0 to 1. */
    double progress();

    /** Bytes that are already on their way may still arrive. */
    void cancel();
  }

  /** Hears what the PCs really do, so that it can be checked against the promises. */
  interface Observer {
    Observer NOBODY = new Observer() {};

    default void disturbed(String pc, String how) {}

    default void tagged(long object, String pc) {}

    /** A holder has told the leader that its copy is sound. */
    default void vouchedFor(long object) {}

    default void acquiring(Acquire order) {}

    /** A recipe for the object has added up to these bytes. */
    default void summed(long object, long bytes, String pc) {}

    default void deleted(long object, String pc) {}

    default void obeyedAnEndedSession(long deletedObject, String pc) {}
  }
}
