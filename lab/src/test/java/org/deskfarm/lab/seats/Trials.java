package org.deskfarm.lab.seats;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.deskfarm.lab.sim.Timeline;
import org.deskfarm.lab.sim.VirtualNetwork;

/** Seeded runs of the seats under faults, for the tests and for {@link SeatsBenchmark}. */
final class Trials {
  private static final long SPAN_MILLIS = 20_000;

  /** The span in which a benchmark's job would run, and long enough for short sleepers to wake. */
  private static final long STORM_MILLIS = 3 * SPAN_MILLIS;

  private Trials() {}

  /** From the loss of the leader to a client's next commit. */
  static long failoverMillis(long seed, String fault, boolean saturated) {
    var office = new Office(seed, 12);
    if (saturated) {
      office.saturate();
    }
    Client client = office.client();
    client.change();
    office.timeline.runFor(10_000 + office.timeline.random().nextLong(100));
    Pc leader = office.leader();
    switch (fault) {
      case "crash" -> leader.crash();
      case "leave" -> leader.leave();
      case "freeze" -> leader.freezeFor(90_000);
      default -> leader.cutPower();
    }
    long start = office.timeline.millis();
    client.change();
    return office.timeline.millis() - start;
  }

  /**
   * The longest wait for a commit during a storm: in each span 15% of the peers leave for a while
   * and 5% sleep, and within 10 s another 30% go for good.
   */
  static long stormStallMillis(long seed, int peers, boolean saturated) {
    var office = new Office(seed, peers);
    if (saturated) {
      office.saturate();
    }
    Timeline timeline = office.timeline;
    RandomGenerator random = new SplittableRandom(seed);
    Map<Pc, Long> goesHome = new HashMap<>();
    List<Pc> shuffled = new ArrayList<>(office.pcs);
    Collections.shuffle(shuffled, random);
    long exodus = List.of(10, 45, 80).get((int) (seed % 3)) * SPAN_MILLIS / 100;
    for (Pc pc : shuffled.subList(0, Math.round(0.3f * peers))) {
      goesHome.put(pc, exodus + random.nextLong(10_000));
      timeline.after(goesHome.get(pc), goesHome.size() % 2 == 1 ? pc::crash : pc::leave);
    }
    Map<Pc, Long> busyUntil = new HashMap<>();
    long gap = 5 * SPAN_MILLIS / peers;
    for (int number = 0; number < STORM_MILLIS / gap; number++) {
      long at = number * gap + random.nextLong(gap);
      boolean sleeps = number % 4 == 1;
      long absence =
          sleeps
              ? (random.nextBoolean() ? 20_000 : 90_000)
              : 3_000 + random.nextLong(SPAN_MILLIS * 3 / 10, SPAN_MILLIS);
      long until = at + absence + 3_000;
      List<Pc> free =
          office.pcs.stream()
              .filter(
                  pc ->
                      busyUntil.getOrDefault(pc, 0L) <= at
                          && until < goesHome.getOrDefault(pc, Long.MAX_VALUE))
              .toList();
      if (free.isEmpty()) {
        continue;
      }
      Pc pc = free.get(random.nextInt(free.size()));
      busyUntil.put(pc, until);
      if (sleeps) {
        timeline.after(at, () -> pc.freezeFor(absence));
      } else {
        timeline.after(at, random.nextBoolean() ? pc::crash : pc::leave);
        // A second more, for the process to start.
        timeline.after(at + absence + 1_000, pc::start);
      }
    }
    long start = timeline.millis();
    Client client = office.client().keepBusy(20);
    timeline.runFor(STORM_MILLIS);
    office.assertOneHistory();
    return longestGap(client, start, timeline.millis());
  }

  /**
   * The longest wait for a commit while this share of the peers, or else all of one floor, go for
   * good at random times within the span. Half of them give notice.
   */
  static long exodusStallMillis(
      long seed, int peers, double share, boolean floor, long spanMillis) {
    var office = new Office(seed, peers);
    RandomGenerator random = new SplittableRandom(seed);
    List<Pc> going = new ArrayList<>(random.nextBoolean() ? office.pcs : office.pcs.reversed());
    if (!floor) {
      Collections.shuffle(going, random);
    }
    for (Pc pc : going.subList(0, (int) Math.round(share * peers))) {
      office.timeline.after(
          random.nextLong(1 + spanMillis), random.nextBoolean() ? pc::crash : pc::leave);
    }
    long start = office.timeline.millis();
    Client client = office.client().keepBusy(200);
    office.timeline.runFor(spanMillis + 6_000);
    office.assertOneHistory();
    return longestGap(client, start, office.timeline.millis());
  }

