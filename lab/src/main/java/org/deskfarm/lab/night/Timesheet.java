package org.deskfarm.lab.night;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.deskfarm.format.wire.AttemptDone;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.TaskTimes;
import org.deskfarm.lab.night.Phase.Share;
import org.deskfarm.lab.office.Hardware;

/** Notes what a night's slots and resources do, and makes its {@link Phase}s of that. */
final class Timesheet {
  private static final long SAMPLE_MILLIS = 500;
  private static final int TASKS_PER_LAST_ONE = 100;

  private record Finished(NightPc pc, long began, long ended, String longestStep) {}

  /** By share, the seconds that had been used since the submit, and that had been on offer. */
  private record Sample(Map<Share, Double> used, Map<Share, Double> offered) {}

  private final Site site;
  private final List<Finished> maps = new ArrayList<>();
  private final List<Finished> reduces = new ArrayList<>();
  private final List<Sample> samples = new ArrayList<>();
  private final Map<Share, Double> used = new EnumMap<>(Share.class);
  private final Map<Share, Double> offered = new EnumMap<>(Share.class);
  private double computedByEnded;
  private long begunAt;

  Timesheet(Site site) {
    this.site = site;
  }

  void begin() {
    begunAt = site.timeline.millis();
    sample();
  }

  void ended(TaskRun attempt, AttemptDone.Builder result) {
    computedByEnded += attempt.computedSeconds();
    if (result.hasResult()
        && attempt.order.getPriority() == 0
        && !attempt.order.getName().getSample()) {
      (attempt instanceof ModelledMap ? maps : reduces)
          .add(
              new Finished(
                  attempt.pc,
                  attempt.begunAt - begunAt,
                  site.timeline.millis() - begunAt,
                  longestStep(result.getTimes(), site.timeline.millis() - attempt.begunAt)));
    }
  }

  /** Those in which any task has finished. */
  List<Phase> phases() {
    List<Phase> phases = new ArrayList<>();
    if (!maps.isEmpty()) {
      phases.add(phase("maps", maps, 0));
    }
    if (!reduces.isEmpty()) {
      phases.add(phase("reduces", reduces, phases.isEmpty() ? 0 : phases.getLast().last()));
    }
    return phases;
  }

  private Phase phase(String name, List<Finished> tasks, double from) {
    boolean anyStayed = tasks.stream().anyMatch(task -> task.pc.awake());
    List<Long> ends =
        tasks.stream()
            .filter(task -> task.pc.awake() || !anyStayed)
            .collect(Collectors.toMap(Finished::pc, Finished::ended, Math::max))
            .values()
            .stream()
            .sorted()
            .toList();
    double most = ends.get(ends.size() * 9 / 10) / 1e3;
    return new Phase(
        name,
        ends.get(ends.size() / 2) / 1e3,
        most,
        tasks.getLast().ended / 1e3,
        shares(sampleAt(Math.min(from, most)), sampleAt(most)),
        tail(
            tasks.subList(
                tasks.size() - Math.ceilDiv(tasks.size(), TASKS_PER_LAST_ONE), tasks.size())));
  }

  private Sample sampleAt(double seconds) {
    return samples.get(Math.min(samples.size() - 1, (int) (1_000 * seconds / SAMPLE_MILLIS)));
  }

  private static Map<Share, Double> shares(Sample from, Sample to) {
    Map<Share, Double> shares = new EnumMap<>(Share.class);
    for (Share share : Share.values()) {
      double whole = to.offered.getOrDefault(share, 0.0) - from.offered.getOrDefault(share, 0.0);
      double part = to.used.getOrDefault(share, 0.0) - from.used.getOrDefault(share, 0.0);
      shares.put(share, whole == 0 ? 0 : part / whole);
    }
    // It was sampled as all time in a task.
    shares.put(
        Share.SLOWED,
        Math.max(
            0, shares.getOrDefault(Share.SLOWED, 0.0) - shares.getOrDefault(Share.COMPUTING, 0.0)));
    return shares;
  }

