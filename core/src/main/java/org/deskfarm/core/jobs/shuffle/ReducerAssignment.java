package org.deskfarm.core.jobs.shuffle;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.Bands;
import org.deskfarm.core.jobs.layout.RangeSizes;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.Stage;
import org.jspecify.annotations.Nullable;

/** Which range each peer reduces: one that it has gathered, or one whose home is behind. */
final class ReducerAssignment implements Homes {
  private static final long TINY_BYTES = 500_000;

  /** Fetched in about a second, which beats waiting for another job's task. */
  private static final long QUICK_BYTES = 50_000_000;

  /** Thousands of idle peers may ask, so a search stands for a millisecond for so many homes. */
  private static final int HOMES_PER_MILLI = 50;

  /** A home with so many ranges {@code waiting}, of which it would reduce {@code range} last. */
  private record Laggard(WorkerState home, int waiting, double delay, int range) {
    static final Comparator<Laggard> WORST_FIRST =
        Comparator.comparingInt(Laggard::waiting).thenComparingDouble(Laggard::delay).reversed();
  }

  private final LoggedJob job;
  private final SchedulerContext context;
  private final Bands bands;
  private final RangeSizes sizes;
  private final HomeTable table;
  private final HomeSettler settler;
  private final HomeMover mover;
  final Handovers handovers;
  private final Regathering regathering;
  private final BooleanSupplier mayGather;
  private final Map<Integer, Integer> claims = new HashMap<>();

  /** By band, the homes that could give a range up, as of the last search. */
  private final Map<Integer, Queue<Laggard>> laggards = new TreeMap<>();

  private long searchAt = Long.MIN_VALUE;
  private double reduceMillis;

  ReducerAssignment(
      LoggedJob job,
      SchedulerContext context,
      Bands bands,
      RangeSizes sizes,
      HomeTable table,
      BooleanSupplier mayGather) {
    this.job = job;
    this.context = context;
    this.bands = bands;
    this.sizes = sizes;
    this.table = table;
    this.mayGather = mayGather;
    settler = new HomeSettler(job, context, bands, sizes, table);
    handovers = new Handovers(job, context, sizes, table);
    regathering = new Regathering(context::now, this::fetchOf);
    mover = new HomeMover(job, context, bands, sizes, table, regathering, this::claimed);
  }

  @Override
  public void review(Outlook outlook) {
    reduceMillis = outlook.reduceMillis();
    table.recount(outlook.mapsPending());
    if (!outlook.mapsPending()) {
      table.awaitInherited();
    }
    boolean filling = bands.influx.filling() && outlook.farFromItsEnd();
    if (filling) {
      mover.shareWithNewcomers(outlook.onDuty());
    }
    if (job.winners.mapped() > 0 && mayGather.getAsBoolean()) {
      Set<WorkerState> workers = new LinkedHashSet<>(outlook.onDuty());
      settler.settle(outlook, workers);
      if (!filling) {
        mover.balance(workers, outlook);
      }
    }
  }

  void bandMoved() {
    settler.moved();
  }

  @Override
  public void claim(int range) {
    claims.merge(range, 1, Integer::sum);
  }

  @Override
  public void release(int range) {
    claims.compute(range, (_, count) -> count == null || count == 1 ? null : count - 1);
  }

  @Override
  public int unclaimed() {
    return Math.max(0, job.shuffle.ranges().count() - job.winners.reduces().size() - claims.size());
  }

  @Override
  public boolean claimed(int range) {
    return claims.containsKey(range);
  }

  @Override
  public boolean isHome(WorkerState worker) {
    return table.isHome(worker);
  }

  @Override
  public boolean contested(int range) {
    return claims.getOrDefault(range, 0) > 1;
  }

  @Override
  public boolean handOver() {
    return handovers.areMade();
  }

  /** The largest range that waits for this peer. Those that a merge waits for go first. */
  @Override
  public @Nullable Integer own(WorkerState worker) {
    return table.at(worker).stream()
        .filter(range -> claims.getOrDefault(range, 0) < table.wanted(range))
        .filter(range -> reducible(range) || startsEarly(range, worker))
        .filter(range -> worker.attempts.stream().noneMatch(each -> reduces(each, range)))
        .max(Comparator.comparing(job.shuffle.ranges()::hasSegment).thenComparingLong(sizes::bytes))
        .orElse(null);
  }

