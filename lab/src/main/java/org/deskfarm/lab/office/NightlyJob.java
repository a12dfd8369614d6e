package org.deskfarm.lab.office;

import static org.deskfarm.format.Replication.COPIES;
import static org.deskfarm.lab.office.JobPlan.OUTPUT;
import static org.deskfarm.lab.office.JobPlan.SHUFFLE;
import static org.deskfarm.lab.office.Scenario.COMPRESSION;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.deskfarm.core.env.Refused;
import org.deskfarm.format.wire.ObjectRef;

/**
 * One night's risk job as a flow of bytes. This is a model, and not the product's scheduler: only
 * where each chunk is, and how it can be rebuilt, come from the store.
 */
final class NightlyJob {
  /** Between these, a step is 1% of the job's time so far. */
  private static final long SHORTEST_STEP_MILLIS = 20;

  private static final long LONGEST_STEP_MILLIS = 10_000;
  private static final long COMMIT_RETRY_MILLIS = 10 * Clock.MINUTE;

  private final StorageOffice office;
  private final Hardware hardware;
  private final ModelledStore store;
  private final JobPlan plan;
  private final Reduces reduces;
  private final Capacity capacity;
  private final Set<ObjectRef> kept;
  private final double reduceCost;
  private final double mappedShare;

  private final Deque<ObjectRef> unmapped = new ArrayDeque<>();
  private final Map<Bottleneck, Double> waited = new EnumMap<>(Bottleneck.class);

  /** For each PC, the second of the job until which its disk is busy with reading input. */
  private final double[] readingUntil;

  private List<StoragePc> workers;
  private boolean hasRoom;
  private boolean reducing;
  private double mappedBytes;
  private double seconds;
  private double step;

  /** {@code input} has the kept runs too, which are read and not mapped. */
  NightlyJob(
      StorageOffice office,
      Scenario scenario,
      ModelledStore store,
      List<ObjectRef> input,
      KeptFiles.Reuse reuse) {
    kept = Set.copyOf(reuse.runs());
    reduceCost = reuse.reduceCost();
    this.office = office;
    this.store = store;
    hardware = scenario.hardware();
    readingUntil = new double[hardware.peers()];
    input.stream()
        .collect(
            Collectors.groupingBy(
                chunk -> store.presentHolders(chunk).size(), TreeMap::new, Collectors.toList()))
        .values()
        .forEach(unmapped::addAll);

    double fresh =
        input.stream().filter(chunk -> !kept.contains(chunk)).mapToLong(ObjectRef::getSize).sum()
            * COMPRESSION;
    double inputBytes = fresh + reuse.inputBytes();
    mappedShare = fresh / inputBytes;

    workers = presentWorkers();
    long zones = workers.stream().map(pc -> pc.zone).distinct().count();
    plan = new JobPlan(scenario, inputBytes, office.present, (int) Math.max(1, zones));
    capacity = new Capacity(office, hardware, plan);
    reduces = new Reduces(plan, hardware, this::anyWorker);
  }

