package org.deskfarm.lab.crowd;

import java.nio.file.Path;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.PeerInfo;

/** Where the stand-ins are, and what they have to offer. */
enum Workplace {
  /** Two floors of desktops. */
  OFFICE,
  /** Three sites of 16 floors, where a third of the PCs store nothing. */
  COMPANY;

  static final int SITES = 3;
  private static final int FLOORS_PER_SITE = 16;
  private static final int PORTS_PER_SWITCH = 48;

  String floor(int number) {
    return this == OFFICE
        ? Integer.toString(number % 2)
        : Floors.path("site" + number % SITES, Integer.toString(number % floors()));
  }

  PeerInfo describe(Path run, int number) {
    String name = StandIn.PREFIX + number;
    return PeerInfo.newBuilder()
        .setContact(SeatHosts.contact(run, name, SeatHosts.MOST + number).setFloor(floor(number)))
        .setDisk(StandIn.copyAt(number).getDisk())
        .setMachine(name)
        .setSwitchName(number % floors() + "-" + number / floors() / PORTS_PER_SWITCH)
        .setSlots(2)
        .setStoresNothing(this == COMPANY && number / floors() % 3 == 2)
        .setPortBitsPerSecond(SeatHosts.PORT_BITS_PER_SECOND)
        .setTrunkBitsPerSecond(SeatHosts.TRUNK_BITS_PER_SECOND)
        .build();
  }

  private int floors() {
    return this == OFFICE ? 2 : SITES * FLOORS_PER_SITE;
  }
}
