package org.deskfarm.core.jobs.shuffle;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.Bands;
import org.deskfarm.core.jobs.layout.RangeSizes;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Gather;
import org.deskfarm.format.wire.HomeRole;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.Stage;
import org.jspecify.annotations.Nullable;

/**
 * Which peer gathers each unfinished range while the maps run, and so is the best place to reduce
 * it. A peer's ranges are consecutive where they can be, so that one read fetches them, and lie in
 * its floor's band. A peer that leaves keeps its ranges for as long as gathering them again would
 * take, if the job can wait.
 *
 * <p>A range that is far larger than the others sets the job's time. So it gets its homes to
 * itself, and has two or three if it is long to do again. All of them reduce it.
 */
final class ReducerAssignment implements Homes {
  private static final long TINY_BYTES = 500_000;

  /** Fetched in about a second, which beats waiting for another job's task. */
  private static final long QUICK_BYTES = 50_000_000;

  private static final double GATHERED_BYTES_PER_MILLI = 50_000;

  /** Once the maps are done, a peer has its port to itself. */
  private static final double PORT_BYTES_PER_MILLI = 110_000;

  /** A range of this many times the mean size is placed by itself. */
  private static final int OUTSIZED = 2;

  /** Gathering and reducing so much again takes about a minute. */
  private static final long LONG_BYTES = 1_500_000_000;

  /** In an exodus, two homes of a range that takes this much longer are too often both lost. */
  private static final int VERY_LONG = 3;

  /** A home reduces this much while a newcomer connects to the holders and warms its worker. */
  private static final double START_BYTES = 100_000_000;

  private static final double MOST_START_RANGES = 1.5;

  /**
   * A range that moves is gathered again, so only a home with this many times its share sheds any.
   */
  private static final double CROWDED = 1.3;

  private static final long SHARING_MILLIS = 30_000;

  /** By then the peers' paces are known, and a range that moves has little to gather again. */
  private static final double BALANCED_FROM_MAPPED = 0.3;

  private static final double LEAST_GAIN_MILLIS = 200;

  /** Balancing looks at every range, so it rests a millisecond for so many. */
  private static final int RANGES_PER_MILLI = 4;

  private record Absence(List<Integer> ranges, long until) {}

  /** A peer that may be given ranges. Its load is in usual ranges. */
  private static final class Candidate {
    final WorkerState worker;
    final int turn;
    final double slowness;
    double load;
    int usualRanges;

    Candidate(WorkerState worker, int turn, double slowness, double load) {
      this.slowness = slowness;
      this.worker = worker;
      this.turn = turn;
      this.load = load;
    }
  }

  private final LoggedJob job;
  private final SchedulerContext context;
  private final Bands bands;
  private final RangeSizes sizes;
  private final BooleanSupplier mayGather;
  private final BiConsumer<WorkerState, Integer> gathers;
  private final Map<String, Absence> absences = new LinkedHashMap<>();

  /** The homes that an earlier leader chose, and that have yet to find this one. */
  private final Map<String, List<Integer>> inherited = new LinkedHashMap<>();

  /** By home, its ranges, if they have grown or been taken away since the log last heard. */
  private final Map<String, List<Integer>> unlogged = new LinkedHashMap<>();

  private final Map<Integer, Integer> claims = new HashMap<>();
  private final NavigableSet<Integer> homeless = new TreeSet<>();
  private final Map<WorkerState, NavigableSet<Integer>> homes = new LinkedHashMap<>();

  /** The ranges that get several homes, with an attempt on each, and how many. */
  private final Map<Integer, Integer> replicated = new HashMap<>();

  /** By floor. Hundreds of idle peers may ask at once, and the answer is the same for all. */
  private final Map<String, Long> noneSpareAt = new HashMap<>();

  private boolean stale = true;
  private long sharedAt = Long.MIN_VALUE;
  private long balanceAt = Long.MIN_VALUE;

  ReducerAssignment(
      LoggedJob job,
      SchedulerContext context,
      Bands bands,
      RangeSizes sizes,
      BooleanSupplier mayGather,
      BiConsumer<WorkerState, Integer> gathers) {
    this.mayGather = mayGather;
    this.gathers = gathers;
    this.job = job;
    this.context = context;
    this.bands = bands;
    this.sizes = sizes;
    job.shuffle.roles.homes().forEach(home -> inherited.put(home.getPeer(), home.getRangesList()));
    recount(false);
  }

  /** What the log lacks, which is then taken to have it. */
  List<HomeRole> takeChanges() {
    List<HomeRole> changes = new ArrayList<>();
    unlogged.forEach(
        (peer, ranges) ->
            changes.add(HomeRole.newBuilder().setPeer(peer).addAllRanges(ranges).build()));
    unlogged.clear();
    return changes;
  }

