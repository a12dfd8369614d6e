package org.deskfarm.lab.crowd;

import java.nio.file.Path;
import java.util.random.RandomGenerator;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Task;

/** Where the stand-ins are, and what they have to offer. */
enum Workplace {
  /** Two floors of desktops. */
  OFFICE,
  /** Three sites of 16 floors, where a third of the PCs store nothing. */
  COMPANY,
  /**
   * Two floors of machines with four cores, each shared by 20 peers of one slot. Tasks are short.
   */
  MACHINES;

  /** A job's parameter: how long a split takes on one of the {@link #MACHINES}. */
  static final String SPLIT_MILLIS = "split_millis";

  private static final int USUAL_SPLIT_MILLIS = 100;
  private static final int SITES = 3;
  private static final int PEERS_PER_MACHINE = 20;
  private static final int CORES_PER_MACHINE = 4;
  private static final int FEW_REDUCERS = 20;
  private static final int FLOORS_PER_SITE = 16;
  private static final int PORTS_PER_SWITCH = 48;

  /** The sites, or the floors where there is only one. */
  int zones() {
    return this == COMPANY ? SITES : floors();
  }

  int zone(int number) {
    return machine(number) % zones();
  }

  String floor(int number) {
    String floor = Integer.toString(machine(number) % floors());
    return this == COMPANY ? Floors.path("site" + zone(number), floor) : floor;
  }

  PeerInfo describe(Path run, int number) {
    String name = StandIn.PREFIX + number;
    int machine = machine(number);
    var info = PeerInfo.newBuilder();
    if (this == MACHINES) {
      info.addCorePoolsBuilder().setId(1L + machine).setCores(CORES_PER_MACHINE);
    }
    return info.setContact(
            SeatHosts.contact(run, name, SeatHosts.MOST + number).setFloor(floor(number)))
        .setDisk(StandIn.copyAt(number).getDisk())
        .setMachine(StandIn.PREFIX + machine)
        .setSwitchName(machine % floors() + "-" + number / floors() / PORTS_PER_SWITCH)
        .setSlots(this == MACHINES ? 1 : 2)
        .setStoresNothing(this == COMPANY && number / floors() % 3 == 2)
        .setPortBitsPerSecond(SeatHosts.PORT_BITS_PER_SECOND)
        .setTrunkBitsPerSecond(SeatHosts.TRUNK_BITS_PER_SECOND)
        .build();
  }

  /** For how long a task computes. */
  long taskMillis(Task task, RandomGenerator random) {
    if (this == MACHINES) {
      // The reduces of a small job are as short as maps.
      return task.hasReduce() && task.getReducers() > FEW_REDUCERS
          ? random.nextLong(700, 2_100)
          : Math.round(
              random.nextDouble(0.5, 1.5)
                  * splitMillis(task)
                  * Math.max(1, task.getMap().getSplitsCount()));
    }
    long bytes =
        task.getMap().getSampleKeys() > 0
            ? 0
            : task.getMap().getSplitsList().stream()
                .mapToLong(split -> split.getChunks(0).getLength())
                .sum();
    // At this pace 20,000 slots map 250 TB in ten minutes.
    return Math.max(bytes / 21_000, random.nextLong(2_000, 6_000));
  }

  private static int splitMillis(Task task) {
    return task.getMap().getSampleKeys() > 0
        ? USUAL_SPLIT_MILLIS
        : Integer.parseInt(
            task.getProgram().getParametersOrDefault(SPLIT_MILLIS, "" + USUAL_SPLIT_MILLIS));
  }

  private int machine(int number) {
    return this == MACHINES ? number / PEERS_PER_MACHINE : number;
  }

  private int floors() {
    return this == COMPANY ? SITES * FLOORS_PER_SITE : 2;
  }
}