  /** What it has waited for longest. */
  Bottleneck bottleneck() {
    return Collections.max(waited.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  /** Lets a step's time pass, does its work, and returns whether the job has committed. */
  boolean step() {
    long millis = Math.clamp((long) (10 * seconds), SHORTEST_STEP_MILLIS, LONGEST_STEP_MILLIS);
    office.timeline.runFor(millis);
    step = millis / 1e3;
    seconds += step;
    capacity.dropUnused();
    followChurn();
    capacity.refill(step, workers.size());
    if (workers.isEmpty()) {
      waited.merge(Bottleneck.ABSENT_PCS, step, Double::sum);
      return false;
    }
    waited.merge(reducing ? reduce() : map(), step, Double::sum);
    return reduces.done() && capacity.trunk >= 0 && commit();
  }

  private boolean commit() {
    try {

      store.publish((long) (plan.inputBytes * OUTPUT), plan.banded);
      return true;
    } catch (Refused refused) {
      Bottleneck cause = office.present < COPIES ? Bottleneck.ABSENT_PCS : Bottleneck.ROOM;
      waited.merge(cause, COMMIT_RETRY_MILLIS / 1e3, Double::sum);
      office.timeline.runFor(COMMIT_RETRY_MILLIS);
      return false;
    }
  }

  /** A PC that leaves takes half-done maps and gathered ranges with it. One that comes is cold. */
  private void followChurn() {
    List<StoragePc> before = workers;
    workers = presentWorkers();
    long left = before.stream().filter(pc -> !pc.present()).count();
    double lostInput = left * hardware.processor().slots() * plan.mapBytes / 2;
    capacity.cpu -= unmapped.isEmpty() ? 0 : lostInput * plan.mapCpu;
    capacity.cpu -= (workers.size() - before.size() + left) * plan.newcomerCpu;
    double refetched = reduces.followDepartures(step, mappedBytes / plan.inputBytes);
    capacity.trunk -= plan.banded ? 0 : refetched * plan.crossing(1);
    capacity.send(refetched);
  }

  private Bottleneck map() {
    hasRoom = hasRoom || spareBytes() >= plan.temporaryBytes() * mappedShare;
    if (!hasRoom) {
      return Bottleneck.ROOM;
    }
    for (int left = unmapped.size(); left > 0 && capacity.canMap(); left--) {
      ObjectRef chunk = unmapped.remove();
      if (!map(chunk)) {
        unmapped.add(chunk);
      }
    }
    reducing = unmapped.isEmpty() && capacity.canMap() && capacity.trunk >= 0;
    if (reducing && !plan.banded && plan.zones > 1) {
      // While the reducers run, one copy of their output crosses.
      capacity.trunk -= plan.inputBytes * OUTPUT / plan.zones;
    }
    return mapsWaitFor();
  }

  private Bottleneck mapsWaitFor() {
    if (capacity.cpu <= 0) {
      return Bottleneck.CORES;
    } else if (capacity.uplinks <= 0) {
      return Bottleneck.SWITCHES;
    } else if (capacity.disks > 0 && capacity.trunk < 0) {
      return Bottleneck.TRUNK;
    }
    ObjectRef next = unmapped.peek();
    boolean absent = capacity.disks > 0 && next != null && store.presentHolders(next).isEmpty();
    return absent ? Bottleneck.ABSENT_PCS : Bottleneck.DISKS;
  }

  private Bottleneck reduce() {
    return reduces.done()
        ? Bottleneck.TRUNK
        : reduces.advance(
            step / reduceCost, Math.max(0, capacity.cpu) / reduceCost, workers.size());
  }

  private boolean map(ObjectRef chunk) {
    List<StoragePc> holders = store.presentHolders(chunk);
    if (holders.isEmpty() ? !rebuild(chunk, anyWorker()) : !read(chunk, holders)) {
      return false;
    }
    if (kept.contains(chunk)) {
      return true;
    }
    double raw = chunk.getSize() * COMPRESSION;
    mappedBytes += raw;
    capacity.cpu -= raw * plan.mapCpu;
    capacity.disks -= raw * JobPlan.SHUFFLE_ON_DISKS;
    capacity.uplinks -= raw * JobPlan.SHUFFLE_SENT;
    capacity.trunk -= raw * SHUFFLE * plan.crossing(plan.banded ? zonesThatMap(chunk) : 1);
    return true;
  }

  /** Charges for the other zones' reading, or for the next one's rebuilding if it prefers that. */
  private long zonesThatMap(ObjectRef chunk) {
    List<StoragePc> holders = store.presentHolders(chunk);
    long holding = holders.stream().map(holder -> holder.zone).distinct().count();
    if (holding > 1) {
      capacity.disks -= (holding - 1) * chunk.getSize();
      return holding;
    }
    int lacking =
        holders.isEmpty() ? 0 : (holders.getFirst().zone + 1) % hardware.premises().zones();
    if (!store.rebuildsOn(lacking, chunk)) {
      return 1;
    }
    List<StoragePc> there = workers.stream().filter(pc -> pc.zone == lacking).toList();
    return !there.isEmpty()
            && rebuild(chunk, there.get(office.timeline.random().nextInt(there.size())))
        ? 2
        : 1;
  }

  /** From the least busy holder, so that crowded disks cost time. */
  private boolean read(ObjectRef chunk, List<StoragePc> holders) {
    int holder =
        Collections.min(holders, Comparator.comparingDouble(desk -> readingUntil[desk.number]))
            .number;
    if (readingUntil[holder] >= seconds) {
      return false;
    }
    double start = Math.max(readingUntil[holder], seconds - step);
    readingUntil[holder] = start + (double) chunk.getSize() / hardware.diskBytesPerSecond();
    capacity.disks -= chunk.getSize();
    return true;
  }

  /** Each other zone sums its own sources first, so one chunk's worth crosses from it. */
  private boolean rebuild(ObjectRef chunk, StoragePc reader) {
    List<StoragePc> sources = store.rebuild(chunk, reader);
    office.rebuildBytes += sources.size() * chunk.getSize();
    capacity.send((double) sources.size() * chunk.getSize());
    long others =
        sources.stream().map(pc -> pc.zone).filter(zone -> zone != reader.zone).distinct().count();
    capacity.trunk -= (double) others * chunk.getSize() / plan.zones;
    return !sources.isEmpty();
  }

  private double spareBytes() {
    return workers.stream()
        .filter(pc -> hardware.stores(pc.number))
        .mapToDouble(pc -> (double) hardware.diskBytes() - store.usedBytes(pc))
        .sum();
  }

  private List<StoragePc> presentWorkers() {
    return office.desks.stream().filter(StoragePc::present).toList();
  }

  /** If none is present, one that is away. */
  private StoragePc anyWorker() {
    List<StoragePc> choice = workers.isEmpty() ? office.desks : workers;
    return choice.get(office.timeline.random().nextInt(choice.size()));
  }
}
