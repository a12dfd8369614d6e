package org.deskfarm.core.jobs.layout;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.Stage;
import org.deskfarm.format.wire.TaskTimes;

/**
 * The output that a job's running maps have yet to send to other zones. Enough is kept in hand to
 * fill the trunk, and no more: what waits on a PC is lost if that PC leaves.
 */
public final class Crossings {
  /** The trunk has work for this many maps' computing, and a little longer. */
  private static final double MAPS_AHEAD = 1.5;

  private static final double SECONDS_AHEAD = 1;
  private static final double LONGEST_MAP_SECONDS = 45;

  /** An attempt that has stood still for this long isn't about to use the trunk. */
  private static final long STUCK_MILLIS = 5_000;

  /** The first maps are small, so that the trunk starts soon, and none takes long to send. */
  private static final double FIRST_MAP_SECONDS = 0.25;

  private static final double LARGEST_MAP_SECONDS = 1.5;
  private static final double GROWTH_MILLIS = 8_000;

  /** New workers get up to this much faster, over about this long, as their code is compiled. */
  private static final double MOST_SPEED_UP = 4;

  private static final double WARMING_MILLIS = 15_000;

  /** Jobs that yield to a higher priority keep one part in this many of the slots and the trunk. */
  public static final int YIELDED_PART = 16;

  /** So that some always stay at home, and show whether crossing still pays. */
  private static final int OPTIONAL_PER_MAP_AT_HOME = 16;

  /** With less of a job left, nothing is put off in the hope of a cheaper way. */
  public static final double PATIENT_SECONDS = 120;

  private static final int MAPS_AVERAGED = 32;

  public boolean yielding;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final JobZones zones;
  private final Map<String, Long> waiting = new HashMap<>();
  private final long startedAt;

  /** The same bytes as are {@code waiting}, by the zone that they go to. */
  private final Map<String, Long> awaited = new HashMap<>();

  /** From a crossing map's start until it has something to send. */
  private double leadSeconds = 1;

  /** The same, going by those that are running, since the first to finish are the smallest. */
  private double runningLeadSeconds;

  /**
   * Of the job's other maps. While they fill the slots, nothing new can be started for the trunk.
   */
  private double mapSeconds;

  /** Of the latest maps that sent nothing across: their time computing, less their time storing. */
  private double computingBeyondStoringMillis;

  /** How many more maps may send output across that needn't. */
  private int optionalMaps;

  public Crossings(LoggedJob job, SchedulerContext context, JobZones zones) {
    this.job = job;
    this.zones = zones;
    this.context = context;
    startedAt = context.now();
    // With no known limit, bands say nothing of whether the job is quick.
    optionalMaps = Double.isFinite(context.trunk.bytesPerSecond()) ? 0 : context.slots();
  }

  public void started(Attempt attempt) {
    count(attempt);
    context.allowExpectedCrossings();
  }

  private void count(Attempt attempt) {
    if (runningLeadSeconds == 0 && attempt.crossingBytes > 0) {
      runningLeadSeconds = computingSeconds(List.of(attempt), _ -> true);
    }
    String from = zones.of(attempt.worker);
    waiting.merge(from, attempt.crossingBytes, Long::sum);
    List<String> places = job.shuffle.floors();
    if (attempt.crossingBytes == 0 || places.isEmpty() || attempt.task.hasRange()) {
      return;
    }
    int[] foreign =
        Tasks.bands(job.shuffle.bandsOf(attempt.task))
            .filter(band -> !places.get(band).equals(from))
            .toArray();
    double all = Arrays.stream(foreign).mapToDouble(band -> job.shuffle.share(1 << band)).sum();
    for (int band : foreign) {
      awaited.merge(
          places.get(band),
          (long) (attempt.crossingBytes * job.shuffle.share(1 << band) / all),
          Long::sum);
      context.expectCrossing(attempt.worker, places.get(band));
    }
  }

  /** The bands whose zones' links can take more. Several zones may be sending to one. */
  public int receptiveBands() {
    List<String> places = job.shuffle.floors();
    int mask = job.shuffle.allBands();
    for (int band = 0; band < places.size(); band++) {
      String zone = places.get(band);
      if (seconds(zone, awaited.getOrDefault(zone, 0L)) >= horizonSeconds()) {
        mask &= ~(1 << band);
      }
    }
    return mask;
  }

  public void finished(Attempt attempt, TaskTimes times) {
    double lead = (context.now() - attempt.givenAt - times.getStoreMillis()) / 1000.0;
    leadSeconds += (Math.clamp(lead, 0, LONGEST_MAP_SECONDS) - leadSeconds) / 4;
  }

