package org.deskfarm.lab.crowd;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.Copy;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Placement;
import org.deskfarm.net.Authority;
import org.deskfarm.net.Credentials;
import org.deskfarm.net.EventLoop;

/** Thousands of {@link StandIn}s in this process, each on a loopback address of its own. */
final class Crowd {
  private static final int LOOPS = 4;
  private static final int PORTS_PER_SWITCH = 48;

  final LongAdder brokenSessions = new LongAdder();
  final LongAdder inventories = new LongAdder();
  final List<StandIn> everyone = new ArrayList<>();
  private final Map<String, StandIn> byName = new HashMap<>();

  Crowd(Authority authority, int size) {
    List<EventLoop> loops = Stream.generate(EventLoop::new).limit(LOOPS).toList();
    for (int number = 0; number < size; number++) {
      String name = "pc" + number;
      var info =
          PeerInfo.newBuilder()
              .setContact(contact(name, SeatHosts.COUNT + number))
              .setDisk(number + 1)
              .setMachine(name)
              .setSwitchName(number % 2 + "-" + number / 2 / PORTS_PER_SWITCH)
              .setSlots(2)
              .setPortBitsPerSecond(SeatHosts.PORT_BITS_PER_SECOND)
              .setTrunkBitsPerSecond(SeatHosts.TRUNK_BITS_PER_SECOND);
      Credentials credentials = authority.issue(new Identity(Identity.Role.PEER, name));
      everyone.add(new StandIn(this, info.build(), credentials, loops.get(number % LOOPS)));
      byName.put(name, everyone.getLast());
    }
  }

  /** Runs at the same time get different addresses, so that none calls another's peers. */
  static Contact contact(String name, int number) {
    long run = 1 + ProcessHandle.current().pid() % 250;
    return Contact.newBuilder()
        .setName(name)
        .setHost("127." + run + "." + number / 250 + "." + (1 + number % 250))
        .setPort(9_900)
        .setFloor(Integer.toString(number % 2))
        .build();
  }

  List<Copy> write(ObjectRef object, Placement placement) {
    return placement.getTargetsList().stream()
        .map(target -> requireNonNull(byName.get(target.getName())).write(object))
        .toList();
  }
}