  /**
   * One that is tiny or has no home, or whose home seems asleep or is short of slots rather than of
   * bandwidth. Of the homes that have most waiting, the slowest gives one up.
   */
  @Override
  public @Nullable Integer spare(
      WorkerState idle,
      boolean slow,
      ToDoubleFunction<WorkerState> delayMillis,
      boolean anyWillDo,
      Crossing crossing) {
    for (int homeless : anyWillDo ? table.homeless.descendingSet() : Set.<Integer>of()) {
      if (isWaiting(homeless) && bands.reads(idle, homeless)) {
        return homeless;
      }
    }
    Function<WorkerState, @Nullable Laggard> judge = home -> laggard(home, slow, delayMillis);
    if (context.now() >= searchAt) {
      searchAt = context.now() + 1 + table.homes.size() / HOMES_PER_MILLI;
      laggards.values().forEach(Queue::clear);
      table.homes.keySet().forEach(home -> enqueue(judge.apply(home)));
    }
    Integer range =
        List.copyOf(laggards.values()).stream()
            .flatMap(queue -> Stream.ofNullable(worst(queue, judge)))
            .filter(
                each ->
                    bands.reads(idle, each.range)
                        || crossing.worthIt(each.range, (double) each.waiting / each.home.slots()))
            .filter(each -> comesSooner(each, idle))
            .min(Laggard.WORST_FIRST)
            .map(Laggard::range)
            .orElse(null);
    if (range != null) {
      regathering.book(range);
    }
    return range;
  }

  /** Reduces that fetch leave their slots free, so an idle peer may have work enough already. */
  private boolean comesSooner(Laggard laggard, WorkerState idle) {
    long ahead =
        idle.attempts.stream()
            .filter(each -> each.job == job.id() && each.stage != Stage.STORING)
            .count();
    int whole = (laggard.waiting - 1) / laggard.home.slots();
    double homeMillis = (whole + 0.5) * reduceMillis + Math.max(0, laggard.delay);
    return laggard.home.session.quiet(context.now())
        || regathering.beats(laggard.range, ahead < idle.slots() ? homeMillis : 0);
  }

  private Regathering.Fetch fetchOf(int range) {
    int band = job.shuffle.bandOf(range).getNumber();
    List<String> places = job.shuffle.floors();
    double rate =
        places.isEmpty()
            ? Double.POSITIVE_INFINITY
            : bands.zones.floorsBytesPerSecond(places.get(band));
    return new Regathering.Fetch(band, sizes.bytes(range), rate);
  }

  /** Those that have changed since the search are judged again. */
  private @Nullable Laggard worst(
      Queue<Laggard> queue, Function<WorkerState, @Nullable Laggard> judge) {
    while (!queue.isEmpty()) {
      Laggard now = judge.apply(queue.element().home);
      if (now != null
          && now.waiting == queue.element().waiting
          && now.range == queue.element().range) {
        return now;
      }
      queue.remove();
      enqueue(now);
    }
    return null;
  }

  private void enqueue(@Nullable Laggard laggard) {
    if (laggard != null) {
      laggards
          .computeIfAbsent(
              job.shuffle.bandOf(laggard.range).getNumber(),
              _ -> new PriorityQueue<>(Laggard.WORST_FIRST))
          .add(laggard);
    }
  }

  private @Nullable Laggard laggard(
      WorkerState home, boolean slow, ToDoubleFunction<WorkerState> delayMillis) {
    List<Integer> queue = new ArrayList<>(table.at(home));
    queue.removeIf(each -> !isWaiting(each));
    if (queue.isEmpty()) {
      return null;
    }
    long now = context.now();
    double delay = delayMillis.applyAsDouble(home);
    long bytes = sizes.bytes(queue.getLast());
    boolean behind =
        ((!home.hasRoom(job.taskMemory(), now)
                    && (slow
                        || delay > bytes / HomeTable.PORT_BYTES_PER_MILLI
                        || (bytes < QUICK_BYTES && !working(home))))
                || queue.size() > home.slots())
            && !fetching(home);
    return home.session.quiet(now) || bytes < TINY_BYTES || behind
        ? new Laggard(home, queue.size(), delay, queue.getLast())
        : null;
  }

  private boolean working(WorkerState worker) {
    return worker.attempts.stream()
        .anyMatch(attempt -> attempt.job == job.id() && attempt.stage != Stage.STORING);
  }

  private boolean fetching(WorkerState worker) {
    return worker.attempts.stream()
        .anyMatch(attempt -> attempt.job == job.id() && attempt.stage == Stage.FETCHING);
  }

  private boolean isWaiting(int range) {
    return !claimed(range) && reducible(range);
  }

  private boolean reducible(int range) {
    return job.winners.open(Tasks.reduce(range))
        && job.winners.mapsComplete(job.shuffle.bandOf(range).getNumber());
  }

  /**
   * A base that is large, far away or to be rebuilt sets the job's time, so it is fetched while the
   * maps run. One that is quick to fetch would only get in their way.
   */
  private boolean startsEarly(int range, WorkerState home) {
    return job.kept.hasBase()
        && job.winners.open(Tasks.reduce(range))
        && (table.weight(range) > 1 || !BaseHomes.quickToFetch(job, context, range, home.session));
  }

  private boolean reduces(Attempt attempt, int range) {
    return attempt.job == job.id() && attempt.task.hasRange() && attempt.task.getRange() == range;
  }
}
