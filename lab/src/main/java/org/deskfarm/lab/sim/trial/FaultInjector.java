package org.deskfarm.lab.sim.trial;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.deskfarm.lab.pc.ObjectDisk;
import org.deskfarm.lab.sim.VirtualNetwork;
import org.deskfarm.lab.sim.VirtualSeatDisk;

/**
 * Breaks things at random, and mends each after a while. A seed draws only some kinds of fault,
 * since a few kinds that recur reach states that all of them together would drown out.
 */
final class FaultInjector {
  private final Office office;
  private final RandomGenerator random;
  private final DiskFaults disks;
  private final List<Runnable> kinds = new ArrayList<>();
  private final Set<Runnable> cures = new LinkedHashSet<>();
  private final long meanGapMillis;
  private final long longestMillis;
  private int hosts;

  /** If {@code ofFloors}, there are also the faults that bands have to survive. */
  FaultInjector(Office office, boolean ofFloors) {
    this.office = office;
    random = office.timeline.random().split();
    disks = new DiskFaults(office, random, this::mend);
    meanGapMillis = pick(List.of(400, 1_000, 3_000));
    longestMillis = pick(List.of(3_000, 10_000, 30_000));
    List<Runnable> all =
        List.of(
            () -> takeAway(victim(), Pc::crash),
            () -> takeAway(victim(), Pc::cutPower),
            () -> takeAway(victim(), Pc::leave),
            () -> sleep(victim()),
            this::cut,
            this::foulWeather,
            this::slowSyncs,
            this::jumpClock,
            this::blockInbound,
            this::swapAddresses,
            this::fillDisk,
            this::slowDown,
            rarely(() -> office.pcs.forEach(pc -> takeAway(pc, Pc::cutPower))),
            rarely(() -> some(office.pcs, 0.4).forEach(pc -> takeAway(pc, Pc::crash))),
            this::takeHoldersAway,
            () -> disks.rot(victim()),
            disks::destroyMapOutput,
            () -> disks.backUp(victim()),
            rarely(() -> disks.replace(victim())));
    while (kinds.isEmpty()) {
      all.stream().filter(_ -> random.nextBoolean()).forEach(kinds::add);
    }
    if (ofFloors) {
      Stream.<Runnable>of(
              () -> place().forEach(pc -> takeAway(pc, Pc::crash)),
              () -> place().forEach(this::sleep),
              this::cutPlaceOff,
              disks::destroyMapOutput,
              rarely(this::stickBit))
          .filter(_ -> random.nextBoolean())
          .forEach(kinds::add);
    }
    if (random.nextInt(3) == 0) {
      Pc bad = victim();
      bad.defect = pick(List.of(Pc.Defect.values()));
      if (bad.defect == Pc.Defect.DROPS_STREAMS && office.pcs.size() < 5) {
        bad.defect = Pc.Defect.NONE;
      }
      office.trace.note(bad, "has the defect", bad.defect);
    }
  }

  void runFor(long millis) {
    for (long end = office.now() + millis; office.now() < end; ) {
      // Faults come in bursts, so that one meets the recovery from another.
      office.runFor(random.nextLong(random.nextInt(4) == 0 ? 50 : 2 * meanGapMillis));
      pick(kinds).run();
    }
  }

  /** Ends every fault, except that a bad PC stays bad. */
  void mend() {
    List.copyOf(cures).forEach(this::cure);
    office.wiring.mend();
  }

  private void takeAway(Pc pc, Consumer<Pc> how) {
    if (pc.up()) {
      how.accept(pc);
      later(
          () -> {
            // One that is still giving notice, perhaps in its sleep, is not waited for.
            pc.crash();
            if (movable(pc) && random.nextInt(8) == 0) {
              pc.moveTo("new-host" + hosts++);
            }
            pc.start();
          });
    }
  }

  private void sleep(Pc pc) {
    if (pc.up()) {
      later(pc.sleep(random.nextBoolean()));
    }
  }

  /** An object must then be rebuilt, made again or waited for; or rescued, and trimmed later. */
  private void takeHoldersAway() {
    List<Long> objects = victim().disk.objects();
    if (!objects.isEmpty() && random.nextBoolean()) {
      office.contents.holders(pick(objects)).stream()
          .skip(random.nextInt(3) == 0 ? 0 : 1)
          .forEach(pc -> takeAway(pc, Pc::crash));
    }
  }