  @Override
  public void review(Outlook outlook) {
    recount(outlook.mapsPending());
    if (!outlook.mapsPending()) {
      // Or each of many short reigns would wait for them afresh.
      inherited.keySet().forEach(context.store::awaited);
    }
    boolean filling = bands.influx.filling() && outlook.farFromItsEnd();
    if (filling) {
      shareWithNewcomers(outlook.onDuty());
    }
    if (job.winners.mapped() > 0 && mayGather.getAsBoolean()) {
      Set<WorkerState> workers =
          outlook.onDuty().stream()
              .filter(outlook.shunned().negate())
              .collect(Collectors.toCollection(LinkedHashSet::new));
      settle(outlook, workers);
      if (!filling && !job.kept.hasBase() && context.now() >= balanceAt) {
        balanceAt = context.now() + job.shuffle.ranges().count() / RANGES_PER_MILLI;
        job.shuffle.bands().forEach(band -> balance(band, workers, outlook));
      }
    }
  }

  /** The job has been laid out, or a range has been won or put out. */
  void invalidate() {
    stale = true;
  }

  /**
   * Drops the ranges that have been won, and takes back those whose winner was put out.
   *
   * @param patient whether there is still time to wait for absent homes
   */
  void recount(boolean patient) {
    stale |= absences.values().removeIf(absence -> !patient || context.now() >= absence.until);
    for (String peer : List.copyOf(inherited.keySet())) {
      if (context.sessionManager.session(peer) != null || !context.store.isAwaited(peer)) {
        inherited.remove(peer);
        unlogged.putIfAbsent(peer, List.of());
        stale = true;
      }
    }
    if (!stale) {
      return;
    }
    stale = false;
    var unfinished = new TreeSet<Integer>();
    for (int range = 0; range < job.shuffle.ranges().count(); range++) {
      if (job.winners.open(Tasks.reduce(range)) && !job.shuffle.ranges().isMerge(range)) {
        unfinished.add(range);
      }
    }
    for (var home : homes.entrySet()) {
      if (home.getValue().retainAll(unfinished)) {
        order(home.getKey());
      }
    }
    int[] housed = new int[job.shuffle.ranges().count()];
    homes.values().forEach(ranges -> ranges.forEach(range -> housed[range]++));
    absences.values().forEach(absence -> absence.ranges.forEach(range -> housed[range]++));
    inherited.values().forEach(ranges -> ranges.forEach(range -> housed[range]++));
    unfinished.removeIf(range -> housed[range] >= wanted(range));
    homeless.clear();
    homeless.addAll(unfinished);
  }

  /**
   * Shares the ranges that have no fit home out between those of the {@code workers} that read
   * their band.
   */
  private void settle(Outlook outlook, Set<WorkerState> workers) {
    Set<WorkerState> fit = outlook.fit();
    // One that has just found a new leader is not fit until its disk has been compared with the
    // log.
    homes.keySet().stream()
        .filter(worker -> !fit.contains(worker))
        .filter(
            worker -> context.sessionManager.settled() || context.store.reconciled(worker.session))
        .toList()
        .forEach(this::evict);
    if (job.kept.hasBase() && !homeless.isEmpty()) {
      settleAtBase(workers);
    }
    for (Band band : job.shuffle.bands()) {
      int first = band.getFirstRange();
      NavigableSet<Integer> ranges = homeless.subSet(first, true, first + band.getRanges(), false);
      double mapped = job.winners.mapped(band.getNumber());
      if (!ranges.isEmpty() && mapped > 0) {
        settle(
            ranges,
            workers.stream().filter(worker -> bands.reads(worker, first)).toList(),
            outlook.slowness());
      }
    }
  }

  /**
   * Takes from each home what it has far beyond its share, to be settled again. PCs that came in
   * mid-job would otherwise fetch their ranges only after the last map.
   */
  private void shareWithNewcomers(List<WorkerState> workers) {
    if (job.kept.hasBase() || context.now() < sharedAt + SHARING_MILLIS) {
      return;
    }
    sharedAt = context.now();
    for (WorkerState worker : workers) {
      double ofZone = job.shuffle.ranges().count() * job.shuffle.share(bands.of(worker));
      int share = (int) Math.ceil(ofZone * worker.slots() / bands.slots(bands.zones.of(worker)));
      NavigableSet<Integer> ranges = homes.get(worker);
      if (ranges != null && ranges.size() > CROWDED * share) {
        while (ranges.size() > share) {
          homeless.add(ranges.removeLast());
        }
        tell(worker);
      }
    }
  }

