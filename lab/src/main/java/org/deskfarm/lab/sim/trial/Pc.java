package org.deskfarm.lab.sim.trial;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.node.Node;
import org.deskfarm.core.node.Work;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.TaskName;
import org.deskfarm.lab.pc.ModelPc;
import org.deskfarm.lab.pc.ObjectDisk;
import org.deskfarm.lab.pc.Station;
import org.deskfarm.lab.sim.VirtualSeatDisk;

/** A PC of the fault simulator. Its coordinators are watched, and it may have a defect. */
final class Pc extends ModelPc {
  /** What may be wrong with a PC for good. */
  enum Defect {
    NONE,
    /** Every task fails, and the PC says that it is to blame. */
    LACKS_INTERPRETER,
    /** Every task fails, and it looks like the code's fault. */
    CRASHES_TASKS,
    /** Tasks take 50 times as long. */
    CRAWLS,
    /** Many of its attempts meet a {@link BitFlip}. */
    BAD_MEMORY,
    /** Small messages get through, but no object does, in or out. */
    DROPS_STREAMS
  }

  Defect defect = Defect.NONE;

  /** How many times longer than usual its tasks take. */
  int slowness = 1;

  /** What its outputs come with. */
  Function<TaskName, List<String>> doubts = _ -> List.of();

  /** How many records its outputs claim to have beyond the right number. */
  ToIntFunction<TaskName> extraRecords = _ -> 0;

  /** These tasks fail on it, and it looks like the code's fault. */
  Predicate<TaskName> lockedOut = _ -> false;

  /** It lacks the interpreter of the code whose tasks take longer. */
  long longestTaskMillis = Long.MAX_VALUE;

  /** Every task finds an object of its own making damaged. */
  boolean losesOwnObjects;

  private final Office office;

  Pc(Office office, PeerInfo info, VirtualSeatDisk seatDisk, ObjectDisk disk) {
    super(office, info, seatDisk, disk);
    this.office = office;
  }

  /** Only while it is down. Copies that the new disk lacks are destroyed. */
  void replaceDisk(ObjectDisk replacement) {
    disk.intact().stream()
        .filter(id -> replacement.id != disk.id || !replacement.holdsIntact(id))
        .forEach(office.contents::destroyed);
    disk = replacement;
  }

  @Override
  protected Work newWork(Station station) {
    return new ModelWork(office, this, station);
  }

  @Override
  protected Network.Receiver attended(Station station, Node node) {
    return office.upgrade == null ? node : office.upgrade.attend(this, station.loop, node);
  }

  @Override
  protected Replica watched(Replica replica) {
    return new Witness(office, name(), replica);
  }
}