  /**
   * The longest wait for a commit while 30% fall asleep within the span, in an office of this size.
   */
  static long sleepersStallMillis(long seed, int size, long spanMillis, boolean saturated) {
    var office = new Office(seed, 40);
    office.claimedSize = size;
    if (saturated) {
      office.saturate();
    }
    office.timeline.runFor(5_000);
    RandomGenerator random = new SplittableRandom(seed);
    office.pcs.stream()
        .filter(_ -> random.nextDouble() < 0.3)
        .forEach(
            pc -> office.timeline.after(random.nextLong(spanMillis), () -> pc.freezeFor(90_000)));
    long start = office.timeline.millis();
    Client client = office.client().keepBusy(200);
    office.timeline.runFor(spanMillis + 12_000);
    office.assertOneHistory();
    return longestGap(client, start, office.timeline.millis());
  }

  /**
   * The longest wait for a commit while 30% crash or fall asleep within the span, in an office of
   * this size. With {@code teams}, those on one switch go together.
   */
  static long waveStallMillis(
      long seed, int size, long spanMillis, boolean asleep, boolean teams, boolean saturated) {
    var office = new Office(seed, 48);
    office.claimedSize = size;
    office.absentDesktops = size - office.size();
    office.timeline.runFor(5_000);
    if (saturated) {
      office.saturate();
    }
    Client client = office.client().keepBusy(200);
    office.timeline.runFor(2_000);
    RandomGenerator random = new SplittableRandom(seed);
    Map<String, Long> goesAt = new HashMap<>();
    for (Pc pc : office.pcs) {
      long at =
          goesAt.computeIfAbsent(
              teams ? pc.info.getSwitchName() : pc.name(),
              _ -> random.nextDouble() < 0.3 ? random.nextLong(1 + spanMillis) : -1);
      if (at >= 0) {
        office.timeline.after(at, asleep ? () -> pc.freezeFor(90_000) : pc::crash);
      }
    }
    long start = office.timeline.millis();
    office.timeline.runFor(spanMillis + 12_000);
    office.assertOneHistory();
    return longestGap(client, start, office.timeline.millis());
  }

  /**
   * Half a minute of every fault that the seats promise to survive, on a bad network. Then all is
   * mended, and the cluster must work. Returns a digest of the run.
   */
  static long chaos(long seed) {
    int peers = List.of(3, 4, 5, 6, 9, 12).get((int) (seed % 6));
    var office = new Office(seed, peers);
    Timeline timeline = office.timeline;
    RandomGenerator random = timeline.random();
    office.network.weather(
        new VirtualNetwork.Weather(500, 0.02 * random.nextDouble(), 0.02, 0.02, 300_000));
    office.syncsTake(
        () -> random.nextInt(100) == 0 ? random.nextLong(300_000) : random.nextLong(2_000));
    List<Client> clients = Stream.generate(() -> office.client().keepBusy(1)).limit(6).toList();
    for (long end = timeline.millis() + 30_000; timeline.millis() < end; ) {
      timeline.runFor(random.nextLong(random.nextBoolean() ? 30 : 2_500));
      boolean aimed = random.nextInt(3) == 0 && office.seating().hasLeader();
      Pc pc = aimed ? office.leader() : office.pcs.get(random.nextInt(peers));
      switch (random.nextInt(12)) {
        case 0 -> pc.crash();
        case 1 -> pc.cutPower();
        case 2 -> pc.leave();
        case 3, 4 -> pc.freezeFor(random.nextLong(5_000));
        case 5, 6 -> partition(office, pc, random);
        case 7 -> {
          if (random.nextInt(4) == 0) {
            office.pcs.forEach(Pc::cutPower);
          }
        }
        case 8, 9 -> office.network.reachability((_, _) -> true);
        default -> {}
      }
      office.pcs.stream()
          .filter(other -> !other.up())
          .forEach(down -> timeline.after(random.nextLong(6_000), down::start));
    }
    office.network.reachability((_, _) -> true);
    office.network.weather(VirtualNetwork.Weather.FAIR);
    timeline.runFor(6_000);
    clients.forEach(client -> client.loop.kill());
    office.pcs.forEach(Pc::start);
    long count = office.client().change();
    office.awaitFullSeats();
    office.assertOneHistory();
    return count * 1_000_003 + timeline.micros();
  }

  static long longestGap(Client client, long start, long end) {
    long longest = 0;
    long last = start;
    for (long commit : client.commits) {
      longest = Math.max(longest, commit - last);
      last = commit;
    }
    return Math.max(longest, end - last);
  }

  /** Cuts off {@code pc} and some others, at times in one direction only. */
  private static void partition(Office office, Pc pc, RandomGenerator random) {
    Set<String> side = new HashSet<>(Set.of(pc.name()));
    office.pcs.stream()
        .filter(_ -> random.nextInt(3) == 0)
        .forEach(other -> side.add(other.name()));
    boolean oneWay = random.nextInt(3) == 0;
    office.network.reachability(
        (from, to) -> {
          boolean fromSide = side.contains(from.identity().name());
          boolean client = from.identity().role() != to.identity().role();
          return client || fromSide == side.contains(to.identity().name()) || (oneWay && fromSide);
        });
  }
}
