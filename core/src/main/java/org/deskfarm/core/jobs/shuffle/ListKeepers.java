package org.deskfarm.core.jobs.shuffle;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.deskfarm.core.jobs.cluster.SchedulerContext;
import org.deskfarm.core.jobs.cluster.WorkerState;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.store.placement.DepotBooking;
import org.deskfarm.format.wire.Contact;
import org.deskfarm.format.wire.ListName;

/**
 * Decides which of a band's lists a run goes into, and who keeps each. A pair of depots keeps the
 * list of its own runs, since readers connect to it anyway. Readers stand in for depots that have
 * gone, and keep the lists of runs that lie elsewhere. One that comes and goes is not sent its list
 * each time.
 */
final class ListKeepers {
  /** Every reader is told of each, and asks for each. Further pairs' runs share these. */
  static final int MOST_LISTS = 128;

  private static final int KEEPERS = 2;

  /** Runs that lie with no depot are spread over one list for so many readers. */
  private static final int READERS_PER_LIST = 32;

  final List<RunList> lists = new ArrayList<>();

  private final SchedulerContext context;
  private final DepotBooking depots;
  private final ListName.Builder name;
  private final Map<DepotBooking.Pair, RunList> byPair = new HashMap<>();
  private final Map<RunList, DepotBooking.Pair> pairs = new HashMap<>();

  ListKeepers(SchedulerContext context, DepotBooking depots, ListName name) {
    this.context = context;
    this.depots = depots;
    this.name = name.toBuilder();
  }

  RunList listFor(long digest, List<Contact> holders, int readers) {
    for (Contact holder : holders) {
      DepotBooking.Pair pair = depots.pairOf(holder);
      if (pair != null && !byPair.containsKey(pair) && lists.size() < MOST_LISTS) {
        byPair.put(pair, newList());
        pairs.put(lists.getLast(), pair);
      }
      RunList list = byPair.get(pair);
      if (list != null) {
        return list;
      }
    }
    return lists.size() < Math.min(MOST_LISTS, 1 + readers / READERS_PER_LIST)
        ? newList()
        : lists.get(Math.floorMod(digest, lists.size()));
  }

  /** Brings every list's keepers up to date. Returns whether any list has changed. */
  boolean publish(Collection<WorkerState> readers, int version) {
    boolean changed = false;
    for (RunList list : lists) {
      changed |= list.publish(keepers(list, readers), version);
    }
    return changed;
  }

  private List<WorkerState> keepers(RunList list, Collection<WorkerState> readers) {
    List<WorkerState> keepers = new ArrayList<>(KEEPERS);
    DepotBooking.Pair pair = pairs.get(list);
    for (Session depot : pair == null ? List.<Session>of() : depots.present(pair)) {
      WorkerState worker = context.worker(depot);
      if (worker != null && answers(worker) && !list.wasSentInVainTo(worker)) {
        keepers.add(worker);
      }
    }
    list.keepers().forEach(old -> addIfFit(old, keepers));
    list.formerKeepers().removeIf(old -> !isPresent(old));
    list.formerKeepers().forEach(old -> addIfFit(old, keepers));
    if (keepers.size() < KEEPERS && !keepers.containsAll(readers)) {
      List<WorkerState> all = List.copyOf(readers);
      int first = context.loop.random().nextInt(all.size());
      for (int i = 0; i < all.size() && keepers.size() < KEEPERS; i++) {
        WorkerState reader = all.get((first + i) % all.size());
        if (keepers.isEmpty() || !list.wasSentInVainTo(reader)) {
          addIfFit(reader, keepers);
        }
      }
    }
    return keepers;
  }

  private void addIfFit(WorkerState worker, List<WorkerState> keepers) {
    if (keepers.size() < KEEPERS && !keepers.contains(worker) && answers(worker)) {
      keepers.add(worker);
    }
  }

  private boolean answers(WorkerState worker) {
    return isPresent(worker) && !worker.session.quiet(context.now());
  }

  private boolean isPresent(WorkerState worker) {
    return worker.session.equals(context.sessionManager.session(worker.name()));
  }

  private RunList newList() {
    lists.add(new RunList(name.setList(lists.size()).build()));
    return lists.getLast();
  }
}
