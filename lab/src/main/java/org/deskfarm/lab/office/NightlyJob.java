package org.deskfarm.lab.office;

import static org.deskfarm.lab.office.Scenario.COMPRESSION;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.deskfarm.format.text.ChunkCutter;
import org.deskfarm.format.wire.ObjectRef;

/**
 * One night's risk job as a flow of bytes. This is a model, and not the product's scheduler: only
 * where each chunk is, and how it can be rebuilt, come from the store.
 */
final class NightlyJob {
  /** Measured as stored, for each byte of raw input. */
  static final double OUTPUT = 0.018;

  private static final double SHUFFLE = 0.13;

  /** Measured: what each PC spends on starting and compiling a job that it hasn't just run. */
  private static final double WARMING_CPU_SECONDS = 2.5;

  /** The scheduler's defaults. */
  private static final int MOST_MAPS = 9_000;

  private static final int MOST_RANGES = 2_000;

  /** One key can't be split: the busiest policy's 1% of the rows, taken to span ten years. */
  private static final double LARGEST_KEY = 0.001;

  /** Between these, a step is 2% of the job's computing, or 1% of its time so far. */
  private static final long SHORTEST_STEP_MILLIS = 50;

  private static final long LONGEST_STEP_MILLIS = 10_000;
  private static final int HOME_FLOOR = 0;

  /** A range of keys, and the PC that gathers and reduces it. */
  private final class Reducer {
    private final double rawBytes;
    private Desk home = office.anyDesk();
    private long session = home.session();
    private double secondsLeft;

    Reducer(double rawBytes) {
      this.rawBytes = rawBytes;
      secondsLeft = rawBytes * reduceSecondsPerByte;
    }

    /** If its PC has left, it fetches what has been mapped so far again, and starts afresh. */
    void followDepartures() {
      if (home.session() != session || !home.present()) {
        home = office.anyDesk();
        session = home.session();
        double gathered = rawBytes * SHUFFLE * mappedBytes / inputBytes;
        secondsLeft = gathered / hardware.diskBytesPerSecond() + rawBytes * reduceSecondsPerByte;
        trunk -= home.present() && !oneFloor ? gathered / 4 : 0;
      }
    }
  }

  final double inputBytes;

  private final Office office;
  private final Hardware hardware;
  private final Store store;
  private final Deque<ObjectRef> unmapped = new ArrayDeque<>();
  private final List<Reducer> reducers = new ArrayList<>();

  /** For each PC, the second of the job until which its disk is busy with reading input. */
  private final double[] readingUntil;

  /** Half of it is taken to be in the maps. */
  private final double cpuSecondsPerByte;

  private final double reduceSecondsPerByte;
  private final boolean oneFloor;
  private long stepMillis;
  private boolean reducing;
  private double mappedBytes;
  private double seconds;
  private long uplinkBytesSeen;
  private long trunkBytesSeen;

  /** What is left of this step's capacity. A debt is carried into the next step. */
  private double cpu;

  private double disks;
  private double uplinks;
  private double trunk;

  NightlyJob(Office office, Scenario scenario, Store store, List<ObjectRef> input) {
    this.office = office;
    this.store = store;
    hardware = scenario.hardware();
    readingUntil = new double[hardware.peers()];
    uplinkBytesSeen = office.cabling.uplinkBytes;
    trunkBytesSeen = office.cabling.trunkBytes;
    inputBytes = input.stream().mapToLong(ObjectRef::getSize).sum() * COMPRESSION;
    cpuSecondsPerByte = scenario.job().cpuSecondsPerGigabyte() / 1e9;
    input.stream()
        .collect(
            Collectors.groupingBy(
                chunk -> store.presentHolders(chunk).size(), TreeMap::new, Collectors.toList()))
        .values()
        .forEach(unmapped::addAll);

    double cpuSeconds =
        inputBytes * cpuSecondsPerByte / Math.max(1, office.present) / hardware.cores();
    stepMillis = Math.clamp((long) (20 * cpuSeconds), SHORTEST_STEP_MILLIS, LONGEST_STEP_MILLIS);
    oneFloor = quickerOnOneFloor(input, cpuSeconds);
    trunk = oneFloor ? -firstWaveBytes() * SHUFFLE : 0;
    cpu = scenario.job().warm() ? 0 : -WARMING_CPU_SECONDS * workers();

    int ranges = Math.clamp((long) (workers() * hardware.slots()), 1, MOST_RANGES);
    double rangesPerDisk = Math.max(1, ranges / Math.max(1, workers()));
    reduceSecondsPerByte =
        Math.max(
            cpuSecondsPerByte / 2 * hardware.slots() / hardware.cores(),
            (SHUFFLE + OUTPUT) * rangesPerDisk / hardware.diskBytesPerSecond());
    for (int i = 0; i < ranges; i++) {
      reducers.add(new Reducer(inputBytes * Math.max(1.0 / ranges, i == 0 ? LARGEST_KEY : 0)));
    }
  }

