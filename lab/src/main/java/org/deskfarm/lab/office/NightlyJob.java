package org.deskfarm.lab.office;

import static org.deskfarm.lab.office.Scenario.COMPRESSION;
import static org.deskfarm.lab.office.Scenario.DISK_BYTES_PER_SECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.store.StoreLeader;
import org.deskfarm.format.wire.Location;
import org.deskfarm.format.wire.ObjectRef;

/**
 * One night's risk job as a flow of bytes. This is a model, and not the product's scheduler: only
 * where each chunk is, and how it can be rebuilt, come from the product.
 */
final class NightlyJob {
  static final long STEP_MILLIS = 10_000;

  /** Measured, for each byte of raw input. */
  static final double OUTPUT = 0.052;

  private static final double SHUFFLE = 0.138;
  private static final double CPU_SECONDS = 11e-9;

  private static final double STEP_SECONDS = STEP_MILLIS / 1e3;
  private static final int REDUCERS = 400;
  private static final double BUSIEST_REDUCER = 1.5;

  /** A partition, and the PC that gathers and reduces it. */
  private final class Reducer {
    private final double rawBytes;
    private Desk home = office.anyDesk();
    private long session = home.session();
    private double secondsLeft;

    Reducer(double rawBytes) {
      this.rawBytes = rawBytes;
      secondsLeft = reduceSeconds();
    }

    /** If its PC has left, it fetches what has been mapped so far again, and starts afresh. */
    void followDepartures() {
      if (home.session() != session || !home.present()) {
        home = office.anyDesk();
        session = home.session();
        double gathered = rawBytes * SHUFFLE * mappedBytes / inputBytes;
        secondsLeft = gathered / DISK_BYTES_PER_SECOND + reduceSeconds();
        trunk -= home.present() ? gathered / 4 : 0;
      }
    }

    private double reduceSeconds() {
      double disk = (SHUFFLE + OUTPUT / COMPRESSION) / DISK_BYTES_PER_SECOND;
      return rawBytes * Math.max(CPU_SECONDS / 2, disk);
    }
  }

  private final Office office;
  private final Scenario scenario;
  private final StoreLeader store;
  private final Deque<ObjectRef> unmapped = new ArrayDeque<>();
  private final List<Reducer> reducers = new ArrayList<>();

  /** For each PC, the second of the job until which its disk is busy with reading input. */
  private final double[] readingUntil;

  final double inputBytes;
  private double mappedBytes;
  private double seconds;
  private long uplinkBytesSeen;
  private long trunkBytesSeen;

  /** What is left of this step's capacity. A debt is carried into the next step. */
  private double cpu;

  private double disks;
  private double uplinks;
  private double trunk;

  NightlyJob(Office office, Scenario scenario, List<ObjectRef> input) {
    this.office = office;
    this.scenario = scenario;
    store = office.coordinator.store;
    readingUntil = new double[scenario.peers()];
    uplinkBytesSeen = office.cabling.uplinkBytes;
    trunkBytesSeen = office.cabling.trunkBytes;
    inputBytes = input.stream().mapToLong(ObjectRef::getSize).sum() * COMPRESSION;
    input.stream()
        .collect(
            Collectors.groupingBy(
                chunk -> store.presentHolders(chunk.getId()).size(),
                TreeMap::new,
                Collectors.toList()))
        .values()
        .forEach(unmapped::addAll);
    int count = Math.clamp((long) office.present * Scenario.SLOTS, 1, REDUCERS);
    for (int i = 0; i < count; i++) {
      reducers.add(new Reducer(inputBytes / count * (i == 0 ? BUSIEST_REDUCER : 1)));
    }
  }

  /** Does a step's work, and returns whether the job is then ready to commit. */
  boolean step() {
    refill();
    reducers.forEach(Reducer::followDepartures);
    if (unmapped.isEmpty()) {
      for (Reducer reducer : reducers) {
        reducer.secondsLeft -= reducer.home.present() ? STEP_SECONDS : 0;
      }
      reducers.removeIf(reducer -> reducer.secondsLeft <= 0);
      return reducers.isEmpty() && trunk >= 0;
    }
    for (int left = unmapped.size(); left > 0 && hasCapacity(); left--) {
      ObjectRef chunk = unmapped.remove();
      if (read(chunk) || rebuild(chunk)) {
        map(chunk);
      } else {
        unmapped.add(chunk);
      }
    }
    if (unmapped.isEmpty()) {
      // While the reducers run, one copy of their output crosses: half of it each way.
      trunk -= inputBytes * OUTPUT / COMPRESSION / 2;
    }
    return false;
  }

  private void refill() {
    seconds += STEP_SECONDS;
    Cabling cabling = office.cabling;
    long repair = cabling.uplinkBytes - uplinkBytesSeen;
    double ports = (double) office.present * Scenario.PORT_BITS_PER_SECOND / Byte.SIZE;
    double links = Math.min(ports, cabling.switches() * Scenario.UPLINK_BYTES_PER_SECOND);
    cpu = Math.min(cpu, 0) + STEP_SECONDS * office.present * Scenario.SLOTS;
    disks = Math.min(disks, 0) + STEP_SECONDS * office.present * DISK_BYTES_PER_SECOND - 2 * repair;
    uplinks = Math.min(uplinks, 0) + STEP_SECONDS * links - repair;
    trunk = Math.min(trunk, 0) + STEP_SECONDS * scenario.trunkBytesPerSecond();
    trunk -= (cabling.trunkBytes - trunkBytesSeen) / 2.0;
    uplinkBytesSeen = cabling.uplinkBytes;
    trunkBytesSeen = cabling.trunkBytes;
  }

  private boolean hasCapacity() {
    return cpu > 0 && disks > 0 && uplinks > 0 && trunk > 0;
  }

  /** From the least busy holder, so that crowded disks cost time. */
  private boolean read(ObjectRef chunk) {
    int holder =
        store.presentHolders(chunk.getId()).stream()
            .map(Session::name)
            .map(name -> office.holder(name, chunk.getId()).number)
            .min(Comparator.comparingDouble(number -> readingUntil[number]))
            .orElse(-1);
    if (holder < 0 || readingUntil[holder] >= seconds) {
      return false;
    }
    double start = Math.max(readingUntil[holder], seconds - STEP_SECONDS);
    readingUntil[holder] = start + chunk.getSize() / DISK_BYTES_PER_SECOND;
    disks -= chunk.getSize();
    return true;
  }

  private boolean rebuild(ObjectRef chunk) {
    if (!store.presentHolders(chunk.getId()).isEmpty() || !store.readable(chunk.getId())) {
      return false;
    }
    Desk reader = office.anyDesk();
    Location location =
        store.locate(List.of(chunk.getId()), Desk.floorName(reader.floor)).getLocations(0);
    List<Desk> sources = office.sources(location.getRecipe());
    long bytes = sources.size() * chunk.getSize();
    office.rebuildBytes += bytes;
    disks -= bytes;
    uplinks -= bytes;
    boolean crosses = sources.stream().anyMatch(source -> source.floor != reader.floor);
    trunk -= crosses ? chunk.getSize() / 2.0 : 0;
    reader.keep(chunk);
    return true;
  }

  /** Its output is written three times, then read, sent and written once more to be gathered. */
  private void map(ObjectRef chunk) {
    double raw = chunk.getSize() * COMPRESSION;
    mappedBytes += raw;
    cpu -= raw * CPU_SECONDS / 2;
    disks -= 5 * raw * SHUFFLE;
    uplinks -= 3 * raw * SHUFFLE;
    trunk -= raw * SHUFFLE / 4;
  }
}
