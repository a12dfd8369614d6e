package org.deskfarm.lab.sim.trial;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Releases;
import org.deskfarm.format.topology.Floors;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.lab.pc.ObjectDisk;
import org.deskfarm.lab.pc.Station;
import org.deskfarm.lab.pc.World;
import org.deskfarm.lab.sim.Timeline;
import org.deskfarm.lab.sim.VirtualLoop;
import org.deskfarm.lab.sim.VirtualNetwork;
import org.deskfarm.lab.sim.VirtualSeatDisk;
import org.jspecify.annotations.Nullable;

/** A simulated office: its PCs, the network between them, and the truth about what they hold. */
final class Office implements World {
  static final int PCS_PER_POOL = 5;
  static final int CORES_PER_POOL = 2;

  final Timeline timeline;
  final VirtualNetwork network;
  final TrialLog trace;
  final Wiring wiring;
  final Contents contents = new Contents(this);
  final Ledger ledger;
  final Fences fences = new Fences(this);
  final DeletionCheck readings = new DeletionCheck(this);
  final AgreedLog history;
  final List<Pc> pcs = new ArrayList<>();

  /** False for an office as it was before release 0.3.0. */
  boolean keepsTags;

  /** The peers that every process is configured with. */
  final List<Contact> seeds = new ArrayList<>();

  /** Every attempt that a peer has begun, oldest first. */
  final Map<String, ModelWork> works = new HashMap<>();

  final List<ModelAttempt> attempts = new ArrayList<>();

  int forgetOrders;
  @Nullable Upgrade upgrade;

  /** Starts the PCs, four to a switch. */
  Office(long seed, Plan plan, @Nullable Consumer<String> reader) {
    timeline = new Timeline(seed);
    keepsTags = plan.keepsTags;
    network = new VirtualNetwork(timeline);
    trace = new TrialLog(timeline, reader);
    wiring = new Wiring(this);
    history = new AgreedLog(this);
    ledger = new Ledger(this);
    for (int number = 0; number < plan.pcs; number++) {
      var contact =
          Contact.newBuilder()
              .setName("pc" + number)
              .setHost("host" + number)
              .setPort(1)
              .setFloor(plan.floorOf(number));
      var info =
          PeerInfo.newBuilder()
              .setContact(contact)
              .setMachine(contact.getName())
              .setSwitchName("switch" + number / 4)
              .setSlots(plan.slots)
              .setRelease(Releases.own())
              .setTrunkBitsPerSecond(plan.trunkBitsPerSecond)
              .setMayHoldSeat(true);
      if (plan.sharesCores) {
        info.addCorePoolsBuilder().setId(number / PCS_PER_POOL).setCores(CORES_PER_POOL);
      } else {
        info.addCorePoolsBuilder().setId(number).setCores(plan.slots);
      }
      var disk = new ObjectDisk(timeline.random().nextLong());
      pcs.add(new Pc(this, info.build(), new VirtualSeatDisk(timeline, number == 0), disk));
      seeds.add(contact.build());
    }
    pcs.forEach(Pc::start);
  }

  /** The size and shape of an office. A trunk of 0 is one whose speed is not stated. */
  record Plan(
      int pcs,
      int floors,
      int slots,
      long trunkBitsPerSecond,
      boolean keepsTags,
      int sites,
      boolean sharesCores) {
    Plan(int pcs, int floors, int slots, long trunkBitsPerSecond, boolean keepsTags) {
      this(pcs, floors, slots, trunkBitsPerSecond, keepsTags, 1, false);
    }

    Plan(int pcs, int floors, int slots, long trunkBitsPerSecond) {
      this(pcs, floors, slots, trunkBitsPerSecond, true);
    }

    /** Each has that many floors. */
    Plan inSites(int count) {
      return new Plan(pcs, floors, slots, trunkBitsPerSecond, keepsTags, count, sharesCores);
    }

    Plan sharingCores() {
      return new Plan(pcs, floors, slots, trunkBitsPerSecond, keepsTags, sites, true);
    }

    String floorOf(int pc) {
      int floor = pc * sites * floors / pcs;
      return Floors.path(sites == 1 ? "" : "site" + floor / floors, "floor" + floor % floors);
    }
  }

  long now() {
    return timeline.millis();
  }

  @Override
  public Timeline timeline() {
    return timeline;
  }

  @Override
  public VirtualNetwork.Port plugIn(VirtualLoop loop, Identity identity, String desk) {
    VirtualNetwork.Port port = network.attach(loop, identity);
    wiring.plugIn(port, desk);
    return port;
  }

  @Override
  public List<Contact> seeds() {
    return seeds;
  }

  @Override
  public @Nullable Pc at(Contact contact) {
    for (Pc pc : pcs) {
      if (pc.host().equals(contact.getHost()) && pc.name().equals(contact.getName())) {
        return pc;
      }
    }
    return null;
  }

  @Override
  public World.Route newRoute(Station owner) {
    return new TimedRoute(owner.loop);
  }

  @Override
  public boolean carriesStreams(Station one, Station other) {
    return !dropsStreams(one.name())
        && !dropsStreams(other.name())
        && wiring.reaches(one.name(), other.name())
        && wiring.reaches(other.name(), one.name());
  }

  @Override
  public World.Observer observer() {
    return new PcChecks(this);
  }

  boolean dropsStreams(String name) {
    return pcs.stream()
        .anyMatch(pc -> pc.defect == Pc.Defect.DROPS_STREAMS && pc.name().equals(name));
  }

  Pc named(String name) {
    return pcs.stream().filter(pc -> pc.name().equals(name)).findFirst().orElseThrow();
  }

  /** The PCs of its floor; or, two times in three, of its site if it is in one. */
  List<Pc> placeOf(Pc one, RandomGenerator random) {
    String floor = one.info.getContact().getFloor();
    String place =
        Floors.site(floor).isEmpty() || random.nextInt(3) == 0 ? floor : Floors.sitePath(floor);
    return pcs.stream()
        .filter(pc -> Floors.contains(place, pc.info.getContact().getFloor()))
        .toList();
  }

  /** Whoever last began to lead, running or not. */
  Pc leader() {
    return named(history.seating().getLeader().getName());
  }

  void runFor(long millis) {
    runUntil(() -> false, millis);
  }

  /** Runs until the condition holds, which it must within {@code millis}. */
  void await(String what, long millis, BooleanSupplier condition) {
    trace.require(runUntil(condition, millis), "waited", millis / 1_000, "s in vain until", what);
    stopIfViolated();
  }

  /** The same for a costly condition, which says what is still wrong, or nothing. */
  void awaitNo(long millis, Supplier<Optional<String>> complaint) {
    long end = now() + millis;
    for (var left = complaint.get(); left.isPresent(); left = complaint.get()) {
      trace.require(now() < end, "after", millis / 1_000, "s without faults,", left.get());
      runFor(500);
    }
  }

  private boolean runUntil(BooleanSupplier condition, long millis) {
    boolean reached =
        timeline.runUntil(() -> trace.violation() != null || condition.getAsBoolean(), millis);
    stopIfViolated();
    return reached;
  }

  private void stopIfViolated() {
    if (trace.violation() != null) {
      throw new AssertionError(trace.violation());
    }
  }
}
