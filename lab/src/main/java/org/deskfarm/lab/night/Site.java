package org.deskfarm.lab.night;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.node.TaskSlots;
import org.deskfarm.format.policy.OfficePolicy.PolicyKey;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.KeptState;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.PolicySetting;
import org.deskfarm.format.wire.Task;
import org.deskfarm.format.wire.WakeCall;
import org.deskfarm.lab.office.Hardware;
import org.deskfarm.lab.office.Scenario;
import org.deskfarm.lab.pc.Station;
import org.deskfarm.lab.pc.World;
import org.deskfarm.lab.sim.Timeline;
import org.deskfarm.lab.sim.VirtualLoop;
import org.deskfarm.lab.sim.VirtualNetwork;

/** The modelled office on one night: its PCs, the links between them, and its seats. */
final class Site implements World {
  /** A message takes this long, and longer behind a full port or a full trunk. */
  private static final long HOP_MILLIS = 1;

  private static final long PORT_QUEUE_MILLIS = 20;

  /** A PC that has just woken is dismissed from the session that it slept in. */
  private static final long WAKING_MILLIS = 5_000;

  private static final long BOOT_MILLIS = 60_000;

  private record StreamName(long job, int band) {}

  final Scenario scenario;
  final Timeline timeline;
  final VirtualNetwork network;
  final NightSeat seat;
  final Flows flows;
  final RiskCosts costs;
  final ClaimKeys keys;
  final List<NightPc> pcs = new ArrayList<>();
  final Set<TaskRun> attempts = new LinkedHashSet<>();
  final Timesheet timesheet = new Timesheet(this);

  final Backbone backbone;

  final List<Resource> uplinks;
  private final List<Resource> downlinks;
  private final Map<StreamName, RunStream> streams = new HashMap<>();
  private final Map<Long, ClaimKeys.Shares> shares = new HashMap<>();

  /** The chunks that had no holder present at the start, and have not been rebuilt since. */
  final LongSet orphans = new LongOpenHashSet();

  /** Of the first job's finished maps: the input that had a holder present, and was read there. */
  long heldInputBytes;

  long localInputBytes;

  /** Sessions that the leader ended though their PCs were there. */
  int falseDepartures;

  Site(Scenario scenario, long seed) {
    this.scenario = scenario;
    timeline = new Timeline(seed);
    network = new VirtualNetwork(timeline);
    network.transit(this::transitMicros);
    seat = new NightSeat(timeline, network, scenario.hardware());
    seat.state(
        scenario.hardware().premises().links().toBuilder()
            .addAllSettings(scenario.rules().policy().getSettingsList())
            // The history is put as if over years, in which nobody is called.
            .addSettings(
                PolicySetting.newBuilder()
                    .setKey(PolicyKey.DISK_COPIES.toString())
                    .setValue("" + scenario.rules().diskCopies(true)))
            .build());

    flows = new Flows(timeline);
    costs = new RiskCosts(scenario);
    keys = new ClaimKeys(timeline.random().split());
    Hardware hardware = scenario.hardware();
    backbone = new Backbone(flows, hardware);
    uplinks = links(flows, hardware.switches(), hardware.uplinkBytesPerSecond());
    downlinks = links(flows, hardware.switches(), hardware.uplinkBytesPerSecond());
    IntStream.range(0, hardware.peers())
        .forEach(number -> pcs.add(new NightPc(this, hardware, number)));
  }

  @Override
  public Timeline timeline() {
    return timeline;
  }

  @Override
  public VirtualNetwork.Port plugIn(VirtualLoop loop, Identity identity, String desk) {
    return network.attach(loop, identity);
  }

  @Override
  public void wake(WakeCall call) {
    timeline.after(BOOT_MILLIS, at(call.getPeer())::answerCall);
  }

  @Override
  public List<Contact> seeds() {
    return seat.seating().getSeatsList();
  }

  @Override
  public World.Route newRoute(Station owner) {
    return new FlowRoute(this, owner);
  }

  @Override
  public NightPc at(Contact contact) {
    return pcs.get(Integer.parseInt(contact.getName()));
  }

