package org.deskfarm.core.jobs.shuffle;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.store.placement.DepotBooking;
import org.deskfarm.core.transfer.Shelves;
import org.deskfarm.format.wire.Guard;
import org.deskfarm.format.wire.GuardedShelf;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.MapOutput;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.Winner;

/**
 * While peers leave fast, tells the holders of a job's runs to replace each other without asking,
 * and keeps them supplied with successors. In calm weather it sends nothing. Large runs are left to
 * the leader's repair, which knows what the uplinks have to spare.
 */
final class GuardOrders {
  /** An order outlasts a few changes of leader. */
  private static final long LASTS_MILLIS = 20_000;

  private static final long RENEWAL_MILLIS = 4_000;
  private static final long GAP_MILLIS = 250;
  private static final int RUNS_PER_TURN = 5_000;
  private static final int SUCCESSORS = 8;

  private final LoggedJob job;
  private final SchedulerContext context;
  private final DepotBooking depots;
  private final int copies;
  private final Deque<ObjectRef> untold = new ArrayDeque<>();

  private final Set<Session> guards = new LinkedHashSet<>();

  private boolean guarding;
  private long renewedAt;
  private long toldAt = Long.MIN_VALUE / 2;

  GuardOrders(LoggedJob job, SchedulerContext context, DepotBooking depots, int copies) {
    this.job = job;
    this.context = context;
    this.depots = depots;
    this.copies = copies;
  }

  void entered(Winner winner) {
    if (guarding) {
      smallRuns(winner).forEach(untold::add);
    }
  }

  /** What an earlier job kept has parity. */
  private static Stream<ObjectRef> smallRuns(Winner map) {
    return map.getOutput().getRunsList().stream()
        .map(MapOutput::getObject)
        .filter(run -> map.getKeptFrom() == 0 && run.getSize() < Shelves.LARGE_RUN_BYTES);
  }

  void left(Session peer) {
    guards.remove(peer);
  }

  void tick() {
    long now = context.now();
    if (!context.store.holdersHealRuns()) {
      guarding = false;
      untold.clear();
      return;
    } else if (now - toldAt < GAP_MILLIS || context.sessionManager.crowdRushing()) {
      return;
    } else if (!guarding) {
      guarding = true;
      renewedAt = now;
      job.winners.maps().forEach(this::entered);
    }
    toldAt = now;
    Map<Session, List<GuardedShelf>> news = new LinkedHashMap<>();
    takeShelves()
        .forEach(
            (holders, runs) -> {
              var draft = GuardedShelf.newBuilder().addAllRuns(runs);
              holders.forEach(holder -> draft.addHolders(depots.describe(holder)));
              GuardedShelf shelf = draft.build();
              holders.forEach(
                  holder -> news.computeIfAbsent(holder, _ -> new ArrayList<>()).add(shelf));
            });
    if (now - renewedAt >= RENEWAL_MILLIS) {
      renewedAt = now;
      job.winners.maps().stream()
          .flatMap(GuardOrders::smallRuns)
          .flatMap(run -> context.store.presentHolders(run.getId()).stream())
          .forEach(holder -> news.putIfAbsent(holder, List.of()));
    }
    news.forEach(this::order);
  }

  /** The job is over. */
  void close() {
    guards.forEach(guard -> send(guard, Guard.newBuilder()));
  }

  /** By their holders. A writer comes first: it has far fewer to send than a depot has. */
  private Map<List<Session>, List<ObjectRef>> takeShelves() {
    Map<List<Session>, List<ObjectRef>> shelves = new LinkedHashMap<>();
    for (int i = 0; i < RUNS_PER_TURN && !untold.isEmpty(); i++) {
      ObjectRef run = untold.remove();
      context.store.leaveToHolders(run.getId());
      List<Session> holders = new ArrayList<>(context.store.presentHolders(run.getId()));
      holders.removeIf(holder -> holder.silent(context.now()));
      holders.sort(Comparator.comparing(each -> depots.pairOf(each.info().getContact()) != null));
      shelves.computeIfAbsent(holders, _ -> new ArrayList<>()).add(run);
    }
    return shelves;
  }

  private void order(Session guard, List<GuardedShelf> shelves) {
    guards.add(guard);
    send(
        guard,
        Guard.newBuilder()
            .setMillis(LASTS_MILLIS)
            .setCopies(copies)
            .setBytesPerSecond(context.store.healingBytesPerSecond(guard))
            .addAllSuccessors(depots.successors(guard.floor(), SUCCESSORS))
            .addAllShelves(shelves));
  }

  private void send(Session guard, Guard.Builder order) {
    guard.order(JobOrder.newBuilder().setGuard(order.setJob(job.id())).build());
  }
}