  /**
   * Lets a step's time pass, does its work, and returns whether the job is then ready to commit.
   */
  boolean step() {
    stepMillis = Math.clamp((long) (10 * seconds), stepMillis, LONGEST_STEP_MILLIS);
    office.timeline.runFor(stepMillis);
    refill();
    reducers.forEach(Reducer::followDepartures);
    if (reducing) {
      for (Reducer reducer : reducers) {
        reducer.secondsLeft -= reducer.home.present() ? stepMillis / 1e3 : 0;
      }
      reducers.removeIf(reducer -> reducer.secondsLeft <= 0);
      return reducers.isEmpty() && trunk >= 0;
    }
    for (int left = unmapped.size(); left > 0 && hasCapacity(); left--) {
      ObjectRef chunk = unmapped.remove();
      if (!map(chunk)) {
        unmapped.add(chunk);
      }
    }
    reducing = unmapped.isEmpty() && hasCapacity() && trunk >= 0;
    if (reducing && !oneFloor) {
      // While the reducers run, one copy of their output crosses: half of it each way.
      trunk -= inputBytes * OUTPUT / 2;
    }
    return false;
  }

  /** The scheduler guesses this from its first maps. The model is taken to guess right. */
  private boolean quickerOnOneFloor(List<ObjectRef> input, double cpuSeconds) {
    double elsewhere =
        input.stream()
            .filter(chunk -> !anyAtHome(store.presentHolders(chunk)))
            .mapToDouble(chunk -> chunk.getSize() * COMPRESSION)
            .sum();
    double crossingSeconds = SHUFFLE / hardware.trunkBytesPerSecond();
    double spread = Math.max(cpuSeconds / 2, inputBytes / 4 * crossingSeconds) + cpuSeconds / 2;
    return Math.max(cpuSeconds, (elsewhere + firstWaveBytes()) * crossingSeconds) + cpuSeconds
        < spread;
  }

  /** What the other floor has mapped before a job can know that it should keep to one. */
  private double firstWaveBytes() {
    double map = Math.max(ChunkCutter.DEFAULT_CHUNK_SIZE, inputBytes / MOST_MAPS);
    return Math.min(inputBytes, map * office.present * hardware.slots()) / 2;
  }

  private static boolean anyAtHome(List<Desk> holders) {
    return holders.stream().anyMatch(holder -> holder.floor == HOME_FLOOR);
  }

  private double workers() {
    return oneFloor ? office.present / 2.0 : office.present;
  }

  private void refill() {
    double step = stepMillis / 1e3;
    seconds += step;
    Cabling cabling = office.cabling;
    double share = oneFloor ? 0.5 : 1;
    double repair = share * (cabling.uplinkBytes - uplinkBytesSeen);
    cpu = Math.min(cpu, 0) + step * workers() * hardware.cores();
    disks = Math.min(disks, 0) + step * workers() * hardware.diskBytesPerSecond() - 2 * repair;
    uplinks = Math.min(uplinks, 0) - repair;
    uplinks += step * share * hardware.networkBytesPerSecond(office.present);
    trunk = Math.min(trunk, 0) + step * hardware.trunkBytesPerSecond();
    trunk -= (cabling.trunkBytes - trunkBytesSeen) / 2.0;
    uplinkBytesSeen = cabling.uplinkBytes;
    trunkBytesSeen = cabling.trunkBytes;
  }

  private boolean hasCapacity() {
    return cpu > 0 && disks > 0 && uplinks > 0;
  }

  /** Its output is written three times, then read, sent and written once more to be gathered. */
  private boolean map(ObjectRef chunk) {
    List<Desk> holders = store.presentHolders(chunk);
    if (holders.isEmpty() ? !rebuild(chunk) : !read(chunk, holders)) {
      return false;
    }
    double raw = chunk.getSize() * COMPRESSION;
    mappedBytes += raw;
    cpu -= raw * cpuSecondsPerByte / 2;
    disks -= 5 * raw * SHUFFLE;
    uplinks -= 3 * raw * SHUFFLE;
    if (!oneFloor) {
      trunk -= raw * SHUFFLE / 4;
    } else if (!holders.isEmpty() && !anyAtHome(holders)) {
      trunk -= raw * SHUFFLE;
    }
    return true;
  }

  /** From the least busy holder, so that crowded disks cost time. */
  private boolean read(ObjectRef chunk, List<Desk> holders) {
    int holder =
        Collections.min(holders, Comparator.comparingDouble(desk -> readingUntil[desk.number]))
            .number;
    if (readingUntil[holder] >= seconds) {
      return false;
    }
    double start = Math.max(readingUntil[holder], seconds - stepMillis / 1e3);
    readingUntil[holder] = start + (double) chunk.getSize() / hardware.diskBytesPerSecond();
    disks -= chunk.getSize();
    return true;
  }

  private boolean rebuild(ObjectRef chunk) {
    Desk reader = office.anyDesk();
    List<Desk> sources = store.rebuild(chunk, reader);
    long bytes = sources.size() * chunk.getSize();
    office.rebuildBytes += bytes;
    disks -= bytes;
    uplinks -= bytes;
    boolean crosses = sources.stream().anyMatch(source -> source.floor != reader.floor);
    trunk -= crosses ? chunk.getSize() / 2.0 : 0;
    return !sources.isEmpty();
  }
}
