package org.deskfarm.core.jobs;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.deskfarm.core.roster.Session;
import org.deskfarm.format.wire.JobFigures;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.JobStatus;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a job to one floor when the link between floors, not the number of slots, would set its
 * time. Nearly every chunk has a copy on each floor, so then almost nothing has to cross.
 *
 * <p>Where the link could be the limit, a job starts on one floor on trial. If that was needless,
 * it costs the other floor one wave of maps. One wave's output can take far longer to cross.
 */
final class HomeFloor {
  /** A job that is spread over two floors sends a quarter of its shuffle each way. */
  private static final int SHUFFLE_PER_CROSSING = 4;

  /** The output that a slot is taken to make in a second, until maps show otherwise. */
  private static final double FEARED_BYTES_PER_SECOND = 50e6;

  /** The most that a new process is taken to slow its first map. */
  private static final int COLD_SLOWDOWN = 10;

  private static final long LONGEST_TRIAL_MILLIS = 5_000;

  /** A job has no trial if a shuffle as large as its input would cross in this time. */
  private static final double HARMLESS_SECONDS = 0.5;

  /** Another floor's workers are cold, so it must be this much better to be preferred. */
  private static final double WORTH_A_CHANGE = 0.8;

  private final Job job;
  private final Office office;
  private final FloorOdds odds;
  private final long trialEndsAt;
  private @Nullable String floor;
  private int homeSlots;
  private double slotsThatTrunkCarries;
  private Map<String, Integer> compared = Map.of();
  private boolean onTrial;
  private boolean inherited;
  private boolean alerted;

  // Of the maps that were not their peer's first.
  private long warmMaps;
  private long warmBytes;
  private long warmMillis;

  HomeFloor(Job job, Office office, Backlog backlog, Homes homes) {
    this.job = job;
    this.office = office;
    odds = new FloorOdds(job, office, backlog);
    trialEndsAt = office.now() + LONGEST_TRIAL_MILLIS;
    onTrial =
        job.spec.getReducers() > 0
            && job.winners.splitsWon() == 0
            && job.story.status().getInputBytes() > HARMLESS_SECONDS * shuffleRateLimit();
    inherited = job.winners.splitsWon() > 0;
    review(homes);
  }

  /** Null while the job uses every floor. */
  @Nullable String floor() {
    return floor;
  }

  int slots() {
    return Math.max(1, homeSlots);
  }

  /** How many slots make map output as fast as the link takes it, one way. */
  double slotsThatTrunkCarries() {
    return slotsThatTrunkCarries;
  }

  /** Whether the job may well spread yet, so that it is too soon to give its ranges homes. */
  boolean onTrial() {
    return onTrial;
  }

  boolean includes(Hand hand) {
    return floor == null || floor.equals(hand.session.floor());
  }

  void warmMapFinished(long outputBytes, long runMillis) {
    warmMaps++;
    warmBytes += outputBytes;
    warmMillis += runMillis;
  }

  /** A floor is chosen as soon as there is a need, and kept until another would finish sooner. */
  void review(Homes homes) {
    long now = office.now();
    Map<String, Integer> slots = new TreeMap<>();
    for (Hand hand : office.hands()) {
      slots.merge(hand.session.floor(), hand.slots(), Integer::sum);
    }
    if (inherited && slots.size() > 1) {
      inherited = false;
      floor = floorOfOutputs();
    }
    if (floor != null && !slots.equals(compared) && office.roster.settled()) {
      compared = slots;
      floor = slots.keySet().stream().min(quickest(floor)).orElse(null);
    }
    homeSlots = floor == null ? 0 : slots.getOrDefault(floor, 0);
    // Once ranges have homes, moving them has a price.
    int reluctance = onTrial ? 1 : 2;
    onTrial &= now < trialEndsAt && warmMaps <= homeSlots && !job.winners.mapsComplete();
    double slotsToFillTrunk = shuffleRateLimit() / bytesPerSlotSecond();
    slotsThatTrunkCarries = slotsToFillTrunk / SHUFFLE_PER_CROSSING;
    if (reluctance * homeSlots < slotsToFillTrunk) {
      floor = null;
    }
    if (floor == null && slots.size() > 1 && worthMoving(homes, slots.keySet())) {
      floor =
          slots.keySet().stream()
              .filter(each -> slots.getOrDefault(each, 0) > slotsToFillTrunk)
              .min(
                  Comparator.comparingInt(homes::rangesOn)
                      .reversed()
                      .thenComparing(quickest(office.lastHomeFloor)))
              .orElse(null);
    }
    if (floor != null) {
      office.lastHomeFloor = floor;
      homeSlots = slots.getOrDefault(floor, 0);
      alertOtherFloors();
    }
    onTrial &= floor != null;
  }

