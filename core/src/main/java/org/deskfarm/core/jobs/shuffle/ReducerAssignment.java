package org.deskfarm.core.jobs.shuffle;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.ToDoubleFunction;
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

  private final LoggedJob job;
  private final SchedulerContext context;
  private final Bands bands;
  private final RangeSizes sizes;
  private final HomeTable table;
  private final HomeSettler settler;
  private final HomeMover mover;
  final SecondHomes seconds;
  private final BooleanSupplier mayGather;
  private final Map<Integer, Integer> claims = new HashMap<>();

  /** By floor. Hundreds of idle peers may ask at once, and the answer is the same for all. */
  private final Map<String, Long> noneSpareAt = new HashMap<>();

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
    mover = new HomeMover(job, context, bands, sizes, table, this::claimed);
    seconds = new SecondHomes(job, context, bands, sizes, table);
  }

  @Override
  public void review(Outlook outlook) {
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
      seconds.review(outlook);
      // A range that moves leaves its pieces behind.
      if (!filling && !seconds.areWanted()) {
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
  public boolean areDoubled() {
    return seconds.areWanted();
  }

  @Override
  public Collection<Integer> rangesOf(WorkerState worker) {
    return table.at(worker);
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
    long now = context.now();
    List<Integer> longest = anyWillDo ? waiting(table.homeless) : new ArrayList<>();
    longest.removeIf(range -> !bands.reads(idle, range));
    if (longest.isEmpty()
        && now != noneSpareAt.getOrDefault(idle.session.floor(), Long.MIN_VALUE)) {
      double longestDelay = 0;
      for (var home : table.homes.entrySet()) {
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
                            || delay > bytes / HomeTable.PORT_BYTES_PER_MILLI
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
        && (table.weight(range) > 1 || !BaseHomes.quickToFetch(job, context, range, home.session));
  }

  private boolean reduces(Attempt attempt, int range) {
    return attempt.job == job.id() && attempt.task.hasRange() && attempt.task.getRange() == range;
  }
}