  private void balance(Band band, Set<WorkerState> workers, Outlook outlook) {
    double mapped = job.winners.mapped(band.getNumber());
    double millis = outlook.reduceMillis();
    if (mapped < BALANCED_FROM_MAPPED || millis <= 0) {
      return;
    }
    double meanBytes = sizes.mean() / job.winners.mapped();
    Map<HomeBalance.Home, WorkerState> peers = new LinkedHashMap<>();
    for (WorkerState worker : workers) {
      if (bands.reads(worker, band.getFirstRange())
          && context.ready(worker)
          // Under a new leader, a peer that has no ranges may be one that was too slow for any.
          && (isHome(worker) || outlook.measured().test(worker))
          && (at(worker).size() + 1) * meanBytes <= worker.session.disk().getFreeBytes()) {
        peers.put(describe(worker, band, meanBytes, outlook), worker);
      }
    }
    double gathering = Math.max(0, meanBytes / GATHERED_BYTES_PER_MILLI - outlook.slackMillis());
    Set<WorkerState> changed = new LinkedHashSet<>();
    for (HomeBalance.Move move :
        new HomeBalance(this::size, gathering / millis, LEAST_GAIN_MILLIS / millis)
            .moves(List.copyOf(peers.keySet()))) {
      WorkerState from = requireNonNull(peers.get(move.from()));
      WorkerState to = requireNonNull(peers.get(move.to()));
      at(from).remove(move.range());
      homes.computeIfAbsent(to, _ -> new TreeSet<>()).add(move.range());
      changed.add(from);
      changed.add(to);
    }
    changed.forEach(this::tell);
  }

  private HomeBalance.Home describe(
      WorkerState worker, Band band, double meanBytes, Outlook outlook) {
    double slowness = outlook.slowness().applyAsDouble(worker);
    var home =
        new HomeBalance.Home(
            worker.slots(), slowness, homes.containsKey(worker) ? 0 : start(meanBytes));
    for (Attempt each : worker.attempts) {
      if (each.job == job.id() && each.task.hasRange() && each.stage != Stage.STORING) {
        double whole = size(each.task.getRange()) * slowness * outlook.reduceMillis();
        home.occupy(each.millisLeft(whole, context.now()) / outlook.reduceMillis());
      }
    }
    for (int range : at(worker)) {
      if (claimed(range)) {
        continue;
      }
      if (replicated.containsKey(range) || !job.shuffle.bandOf(range).equals(band)) {
        home.occupy(size(range) * slowness);
      } else if (job.winners.open(Tasks.reduce(range))) {
        home.waiting.add(range);
      }
    }
    return home;
  }

  /** In ranges of this size, what a peer that is no home yet loses before its first. */
  private static double start(double meanBytes) {
    return Math.min(MOST_START_RANGES, START_BYTES / Math.max(1, meanBytes));
  }

  /** By the time that each slot will take, as far as the peers' disks have room. */
  private void settle(
      NavigableSet<Integer> ranges,
      List<WorkerState> workers,
      ToDoubleFunction<WorkerState> slowness) {
    if (workers.isEmpty()) {
      return;
    }
    double meanBytes = sizes.mean() / job.winners.mapped();
    Map<WorkerState, Integer> turns = turns(workers);
    List<Candidate> candidates = new ArrayList<>();
    for (WorkerState worker : workers) {
      double load = at(worker).stream().mapToDouble(this::weight).sum();
      if (job.winners.mapsComplete() && !homes.isEmpty() && !homes.containsKey(worker)) {
        load += start(meanBytes);
      }
      // Slight differences would only override the turns.
      double times = Math.max(1, Math.rint(slowness.applyAsDouble(worker)));
      candidates.add(new Candidate(worker, requireNonNull(turns.get(worker)), times, load));
    }
    Set<String> queryUser =
        job.spec.getProgram().hasStage() ? Set.of(job.history.user()) : Set.of();
    var queue =
        new PriorityQueue<>(
            Comparator.comparing(
                    (Candidate each) ->
                        (each.load + 1) * meanBytes > each.worker.session.disk().getFreeBytes())
                .thenComparingDouble(each -> (each.load + 1) * each.slowness / each.worker.slots())
                .thenComparing(each -> !each.worker.isWarmFor(queryUser, context.now()))
                .thenComparingInt(each -> each.turn)
                .thenComparing(each -> each.worker.name()));
    queue.addAll(candidates);
    Set<Candidate> chosen = new LinkedHashSet<>();
    for (int range : outsized(ranges)) {
      ranges.remove(range);
      double length = weight(range) * meanBytes / LONG_BYTES;
      if (length > 1) {
        replicated.merge(range, length > VERY_LONG ? 3 : 2, Math::max);
      }
      List<Candidate> passed = new ArrayList<>();
      while (queue.size() > 1 && at(queue.element().worker).contains(range)) {
        passed.add(queue.remove());
      }
      Candidate home = queue.remove();
      home.load += weight(range);
      // The next review finds it one more home, if it wants one and there was a peer for this.
      stale |= homes.computeIfAbsent(home.worker, _ -> new TreeSet<>()).add(range) && length > 1;
      chosen.add(home);
      queue.add(home);
      queue.addAll(passed);
    }
    for (int left = ranges.size(); left > 0; left--) {
      Candidate home = queue.remove();
      home.load++;
      home.usualRanges++;
      chosen.add(home);
      queue.add(home);
    }
    for (Candidate home : chosen) {
      for (int i = 0; i < home.usualRanges; i++) {
        homes.computeIfAbsent(home.worker, _ -> new TreeSet<>()).add(ranges.removeFirst());
      }
      tell(home.worker);
    }
  }

