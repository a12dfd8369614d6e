package org.deskfarm.lab.night;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.deskfarm.core.node.Work;
import org.deskfarm.format.wire.Message;
import org.deskfarm.lab.local.Trace;
import org.deskfarm.lab.office.Hardware;
import org.deskfarm.lab.office.Prices;
import org.deskfarm.lab.office.Scenario;
import org.deskfarm.lab.pc.ModelPc;
import org.deskfarm.lab.pc.ModelStorage;
import org.deskfarm.lab.pc.ObjectDisk;
import org.deskfarm.lab.pc.Station;
import org.deskfarm.lab.sim.VirtualSeatDisk;
import org.jspecify.annotations.Nullable;

/** A PC of the full-size night: its cores, disk and port are shared by {@link Flows}. */
final class NightPc extends ModelPc {

  final int number;
  final int floor;
  final int switchNumber;
  final boolean stores;

  final Resource cores;
  final Resource drive;

  /** The drive, unless reads are limited apart. */
  final Resource reads;

  /** What its tasks need to go on: its cores, or its slots if the cores are other peers' too. */
  final Resource running;

  final Resource portIn;
  final Resource portOut;

  /** Its floor's link, and by place the others that the leader has named. */
  final PacedLink ownLink;

  final Map<String, PacedLink> namedLinks = new TreeMap<>();

  /** It is off for the night, and can be woken. */
  boolean dozes;

  /** It has the leader's seat. */
  boolean leads;

  /** The peers of its machine, with itself. */
  private final List<NightPc> machine;

  private final Site site;
  private final boolean alone;
  private long sendingUntil;
  private Runnable comeBack = this::start;

  /** Its peer has stopped since the night began, and has lost its worker and its connections. */
  private boolean restarted;

  private Flows.@Nullable Flow starting;

  /** The processes that its present one has a connection to. */
  private final Set<Station> called = new HashSet<>();

  NightPc(Site site, Hardware hardware, int number) {
    super(
        site,
        hardware.describe(number),
        new VirtualSeatDisk(site.timeline, false),
        new ObjectDisk(
            0, hardware.stores(number) ? hardware.diskBytes() : 0, ObjectDisk.Detail.TAGS));
    this.site = site;
    this.number = number;
    floor = hardware.floorOf(number);
    stores = hardware.stores(number);
    ownLink = new PacedLink(site.flows);
    ownLink.farFloor = floor;
    switchNumber = hardware.switchOf(number);

    int sharers = hardware.hosting().peersPerMachine();
    alone = sharers == 1;
    if (hardware.machineOf(number) == number) {
      machine = new ArrayList<>();
      cores = site.flows.newResource(sharers * hardware.processor().cores());
      drive = site.flows.newResource((double) sharers * hardware.diskBytesPerSecond());
      reads =
          hardware.hosting().readsApart()
              ? site.flows.newResource((double) sharers * hardware.hosting().readBytesPerSecond())
              : drive;
    } else {
      NightPc first = site.pcs.get(hardware.machineOf(number));
      machine = first.machine;
      cores = first.cores;
      drive = first.drive;
      reads = first.reads;
    }
    machine.add(this);
    running = alone ? cores : site.flows.newResource(hardware.processor().slots());
    portIn = site.flows.newResource(hardware.portBytesPerSecond());
    portOut = site.flows.newResource(hardware.portBytesPerSecond());
    stirred();
  }

  static NightPc of(Station station) {
    return (NightPc) requireNonNull(station.pc);
  }

  /** Peers that share a machine read each other's files. */
  boolean machineHolds(long object) {
    return machine.stream().anyMatch(pc -> pc.awake() && pc.disk.holds(object));
  }

  boolean couldWork() {
    return awake() || (dozes && site.scenario.rules().wakes());
  }

  void answerCall() {
    if (dozes && !awake()) {
      undergo(Trace.Event.WAKE);
    }
  }

  void undergo(Trace.Event event) {
    if (leads && !event.bringsBack()) {
      site.loseLeader(event == Trace.Event.CRASH || event == Trace.Event.LEAVE);
    }
    if (starting != null) {
      starting.cancel();
      starting = null;
      start();
    }
    switch (event) {
      case JOIN, WAKE, HEAL -> {
        comeBack.run();
        comeBack = this::start;
      }
      case LEAVE -> {
        leave();
        comeBack =
            () -> {
              crash();
              restart();
            };
      }
      case CRASH -> {
        crash();
        comeBack = this::restart;
      }
      case WIPE -> {
        cutPower();
        comeBack = this::restart;
      }
      case SLEEP, CUT, ISOLATE -> comeBack = sleep(false);
    }
  }

  /** Where peers share cores, one's start takes them from the others. */
  private void restart() {
    restarted = true;
    called.clear();
    if (alone) {
      start();
    } else {
      double seconds = site.costs.fixed(Prices.PEER);
      starting =
          site.flows.start(
              new ResourceDemand().add(cores, seconds).lasting(seconds),
              this::started,
              this::started);
    }
  }

  private void started() {
    starting = null;
    start();
  }

  /** Adds a handshake, if a stream to that process needs one. */
  void call(ResourceDemand demand, Station other) {
    if (called.add(other)) {
      double each = site.costs.fixed(Prices.CONNECTION / 2);
      demand.add(cores, each).add(of(other).cores, each);
    }
  }

  /** Until a message has left, behind the others, with half of a port that data is using too. */
  long sendingMicros(Message message) {
    long now = site.timeline.micros();
    sendingUntil =
        Math.max(sendingUntil, now)
            + (long) (2e6 * message.getSerializedSize() / portOut.capacity());
    return sendingUntil - now;
  }

  @Override
  protected Work newWork(Station station) {
    return new PcWork(site, station, restarted ? Scenario.Start.COLD : site.scenario.job().start());
  }

  @Override
  protected ModelStorage newStorage(Station station) {
    return new PacedStorage(site, this, station);
  }

  @Override
  protected void stirred() {
    (alone ? List.of(cores, drive, reads, portIn, portOut) : List.of(running, portIn, portOut))
        .forEach(resource -> resource.setDown(!awake()));
  }
}