  /** Draws the PC whose leaving will take the leader with it. */
  void seatLeader() {
    List<NightPc> present = pcs.stream().filter(NightPc::awake).toList();
    if (!present.isEmpty()) {
      present.get(timeline.random().nextInt(present.size())).leads = true;
    }
  }

  /** {@code noticed}: its connections close. */
  void loseLeader(boolean noticed) {
    pcs.forEach(pc -> pc.leads = false);
    seat.loseLeader(noticed, this::seatLeader);
  }

  /** The flow stands still while one of its PCs is away, and ends with its owner. */
  Flows.Flow run(Station owner, ResourceDemand demand, Runnable finished) {
    return flows
        .start(demand, () -> owner.loop.execute(finished), () -> {})
        .waitingWhile(() -> !owner.loop.dead());
  }

  RunStream stream(long job, int band) {
    return streams.computeIfAbsent(new StreamName(job, band), _ -> new RunStream(this));
  }

  /** The job's first map shows its ranges. */
  ClaimKeys.Shares shares(Task map, TaskSlots.Ticket ticket) {
    return shares.computeIfAbsent(
        map.getJob(), _ -> keys.shares(map.getReducers(), ticket.boundaries()));
  }

  /** A job that reuses a state has its ranges before any map. */
  void reuses(long job, KeptState state) {
    shares.put(job, keys.shares(state.getReducers(), state.getLayout().getBoundariesList()));
  }

  ClaimKeys.Shares shares(long job) {
    return requireNonNull(shares.get(job));
  }

  /** Adds what it takes to send bytes from one PC's memory to another's. */
  void carry(ResourceDemand demand, NightPc from, NightPc to, double bytes) {
    if (from.equals(to)) {
      return;
    }
    boolean switched = from.switchNumber != to.switchNumber;
    send(demand, from, bytes, switched);
    receive(demand, to, bytes, switched);
    backbone.enter(demand, from.floor, to, bytes);
    backbone.leave(demand, from, to.floor, bytes);
  }

  void send(ResourceDemand demand, NightPc from, double bytes, boolean switched) {
    demand.add(from.portOut, bytes).add(from.cores, costs.moving(bytes));
    demand.add(uplinks.get(from.switchNumber), switched ? bytes : 0);
  }

  void receive(ResourceDemand demand, NightPc to, double bytes, boolean switched) {
    demand.add(to.portIn, bytes).add(to.cores, costs.moving(bytes));
    demand.add(downlinks.get(to.switchNumber), switched ? bytes : 0);
  }

  /** Whether a floor has more than one switch, so that most of its traffic takes the uplinks. */
  boolean switched() {
    return uplinks.size() > 2;
  }

  /** How long a small message takes through this port, between these floors. */
  long delayMillis(Resource port, int fromFloor, int toFloor) {
    return HOP_MILLIS
        + (port.full() ? PORT_QUEUE_MILLIS : 0)
        + backbone.delayMillis(fromFloor, toFloor);
  }

  private long transitMicros(Identity from, Identity to, Message message) {
    if (ModelSeats.isSeat(to)) {
      NightPc pc = pcs.get(Integer.parseInt(from.name()));
      return 1_000 * delayMillis(pc.portOut, pc.floor, ModelSeats.FLOOR);
    }
    NightPc pc = pcs.get(Integer.parseInt(to.name()));
    if (!ModelSeats.isSeat(from)) {
      NightPc sender = pcs.get(Integer.parseInt(from.name()));
      return sender.sendingMicros(message) + 1_000 * delayMillis(pc.portIn, sender.floor, pc.floor);
    }
    long queued = seat.seats.leads(from.name()) ? seat.sent(message) : 0;
    falseDepartures += message.hasDismissal() && pc.steadyMillis() > WAKING_MILLIS ? 1 : 0;
    return 1_000 * (queued + delayMillis(pc.portIn, ModelSeats.FLOOR, pc.floor));
  }

  static List<Resource> links(Flows flows, int count, double bytesPerSecond) {
    return Stream.generate(() -> flows.newResource(Hardware.PAYLOAD * bytesPerSecond))
        .limit(count)
        .toList();
  }
}
