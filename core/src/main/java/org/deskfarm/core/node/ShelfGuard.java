package org.deskfarm.core.node;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.deskfarm.core.env.Identity;
import org.deskfarm.core.env.Link;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Network;
import org.deskfarm.core.transfer.SwitchFit;
import org.deskfarm.format.wire.Depot;
import org.deskfarm.format.wire.Guard;
import org.deskfarm.format.wire.GuardedShelf;
import org.deskfarm.format.wire.JobOrder;
import org.deskfarm.format.wire.Message;
import org.deskfarm.format.wire.ObjectRef;
import org.deskfarm.format.wire.StoreEvent;
import org.jspecify.annotations.Nullable;

/**
 * While peers leave fast, the holders of a run watch each other. When one goes, the first of the
 * others names a successor, which takes a copy and then tells the leader.
 *
 * <p>Holders may disagree about who they are. That costs a spare copy, or leaves a run to the
 * leader's own repair: peers only ever add copies. See journal/healing-shelves.md.
 */
final class ShelfGuard implements Network.Receiver {
  private static final long TICK_MILLIS = 250;

  /** Another successor is named after this long: for a last copy, and for any other. */
  private static final long URGENT_PATIENCE_MILLIS = 2_000;

  private static final long PATIENCE_MILLIS = 15_000;

  /** A successor copies so much at once. */
  private static final long BYTES_PER_SUCCESSOR = 10_000_000;

  private static final class Run {
    final ObjectRef object;

    /** Those that have a copy, as far as this peer knows. */
    List<Depot> holders = List.of();

    /** The successor that this peer has named, when, and for how many holders. */
    @Nullable Depot successor;

    long namedAt;
    int namedWith;

    Run(ObjectRef object) {
      this.object = object;
    }
  }

  private static final class Job {
    final Map<Long, Run> runs = new LinkedHashMap<>();

    /** Without its shelves. */
    Guard order = Guard.getDefaultInstance();

    long until;
  }

  private final Loop loop;
  private final String self;
  private final Neighbours neighbours;
  private final Successions successions;
  private final Map<Long, Job> jobs = new LinkedHashMap<>();
  private boolean ticking;
  private boolean healDue;
  private long tickedAt;

  /** Until then, what it has promised to send fills its share of its link. */
  private double bookedUntil = Double.NEGATIVE_INFINITY;

  ShelfGuard(Loop loop, Network network, String self, Storage storage) {
    this.loop = loop;
    this.self = self;
    neighbours = new Neighbours(loop, network, self, this::gone);
    successions = new Successions(loop, storage, this::succeeded);
  }

  /** The leader's word on a run that is guarded already is older than what its holders know. */
  private void obey(Guard order) {
    if (order.getMillis() == 0) {
      jobs.remove(order.getJob());
      successions.forget(order.getJob());
    } else {
      Job job = jobs.computeIfAbsent(order.getJob(), _ -> new Job());
      renew(job, order);
      for (GuardedShelf shelf : order.getShelvesList()) {
        for (ObjectRef run : shelf.getRunsList()) {
          if (!job.runs.containsKey(run.getId())) {
            var _ = enter(job, run, shelf.getHoldersList());
          }
        }
      }
      healSoon();
    }
  }

  /** Of this peer's own disk. */
  void noted(StoreEvent event) {
    if (event.hasAcquired() || event.hasAcquireFailed()) {
      long object = event.hasAcquired() ? event.getAcquired().getId() : event.getAcquireFailed();
      successions.ended(object, event.hasAcquired());
    }
  }

  @Override
  public void receive(Link from, Message message) {
    if (from.remote().role() != Identity.Role.PEER) {
      return;
    } else if (message.hasPing() || message.hasGuard()) {
      hear(from, message);
    }
    // Nothing is deleted on such an order, so one from a session that has ended will do too.
    for (JobOrder order : message.getOrders().getJobsList()) {
      if (order.hasGuard()) {
        obey(order.getGuard());
      }
    }
  }

