package org.deskfarm.core.jobs.layout;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Shuffle;
import org.deskfarm.core.store.state.RedundancyPolicy;
import org.deskfarm.format.Replication;
import org.deskfarm.format.policy.OfficePolicy;
import org.deskfarm.format.wire.Boundary;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.PeerInfo;
import org.deskfarm.format.wire.ShuffleLayout;
import org.jspecify.annotations.Nullable;

/** Lays a job's shuffle out: its key ranges, from a sample if need be, and each floor's band. */
public final class LayoutPlanner {
  /** So many splits tell a zone's reach to about a hundredth. */
  private static final int SAMPLED_SPLITS = 2_000;

  /** PCs that haven't come by then can't be woken. */
  public static final long WAKING_MILLIS = 135_000;

  /** A job waits for them only if it is this many times as long. */
  private static final int WAITS_PER_JOB = 5;

  /** Zones differ if this much more of one's PCs is present than of another's. */
  private static final double UNEVEN = 1.3;

  /** No PC starts sooner than this. */
  private static final long UNPROMPTED_MILLIS = 45_000;

  private static final long WATCHED_PC_MILLIS = 200_000_000;

  /** Of a zone's PCs, in a second. Ordinary churn brings a tenth of that. */
  private static final double LEAST_ARRIVING = 0.0002;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final SplitIndex index;
  private final Influx influx;
  private boolean wokenAhead;
  private final long startedAt;
  private @Nullable Boolean waits;

  /** By zone, the part of its PCs that was present when the wait began. */
  private Map<String, Double> presentAtFirst = Map.of();

  private long waitBegan;

  /** By zone, the part that came in each second after that, before any could have been woken. */
  private final Map<String, Double> arriving = new HashMap<>();

  public LayoutPlanner(LoggedJob job, SchedulerContext context, SplitIndex index, Influx influx) {
    this.job = job;
    this.context = context;
    this.index = index;
    this.influx = influx;
    startedAt = context.now();
  }

  /**
   * Bands are cut once. A building whose PCs are off looks like one whose PCs are in use until they
   * have been called, so a long job first sees who comes.
   */
  public boolean awaitsWokenPcs(double shuffleBytes) {
    long now = context.now();
    if (waits == null) {
      waitBegan = now;
      presentAtFirst =
          new OfficePolicy(context.sessionManager.policy()).wakes() ? presence() : Map.of();
      wokenAhead = context.wokenAhead;
      waits = presentAtFirst.size() > 1 && mayFillUnevenly() && isLong(shuffleBytes);
    } else if (waits && arriving.isEmpty() && now - waitBegan >= watchMillis()) {
      presence()
          .forEach(
              (zone, part) ->
                  arriving.put(
                      zone,
                      1000 * (part - presentAtFirst.getOrDefault(zone, part)) / (now - waitBegan)));
    }
    // With no wave to come, it only watches how fast people leave their desks.
    waits =
        waits
            && now - startedAt < WAKING_MILLIS
            && (wokenAhead ? arriving.isEmpty() : !influx.waveHasPassed());
    return waits;
  }

  /** Among more PCs, the rate at which they come shows sooner. */
  private long watchMillis() {
    return Math.clamp(
        WATCHED_PC_MILLIS / Math.max(1, context.store.members()),
        UNPROMPTED_MILLIS / 2,
        UNPROMPTED_MILLIS);
  }

  /** Floors that look alike keep the same hours. Buildings may only happen to look so. */
  private boolean mayFillUnevenly() {
    double fullest = index.zones.areSites ? 1 : Collections.max(presentAtFirst.values());
    return fullest > UNEVEN * Collections.min(presentAtFirst.values());
  }

  /** The last answer of {@link #awaitsWokenPcs}. */
  public boolean waits() {
    return Boolean.TRUE.equals(waits);
  }

  /** By zone, the part of its PCs that is present. */
  private Map<String, Double> presence() {
    return presence(_ -> true);
  }

  private Map<String, Double> presence(Predicate<PeerInfo> counted) {
    Map<String, Long> away =
        context.store.awayPeers().stream()
            .filter(counted)
            .collect(
                Collectors.groupingBy(
                    peer -> index.zones.of(peer.getContact().getFloor()), Collectors.counting()));
    Map<String, Double> parts = new HashMap<>();
    byZone()
        .forEach(
            (zone, workers) -> {
              long here =
                  workers.stream().filter(each -> counted.test(each.session.info())).count();
              parts.put(zone, here / (double) Math.max(1, here + away.getOrDefault(zone, 0L)));
            });
    return parts;
  }

  /** A building whose people are going home is taken to go on so, until it is like the fullest. */
  private BandShares withArrivals(BandShares model) {
    if (arriving.isEmpty()) {
      return model;
    }
    Map<String, Double> present = presence();
    ToDoubleFunction<BandShares.Zone> partOf = zone -> requireNonNull(present.get(zone.name()));
    BandShares.Zone fullest = Collections.max(model.zones(), Comparator.comparingDouble(partOf));
    // Laptops go home with their owners, so far more of the holders come than of all PCs.
    Map<String, Double> storing = presence(peer -> !peer.getStoresNothing());
    double seconds = model.seconds(model.best());
    BandShares expected = model;
    for (BandShares.Zone zone : model.zones()) {
      double gap = partOf.applyAsDouble(fullest) - partOf.applyAsDouble(zone);
      double gain = arriving.getOrDefault(zone.name(), 0.0) * seconds;
      if (gap > 0 && arriving.getOrDefault(zone.name(), 0.0) > LEAST_ARRIVING) {
        double meanGain = gain < gap ? gain / 2 : gap - gap * gap / gain / 2;
        double holders = requireNonNull(storing.get(zone.name()));
        double holdersGap = requireNonNull(storing.get(fullest.name())) - holders;
        double coming = holdersGap <= 0 ? 0 : Math.min(1, gain / gap) * holdersGap / (1 - holders);
        // What the zone lacks can be sent last, so its link need only bring what it lacks then.
        expected =
            expected.grown(
                zone, 1 + meanGain / partOf.applyAsDouble(zone), reachWith(zone, coming));
      }
    }
    return expected;
  }