  public void finishedAtHome(TaskTimes times) {
    computingBeyondStoringMillis +=
        (times.getRunMillis() - times.getStoreMillis() - computingBeyondStoringMillis)
            / MAPS_AVERAGED;
    optionalMaps =
        computingBeyondStoringMillis > 0
            ? Math.min(optionalMaps, context.slots()) + OPTIONAL_PER_MAP_AT_HOME
            : 0;
  }

  public void choseToCross() {
    optionalMaps--;
  }

  /**
   * Whether a split that two zones hold costs less if one maps it for both. That saves the other
   * zone about half of a map's computing, and adds a third hop to the two that store its run.
   */
  public boolean cheaperThanMappingAgain() {
    return optionalMaps > 0;
  }

  /** The {@code leased} maps have yet to begin. */
  public void review(Collection<Attempt> attempts, Collection<Attempt> leased) {
    mapSeconds = computingSeconds(attempts, _ -> true);
    runningLeadSeconds = computingSeconds(attempts, each -> each.crossingBytes > 0);
    waiting.clear();
    awaited.clear();
    for (Attempt attempt : attempts) {
      boolean stuck = context.now() - attempt.advancedAt > STUCK_MILLIS + 1000 * leadSeconds;
      if (attempt.crossingBytes > 0 && !attempt.reported && !stuck) {
        count(attempt);
      }
    }
    for (Attempt map : leased) {
      if (map.crossingBytes > 0) {
        count(map);
      }
    }
    context.allowExpectedCrossings();
  }

  /** How long these maps will have computed for in all, on average. */
  private double computingSeconds(Collection<Attempt> attempts, Predicate<Attempt> counted) {
    long now = context.now();
    return attempts.stream()
        .filter(each -> each.stage != Stage.STORING && !each.task.hasRange())
        .filter(counted)
        .mapToDouble(
            each ->
                each.computed() > 0
                    ? (each.asOf(now) - each.stageSince) / 1000.0 / each.fraction
                    : each.weight / MapSizer.USUAL_BYTES_PER_SECOND)
        .map(seconds -> Math.min(seconds, LONGEST_MAP_SECONDS))
        .average()
        .orElse(0);
  }

  /** On the link of the largest zone. */
  public double seconds(double bytes) {
    return seconds(zones.largest(), bytes);
  }

  public double seconds(String zone, double bytes) {
    return bytes / bytesPerSecond(zone);
  }

  private double bytesPerSecond(String zone) {
    return zones.bytesPerSecond(zone) / (yielding ? YIELDED_PART : 1);
  }

  /** How long the trunk needs for what this zone's attempts will send. */
  public double waitingSeconds(String zone) {
    return seconds(zone, waiting.getOrDefault(zone, 0L));
  }

  /** How much work the trunk should have in hand. */
  public double horizonSeconds() {
    return horizonSeconds(mapSeconds);
  }

  private double horizonSeconds(double secondsPerMap) {
    return MAPS_AHEAD * Math.max(leadSeconds, runningLeadSeconds)
        + SECONDS_AHEAD
        + secondsPerMap / 2;
  }

  /**
   * Whether to rebuild input rather than wait for output that needs the trunk for this long. The
   * other zone must first free a slot, so running maps that are slower than usual add to the wait.
   */
  public boolean slowerThanRebuilding(double trunkSeconds, double usualMapSeconds) {
    double late = Math.max(0, mapSeconds - usualMapSeconds);
    return trunkSeconds + late > horizonSeconds(mapSeconds - late);
  }

  /**
   * Rebuilding loads the disks and the floors' links far more than mapping does. A large job keeps
   * those busy for {@code mappingSeconds} anyway, so it rebuilds only if its link needs far longer.
   */
  public static double longestWaitForLink(double mappingSeconds) {
    return 2 * mappingSeconds + PATIENT_SECONDS;
  }

  public boolean hasRoom(String zone) {
    return waitingSeconds(zone) < horizonSeconds();
  }

  /**
   * How much sooner than their pace so far suggests the maps may end, and then wait for the trunk.
   */
  public double speedUpToCome() {
    double cold = Math.max(0, 1 - (context.now() - startedAt) / WARMING_MILLIS);
    return 1 + (MOST_SPEED_UP - 1) * cold;
  }

  /** The most that one map should send across. */
  public double largestBytes(String zone) {
    double seconds = (context.now() - startedAt) / GROWTH_MILLIS;
    return Math.clamp(seconds, FIRST_MAP_SECONDS, LARGEST_MAP_SECONDS) * bytesPerSecond(zone);
  }
}
