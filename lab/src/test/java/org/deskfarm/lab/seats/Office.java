package org.deskfarm.lab.seats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Releases;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.Seating;
import org.deskfarm.lab.sim.Timeline;
import org.deskfarm.lab.sim.VirtualLoop;
import org.deskfarm.lab.sim.VirtualNetwork;
import org.deskfarm.lab.sim.VirtualSeatDisk;

/** A simulated cluster of {@link Pc}s, and the checks that hold at every step. */
final class Office {
  final Timeline timeline;
  final VirtualNetwork network;
  final List<Pc> pcs = new ArrayList<>();
  final List<Contact> seeds = new ArrayList<>();

  /** The highest count that any client has been told. */
  long acknowledged;

  final Set<String> revoked = new HashSet<>();
  int reigns;
  int snapshots;
  int spareSnapshotParts;

  ByteString sparePart = ByteString.copyFromUtf8("spare");
  long lastRecordMillis;

  /** The founder's disk, from when it was the only seat. */
  final VirtualSeatDisk firstDisk;

  /** How many peers the leader says that there are. */
  int claimedSize;

  /** So many more may hold a seat, but never come. */
  int absentDesktops;

  private final Map<List<Long>, Long> digests = new HashMap<>();
  private final List<String> violations = new ArrayList<>();
  private final Set<List<Long>> terms = new HashSet<>();
  private final List<Replica.Log> leaders = new ArrayList<>();
  private LongSupplier syncMicros = () -> 1_000;

  /** Starts the peers, four to a switch and on two floors, and waits until the seats are filled. */
  Office(long seed, int peers) {
    this(seed, peers, 0);
  }

  /** The laptops come last, and may hold no seat. */
  Office(long seed, int desktops, int laptops) {
    int peers = desktops + laptops;
    timeline = new Timeline(seed);
    network = new VirtualNetwork(timeline);
    for (int number = 0; number < peers; number++) {
      var contact =
          Contact.newBuilder()
              .setName("" + number)
              .setHost("pc" + number)
              .setPort(1)
              .setFloor(2 * number < peers ? "1" : "2");
      var info =
          PeerInfo.newBuilder()
              .setContact(contact)
              .setRelease(Releases.own())
              .setMachine("pc" + number)
              .setSwitchName("switch" + number / 4)
              .setMayHoldSeat(number < desktops);
      pcs.add(new Pc(this, info.build(), newDisk(number == 0)));
    }
    pcs.stream().limit(3).forEach(pc -> seeds.add(pc.info.getContact()));
    pcs.forEach(Pc::start);
    timeline.runUntil(() -> reigns > 0, 1_000);
    firstDisk = pcs.getFirst().disk.image();
    awaitFullSeats();
  }

  VirtualSeatDisk newDisk(boolean founding) {
    var disk = new VirtualSeatDisk(timeline, founding);
    disk.syncsTake(() -> syncMicros.getAsLong());
    return disk;
  }

  Client client() {
    return new Client(this, Identity.Role.USER, newDisk(false));
  }

  int size() {
    return pcs.size();
  }

  Client admin() {
    return new Client(this, Identity.Role.ADMIN, newDisk(false));
  }

  List<Pc> desktops() {
    return pcs.stream().filter(pc -> pc.info.getMayHoldSeat()).toList();
  }

  List<Pc> laptops() {
    return pcs.stream().filter(pc -> !pc.info.getMayHoldSeat()).toList();
  }

  void syncsTake(LongSupplier micros) {
    syncMicros = micros;
  }

  /** As under a heavy job: one sync in five takes up to 400 ms, and loops stall up to 300 ms. */
  void saturate() {
    RandomGenerator random = timeline.random();
    syncsTake(() -> random.nextInt(5) == 0 ? random.nextLong(400_000) : random.nextLong(20_000));
    pcs.forEach(this::stallNowAndThen);
  }

  /** The seating of the leader of the latest term, running or not. */
  Seating seating() {
    return leaders.stream()
        .map(Replica.Log::seating)
        .max(Comparator.comparingLong(Seating::getEpoch).thenComparingLong(Seating::getTerm))
        .orElse(Seating.getDefaultInstance());
  }

  /** That of the last leader to begin. */
  Replica.Log log() {
    return leaders.getLast();
  }

  Pc leader() {
    return pc(seating().getLeader());
  }

  List<Pc> seats() {
    return seating().getSeatsList().stream().map(this::pc).toList();
  }

  List<Pc> followers() {
    return seats().stream().filter(pc -> !pc.equals(leader())).toList();
  }

  List<Pc> members() {
    return Stream.concat(seats().stream(), seating().getStandbysList().stream().map(this::pc))
        .toList();
  }

  /** Waits until every seat, and every standby's place that can be, is held by a running peer. */
  void awaitFullSeats() {
    int size = desktops().size();
    int voters = size < 3 ? 1 : size < 5 ? 3 : size < 9 ? 5 : size < 16 ? 7 : 9;
    for (int step = 0; step < 300; step++) {
      timeline.runFor(50);
      long running = desktops().stream().filter(pc -> pc.loop.running()).count();
      if (seats().size() == voters
          && members().size() == Math.min(running, voters + 2)
          && members().stream().allMatch(pc -> pc.loop.running() && pc.disk.holdsLog())) {
        timeline.runFor(200);
        return;
      }
    }
    throw new AssertionError(
        "the seats were not filled: " + members().stream().map(Pc::name).toList());
  }

  void assertOneHistory() {
    assertThat(violations).isEmpty();
  }

  void applied(long recoveries, long count, long digest) {
    if (digests.computeIfAbsent(List.of(recoveries, count), _ -> digest) != digest) {
      violations.add("two different changes number " + count);
    }
  }

  void leads(Replica.Log log) {
    reigns++;
    leaders.add(log);
    if (!terms.add(List.of(log.seating().getEpoch(), log.seating().getTerm()))) {
      violations.add("two leaders in term " + log.seating().getTerm());
    }
  }

  void deposed(Replica.Log log) {
    leaders.remove(log);
  }

  private Pc pc(Contact contact) {
    return pcs.get(Integer.parseInt(contact.getName()));
  }

  private void stallNowAndThen(Pc pc) {
    timeline.after(
        300 + timeline.random().nextLong(4_000),
        () -> {
          VirtualLoop loop = pc.loop;
          loop.freeze(false);
          timeline.after(timeline.random().nextLong(300), loop::thaw);
          stallNowAndThen(pc);
        });
  }
}