  /**
   * A job that has work for the whole office may spread or move, and cold workers would slow it.
   */
  private void alertOtherFloors() {
    if (!alerted && job.splits.count() > office.slots()) {
      alerted = true;
      office.hands().stream()
          .filter(hand -> !includes(hand))
          .forEach(hand -> hand.order(JobOrder.newBuilder().setStandBy(true)));
    }
  }

  private Comparator<String> quickest(String warm) {
    double trunk = shuffleRateLimit() / SHUFFLE_PER_CROSSING;
    return Comparator.comparingDouble(
        each ->
            odds.cost(each, bytesPerSlotSecond(), trunk)
                * (each.equals(warm) ? WORTH_A_CHANGE : 1));
  }

  /** The floor that an earlier leader kept the job to, if most map output lies on one. */
  private @Nullable String floorOfOutputs() {
    List<String> floors =
        job.winners.maps().stream()
            .flatMap(map -> Tasks.objects(map.getOutput()).stream())
            .flatMap(object -> office.store.presentHolders(object).stream().limit(1))
            .map(Session::floor)
            .toList();
    return floors.stream()
        .distinct()
        .filter(each -> 4L * Collections.frequency(floors, each) > 3L * floors.size())
        .findFirst()
        .orElse(null);
  }

  /** The most bytes a second that a job on both floors can shuffle. */
  private double shuffleRateLimit() {
    long trunk = office.trunk.bytesPerSecond(office.now());
    for (Hand hand : office.hands()) {
      long stated = hand.session.info().getTrunkBitsPerSecond() / Byte.SIZE;
      trunk = stated == 0 ? trunk : Math.min(trunk, stated);
    }
    return SHUFFLE_PER_CROSSING * (double) trunk;
  }

  private double bytesPerSlotSecond() {
    JobFigures figures = job.story.status().getFigures();
    double overall = rate(figures.getShuffleBytes(), figures.getMapTimes().getRunMillis());
    double seen = Math.max(overall, rate(warmBytes, warmMillis));
    if (!onTrial) {
      return office.roster.crowded() ? Math.min(seen, achieved()) : seen;
    }
    return job.winners.splitsWon() == 0
        ? FEARED_BYTES_PER_SECOND
        : Math.max(seen, Math.min(FEARED_BYTES_PER_SECOND, COLD_SLOWDOWN * overall));
  }

  /**
   * By the clock, and as if only half of the slots had worked. A crowd's slots also wait for shared
   * cores, for their copies and for the leader, so the maps' own times promise too much.
   */
  private double achieved() {
    JobStatus status = job.story.status();
    long millis = office.loop.wallClock() - status.getSubmittedMillis();
    return 2 * rate(status.getFigures().getShuffleBytes(), millis) / Math.max(1, office.slots());
  }

  private static double rate(long bytes, long millis) {
    return 1000.0 * bytes / Math.max(1, millis);
  }

  /** Late in a job, what has been gathered on another floor is worth more than the trunk saved. */
  private boolean worthMoving(Homes homes, Set<String> floors) {
    return 2 * job.winners.splitsWon() < job.splits.count()
        || floors.stream().filter(each -> homes.rangesOn(each) > 0).count() < 2;
  }
}