  /** If this part of the zone's absent PCs came. It may have fewer copies than other zones have. */
  private double reachWith(BandShares.Zone zone, double coming) {
    Set<String> away =
        context.store.awayPeers().stream()
            .map(PeerInfo::getContact)
            .filter(peer -> index.zones.of(peer.getFloor()).equals(zone.name()))
            .map(Contact::getName)
            .collect(Collectors.toSet());
    int bit = index.zones.bit(zone.name());
    return sampledSplits()
        .mapToDouble(
            split ->
                index.reach(split) > 0 && (index.reach(split) & bit) != 0
                    ? 1
                    : 1
                        - StrictMath.pow(
                            1 - coming,
                            (double)
                                context.store.awayHolders(job.splits.object(split)).stream()
                                    .filter(away::contains)
                                    .count()))
        .average()
        .orElse(0);
  }

  private boolean isLong(double shuffleBytes) {
    BandShares model = model(byZone(), shuffleBytes);
    return model.zones().size() > 1
        && model.zones().size() <= Shuffle.MOST_BANDS
        && !model.oneBandWillDo()
        && 1000 * model.seconds(model.best()) > WAITS_PER_JOB * WAKING_MILLIS;
  }

  public ShuffleLayout plan(List<Boundary> boundaries, double shuffleBytes) {
    int ranges = job.spec.getReducers() + boundaries.size();
    var layout = ShuffleLayout.newBuilder().addAllBoundaries(boundaries);
    Map<String, List<WorkerState>> byZone = byZone();
    BandShares everywhere = model(byZone, shuffleBytes);
    List<BandShares.Zone> fit = everywhere.zones();
    List<BandShares.Zone> zones =
        fit.stream()
            .filter(zone -> index.zones.hasOwnBit(zone.name()))
            .limit(Math.min(Shuffle.MOST_BANDS, ranges))
            .toList();
    if (byZone.size() < 2
        || zones.isEmpty()
        || (fit.size() == byZone.size() && everywhere.oneBandWillDo())) {
      return layout.addBandRanges(ranges).build();
    }
    BandShares model = withArrivals(everywhere.among(zones));
    double[] shares = model.best();
    // Among many zones nearly every byte crosses anyway, and one band uses the links of them all.
    if (fit.size() > Shuffle.MOST_BANDS
        && everywhere.secondsWithOneBand() <= model.seconds(shares)) {
      return layout.addBandRanges(ranges).build();
    }
    double below = 0;
    int first = 0;
    for (int i = 0; i < shares.length; i++) {
      below += shares[i];
      int end = i == shares.length - 1 ? ranges : (int) Math.round(below * ranges);
      if (end > first) {
        layout.addBandRanges(end - first).addFloors(zones.get(i).name());
      }
      first = end;
    }
    return layout.build();
  }

  private Map<String, List<WorkerState>> byZone() {
    return index.zones.review(context.eligible.of(job));
  }

  private BandShares model(Map<String, List<WorkerState>> byZone, double shuffleBytes) {
    int[] reaches = sampleReaches();
    // A band's runs have all their copies in its zone.
    List<BandShares.Zone> fit =
        byZone.values().stream()
            .filter(workers -> workers.size() >= Replication.COPIES)
            .map(workers -> describe(workers, reaches))
            .sorted(Comparator.comparingDouble(zone -> -zone.slots() * zone.reach()))
            .toList();
    return new BandShares(
        fit,
        job.history.inputBytes(),
        shuffleBytes,
        part(reaches, reach -> reach == 0),
        Bands.mapsAlikeEverywhere(job.spec),
        RedundancyPolicy.width(context.store.members()));
  }

  /** Afresh, since the index of a large job takes minutes to learn who has come. */
  private int[] sampleReaches() {
    return sampledSplits().map(index::check).toArray();
  }

  private IntStream sampledSplits() {
    int splits = job.splits.count();
    int sampled = Math.min(splits, SAMPLED_SPLITS);
    return IntStream.range(0, sampled).map(each -> (int) ((long) each * splits / sampled));
  }

  private static double part(int[] reaches, IntPredicate counted) {
    return Arrays.stream(reaches).filter(counted).count() / Math.max(1.0, reaches.length);
  }

  private BandShares.Zone describe(List<WorkerState> workers, int[] reaches) {
    String name = index.zones.of(workers.getFirst());
    int bit = index.zones.bit(name);
    return new BandShares.Zone(
        name,
        (int)
            Math.max(
                1,
                workers.stream()
                    .map(worker -> worker.session.info())
                    .filter(peer -> !peer.getStoresNothing())
                    .map(PeerInfo::getMachine)
                    .distinct()
                    .count()),
        Math.max(
            1, workers.stream().filter(WorkerState::onDuty).mapToInt(WorkerState::slots).sum()),
        workers.stream().mapToLong(worker -> worker.session.disk().getFreeBytes()).sum(),
        part(reaches, reach -> reach > 0 && (reach & bit) != 0),
        part(reaches, reach -> reach == bit),
        index.zones.bytesPerSecond(name));
  }
}
