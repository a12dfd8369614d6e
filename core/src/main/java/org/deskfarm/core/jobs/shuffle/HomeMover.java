package org.deskfarm.core.jobs.shuffle;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.function.IntPredicate;
import org.deskfarm.core.jobs.cluster.Attempt;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.jobs.layout.Bands;
import org.deskfarm.core.jobs.layout.RangeSizes;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.state.Tasks;
import org.deskfarm.format.wire.Band;
import org.deskfarm.format.wire.Stage;

/** Takes ranges from homes that have more than they could reduce in time with the others. */
final class HomeMover {
  /**
   * A range that moves is gathered again, so only a home with this many times its share sheds any.
   */
  private static final double CROWDED = 1.3;

  private static final long SHARING_MILLIS = 30_000;

  /** By then the peers' paces are known, and a range that moves has little to gather again. */
  private static final double BALANCED_FROM_MAPPED = 0.3;

  private static final double LEAST_GAIN_MILLIS = 200;

  /** Of the links between floors, in one round. They are nearly full with the maps' output. */
  private static final double MOST_BOOKED_MILLIS = 500;

  /** Balancing looks at every range, so it rests a millisecond for so many. */
  private static final int RANGES_PER_MILLI = 4;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final Bands bands;
  private final RangeSizes sizes;
  private final HomeTable table;
  private final Regathering regathering;
  private final IntPredicate claimed;
  private long sharedAt = Long.MIN_VALUE;
  private long balanceAt = Long.MIN_VALUE;

  HomeMover(
      LoggedJob job,
      SchedulerContext context,
      Bands bands,
      RangeSizes sizes,
      HomeTable table,
      Regathering regathering,
      IntPredicate claimed) {
    this.regathering = regathering;
    this.job = job;
    this.context = context;
    this.bands = bands;
    this.sizes = sizes;
    this.table = table;
    this.claimed = claimed;
  }

  /**
   * Takes from each home what it has far beyond its share, to be settled again. PCs that came in
   * mid-job would otherwise fetch their ranges only after the last map.
   */
  void shareWithNewcomers(List<WorkerState> workers) {
    if (job.kept.hasBase() || context.now() < sharedAt + SHARING_MILLIS) {
      return;
    }
    sharedAt = context.now();
    for (WorkerState worker : workers) {
      double ofZone = job.shuffle.ranges().count() * job.shuffle.share(bands.of(worker));
      int share = (int) Math.ceil(ofZone * worker.slots() / bands.slots(bands.zones.of(worker)));
      NavigableSet<Integer> ranges = table.homes.get(worker);
      if (ranges != null && ranges.size() > CROWDED * share) {
        while (ranges.size() > share) {
          table.homeless.add(ranges.removeLast());
        }
        table.tell(worker);
      }
    }
  }

  void balance(Set<WorkerState> workers, Homes.Outlook outlook) {
    if (!job.kept.hasBase() && context.now() >= balanceAt) {
      balanceAt = context.now() + job.shuffle.ranges().count() / RANGES_PER_MILLI;
      job.shuffle.bands().forEach(band -> balance(band, workers, outlook));
    }
  }

  private void balance(Band band, Set<WorkerState> workers, Homes.Outlook outlook) {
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
          && (table.isHome(worker) || outlook.measured().test(worker))
          && HomeTable.hasRoom(worker, table.at(worker).size() + 1, meanBytes)) {
        peers.put(describe(worker, band, meanBytes, outlook), worker);
      }
    }
    double gathering =
        Math.max(0, meanBytes / HomeTable.GATHERED_BYTES_PER_MILLI - outlook.slackMillis());
    Set<WorkerState> changed = new LinkedHashSet<>();
    for (HomeBalance.Move move :
        new HomeBalance(table::size, gathering / millis, LEAST_GAIN_MILLIS / millis)
            .moves(List.copyOf(peers.keySet()))) {
      if (regathering.waitMillis(move.range()) > MOST_BOOKED_MILLIS) {
        break;
      }
      regathering.book(move.range());
      WorkerState from = requireNonNull(peers.get(move.from()));
      WorkerState to = requireNonNull(peers.get(move.to()));
      table.at(from).remove(move.range());
      table.add(to, move.range());
      changed.add(from);
      changed.add(to);
    }
    changed.forEach(table::tell);
  }

  private HomeBalance.Home describe(
      WorkerState worker, Band band, double meanBytes, Homes.Outlook outlook) {
    double slowness = outlook.slowness().applyAsDouble(worker);
    var home =
        new HomeBalance.Home(
            worker.slots(),
            slowness,
            table.homes.containsKey(worker) ? 0 : HomeBalance.start(meanBytes));
    if (worker.attempts.stream().noneMatch(each -> each.stage == Stage.COMPUTING)) {
      home.occupy(outlook.coldStart(worker));
    }
    for (Attempt each : worker.attempts) {
      if (each.job == job.id() && each.task.hasRange() && each.stage != Stage.STORING) {
        double whole = table.size(each.task.getRange()) * slowness * outlook.reduceMillis();
        home.occupy(each.millisLeft(whole, context.now()) / outlook.reduceMillis());
      }
    }
    for (int range : table.at(worker)) {
      if (claimed.test(range)) {
        continue;
      }
      if (table.isReplicated(range) || !job.shuffle.bandOf(range).equals(band)) {
        home.occupy(table.size(range) * slowness);
      } else if (job.winners.open(Tasks.reduce(range))) {
        home.waiting.add(range);
      }
    }
    return home;
  }
}