  private void hear(Link from, Message message) {
    Guard news = message.getGuard();
    neighbours.heard(from, message);
    if (news.getMillis() > 0) {
      Job job = jobs.computeIfAbsent(news.getJob(), _ -> new Job());
      if (job.order.getSuccessorsCount() == 0) {
        renew(job, news);
      }
      for (GuardedShelf shelf : news.getShelvesList()) {
        if (shelf.hasSuccessor()) {
          successions.add(job.order, shelf);
          continue;
        }
        for (ObjectRef object : shelf.getRunsList()) {
          Run run = enter(job, object, shelf.getHoldersList());
          // Two successors may not know of each other.
          if (run.holders.size() > shelf.getHoldersCount() && isFirst(run)) {
            announce(job, run);
          }
        }
      }
      // Those that it has just begun to watch can use this link.
      neighbours.heard(from, message);
      healSoon();
    }
  }

  /** This peer has its copy. */
  private void succeeded(long of, ObjectRef object, GuardedShelf shelf) {
    Job job = jobs.get(of);
    if (job != null) {
      List<Depot> holders = new ArrayList<>(shelf.getHoldersList());
      holders.add(shelf.getSuccessor());
      announce(job, enter(job, object, holders));
      healSoon();
    }
  }

  private void announce(Job job, Run run) {
    var shelf = GuardedShelf.newBuilder().addAllHolders(run.holders).addRuns(run.object);
    Message news =
        Message.newBuilder().setGuard(passedOn(job).clearSuccessors().addShelves(shelf)).build();
    others(run.holders).forEach(other -> neighbours.send(other.getContact(), news));
  }

  private Guard.Builder passedOn(Job job) {
    return job.order.toBuilder().setMillis(Math.max(1, job.until - loop.now()));
  }

  @Override
  public void broken(Link link) {
    neighbours.broken(link);
  }

  private void renew(Job job, Guard order) {
    job.order = order.toBuilder().clearShelves().build();
    job.until = loop.now() + order.getMillis();
    if (!ticking) {
      ticking = true;
      tickedAt = loop.now();
      loop.after(TICK_MILLIS, this::tick);
    }
  }

  /** Holders are only ever added on another's word. Each peer sees for itself who has gone. */
  private Run enter(Job job, ObjectRef object, List<Depot> holders) {
    Run run = job.runs.computeIfAbsent(object.getId(), _ -> new Run(object));
    List<Depot> all = new ArrayList<>(run.holders);
    for (Depot holder : holders) {
      if (!neighbours.wentLately(name(holder))
          && all.stream().noneMatch(any -> name(any).equals(name(holder)))) {
        all.add(holder);
        run.successor = null;
      }
    }
    run.holders = all;
    others(all).forEach(other -> neighbours.watch(other.getContact()));
    return run;
  }

  private void tick() {
    long now = loop.now();
    // If this peer has slept, the others have replaced it, and their silence means nothing.
    boolean slept = now - tickedAt >= Neighbours.SILENCE_MILLIS;
    tickedAt = now;
    jobs.values().removeIf(job -> now >= job.until);
    Set<String> needed = new HashSet<>();
    for (Job job : jobs.values()) {
      job.runs.values().removeIf(_ -> slept);
      for (Run run : job.runs.values()) {
        run.holders.forEach(holder -> needed.add(name(holder)));
        if (run.successor != null) {
          needed.add(name(run.successor));
        }
      }
    }
    neighbours.watchOnly(needed);
    neighbours.tick();
    successions.tick();
    heal();
    ticking = !jobs.isEmpty();
    if (ticking) {
      loop.after(TICK_MILLIS, this::tick);
    }
  }

  private void gone(String peer) {
    for (Job job : jobs.values()) {
      for (Run run : job.runs.values()) {
        if (run.holders.stream().anyMatch(holder -> name(holder).equals(peer))) {
          run.holders = run.holders.stream().filter(each -> !name(each).equals(peer)).toList();
        }
        if (run.successor != null && name(run.successor).equals(peer)) {
          run.successor = null;
        }
      }
    }
    successions.gone(peer);
    healSoon();
  }

