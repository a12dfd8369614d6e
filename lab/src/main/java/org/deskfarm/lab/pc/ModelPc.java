package org.deskfarm.lab.pc;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.node.Node;
import org.deskfarm.core.node.Work;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.StoreEvent;
import org.deskfarm.lab.sim.VirtualLoop;
import org.deskfarm.lab.sim.VirtualSeatDisk;
import org.jspecify.annotations.Nullable;

/** A modelled PC: disks that last, and a peer process with a real {@link Node} that doesn't. */
public abstract class ModelPc {
  private record Running(Station station, Node node) {}

  public PeerInfo info;
  public VirtualSeatDisk seatDisk;
  public ObjectDisk disk;

  private final World world;
  private @Nullable Running process;
  private boolean powered = true;
  private long disturbedAt;
  private int sleeps;
  private long clockError;

  protected ModelPc(World world, PeerInfo info, VirtualSeatDisk seatDisk, ObjectDisk disk) {
    this.world = world;
    this.info = info;
    this.seatDisk = seatDisk;
    this.disk = disk;
  }

  protected abstract Work newWork(Station station);

  protected ModelStorage newStorage(Station station) {
    return new ModelStorage(this, station);
  }

  /** Wraps each coordinator that the peer runs, so that it can be watched. */
  protected Replica watched(Replica replica) {
    return replica;
  }

  /** Sees each process before it starts, and returns what is to get its messages. */
  protected Network.Receiver attended(Station station, Node node) {
    return node;
  }

  /** It may have become {@link #awake}, or ceased to be. */
  protected void stirred() {}

  public final String name() {
    return info.getContact().getName();
  }

  public final String host() {
    return info.getContact().getHost();
  }

  /** Whether it has a process, awake or not. */
  public final boolean up() {
    return process != null;
  }

  public final boolean awake() {
    return up() && sleeps == 0;
  }

  public final Station station() {
    return requireNonNull(process).station;
  }

  /** For how long it has been running and awake. */
  public final long steadyMillis() {
    return awake() ? world.timeline().millis() - disturbedAt : 0;
  }

  public void start() {
    if (up()) {
      return;
    }
    powered = true;
    var station = new Station(world, this);
    station.loop.shiftWallClock(clockError);
    ModelStorage storage = requireNonNull(station.storage);
    var ports =
        new Node.Ports(
            station.loop, station.port, station.mount, station.mount, storage, newWork(station));
    PeerInfo self = info.toBuilder().setDisk(disk.id).build();
    var node = new Node(self, station.directory, station.caller, ports, this::watched);
    node.wakeOthersWith(world::wake);
    process = new Running(station, node);
    station.chooser.complainTo(peer -> tell(StoreEvent.newBuilder().setFailedPeer(peer).build()));
    station.port.receiveWith(storage.doorman(), attended(station, node));
    station.port.listen(info.getContact());
    station.loop.execute(node::start);
    disturb("starts at " + host());
  }

  /** The process dies, and the others see its connections close. */
  public final void crash() {
    stop("crashes", true);
  }

  /** Nobody is told, and what was not synced may be undone. */
  public final void cutPower() {
    powered = false;
    stop("loses power", false);
    disk.undoUnsyncedDeletes(world.timeline().millis());
    // Every other PC has no network card by which its bookmark would know it again.
    if (name().hashCode() % 2 == 0) {
      seatDisk.loseBookmark();
    }
  }

  /** Gives notice first. */
  public final void leave() {
    Running leaving = process;
    if (leaving != null) {
      disturb("gives notice");
      Runnable exit =
          () -> {
            if (leaving.equals(process)) {
              stop("leaves", true);
            }
          };
      onNode(node -> node.leave(exit));
    }
  }

  /** Freezes the process with its connections open, and returns the way to wake it. */
  public final Runnable sleep(boolean clockStops) {
    VirtualLoop loop = station().loop;
    loop.freeze(clockStops);
    sleeps++;
    disturb(clockStops ? "sleeps with its clock stopped" : "sleeps");
    station().fellSilent();
    return () -> {
      if (!loop.dead()) {
        sleeps--;
        disturb("wakes");
        loop.thaw();
      }
    };
  }

  /** Its wall clock is wrong by so much from now on, through restarts too. */
  public final void setClockError(long millis) {
    clockError = millis;
    if (up()) {
      VirtualLoop loop = station().loop;
      loop.shiftWallClock(VirtualLoop.trueTime(world.timeline()) + millis - loop.wallClock());
    }
  }

  /** As a change of the office's policy does. */
  public final void allowMemory(long bytes) {
    info = info.toBuilder().setTaskMemoryBytes(bytes).build();
    onNode(node -> node.resetSlots(info.getSlots(), bytes));
  }

  /** Only while it is down. */
  public final void moveTo(String host) {
    info = info.toBuilder().setContact(info.getContact().toBuilder().setHost(host)).build();
  }

  @Override
  public final String toString() {
    return name();
  }

  /** A PC that is on, with no peer, says so at once. One that is off says nothing. */
  final boolean refusesConnections() {
    return powered && !up();
  }

  final void tell(StoreEvent event) {
    onNode(node -> node.tell(event));
  }

  /** As the worker of a direct query does. */
  public void findStuckBit() {
    onNode(Node::reportStuckBit);
  }

  private void onNode(Consumer<Node> action) {
    Running running = requireNonNull(process);
    running.station.loop.execute(() -> action.accept(running.node));
  }

  private void stop(String how, boolean noticed) {
    Running stopped = process;
    if (stopped != null) {
      process = null;
      sleeps = 0;
      disturb(how);
      disk.scratchBytes = 0;
      stopped.station.kill(noticed);
    }
  }

  private void disturb(String how) {
    disturbedAt = world.timeline().millis();
    world.observer().disturbed(name(), how);
    stirred();
  }
}
