package org.deskfarm.core.jobs.cluster;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.deskfarm.core.env.Loop;
import org.deskfarm.core.env.Timing;
import org.deskfarm.core.jobs.state.LoggedJob;
import org.deskfarm.core.jobs.time.Timekeeper;
import org.deskfarm.core.quorum.log.Replica;
import org.deskfarm.core.roster.Session;
import org.deskfarm.core.roster.SessionManager;
import org.deskfarm.core.store.leader.ObjectLocations;
import org.deskfarm.format.policy.OfficePolicy;
import org.jspecify.annotations.Nullable;

/** What all jobs share under one leader: the peers that can work, the store, the log, the clock. */
public final class SchedulerContext {
  /** Long enough for a restarted peer to be back. */
  private static final long RETURN_MILLIS = 10_000;

  /** Long enough for thousands of peers to list their disks for a new leader. */
  private static final long RECONCILING_MILLIS = Timing.NAP_MILLIS;

  public final Loop loop;
  public final SessionManager sessionManager;
  public final ObjectLocations store;
  public final Replica.Log log;
  public final AttemptTimeline attemptTimeline;
  public final Timekeeper times;
  public final Trunks trunk;
  public final JobRecordBatcher records;
  public final EligibleWorkers eligible;
  public final CoreSharing sharing;

  /** Tells this leader's leases from those of the leaders before it. */
  public final long mark;

  /** Whether the largest batch of PCs that is being woken has yet to send its first. */
  public boolean waveIsToCome;

  /** Whether all PCs that can be woken have just been, for a job that was due. */
  public boolean wokenAhead;

  /** Whether a lasting job keeps the office busy, as of the last pass; and one of short maps. */
  public boolean officeFull;

  public boolean fullOfShortMaps;

  /** How many more splits the jobs may look up in this review. */
  public int surveyBudget;

  /** How many of their peers' splits the jobs have looked through in this pass. */
  public int splitsPassed;

  private final Map<Session, WorkerState> workers = new LinkedHashMap<>();

  private final Set<WorkerState> unreconciled = new LinkedHashSet<>();

  private int slots;
  private long changedAt;

  private boolean allowancesFell;

  public SchedulerContext(
      Loop loop, SessionManager sessionManager, ObjectLocations store, Replica.Log log) {
    this.loop = loop;
    this.sessionManager = sessionManager;
    this.store = store;
    this.log = log;
    eligible = new EligibleWorkers(store);
    sharing = new CoreSharing(this::ready, store::departureRate);
    records = new JobRecordBatcher(loop, log);
    times = new Timekeeper(loop, this::answers);
    attemptTimeline = new AttemptTimeline(loop, times);
    trunk = new Trunks(loop::now, sessionManager::topology);
    mark = loop.random().nextLong();
    changedAt = loop.now();
  }

  public long now() {
    return loop.now();
  }

  private boolean answers(String peer) {
    Session session = sessionManager.session(peer);
    return session != null && !session.quiet(now());
  }

  /** Without those that have no cores to run on. */
  public int slots() {
    return slots - sharing.reserveSlots();
  }

  /**
   * With those of resting PCs, which a job waits for. While the peers are still finding this
   * leader, the log knows better.
   */
  public int slotsToSizeBy() {
    sharing.review(true, now());
    var policy = new OfficePolicy(sessionManager.policy());
    int resting =
        sessionManager.present().stream()
            .mapToInt(peer -> policy.slotsAtWork(peer.info()) - peer.info().getSlots())
            .sum();
    return slots()
        + resting
        + (sessionManager.settled() ? 0 : Math.max(0, store.loggedSlots() - slots));
  }

  /** Shares the trunk out afresh. */
  public void paceTrunk() {
    trunk.tick();
    store.linksCarry(trunk);
    trunk.allowances().forEach(sessionManager::allowTrunks);
  }

  /** The peer has work whose output will go to this place. */
  public void expectCrossing(WorkerState worker, String to) {
    allowancesFell |= trunk.expect(worker.session.info(), to);
  }

  /** So that those peers hear their allowances with that work. */
  public void allowExpectedCrossings() {
    if (allowancesFell) {
      allowancesFell = false;
      trunk.allowances().forEach(sessionManager::allowTrunks);
    }
  }

  /** Those that may be given work. */
  public Collection<WorkerState> workers() {
    return eligible.ofAnyJob();
  }

  /** With those that are spared, which may still have work from an earlier leader. */
  public Collection<WorkerState> everyWorker() {
    return workers.values();
  }

  public @Nullable WorkerState worker(Session session) {
    return workers.get(session);
  }

  /** Whether a present peer can be given a task just now. */
  public boolean ready(WorkerState worker) {
    worker.reconciled = worker.reconciled || store.reconciled(worker.session);
    return worker.reconciled && !eligible.isSpared(worker) && !worker.session.quiet(now());
  }

  /**
   * A peer gets no task until its copies count. If that takes too long it is as good as away, so
   * that no job waits for it.
   */
  public void reviewWorkers() {
    eligible.invalidate();
    for (var each = unreconciled.iterator(); each.hasNext(); ) {
      WorkerState worker = each.next();
      if (store.reconciled(worker.session)) {
        each.remove();
        eligible.joined(worker);
      } else if (now() - worker.joinedAt > RECONCILING_MILLIS) {
        eligible.left(worker);
      }
    }
  }

  /** Whether only one peer can work for the job, and no other has left lately. */
  public boolean hasOneWorker(LoggedJob job) {
    return eligible.of(job).size() == 1 && now() - changedAt >= RETURN_MILLIS;
  }

  public void join(Session session) {
    if (session.info().getSlots() > 0) {
      var worker = new WorkerState(session, store.spared(session), now());
      workers.put(session, worker);
      unreconciled.add(worker);
      eligible.joined(worker);
      sharing.joined(worker);
      slots += session.info().getSlots();
    }
  }

  public @Nullable WorkerState leave(Session session) {
    WorkerState worker = workers.remove(session);
    eligible.invalidate();
    if (worker != null) {
      changedAt = now();
      unreconciled.remove(worker);
      eligible.left(worker);
      sharing.left(worker);
      slots -= worker.slots();
    }
    return worker;
  }
}