  private void cut() {
    Set<String> side = new TreeSet<>(Set.of(victim().name()));
    side.addAll(some(office.wiring.desks(), random.nextInt(3) == 0 ? 0 : 0.35));
    // At times some desks are on neither side, and reach both.
    Set<String> others =
        new TreeSet<>(some(office.wiring.desks(), random.nextInt(3) == 0 ? 0.6 : 1));
    others.removeAll(side);
    var cut = new Wiring.Cut(side, others, random.nextInt(3) == 0);
    office.wiring.cut(cut);
    later(() -> office.wiring.heal(cut));
  }

  private void cutPlaceOff() {
    Wiring.Cut cut = office.wiring.cutOff(place());
    later(() -> office.wiring.heal(cut));
  }

  /** The PC is put in quarantine, and all that it has won is taken back. */
  private void stickBit() {
    List<ModelAttempt> running = office.attempts.stream().filter(ModelAttempt::running).toList();
    if (!running.isEmpty()) {
      pick(running).flip = BitFlip.STUCK;
    }
  }

  private List<Pc> place() {
    return office.placeOf(pick(office.pcs), random);
  }

  private void foulWeather() {
    office.wiring.weather(
        new VirtualNetwork.Weather(
            pick(List.of(250, 5_000, 50_000)),
            random.nextDouble(0.05),
            random.nextDouble(0.05),
            random.nextDouble(0.05),
            pick(List.of(20_000, 500_000, 5_000_000))));
    later(() -> office.wiring.weather(VirtualNetwork.Weather.FAIR));
  }

  private void slowSyncs() {
    List<Pc> slow = random.nextBoolean() ? List.of(victim()) : office.pcs;
    List<VirtualSeatDisk> seats = slow.stream().map(pc -> pc.seatDisk).toList();
    office.trace.note(slow, "sync slowly");
    seats.forEach(disk -> disk.syncsTake(() -> random.nextLong(500_000)));
    later(() -> seats.forEach(disk -> disk.syncsTake(() -> 1_000)));
  }

  private void jumpClock() {
    Pc pc = victim();
    long days = random.nextBoolean() ? random.nextLong(-31, 32) : random.nextLong(-20_000, 30_000);
    office.trace.note(pc, "has a wall clock that is wrong by", days, "days");
    pc.setClockError(days * 86_400_000);
  }

  private void blockInbound() {
    String desk = victim().name();
    office.wiring.blockInbound(desk, true);
    later(() -> office.wiring.blockInbound(desk, false));
  }

  private void swapAddresses() {
    Pc one = victim();
    Pc other = victim();
    if (Stream.of(one, other).allMatch(pc -> pc.up() && movable(pc)) && random.nextInt(3) == 0) {
      String host = one.host();
      List.of(one, other).forEach(pc -> takeAway(pc, Pc::cutPower));
      one.moveTo(other.host());
      other.moveTo(host);
    }
  }

  /** One configured address has to stay right, or nobody could find anybody. */
  private boolean movable(Pc pc) {
    return !pc.equals(office.pcs.getFirst());
  }

  private void fillDisk() {
    Pc pc = victim();
    ObjectDisk disk = pc.disk;
    office.trace.note(pc, "has a full disk");
    disk.full = true;
    later(() -> disk.full = false);
  }

  private void slowDown() {
    Pc pc = victim();
    office.trace.note(pc, "computes slowly");
    pc.slowness = 8;
    later(() -> pc.slowness = 1);
  }

  private void later(Runnable cure) {
    cures.add(cure);
    office.timeline.after(
        random.nextLong(random.nextInt(3) == 0 ? 1_000 : longestMillis), () -> cure(cure));
  }

  private void cure(Runnable cure) {
    if (cures.remove(cure)) {
      cure.run();
    }
  }

  private Runnable rarely(Runnable fault) {
    return () -> {
      if (random.nextInt(4) == 0) {
        fault.run();
      }
    };
  }

  private Pc victim() {
    return random.nextInt(4) == 0 ? office.leader() : pick(office.pcs);
  }

  private <T> List<T> some(List<T> all, double share) {
    return all.stream().filter(_ -> random.nextDouble() < share).toList();
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
