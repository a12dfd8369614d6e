package org.deskfarm.lab.sim.trial;

import static java.util.Objects.requireNonNull;

import org.deskfarm.core.env.Identity;
import org.deskfarm.core.node.Node;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.lab.sim.VirtualLoop;
import org.deskfarm.lab.sim.VirtualSeatDisk;
import org.jspecify.annotations.Nullable;

/** A simulated PC: disks that last, and a peer process with a real {@link Node} that doesn't. */
final class Pc {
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

  private record Running(Station station, Node node, ModelStorage storage) {}

  private final Office office;
  PeerInfo info;
  VirtualSeatDisk seatDisk;
  ObjectDisk disk;

  Defect defect = Defect.NONE;

  /** How many times longer than usual its tasks take. */
  int slowness = 1;

  private @Nullable Running process;
  private long disturbedAt;
  private int sleeps;
  private long clockError;

  Pc(Office office, PeerInfo info, VirtualSeatDisk seatDisk, ObjectDisk disk) {
    this.office = office;
    this.info = info;
    this.seatDisk = seatDisk;
    this.disk = disk;
  }

  String name() {
    return info.getContact().getName();
  }

  String host() {
    return info.getContact().getHost();
  }

  boolean up() {
    return process != null;
  }

  Station station() {
    return requireNonNull(process).station;
  }

  ModelStorage storage() {
    return requireNonNull(process).storage;
  }

  /** For how long it has been running and awake. */
  long steadyMillis() {
    return up() && sleeps == 0 ? office.now() - disturbedAt : 0;
  }

  void start() {
    if (up()) {
      return;
    }
    disturb("starts at " + host());
    var station = new Station(office, name(), new Identity(Identity.Role.PEER, name()), seatDisk);
    station.loop.shiftWallClock(clockError);
    var storage = new ModelStorage(station, name(), disk, this::tell);
    var work = new ModelWork(this, station, storage);
    var ports =
        new Node.Ports(station.loop, station.port, station.mount, station.mount, storage, work);
    var node =
        new Node(
            info.toBuilder().setDisk(disk.id).build(),
            station.directory,
            station.caller,
            ports,
            replica -> new Witness(office, name(), replica));
    process = new Running(station, node, storage);
    station.port.receiveWith(storage.doorman(), node);
    station.port.listen(info.getContact());
    station.loop.execute(node::start);
  }

  /** The process dies, and the others see its connections close. */
  void crash() {
    stop("crashes", true);
  }

  /** Nobody is told, and what was not synced may be undone. */
  void cutPower() {
    stop("loses power", false);
    disk.undoUnsyncedDeletes(office.now());
    // Every other PC has no network card by which its bookmark would know it again.
    if (name().hashCode() % 2 == 0) {
      seatDisk.loseBookmark();
    }
  }

  /** Gives notice first. */
  void leave() {
    Running leaving = process;
    if (leaving != null) {
      disturb("gives notice");
      Runnable exit =
          () -> {
            if (leaving.equals(process)) {
              stop("leaves", true);
            }
          };
      leaving.station.loop.execute(() -> leaving.node.leave(exit));
    }
  }

  /** Freezes the process with its connections open, and returns the way to wake it. */
  Runnable sleep(boolean clockStops) {
    VirtualLoop loop = station().loop;
    disturb(clockStops ? "sleeps with its clock stopped" : "sleeps");
    loop.freeze(clockStops);
    sleeps++;
    return () -> {
      if (!loop.dead()) {
        disturb("wakes");
        sleeps--;
        loop.thaw();
      }
    };
  }

  /** Its wall clock is wrong by so much from now on, through restarts too. */
  void setClockError(long millis) {
    clockError = millis;
    if (up()) {
      VirtualLoop loop = station().loop;
      loop.shiftWallClock(VirtualLoop.trueTime(office.timeline) + millis - loop.wallClock());
    }
  }

  /** As a change of the office's policy does. */
  void allowMemory(long bytes) {
    info = info.toBuilder().setTaskMemoryBytes(bytes).build();
    Running running = requireNonNull(process);
    running.station.loop.execute(() -> running.node.resetSlots(info.getSlots(), bytes));
  }

  /** Only while it is down. */
  void moveTo(String host) {
    info = info.toBuilder().setContact(info.getContact().toBuilder().setHost(host)).build();
  }

  /** Only while it is down. Copies that the new disk lacks are destroyed. */
  void replaceDisk(ObjectDisk replacement) {
    disk.intact().stream()
        .filter(id -> replacement.id != disk.id || !replacement.holdsIntact(id))
        .forEach(office.contents::destroyed);
    disk = replacement;
  }

  @Override
  public String toString() {
    return name();
  }

  private void tell(StoreEvent event) {
    Running running = requireNonNull(process);
    running.station.loop.execute(() -> running.node.tell(event));
  }

  private void stop(String how, boolean noticed) {
    if (process != null) {
      disturb(how);
      process.station.kill(noticed);
      process = null;
      sleeps = 0;
    }
  }

  private void disturb(String how) {
    disturbedAt = office.now();
    office.trace.note(name(), how);
  }
}