  /** The largest first. */
  private List<Integer> outsized(Collection<Integer> ranges) {
    return ranges.stream()
        .filter(range -> weight(range) > 1 || replicated.containsKey(range))
        .sorted(Comparator.comparingDouble(range -> -weight(range)))
        .toList();
  }

  /** In usual ranges. */
  private double size(int range) {
    return (double) sizes.bytes(range) / Math.max(1, sizes.mean());
  }

  /** The same, but 1 unless it is outsized. */
  private double weight(int range) {
    double size = size(range);
    return size > OUTSIZED ? size : 1;
  }

  private int wanted(int range) {
    return replicated.getOrDefault(range, 1);
  }

  /** The band has moved, so its ranges need homes on its new floor. */
  void moved() {
    for (WorkerState worker : List.copyOf(homes.keySet())) {
      if (!at(worker).stream().allMatch(range -> bands.reads(worker, range))) {
        evict(worker);
      }
    }
  }

  /** Returns whether the peer had an unfinished range. The maps have {@code slackMillis} to run. */
  boolean left(WorkerState worker, long slackMillis) {
    List<Integer> ranges = List.copyOf(at(worker));
    boolean hadAny = evict(worker);
    long cost = (long) (ranges.stream().mapToLong(sizes::bytes).sum() / GATHERED_BYTES_PER_MILLI);
    long wait = Math.min(Math.min(cost, slackMillis - cost), Timing.NAP_MILLIS);
    if (hadAny && wait > 0) {
      ranges.forEach(homeless::remove);
      absences.put(worker.name(), new Absence(ranges, context.now() + wait));
    }
    return hadAny;
  }

  /** The peer is back. Its ranges are its own again if it {@linkplain #adopt still has them}. */
  void joined(WorkerState worker) {
    Absence absence = absences.remove(worker.name());
    if (absence != null) {
      homeless.addAll(absence.ranges);
      invalidate();
    }
    List<Integer> logged = inherited.remove(worker.name());
    if (logged != null) {
      logged.stream().filter(range -> job.winners.open(Tasks.reduce(range))).forEach(homeless::add);
      unlogged.put(worker.name(), List.of());
      invalidate();
    }
  }

  /** Keeps what a joining peer has gathered, where no other peer has been given it since. */
  void adopt(WorkerState worker, List<Integer> ranges) {
    for (int range : ranges) {
      if (homeless.remove(range)) {
        homes.computeIfAbsent(worker, _ -> new TreeSet<>()).add(range);
      }
    }
    tell(worker);
  }

  private boolean evict(WorkerState worker) {
    boolean hadAny = at(worker).stream().anyMatch(range -> job.winners.open(Tasks.reduce(range)));
    homeless.addAll(at(worker));
    stale |= at(worker).stream().anyMatch(replicated::containsKey);
    if (homes.remove(worker) != null) {
      tell(worker);
    }
    return hadAny;
  }

  @Override
  public void claim(int range) {
    claims.merge(range, 1, Integer::sum);
  }

  @Override
  public void release(int range) {
    claims.compute(range, (_, count) -> count == null || count == 1 ? null : count - 1);
  }

  /** An attempt at the range has succeeded, so it wants no other. */
  void reduced(int range) {
    replicated.remove(range);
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
    return !at(worker).isEmpty();
  }

  @Override
  public boolean contested(int range) {
    return claims.getOrDefault(range, 0) > 1;
  }