  private void healSoon() {
    if (!healDue) {
      healDue = true;
      loop.execute(
          () -> {
            healDue = false;
            if (loop.now() - tickedAt < Neighbours.SILENCE_MILLIS) {
              heal();
            }
          });
    }
  }

  private void heal() {
    for (Job job : jobs.values()) {
      Map<List<Depot>, List<Run>> shelves = new LinkedHashMap<>();
      for (Run run : job.runs.values()) {
        if (run.holders.size() < job.order.getCopies() && isFirst(run) && !awaitsSuccessor(run)) {
          shelves.computeIfAbsent(run.holders, _ -> new ArrayList<>()).add(run);
        }
      }
      shelves.values().stream()
          .sorted(Comparator.comparingInt(runs -> runs.getFirst().holders.size()))
          .forEach(runs -> heal(job, runs));
    }
  }

  private boolean awaitsSuccessor(Run run) {
    return run.successor != null
        && run.namedWith == run.holders.size()
        && loop.now() - run.namedAt
            < (run.namedWith == 1 ? URGENT_PATIENCE_MILLIS : PATIENCE_MILLIS);
  }

  /** These have the same holders. */
  private void heal(Job job, List<Run> runs) {
    List<Depot> survivors = runs.getFirst().holders;
    // A third copy leaves the link free for the last copies to come.
    long ahead = survivors.size() == 1 ? 2 * TICK_MILLIS : 0;
    for (int next = 0; next < runs.size() && bookedUntil <= loop.now() + ahead; ) {
      Depot successor = successor(job, survivors);
      if (successor == null) {
        return;
      }
      var shelf = GuardedShelf.newBuilder().addAllHolders(survivors).setSuccessor(successor);
      long bytes = 0;
      while (next < runs.size() && bytes < BYTES_PER_SUCCESSOR) {
        Run run = runs.get(next++);
        run.successor = successor;
        run.namedAt = loop.now();
        run.namedWith = survivors.size();
        shelf.addRuns(run.object);
        bytes += run.object.getSize();
      }
      bookedUntil =
          Math.max(bookedUntil, (double) loop.now()) + 1e3 * bytes / job.order.getBytesPerSecond();
      neighbours.send(
          successor.getContact(),
          Message.newBuilder().setGuard(passedOn(job).addShelves(shelf)).build());
    }
  }

  /**
   * Each shelf draws its own, so that many ports share the work. It keeps one depot, since readers
   * are connected to those, and no more, since they are few. Null if no successor is left.
   */
  private @Nullable Depot successor(Job job, List<Depot> survivors) {
    List<Depot> candidates = new ArrayList<>(job.order.getSuccessorsList());
    candidates.removeIf(
        each ->
            neighbours.wentLately(name(each))
                || survivors.stream().anyMatch(any -> any.getMachine() == each.getMachine()));
    Collections.shuffle(candidates, loop.random());
    boolean needsDepot =
        survivors.size() > 1 && survivors.stream().allMatch(each -> each.getPair() == 0);
    return candidates.stream()
        .min(
            Comparator.comparing(
                    (Depot each) -> SwitchFit.of(each, survivors, 0) == SwitchFit.ALL_ON_ONE)
                .thenComparing(each -> (each.getPair() != 0) != needsDepot)
                .thenComparing(each -> SwitchFit.of(each, survivors, 0)))
        .orElse(null);
  }

  private boolean isFirst(Run run) {
    return !run.holders.isEmpty() && name(run.holders.getFirst()).equals(self);
  }

  private Stream<Depot> others(List<Depot> holders) {
    return holders.stream().filter(holder -> !name(holder).equals(self));
  }

  private static String name(Depot depot) {
    return depot.getContact().getName();
  }
}