  private static Phase.Tail tail(List<Finished> last) {
    Map.Entry<String, Long> commonest =
        Collections.max(
            last.stream()
                .collect(
                    Collectors.groupingBy(
                        Finished::longestStep, TreeMap::new, Collectors.counting()))
                .entrySet(),
            Map.Entry.comparingByValue());
    long began = last.stream().map(Finished::began).sorted().toList().get(last.size() / 2);
    return new Phase.Tail(
        last.size(), began / 1e3, commonest.getKey(), commonest.getValue().intValue());
  }

  private static String longestStep(TaskTimes times, long millis) {
    long queued = millis - times.getFetchMillis() - times.getRunMillis() - times.getStoreMillis();
    return Collections.max(
            List.of(
                Map.entry("fetching", times.getFetchMillis()),
                Map.entry("queuing", queued),
                Map.entry("running", times.getRunMillis()),
                Map.entry("storing", times.getStoreMillis())),
            Comparator.comparingLong(step -> step.getValue().longValue()))
        .getKey();
  }

  private void sample() {
    List<TaskRun> lost = site.attempts.stream().filter(attempt -> !attempt.running()).toList();
    computedByEnded += lost.stream().mapToDouble(TaskRun::computedSeconds).sum();
    lost.forEach(site.attempts::remove);
    sampleSlots();
    sampleResources();
    samples.add(new Sample(new EnumMap<>(used), new EnumMap<>(offered)));
    site.timeline.after(SAMPLE_MILLIS, this::sample);
  }

  /** A free slot waits for whatever its PC's other attempts do, input before output. */
  private void sampleSlots() {
    int[] computing = new int[site.pcs.size()];
    boolean[] fetching = new boolean[computing.length];
    boolean[] storing = new boolean[computing.length];
    double computed = computedByEnded;
    for (TaskRun attempt : site.attempts) {
      computing[attempt.pc.number] += attempt.stage == Stage.COMPUTING ? 1 : 0;
      fetching[attempt.pc.number] |= attempt.stage == Stage.FETCHING;
      storing[attempt.pc.number] |= attempt.stage == Stage.STORING;
      computed += attempt.computedSeconds();
    }
    used.put(Share.COMPUTING, computed);
    int allSlots = 0;
    double seconds = SAMPLE_MILLIS / 1e3;
    for (NightPc pc : site.pcs) {
      if (pc.awake()) {
        int slots = pc.info.getSlots();
        int busy = Math.min(slots, computing[pc.number]);
        Share rest =
            fetching[pc.number] ? Share.INPUT : storing[pc.number] ? Share.STORING : Share.IDLE;
        used.merge(Share.SLOWED, busy * seconds, Double::sum);
        used.merge(rest, (slots - busy) * seconds, Double::sum);
        allSlots += slots;
      }
    }
    for (Share share : EnumSet.range(Share.COMPUTING, Share.IDLE)) {
      offered.merge(share, allSlots * seconds, Double::sum);
    }
  }

  private void sampleResources() {
    Hardware hardware = site.scenario.hardware();
    double seconds = SAMPLE_MILLIS / 1e3;
    double cores = 0;
    double disks = 0;
    double ports = 0;
    for (NightPc pc : site.pcs) {
      if (hardware.machineOf(pc.number) == pc.number) {
        cores += pc.cores.carried() / hardware.processor().cores();
        disks += pc.stores ? pc.drive.carried() / hardware.diskBytesPerSecond() : 0;
      }
      ports += pc.portOut.carried() / pc.portOut.capacity();
      if (pc.awake()) {
        offered.merge(Share.CORES, seconds, Double::sum);
        offered.merge(Share.DISKS, pc.stores ? seconds : 0, Double::sum);
        offered.merge(Share.PORTS, seconds, Double::sum);
      }
    }
    used.put(Share.CORES, cores);
    used.put(Share.DISKS, disks);
    used.put(Share.PORTS, ports);
    used.put(Share.LEADER, site.seat.loop.chargedNanos / 1e9);
    offered.merge(Share.LEADER, seconds, Double::sum);
  }
}