  /** The largest range that waits for this peer. Those that a merge waits for go first. */
  @Override
  public @Nullable Integer own(WorkerState worker) {
    return at(worker).stream()
        .filter(range -> claims.getOrDefault(range, 0) < wanted(range))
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
    long now = context.now();
    List<Integer> longest = anyWillDo ? waiting(homeless) : new ArrayList<>();
    longest.removeIf(range -> !bands.reads(idle, range));
    if (longest.isEmpty()
        && now != noneSpareAt.getOrDefault(idle.session.floor(), Long.MIN_VALUE)) {
      double longestDelay = 0;
      for (var home : homes.entrySet()) {
        WorkerState worker = home.getKey();
        if (home.getValue().size() < Math.max(1, longest.size())) {
          continue;
        }
        List<Integer> queue = waiting(home.getValue());
        if (queue.size() < Math.max(1, longest.size())) {
          continue;
        }
        double delay = delayMillis.applyAsDouble(worker);
        if (queue.size() == longest.size() && delay <= longestDelay) {
          continue;
        }
        long bytes = sizes.bytes(queue.getLast());
        boolean behind =
            ((!worker.hasRoom(job.taskMemory(), now)
                        && (slow
                            || delay > bytes / PORT_BYTES_PER_MILLI
                            || (bytes < QUICK_BYTES && !working(worker))))
                    || queue.size() > worker.slots())
                && !fetching(worker);
        if ((worker.session.quiet(now) || bytes < TINY_BYTES || behind)
            && (bands.reads(idle, queue.getLast())
                || crossing.worthIt(queue.getLast(), (double) queue.size() / worker.slots()))) {
          longest = queue;
          longestDelay = delay;
        }
      }
    }
    if (longest.isEmpty()) {
      noneSpareAt.put(idle.session.floor(), now);
    }
    return longest.isEmpty() ? null : longest.getLast();
  }

  /** With fewer ranges than peers, floors take turns, and so do the machines of a floor. */
  private static Map<WorkerState, Integer> turns(List<WorkerState> workers) {
    Map<WorkerState, Integer> turns = new HashMap<>();
    Map<String, Integer> onMachine = new HashMap<>();
    Map<String, Integer> onFloor = new HashMap<>();
    List<WorkerState> queue = new ArrayList<>(workers);
    for (WorkerState worker : queue) {
      turns.put(worker, onMachine.merge(worker.session.info().getMachine(), 1, Integer::sum));
    }
    queue.sort(Comparator.comparing(turns::get));
    queue.forEach(
        worker -> turns.put(worker, onFloor.merge(worker.session.floor(), 1, Integer::sum)));
    return turns;
  }

  private boolean working(WorkerState worker) {
    return worker.attempts.stream()
        .anyMatch(attempt -> attempt.job == job.id() && attempt.stage != Stage.STORING);
  }

  private boolean fetching(WorkerState worker) {
    return worker.attempts.stream()
        .anyMatch(attempt -> attempt.job == job.id() && attempt.stage == Stage.FETCHING);
  }

  private List<Integer> waiting(Collection<Integer> ranges) {
    List<Integer> waiting = new ArrayList<>(ranges);
    waiting.removeIf(range -> claims.getOrDefault(range, 0) > 0 || !reducible(range));
    return waiting;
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
        && (weight(range) > 1 || !BaseHomes.quickToFetch(job, context, range, home.session));
  }

  private boolean reduces(Attempt attempt, int range) {
    return attempt.job == job.id() && attempt.task.hasRange() && attempt.task.getRange() == range;
  }

  private Collection<Integer> at(WorkerState worker) {
    Collection<Integer> ranges = homes.get(worker);
    return ranges == null ? List.of() : ranges;
  }

  private void tell(WorkerState worker) {
    if (isHome(worker)
        || unlogged.containsKey(worker.name())
        || job.shuffle.roles.isHome(worker.name())) {
      unlogged.put(worker.name(), List.copyOf(at(worker)));
    }
    order(worker);
    List.copyOf(at(worker)).forEach(range -> gathers.accept(worker, range));
  }

  private void order(WorkerState worker) {
    var gather =
        Gather.newBuilder()
            .setJob(job.id())
            .addAllRanges(at(worker))
            .addAllBands(job.shuffle.bands());
    worker.order(JobOrder.newBuilder().setGather(gather));
  }

  private void settleAtBase(Set<WorkerState> workers) {
    Map<Integer, WorkerState> chosen =
        BaseHomes.choose(job, context, sizes, homeless, homes, workers);
    chosen.forEach((range, home) -> homes.computeIfAbsent(home, _ -> new TreeSet<>()).add(range));
    homeless.removeAll(chosen.keySet());
    chosen.values().stream().distinct().forEach(this::tell);
  }
}
