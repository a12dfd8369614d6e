package org.deskfarm.core.jobs;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.seats.Replica;
import org.deskfarm.core.store.ObjectLocations;
import org.jspecify.annotations.Nullable;

/** What all jobs share under one leader: the peers that can work, the store, the log, the clock. */
final class SchedulerContext {
  /** Long enough for a restarted peer to be back. */
  private static final long RETURN_MILLIS = 10_000;

  /** Sets of floors are bit masks. Floors past this many share the last bit. */
  static final int FLOOR_BITS = 14;

  final Loop loop;
  final SessionManager sessionManager;
  final ObjectLocations store;
  final Replica.Log log;
  final AttemptTimeline attemptTimeline;
  final Trunk trunk;
  final JobRecordBatcher records;
  final Crews crews;

  /** Tells this leader's leases from those of the leaders before it. */
  final long mark;

  /** How many more splits the jobs may look up in this review. */
  int surveyBudget;

  private final Map<Session, WorkerState> workers = new LinkedHashMap<>();
  private final Set<WorkerState> working = new LinkedHashSet<>();
  private final List<String> floors = new ArrayList<>();
  private int slots;
  private long changedAt;

  SchedulerContext(
      Loop loop, SessionManager sessionManager, ObjectLocations store, Replica.Log log) {
    this.loop = loop;
    this.sessionManager = sessionManager;
    this.store = store;
    this.log = log;
    crews = new Crews(working, store);
    records = new JobRecordBatcher(loop, log);
    attemptTimeline = new AttemptTimeline(loop);
    trunk = new Trunk(loop.now());
    mark = loop.random().nextLong();
    changedAt = loop.now();
  }

  long now() {
    return loop.now();
  }

  int slots() {
    return slots;
  }

  /** While the peers are still finding this leader, the log knows better. */
  int slotsToSizeBy() {
    return sessionManager.settled() ? slots : Math.max(slots, store.loggedSlots());
  }

  int floorBit(String floor) {
    int number = floors.indexOf(floor);
    if (number < 0) {
      number = floors.size();
      floors.add(floor.intern());
    }
    return 1 << Math.min(number, FLOOR_BITS - 1);
  }

  /** Shares the trunk out afresh. */
  void paceTrunk() {
    trunk.tick(now());
    store.trunkCarries(trunk.bytesPerSecond());
    trunk.floors().forEach(floor -> sessionManager.allowTrunk(floor, trunk.allowance(floor)));
  }

  /** Those that may be given work. */
  Collection<WorkerState> workers() {
    return working;
  }

  /** With those that are spared, which may still have work from an earlier leader. */
  Collection<WorkerState> everyWorker() {
    return workers.values();
  }

  @Nullable WorkerState worker(Session session) {
    return workers.get(session);
  }

  /** Whether only one peer can work for the job, and no other has left lately. */
  boolean hasOneWorker(Job job) {
    return crews.of(job).size() == 1 && now() - changedAt >= RETURN_MILLIS;
  }

  void join(Session session) {
    if (session.info().getSlots() > 0) {
      var worker = new WorkerState(session);
      workers.put(session, worker);
      if (!store.spared(session)) {
        working.add(worker);
      }
      crews.invalidate();
      slots += session.info().getSlots();
    }
  }

  @Nullable WorkerState leave(Session session) {
    WorkerState worker = workers.remove(session);
    working.remove(worker);
    crews.invalidate();
    changedAt = worker == null ? changedAt : now();
    slots -= worker == null ? 0 : worker.slots();
    return worker;
  }
}
